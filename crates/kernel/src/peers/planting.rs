//! Damaging a peer table on purpose. See [`crate::census`].

use vatkeep_wire::{Export, KernelId, Tag};

use super::PairStep;
use crate::{
    census::Plant,
    state::{ExportRow, Kind, ObjectId},
};

impl PairStep<'_> {
    /// Returns any import that it has made.
    pub fn plant(&mut self, peer: KernelId, plant: Plant) -> Option<Option<ObjectId>> {
        let pair = self.peers.live(peer)?;
        let choice = self.secrets.random() as usize;
        match plant {
            Plant::MissingExport => {
                let names = self.read_exports(pair, 0, u64::MAX, 50_000);
                let name = *names.get(choice % names.len().max(1))?;
                self.db.exports.remove(&(pair, ObjectId(name.number)));
                self.count_export(pair, name, false);
            }
            Plant::ExtraExport => {
                let id = self.new_object(Kind::Broken(vatkeep_abi::Code::Revoked));
                let born = self.secrets.branch();
                self.add_export(
                    pair,
                    self.past.export_name(self.secrets, id, born),
                    ExportRow { mention: 0, born },
                );
            }
            Plant::MissingImport => {
                let keys =
                    self.db.imports.keys(&(pair, Export { number: 0, tag: Tag::default() }), 50_000, |key| {
                        key.0 == pair
                    });
                self.unlist_import(pair, keys.get(choice % keys.len().max(1))?.1);
            }
            Plant::WrappedCount => self.pair_mut(pair).row.imports.rows = u64::MAX - 7,
            Plant::ExtraImport => {
                let export =
                    Export { number: 1 + choice as u64 % 1000, tag: Tag(self.secrets.random_bytes()) };
                return Some(Some(self.add_import(pair, export)));
            }
        }
        Some(None)
    }
}
