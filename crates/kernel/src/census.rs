//! Damage, for simulators and benchmarks that hold a [`Kernel`] in their own process. No command or
//! request reaches anything here.

use vatkeep_wire::{Export, KernelId, Tag};

use crate::{
    Kernel,
    clients::ClientStep,
    state::{ExportRow, Kind, ObjectId, PairId},
};

/// A difference between a peer table and its opposite. A reconnect finds each.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Plant {
    /// Loses an export's row.
    MissingExport,
    /// Exports an object that the peer was never sent.
    ExtraExport,
    /// Loses an import's row.
    MissingImport,
    /// Imports a name that the peer never made.
    ExtraImport,
    /// Leaves the rows alone, and takes the count of imports below zero.
    WrappedCount,
}

impl Kernel {
    /// Damages one row of the tables with `peer`. Returns false if there is nothing to damage.
    pub fn plant_difference(&mut self, peer: KernelId, plant: Plant) -> bool {
        let planted = self.peers.live(peer).and_then(|pair| self.plant(pair, plant));
        self.finish_step();
        planted.is_some()
    }

    fn plant(&mut self, pair: PairId, plant: Plant) -> Option<()> {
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
                    self.past().export_name(&self.secrets, id, born),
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
                let id = self.add_import(pair, export);
                // Held for a while, as it would be by a vat, or it would just be dropped.
                ClientStep::of(self).new_url(id.into(), false);
            }
        }
        Some(())
    }
}
