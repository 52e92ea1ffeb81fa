//! The holds of an escrow that is gone for good, which its ledger's operator ends by their numbers.
//!
//! Holds are kept by their tries' names. So the first `resolve` indexes the orphans by number, in slices.

use vatkeep_sdk::prelude::*;

use super::Act;
use crate::{
    Decision,
    ledger::{
        Connection, ConnectionNo, HoldResolution, Ledger, TryName,
        records::{Held, slice_from},
    },
    party::Role,
    wire::{End, Move},
};

const ORPHANED: Alarm = Alarm::new(
    "orphaned_holds",
    "An escrow that is gone for good has left money on hold. `holds` lists it. Find out what became of each settlement's \
     other legs, and then `resolve` it.",
);

impl Held {
    fn numbers(&self) -> std::ops::Range<u64> {
        self.first..self.first + self.share.moves.len() as u64
    }
}

impl Ledger {
    pub(in crate::ledger) fn note_orphans(&self, connection: ConnectionNo) {
        if self.recovery.orphaned.contains(&connection) && self.tries.holds_of(connection, 0).next().is_some()
        {
            ORPHANED.raise(connection)
        } else {
            ORPHANED.clear(connection)
        }
    }

    /// Returns whether the index is whole.
    pub(in crate::ledger) fn index_orphans(&mut self) -> bool {
        let super::Restoration { orphaned, orphans, unindexed, .. } = &mut self.recovery;
        for (connection, _) in orphaned.iter() {
            let Some(from) = unindexed.get(&connection).unwrap_or(Some(0)) else { continue };
            let rest = slice_from(self.tries.holds_of(connection, from), |name, held| {
                orphans.insert(&held.numbers().end, &name)
            });
            unindexed.insert(&connection, &rest.map(|name| name.1));
            if rest.is_some() || is_spent() {
                return false;
            }
        }
        true
    }

    /// Ends a try of an escrow that is gone for good, with all its holds here, if this hold is of one. They must be indexed.
    pub(in crate::ledger) fn resolve_orphan(&mut self, hold: u64, decision: Decision, note: &str) {
        let Some((_, name)) = self.recovery.orphans.iter_after(Some(&hold)).next() else { return };
        if self.recovery.is_orphaned(name.0)
            && self.tries.hold(name).is_some_and(|it| it.numbers().contains(&hold))
        {
            self.end_orphan(name, decision, note);
            self.log(&Act::Resolve(name, decision, note.to_owned()));
        }
    }

    pub(super) fn end_orphan(&mut self, name: TryName, decision: Decision, note: &str) {
        let (Some(held), Some(escrow)) = (self.tries.hold(name), self.recovery.orphaned.get(&name.0)) else {
            return;
        };
        self.recovery.orphans.remove(&held.numbers().end);
        for (hold, &Move { leg, account, amount }) in held.numbers().zip(&held.share.moves) {
            let (id, note) = (held.share.id.to_string(), note.to_owned());
            self.resolutions
                .insert(&hold, &HoldResolution { hold, id, leg, account, amount, decision, note, at: now() });
        }
        let mut session = self.begin_session(Connection { number: name.0, escrow, ..Connection::default() });
        let end = if decision == Decision::Commit { End::Committed } else { End::Refunded };
        let held = self.tries.take_hold(name, None);
        _ = self.end_try(&mut session, name.1, held, end, [0; 8], None);
        self.note_orphans(name.0);
    }
}
