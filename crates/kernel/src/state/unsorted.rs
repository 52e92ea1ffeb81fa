//! New rows of a table that is scanned one family at a time, such as one map of one object.
//!
//! Most are never scanned before a checkpoint has them, so they are only noted here. A scan then sorts those that it may
//! reach into the table's index.

use std::{collections::BTreeMap, ops::RangeInclusive};

use smallvec::SmallVec;

use super::{Family, cache::Place};

/// Which of a table's rows a scan is to reach.
#[derive(Clone, Copy)]
pub(crate) enum Scope {
    /// Those with the first key's owner and number.
    Family,
    Owner,
    Table,
}

pub(super) struct Unsorted<K> {
    /// Keys sort by their families first.
    family: fn(&K) -> Family,
    /// By family, and by the epoch that added them.
    piles: BTreeMap<(Family, u32), Pile<K>>,
}

struct Pile<K> {
    lowest: K,
    /// Any of them may have been freed or reused since.
    places: SmallVec<[Place; 4]>,
}

impl<K: Ord + Clone> Unsorted<K> {
    pub fn new(family: fn(&K) -> Family) -> Self {
        Self { family, piles: BTreeMap::new() }
    }

    #[inline]
    pub fn note(&mut self, key: &K, place: Place, epoch: u32) {
        let new = || Pile { lowest: key.clone(), places: SmallVec::new() };
        let pile = self.piles.entry(((self.family)(key), epoch)).or_insert_with(new);
        pile.places.push(place);
        if *key < pile.lowest {
            pile.lowest.clone_from(key);
        }
    }

    pub fn reaches(&self, scope: Scope, from: &K, key: &K) -> bool {
        let (from, key) = ((self.family)(from), (self.family)(key));
        match scope {
            Scope::Family => from == key,
            Scope::Owner => from.0 == key.0,
            Scope::Table => true,
        }
    }

    fn piles_within(&self, scope: Scope, from: Option<&K>) -> RangeInclusive<(Family, u32)> {
        let (first, last) = match (scope, from.map(self.family)) {
            (Scope::Family, Some(family)) => (family, family),
            (Scope::Owner, Some((owner, _))) => ((owner, 0), (owner, u32::MAX)),
            _ => ((0, 0), (u64::MAX, u32::MAX)),
        };
        (first, 0)..=(last, u32::MAX)
    }

    /// Every place that may hold a new row of this key's family.
    pub fn near(&self, key: &K) -> impl Iterator<Item = Place> {
        let piles = self.piles.range(self.piles_within(Scope::Family, Some(key)));
        piles.flat_map(|(_, pile)| &pile.places).copied()
    }

    /// Takes out every place that may hold a new row within the scope, and before `until`.
    pub fn take<'a>(
        &'a mut self,
        scope: Scope,
        from: Option<&K>,
        until: Option<&'a K>,
    ) -> impl Iterator<Item = Place> + use<'a, K> {
        let is_reached = move |_: &_, pile: &mut Pile<K>| until.is_none_or(|until| pile.lowest < *until);
        self.piles.extract_if(self.piles_within(scope, from), is_reached).flat_map(|(_, pile)| pile.places)
    }

    /// Forgets the rows that were added in this epoch or before.
    pub fn forget(&mut self, epoch: u32) {
        self.piles.retain(|(_, added), _| *added > epoch);
    }
}
