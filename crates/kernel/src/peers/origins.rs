//! The [`Origin`] of a reference that arrives: the same whether or not it works, and whenever its home is met.
//!
//! Release 0.7 numbers an import by its pair and a stray by its local ID, whatever is stored here. So while a copy may
//! still run it, a fingerprint that it would later contradict is [withheld](Source::is_withheld).

use vatkeep_abi::Code;
use vatkeep_wire::{Export, Incarnation, KernelId, Name, Tag, trace::Party};

use super::{Pair, PairStep};
use crate::state::{Numbering, ObjectId, Origin, PairId, Source, Standing};

/// A kept ID has its generation above this bit.
const ID_BITS: u32 = 48;

pub(super) fn home_of(name: Name) -> Party {
    Party { id: name.home, incarnation: name.incarnation }
}

/// A rumour that was refuted broke nothing for good.
fn is_refuted(pair: &Pair) -> bool {
    pair.row.standing == Standing::Ended(Code::NoSuchObject)
}

impl PairStep<'_> {
    /// That of a pair which was made now. `None` if its imports must go by the pair, for a copy that runs 0.7.
    pub(super) fn next_generation(&self, party: Party) -> Option<u32> {
        let pairs = self.peers.pairs.len();
        let generation = self.ended_pairs(party, pairs);
        (self.log.backing().is_upgraded() || self.forerunner(party, generation, pairs).is_some())
            .then_some(generation)
    }

    /// Among the first `pairs`.
    fn ended_pairs(&self, party: Party, pairs: usize) -> u32 {
        let ended = self.peers.pairs[..pairs].iter().filter(|pair| pair.party() == party && pair.has_ended());
        ended.filter(|pair| !is_refuted(pair)).count() as u32
    }

    /// A refuted rumour of that generation whose imports went by the pair. They go by it still, if it comes true.
    fn forerunner(&self, party: Party, generation: u32, pairs: usize) -> Option<PairId> {
        let is_one = |pair: &Pair| pair.party() == party && is_refuted(pair) && pair.generation.is_none();
        let place = self.peers.pairs[..pairs].iter().rposition(is_one)?;
        (self.ended_pairs(party, place) == generation).then_some(PairId(place as u32))
    }

    /// `None` if it is [`Origin::Pair`] of that pair, which an import does not store.
    pub(super) fn source_in(&mut self, pair: PairId, export: Export) -> Option<Source> {
        let origin = self.origin_in(pair, export)?;
        Some(Source { origin, is_withheld: !self.log.backing().is_upgraded() })
    }

    fn origin_in(&mut self, pair: PairId, export: Export) -> Option<Origin> {
        let name = self.import_name(pair, export);
        let Pair { generation, forerunner, .. } = self.peers[pair];
        self.kept_id(name, pair.0 as usize).or(generation.map(|it| self.origin_by(name, it, forerunner)))
    }

    fn origin_by(&self, name: Name, generation: u32, forerunner: Option<PairId>) -> Origin {
        match forerunner {
            Some(pair) => Origin::Pair(pair, Export { number: name.number, tag: name.tag }),
            None => Origin::Name(self.past.identity().digest(name, generation)),
        }
    }

    /// Of the pairs that were loaded.
    pub(super) fn find_forerunners(&mut self) {
        if self.peers.pairs.iter().any(|pair| is_refuted(pair) && pair.generation.is_none()) {
            for pair in (0..self.peers.pairs.len() as u32).map(PairId) {
                self.set_generation(pair, self.peers[pair].generation);
            }
        }
    }

    pub(super) fn set_generation(&mut self, pair: PairId, generation: Option<u32>) {
        let party = self.peers[pair].party();
        let forerunner = generation.and_then(|it| self.forerunner(party, it, self.peers.pairs.len()));
        let pair = &mut self.peers.pairs[pair.0 as usize];
        (pair.generation, pair.forerunner) = (generation, forerunner);
    }

    /// One that only awaits its home goes by the pair that it will join. Any other goes by its last.
    ///
    /// If that pair may yet be one of 0.7, the stray has no number until it works, or until no copy can run 0.7. In the
    /// second case it goes by `id`, which must then be [kept](Self::keep_stray_id).
    pub(super) fn source_of_stray(&mut self, name: Name, code: Code, id: ObjectId) -> Source {
        let (home, export) = (home_of(name), Export { number: name.number, tag: name.tag });
        let (pairs, last) =
            (self.peers.pairs.len(), self.peers.pairs.iter().rposition(|it| it.party() == home));
        let awaits_home = code == Code::NoSuchObject && self.peers.find(home).is_none();
        if let Some(pair) = last.filter(|_| !awaits_home).map(|place| PairId(place as u32)) {
            let origin = self.origin_in(pair, export).unwrap_or(Origin::Pair(pair, export));
            return Source { origin, is_withheld: false };
        }
        let may_work = awaits_home && name.home != self.history.id() && export != Export::NOTHING;
        let generation = self.ended_pairs(home, pairs);
        let origin = self.kept_id(name, pairs).unwrap_or_else(|| match self.next_generation(home) {
            None if may_work => Origin::Id(id),
            _ => self.origin_by(name, generation, self.forerunner(home, generation, pairs)),
        });
        Source { origin, is_withheld: may_work && !self.log.backing().is_upgraded() }
    }

    /// Where a stray's ID is kept: among the strays, under a name that no one can guess, so that 0.7 can carry the row
    /// and never reads it.
    pub(super) fn kept_under(&self, name: Name) -> Name {
        let tag =
            Tag(self.past.identity().digest(name, u32::MAX)[..size_of::<Tag>()].try_into().expect("it fits"));
        Name { home: KernelId([0; 8]), incarnation: Incarnation(0), number: name.number, tag }
    }

    fn kept_id(&mut self, name: Name, earlier_pairs: usize) -> Option<Origin> {
        let key = (!self.db.strays.is_empty()).then(|| self.kept_under(name))?;
        let ObjectId(kept) = *self.db.strays.get(&key)?;
        (u64::from(self.ended_pairs(home_of(name), earlier_pairs)) == kept >> ID_BITS)
            .then_some(Origin::Id(ObjectId(kept & ((1 << ID_BITS) - 1))))
    }

    /// A stray that may have gone by its local ID keeps that, if it can yet come to work.
    pub(super) fn keep_stray_id(&mut self, name: Name, id: ObjectId, numbering: Numbering) {
        let generation = self.ended_pairs(home_of(name), self.peers.pairs.len());
        let is_withheld = numbering == Numbering::Withheld;
        let may_be_known = if is_withheld { self.log.backing().is_upgraded() } else { generation == 0 };
        if may_be_known {
            self.db.strays.put(self.kept_under(name), ObjectId(u64::from(generation) << ID_BITS | id.0));
        }
    }
}
