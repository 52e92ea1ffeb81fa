//! A deal's hold has no time after which it is overdue. So a ledger watches each escrow that has made one, and raises an
//! alarm while that is lost or retired. If both were restored, the hold may have been freed in the history that they lost,
//! so the escrow has it confirmed.

use vatkeep_sdk::{granted, prelude::*};
use vatkeep_settlement_core::ledger::Standing;

use super::LedgerAgent;
use crate::{
    escrow::{EscrowAgent, EscrowAgentCalls},
    ledger::{ConnectionNo, Ledger, TryName, keys::Key, overdue::OVERDUE},
    party::{GRANT, Role},
    wire::{End, Move},
};

impl Ledger {
    pub(super) fn has_lost_key(&self, name: TryName) -> bool {
        let share = self.tries.hold(name).expect("the ledger holds it").share;
        let is_own = |it: &Move| matches!(self.key_of(&share.id, it.account), Some(Key::Try(holder)) if holder == name || self.connections.are_one_try(holder, name));
        let stands = |rival: TryName| {
            self.tries.is_held(rival) || self.tries.ended(rival).is_some_and(|it| it.end != End::Dropped)
        };
        !share.debits().all(is_own) || self.tries.rivals.get(&name).is_some_and(stands)
    }

    /// No single loss leaves an account overdrawn. After several, the ledger cannot tell which of its holds had been freed, so
    /// only a sole one gives way. Otherwise the account stays listed.
    #[cold]
    pub(in crate::ledger) fn standing(&self, name: TryName) -> Standing {
        if !self.is_open() {
            return Standing::Unsure;
        }
        if self.has_lost_key(name) {
            return Standing::KeyTaken;
        }
        let held = self.tries.hold(name).expect("the ledger holds it");
        let was_freed = |it: &Move| {
            let own: i64 =
                held.share.debits().filter(|other| other.account == it.account).map(|it| -it.amount).sum();
            self.is_refunded_later(&held.share.id, it.account)
                || self
                    .accounts
                    .get(&it.account)
                    .is_some_and(|funds| funds.is_overdrawn() && funds.show(it.account).held == own)
        };
        if held.share.debits().any(was_freed) { Standing::Freed } else { Standing::Sound }
    }

    pub(in crate::ledger) fn watch_escrow(&mut self, connection: ConnectionNo) {
        if !self.recovery.watched.contains(&connection) {
            self.recovery.watched.insert(&connection, &());
            self.recovery.unsought.insert(&connection, &());
            self.wake();
        }
    }

    /// Returns whether the object was an escrow's.
    pub(super) fn seek_again(&mut self, broken: Ref) -> bool {
        let all = self.recovery.witnesses.iter_from(&(broken, 0)).map(|(key, ())| key);
        let keys = Vec::from_iter(all.take_while(|key| key.0 == broken));
        for key in &keys {
            self.recovery.witnesses.remove(key);
            self.recovery.watched.remove(&key.1);
            self.watch_escrow(key.1);
        }
        !keys.is_empty()
    }
}

/// Asks a connection's escrow for an object to watch. Returns whether to ask again.
pub(super) async fn seek(agent: Ref<LedgerAgent>, ledger: Ref<Ledger>, connection: ConnectionNo) -> bool {
    let tie = ledger.read(|ledger| ledger.connections.tie_of(connection));
    let identity = ledger.read(|ledger| ledger.connections.get(&tie).map_or(0, |it| it.identity));
    let answer = granted::<EscrowAgent>(&tie.0, GRANT).witness(identity).await;
    ledger.update(|ledger| {
        let has_holds = ledger.tries.holds_of(connection, 0).next().is_some()
            && !ledger.recovery.orphaned.contains(&connection);
        let subject = format!("the holds of {} as `{}`", tie.0, tie.1);
        match &answer {
            Ok(witness) => {
                ledger.recovery.witnesses.insert(&(*witness, connection), &());
                witness.watch(agent);
            }
            Err(error) if has_holds => {
                if !error.is_backpressure() {
                    OVERDUE.raise(subject);
                }
                return true;
            }
            Err(_) => _ = ledger.recovery.watched.remove(&connection),
        }
        OVERDUE.clear(subject);
        false
    })
}
