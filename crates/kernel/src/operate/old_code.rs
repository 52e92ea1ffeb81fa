//! Vats whose code is from before 0.5, after a restore or a move.
//!
//! Such code cannot say what a restore has stopped, so the kernel raises an alarm for it. A new incarnation has also lost what peers
//! may have seen, and a ledger of that time would let the money of a lost leg be spent again. So there the vat is *stopped*: it is
//! parked until its operator upgrades it. Its tasks wait in order, and only clients' new calls, which nothing has saved, are refused.
//!
//! The shipped vats from before 0.7 can pay twice, or call a paid ID refunded. They are never installed, and are stopped at
//! every boot.

use std::collections::BTreeMap;

use vatkeep_abi::LATER_HISTORY;

use super::{Operator, deploy::OLD_CODE, refuse};
use crate::{
    admin::{AdminError, VatAlarm},
    history::Past,
    module_text::has,
    state::{VatId, VatTables},
    step::ReadOnly,
    vats::Vats,
};

/// What a vat's [`OLD_CODE`] row may be, other than the history in which the operator last chose such code.
const REPLACED: [u8; 32] = [0xff; 32];
const STOPPED: [u8; 32] = [0xfe; 32];

const ADVICE: &str = "The kernel started on a backup or a moved store, and this vat's code, from before 0.5, cannot \
    say what that has stopped. A ledger refunds payments until `reopen`. Upgrade the vat, and follow docs/reference/upgrading.md. To keep \
    its code, put it right and then run `vatkeep vat upgrade` with the module that it has.";
pub(crate) const STOPPED_ADVICE: &str = "This vat is stopped until `vatkeep vat upgrade`, since it is one of the shipped vats \
    from before 0.7, or its code is from before 0.5 and the kernel has begun a new incarnation. What it had begun waits. Upgrade it, and \
    follow docs/reference/upgrading.md. To let any other code go on from the older state, give that command the module that it has.";

/// Whether it was built with an SDK that has no alarm for a restore.
pub(super) fn is_old(module: &[u8]) -> bool {
    module.starts_with(b"\0asm") && !has(module, b"\x19vatkeep_alarms_on_restore")
}

/// A module names its source files, for the sake of its panics. These paths are the ones in the stored modules, not today's.
const SHIPPED: [&str; 4] = [
    "examples/settlement/src/",
    "examples/arbiter/src/",
    "examples/payments/src/",
    "examples/questions/src/",
];

pub(super) fn has_sdk_of_0_7(module: &[u8]) -> bool {
    has(module, b"\x0fvatkeep_sdk_0_7")
}

pub(super) fn is_shipped_by_0_7(module: &[u8]) -> bool {
    has_sdk_of_0_7(module) && SHIPPED.iter().any(|folder| has(module, folder.as_bytes()))
}

fn is_shipped_before_0_7(module: &[u8]) -> bool {
    !has_sdk_of_0_7(module) && SHIPPED.iter().any(|folder| has(module, folder.as_bytes()))
}

fn is_party_before_0_6(module: &[u8]) -> bool {
    let is_arbiter = has(module, b"examples/arbiter/src/");
    let of_0_5 =
        ["examples/settlement/src/escrow/restores.rs", "examples/settlement/src/ledger/newcomers.rs"];
    (is_arbiter || has(module, b"examples/settlement/src/"))
        && (is_old(module)
            || is_arbiter && has(module, b"never_restored")
            || of_0_5.iter().any(|it| has(module, it.as_bytes())))
}

impl Operator {
    fn is_withdrawn(&self, module: &[u8]) -> bool {
        if self.runs_0_6_modules { is_party_before_0_6(module) } else { is_shipped_before_0_7(module) }
    }

    pub(super) fn check_not_withdrawn(&self, module: &[u8]) -> Result<(), AdminError> {
        if self.is_withdrawn(module) {
            let release = if is_party_before_0_6(module) { "0.6" } else { "0.7" };
            return refuse(format!(
                "this is one of the shipped vats from before {release}, which no longer runs; give this release's module, \
                 such as example:ledger"
            ));
        }
        Ok(())
    }

    /// The operator has given the vat a module.
    pub(super) fn note_code(&mut self, past: Past<'_>, vat: VatId, is_old: bool) {
        let row = if is_old { history_hash(past) } else { REPLACED };
        self.db.installs.put((vat, OLD_CODE), row);
    }

    pub(super) fn is_restored_on_old_code(&mut self, past: Past<'_>, vat: VatId) -> bool {
        past.mark() & LATER_HISTORY != 0 && {
            let heeded = [REPLACED, history_hash(past)];
            self.db.installs.get(&(vat, OLD_CODE)).is_none_or(|row| !heeded.contains(row))
        }
    }

    /// At each boot, before any step.
    pub fn vats_to_stop(
        &mut self,
        past: Past<'_>,
        (vats, mut db): (&Vats, ReadOnly<'_, VatTables>),
        is_new_incarnation: bool,
    ) -> Vec<VatId> {
        let mut all = Vec::from_iter(vats.by_name.values().copied());
        let mut withdrawn = BTreeMap::new();
        all.retain(|&vat| {
            // A program before 0.5 left no note of a module, though that may be a later one.
            if self.is_restored_on_old_code(past, vat)
                && self.db.installs.get(&(vat, OLD_CODE)).is_none()
                && db.rows().modules.get(&vats[vat].row.code).is_some_and(|module| !is_old(module))
            {
                self.db.installs.put((vat, OLD_CODE), REPLACED);
            }
            if is_new_incarnation && self.is_restored_on_old_code(past, vat) {
                self.db.installs.put((vat, OLD_CODE), STOPPED);
            }
            let code = vats[vat].row.code;
            self.db.installs.get(&(vat, OLD_CODE)) == Some(&STOPPED)
                || *withdrawn.entry(code.0).or_insert_with(|| {
                    db.rows().modules.get(&code).is_some_and(|module| self.is_withdrawn(module))
                })
        });
        all
    }

    pub(super) fn alarms_for_old_code(&mut self, past: Past<'_>, all: &Vats) -> Vec<VatAlarm> {
        let mut vats = all.by_name.clone();
        vats.retain(|_, vat| all[*vat].is_stopped() || self.is_restored_on_old_code(past, *vat));
        let alarm = |(vat, id): (String, VatId)| VatAlarm {
            subjects: vec![vat.clone()],
            vat,
            name: if self.is_restored_on_old_code(past, id) {
                "restored_on_old_code"
            } else {
                "withdrawn_code"
            }
            .to_owned(),
            advice: if all[id].is_stopped() { STOPPED_ADVICE } else { ADVICE }.to_owned(),
            count: 1,
        };
        vats.into_iter().map(alarm).collect()
    }
}

fn history_hash(past: Past<'_>) -> [u8; 32] {
    *blake3::hash(&past.mark().to_le_bytes()).as_bytes()
}
