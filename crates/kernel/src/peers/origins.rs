//! The [`Origin`] of a reference that arrives: the same whether or not it works, and whenever its home is met.

use vatkeep_abi::Code;
use vatkeep_wire::{Export, Name, trace::Party};

use super::PairStep;
use crate::state::{ObjectId, Origin, PairId, Standing};

pub(super) fn home_of(name: Name) -> Party {
    Party { id: name.home, incarnation: name.incarnation }
}

impl PairStep<'_> {
    /// That of a pair which was made now. `None` while a copy that runs 0.7 may yet lead.
    pub(super) fn next_generation(&self, party: Party) -> Option<u32> {
        self.log.backing().is_upgraded().then(|| self.ended_pairs(party, self.peers.pairs.len()))
    }

    /// Among the first `pairs`. A rumour that was refuted broke nothing for good.
    fn ended_pairs(&self, party: Party, pairs: usize) -> u32 {
        let ended = self.peers.pairs[..pairs].iter().filter(|pair| pair.party() == party && pair.has_ended());
        ended.filter(|pair| pair.row.standing != Standing::Ended(Code::NoSuchObject)).count() as u32
    }

    /// `None` if it is [`Origin::Pair`], which an import does not store.
    pub(super) fn origin_in(&mut self, pair: PairId, export: Export) -> Option<Origin> {
        self.origin_of(self.import_name(pair, export), self.peers[pair].generation, pair.0 as usize)
    }

    /// One that only awaits its home goes by the pair that it will join. Any other goes by its last.
    pub(super) fn origin_of_stray(&mut self, name: Name, code: Code) -> Option<Origin> {
        let (home, export) = (home_of(name), Export { number: name.number, tag: name.tag });
        let last = self.peers.pairs.iter().rposition(|pair| pair.party() == home);
        let next = self.next_generation(home);
        let awaits_home = next.is_some() && code == Code::NoSuchObject && self.peers.find(home).is_none();
        match last.filter(|_| !awaits_home).map(|place| PairId(place as u32)) {
            Some(pair) => Some(self.origin_in(pair, export).unwrap_or(Origin::Pair(pair, export))),
            None => self.origin_of(name, next, self.peers.pairs.len()),
        }
    }

    fn origin_of(&mut self, name: Name, generation: Option<u32>, earlier_pairs: usize) -> Option<Origin> {
        let id = (!self.db.stray_ids.is_empty()).then(|| self.db.stray_ids.get(&name).copied()).flatten();
        let kept = id.filter(|_| self.ended_pairs(home_of(name), earlier_pairs) == 0).map(Origin::Id);
        kept.or(generation.map(|generation| self.past.identity().origin(name, generation)))
    }

    /// A stray that has gone by its local ID keeps that, if it can yet come to work.
    pub(super) fn keep_stray_id(&mut self, name: Name, id: ObjectId) {
        if self.next_generation(home_of(name)) == Some(0) {
            self.db.stray_ids.put(name, id);
        }
    }
}
