//! Vats that carry an SDK from before 0.7, whose bugs only a new module can cure.

use super::{Operator, old_code::has_sdk_of_0_7};
use crate::{
    module_text::has,
    state::{VatId, VatTables},
    step::ReadOnly,
    vats::{Vats, read_program_row},
};

fn must_be_rebuilt(module: &[u8]) -> bool {
    has(module, b"\x19vatkeep_alarms_on_restore") && !has_sdk_of_0_7(module) && !has(module, b"lab/vats/")
}

pub(super) fn kind_of(module: &[u8]) -> [bool; 2] {
    [must_be_rebuilt(module), super::old_code::is_shipped_by_0_7(module)]
}

impl Operator {
    pub(super) fn note_kind(&mut self, vat: VatId, kind: [bool; 2]) {
        for (list, belongs) in [&mut self.to_rebuild, &mut self.shipped_by_0_7].into_iter().zip(kind) {
            list.retain(|other| *other != vat);
            list.extend(belongs.then_some(vat));
        }
    }

    /// At each boot.
    pub fn note_sdks(&mut self, (vats, mut db): (&Vats, ReadOnly<'_, VatTables>)) {
        let mut by_code = crate::Lookup::default();
        for &vat in vats.by_name.values() {
            let kind = *by_code.entry(vats[vat].row.code).or_insert_with_key(|&code| {
                let engine =
                    db.rows().modules.get(&code).and_then(|row| read_program_row(row)).map(|it| it.0);
                db.rows().modules.get(&engine.unwrap_or(code)).map_or([false; 2], |it| kind_of(it))
            });
            self.note_kind(vat, kind);
        }
    }

    pub(super) fn vats_to_rebuild(&self, vats: &Vats) -> Vec<String> {
        // One that is stopped has an alarm of its own.
        let rows = self.to_rebuild.iter().filter(|&&vat| !vats[vat].is_stopped()).map(|&vat| &vats[vat].row);
        rows.filter(|row| !row.terminated).map(|row| row.name.clone()).collect()
    }
}
