//! Finding out whether certain payments are on hold. Only a debit has a key, and an index of credits would cost every payment a
//! row, so this reads all the holds, in slices. It finds each that is open from its start to its end.

use vatkeep_sdk::prelude::*;

use super::{
    Ledger, TryName,
    deadlines::deadline_of,
    records::slice_from,
    share::{PackedIds, PackedShare},
};
use crate::id::Id;

/// What a hold under an ID must have.
#[record]
#[derive(Clone, Copy)]
pub(super) enum Sought {
    CreditTo(u64),
    Deadline(Time),
}

#[record]
#[derive(Clone, Copy)]
enum Place {
    Batches(TryName),
    Apart(TryName),
    /// Those of escrows before version 0.6.
    Earlier(u64),
}

#[record]
#[derive(Clone)]
pub(super) struct Search {
    /// By ID, each with its place in the answer.
    sought: Vec<(String, Sought, usize)>,
    is_held: Vec<bool>,
    place: Option<Place>,
}

impl Search {
    pub fn new(sought: impl Iterator<Item = (String, Sought)>) -> Self {
        let mut sought = Vec::from_iter(sought.zip(0..).map(|((id, it), nth)| (Id::of(&id).into(), it, nth)));
        sought.sort_by(|one: &(String, _, _), other| one.0.cmp(&other.0));
        let place = (!sought.is_empty()).then_some(Place::Batches(TryName::default()));
        Self { is_held: vec![false; sought.len()], sought, place }
    }

    /// For each that was sought, once the search is over.
    pub fn answer(&self) -> Option<&[bool]> {
        self.place.is_none().then_some(&self.is_held)
    }

    fn note(&mut self, id: &Id, has: impl Fn(Sought) -> bool) {
        let id = id.to_string();
        let from = self.sought.partition_point(|it| it.0 < id);
        for (_, sought, nth) in self.sought[from..].iter().take_while(|it| it.0 == id) {
            self.is_held[*nth] |= has(*sought);
        }
    }

    fn note_share(&mut self, share: &PackedShare) {
        self.note(&share.id, |sought| match sought {
            Sought::CreditTo(account) => share.moves.iter().any(|it| it.account == account && it.amount > 0),
            Sought::Deadline(deadline) => deadline_of(share) == Some(deadline),
        });
    }
}

impl Ledger {
    pub(super) fn search_slice(&self, mut search: Search) -> Result<Search> {
        self.check_open()?;
        let ids = PackedIds::of(search.sought.iter().map(|it| Id::of(&it.0)));
        while let Some(place) = search.place {
            let (rest, next) = match place {
                Place::Batches(from) => {
                    let rest = self.tries.search_batches(from, &ids, |share| search.note_share(&share));
                    (rest.map(Place::Batches), Some(Place::Apart(TryName::default())))
                }
                Place::Apart(from) => {
                    let rest = self.tries.search_apart(from, &ids, |share| search.note_share(&share));
                    (rest.map(Place::Apart), Some(Place::Earlier(0)))
                }
                Place::Earlier(from) => {
                    let rest = slice_from(self.earlier.holds.iter_from(&from), |_, hold| {
                        search.note(&hold.id, |it| matches!(it, Sought::CreditTo(its) if its == hold.account && hold.amount > 0))
                    });
                    (rest.map(Place::Earlier), None)
                }
            };
            search.place = rest.or(next);
            if rest.is_some() {
                break;
            }
        }
        Ok(search)
    }
}
