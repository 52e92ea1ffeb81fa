//! Tries that the log gives back. Each is then put in doubt, as if the backup had had it open.

use vatkeep_sdk::prelude::*;

use crate::{
    escrow::{
        Escrow,
        attempt::{Event, Terms, Try},
        witnessed::{Fact, IN_LOG},
    },
    id::Id,
    packing::unpack,
};

impl Escrow {
    /// This and the next return how many legs it has.
    pub(super) fn replay_funded(&mut self, number: u64, logged: &[u8]) -> usize {
        self.earlier.unmarked.insert(&number, &true);
        self.replay_try(number, logged, |_| {})
    }

    pub(super) fn replay_fact(&mut self, at: Time, (number, fact, logged): &(u64, Fact, Bytes)) -> usize {
        // An upgrade logs tries that had finished long before. This store, or their ledgers, may have pruned them.
        let has_it = |it: Try| it.is_finished() && it.end() == *fact;
        if *number <= self.witnesses.last_of_0_6() && self.attempt(*number).is_none_or(has_it) {
            return 1;
        }
        self.replay_try(*number, logged, |attempt| {
            attempt.apply(Event::Testified(*fact, IN_LOG.to_owned()));
            fact.iter().for_each(|_| attempt.date_beside(at));
        })
    }

    fn replay_try(&mut self, number: u64, logged: &[u8], change: impl FnOnce(&mut Try)) -> usize {
        let (id, terms): (String, Terms) = unpack(logged);
        let found = match self.tries.contains(number) {
            true => self.in_hand(number),
            false => Some(self.unknown_try(number, Id::of(&id), terms)),
        };
        let Some(mut it) = found else { return 1 };
        change(&mut it.attempt);
        if it.attempt.is_finished() {
            // Only an open try is judged, and gets its outcome.
            it.attempt.apply(Event::Reopened);
        }
        self.tries.keep(number, &it.attempt);
        self.open.add(number);
        self.claim_id(&it);
        it.attempt.leg_count as usize
    }
}
