//! Tries that the log gives back. Each is then put in doubt, as if the backup had had it open.

use vatkeep_sdk::prelude::*;

use crate::{
    escrow::{
        Act, Escrow,
        attempt::{Event, Terms, Try},
        round::{InHand, Round},
        witnessed::{Fact, IN_LOG},
    },
    id::Id,
    packing::unpack,
    party::{Life, Needs, Party, Role},
    wire::{End, Owner},
};

/// A try's number and end, the one that had paid, and its ID and terms.
pub(crate) type Repeat = (u64, End, Owner, Bytes);

impl Escrow {
    /// For tries that are to be called committed since others had paid.
    pub(in crate::escrow) fn log_repeats(&self, repeats: &[&InHand]) {
        let logged = |InHand { number, attempt }: &&InHand| {
            Some((*number, attempt.end()?, Owner::clone(attempt.owner()?), attempt.for_log()))
        };
        if !repeats.is_empty() && self.party().read(Party::is_enrolled) {
            self.log(&Act::Repeats(repeats.iter().filter_map(logged).collect()));
        }
    }

    pub(super) fn replay_repeats(&mut self, repeats: Vec<Repeat>) -> usize {
        let round = repeats.into_iter().filter_map(|(number, end, owner, logged)| {
            let mut it = self.logged_try(number, &logged)?;
            it.attempt.apply(Event::Repeated(end, owner.into()));
            Some(it)
        });
        self.reopen(round.collect())
    }

    pub(super) fn life_of(&self, act: Act) -> Life {
        let of_tries = |numbers: Vec<u64>, needed_by| Life::While {
            // Each try of an act counts, so no two acts share a subject unless they have the same tries.
            subject: format!("tries {}", blake3::hash(&crate::packing::pack(&numbers))),
            is_kept: numbers.iter().any(|number| self.tries.contains(*number)),
            needed_by,
        };
        match act {
            Act::Note(note) => note.life(),
            Act::Facts(_, facts) => of_tries(facts.iter().map(|it| it.0).collect(), Needs::All),
            Act::Ended(ends) => of_tries(ends.iter().map(|it| it.0).collect(), Needs::All),
            Act::Repeats(repeats) => of_tries(repeats.iter().map(|it| it.0).collect(), Needs::Nobody),
            Act::File(id, _) => Life::While {
                is_kept: self.files.status(&id).is_some(),
                subject: format!("file {id}"),
                needed_by: Needs::OlderStores,
            },
            _ => Life::Lasting,
        }
    }

    /// This and the next return how many legs they have.
    pub(super) fn replay_funded(&mut self, number: u64, logged: &[u8]) -> usize {
        self.earlier.unmarked.insert(&number, &true);
        self.reopen(Vec::from_iter(self.logged_try(number, logged)))
    }

    pub(super) fn replay_facts(&mut self, at: Time, facts: &[(u64, Fact, Bytes)]) -> usize {
        let round = facts.iter().filter_map(|(number, fact, logged)| {
            // An upgrade logs tries that had finished long before. This store, or their ledgers, may have pruned them.
            let has_it = |it: Try| it.is_finished() && it.end() == *fact;
            if *number <= self.witnesses.last_of_0_6() && self.attempt(*number).is_none_or(has_it) {
                return None;
            }
            let mut it = self.logged_try(*number, logged)?;
            it.attempt.apply(Event::Testified(*fact, IN_LOG.to_owned()));
            fact.iter().for_each(|_| it.attempt.date_beside(at));
            Some(it)
        });
        self.reopen(round.collect()).max(facts.len())
    }

    /// `None` if this store has it as finished.
    fn logged_try(&self, number: u64, logged: &[u8]) -> Option<InHand> {
        if self.tries.contains(number) {
            return self.in_hand(number);
        }
        let (id, terms): (String, Terms) = unpack(logged);
        Some(self.unknown_try(number, Id::of(&id), terms))
    }

    fn reopen(&mut self, mut round: Round) -> usize {
        // Only an open try is judged, and gets its outcome.
        round
            .iter_mut()
            .filter(|it| it.attempt.is_finished())
            .for_each(|it| _ = it.attempt.apply(Event::Reopened));
        self.tries.keep_all(&mut round, |_| false);
        for it in &round {
            self.open.add(it.number);
            self.claim_id(it);
        }
        round.iter().map(|it| it.attempt.leg_count as usize).sum::<usize>().max(1)
    }
}
