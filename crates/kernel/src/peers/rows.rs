//! The pairs' tables, as other owners see them.
//!
//! Mail cannot wait, so a step probes the rows that its mail will need before it changes anything. None of this fills a cache.

use vatkeep_wire::{Question, Tag};

use super::Peers;
use crate::state::{Import, ObjectId, PairId, PromiseId, SequelStage, Tables};

#[derive(Clone, Copy)]
pub(crate) struct PairRows<'a>(&'a Tables);

impl<'a> PairRows<'a> {
    #[inline]
    pub fn new(db: &'a Tables) -> Self {
        Self(db)
    }

    #[inline]
    pub fn need_export(self, pair: PairId, id: ObjectId) {
        self.0.exports.need(&(pair, id));
    }

    /// For finding all `count` of them.
    pub fn need_exports(self, peers: &Peers, id: ObjectId, count: u32) {
        let (first, end) = (peers.last_exporter.0, peers.pairs.len() as u32);
        let pairs = (first..end).chain(0..first).map(PairId).filter(|pair| peers[*pair].row.exports.rows > 0);
        let found = pairs.filter(|pair| matches!(self.0.exports.peek(&(*pair, id)), Ok(Some(_))));
        found.take(count as usize).for_each(drop);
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
