//! The pairs' tables, as other owners see them.
//!
//! Mail cannot wait, so a step probes the rows that its mail will need before it changes anything. None of this fills a cache.

use smallvec::SmallVec;
use vatkeep_wire::{Question, Tag};

use super::Peers;
use crate::state::{Answer, ExportRow, Import, ObjectId, PairId, PairTables, PromiseId, SequelStage};

#[derive(Clone, Copy)]
pub(crate) struct PairRows<'a>(&'a PairTables);

impl<'a> PairRows<'a> {
    #[inline]
    pub fn new(db: &'a PairTables) -> Self {
        Self(db)
    }

    #[inline]
    pub fn need_export(self, pair: PairId, id: ObjectId) {
        self.0.exports.need(&(pair, id));
    }

    /// For finding all `count` of them.
    pub fn need_exports(self, peers: &Peers, id: ObjectId, count: u32) {
        self.exports(peers, id, count, peers.last_exporter);
    }

    /// Each of the `count` pairs that the object is exported to. The search begins at `first`.
    pub fn exports(
        self,
        peers: &Peers,
        id: ObjectId,
        count: u32,
        first: PairId,
    ) -> SmallVec<[(PairId, ExportRow); 2]> {
        let pairs = (first.0..peers.pairs.len() as u32).chain(0..first.0).map(PairId);
        let row = |pair| Some((pair, *self.0.exports.peek(&(pair, id)).ok()??));
        pairs.filter(|pair| peers[*pair].row.exports.rows > 0).filter_map(row).take(count as usize).collect()
    }

    pub fn answer(self, pair: PairId, question: Question) -> Option<Answer> {
        self.0.answers.peek(&(pair, question)).expect("it has been probed").map(|answer| *answer)
    }

    #[inline]
    pub fn need_import(self, import: Import) {
        self.0.imports.need(&(import.pair, import.export));
    }

    #[inline]
    pub fn need_answer(self, pair: PairId, question: Question) {
        self.0.answers.need(&(pair, question));
    }

    pub fn need_stray(self, id: ObjectId) {
        if let Ok(Some(stray)) = self.0.stray_names.peek(&id) {
            self.0.strays.need(&stray.name);
        }
    }

    pub fn need_relay(self, pair: PairId, alias: Tag) {
        self.0.relays.need(&(pair, alias.0));
    }

    pub fn need_sequels(self, pair: PairId, id: PromiseId) {
        self.0.sequels.need(&(SequelStage::Owed, pair, id));
        self.0.sequels.need(&(SequelStage::Sent, pair, id));
    }
}
