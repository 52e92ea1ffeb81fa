//! A deal's hold has no time after which it is overdue. So a ledger watches each escrow that has made one, and raises an
//! alarm while that is lost or retired.

use vatkeep_sdk::{granted, prelude::*};

use super::LedgerAgent;
use crate::{
    escrow::{EscrowAgent, EscrowAgentCalls},
    ledger::{ConnectionNo, Ledger, overdue::OVERDUE},
    party::{GRANT, Role},
};

impl Ledger {
    pub(in crate::ledger) fn watch_escrow(&mut self, connection: ConnectionNo) {
        if !self.watched.contains(&connection) {
            self.watched.insert(&connection, &());
            self.unsought.insert(&connection, &());
            self.wake();
        }
    }

    /// Returns whether the object was an escrow's.
    pub(super) fn seek_again(&mut self, broken: Ref) -> bool {
        let all = self.witnesses.iter_from(&(broken, 0)).map(|(key, ())| key);
        let keys = Vec::from_iter(all.take_while(|key| key.0 == broken));
        for key in &keys {
            self.witnesses.remove(key);
            self.watched.remove(&key.1);
            self.watch_escrow(key.1);
        }
        !keys.is_empty()
    }
}

/// Asks a connection's escrow for an object to watch. Returns whether to ask again.
pub(super) async fn seek(agent: Ref<LedgerAgent>, ledger: Ref<Ledger>, connection: ConnectionNo) -> bool {
    let tie = ledger.read(|ledger| ledger.connection_name(connection));
    let identity = ledger.read(|ledger| ledger.connections.get(&tie).map_or(0, |it| it.identity));
    let answer = granted::<EscrowAgent>(&tie.0, GRANT).witness(identity).await;
    ledger.update(|ledger| {
        let has_holds =
            ledger.holds_of(connection, 0).next().is_some() && !ledger.orphaned.contains(&connection);
        let subject = format!("the holds of {} as `{}`", tie.0, tie.1);
        match &answer {
            Ok(witness) => {
                ledger.witnesses.insert(&(*witness, connection), &());
                witness.watch(agent);
            }
            Err(error) if has_holds => {
                if !error.is_backpressure() {
                    OVERDUE.raise(subject);
                }
                return true;
            }
            Err(_) => _ = ledger.watched.remove(&connection),
        }
        OVERDUE.clear(subject);
        false
    })
}
