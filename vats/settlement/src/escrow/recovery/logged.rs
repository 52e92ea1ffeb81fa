//! Tries that the log gives back. Each is then put in doubt, as if the backup had had it open.

use vatkeep_sdk::prelude::*;

use crate::{
    escrow::{
        Act, Escrow,
        attempt::{Event, Terms, Try},
        witnessed::{Fact, IN_LOG},
    },
    id::Id,
    packing::unpack,
    party::{Life, Needs},
};

impl Escrow {
    pub(super) fn life_of(&self, act: Act) -> Life {
        let of_tries = |numbers: Vec<u64>| Life::While {
            // Each try of an act counts, so no two acts share a subject unless they have the same tries.
            subject: format!("tries {}", blake3::hash(&crate::packing::pack(&numbers))),
            is_kept: numbers.iter().any(|number| self.attempt(*number).is_some()),
            needed_by: Needs::All,
        };
        match act {
            Act::Note(note) => note.life(),
            Act::Facts(_, facts) => of_tries(facts.iter().map(|it| it.0).collect()),
            Act::Ended(ends) => of_tries(ends.iter().map(|it| it.0).collect()),
            Act::File(id, _) => Life::While {
                is_kept: self.files.status(&id).is_some(),
                subject: format!("file {id}"),
                needed_by: Needs::OlderStores,
            },
            _ => Life::Lasting,
        }
    }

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
