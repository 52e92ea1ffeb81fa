//! The desks, readers and tellers that a party gives out.
//!
//! A restore brings back an object that was revoked since its backup, and nothing leads from the log to that object. So the
//! log has its fingerprint, and every use is checked against those.

use serde::{Deserialize, Serialize};
use vatkeep_sdk::{Object, prelude::*};

use super::{Party, Role};
use crate::Cause;

/// An act about an object's fingerprint.
#[derive(Serialize, Deserialize)]
pub(crate) enum Gift {
    Revoked(u64),
    /// A restore may give a new object the fingerprint of one that was lost.
    Made(u64),
}

pub(crate) fn give<T: Object>(role: &impl Role, object: T) -> Ref<T> {
    let given = Ref::new(object);
    let print = given.fingerprint();
    if role.party().update(|party| party.revoked.remove(&print).is_some() || !party.is_sure()) {
        role.log(&Gift::Made(print).into());
    }
    given
}

/// Does nothing unless it is a live `T`.
pub(crate) fn take_back<T: Object>(role: &impl Role, given: Ref<T>) {
    if given.is_own() {
        role.log(&Gift::Revoked(given.fingerprint()).into());
        role.party().update(|party| party.count_revocation(given.fingerprint()));
        given.revoke();
    }
}

impl Party {
    pub(crate) fn replay_gift(&mut self, gift: &Gift) {
        match gift {
            Gift::Revoked(print) => {
                self.revoked.insert(print, &());
                self.count_revocation(*print);
            }
            Gift::Made(print) => _ = self.revoked.remove(print),
        }
    }

    fn count_revocation(&mut self, print: u64) {
        self.revocations.insert(&print, &(self.revocations_of(print) + 1));
    }

    pub(crate) fn revocations_of(&self, print: u64) -> u32 {
        self.revocations.get(&print).unwrap_or(0)
    }

    pub(crate) fn has_revoked(&self, given: Ref) -> bool {
        self.revoked.contains(&given.fingerprint())
    }

    pub(crate) fn check_gift(&self, given: Ref) -> Result<()> {
        if !self.is_sure() {
            let why = "the vat was restored, and has yet to hear from its directory or its operator what was revoked";
            return Err(Cause::LedgerUnavailable.refusal(why));
        }
        if self.has_revoked(given) {
            Err(Cause::NotAllowed.refusal("this reference has been revoked"))
        } else {
            Ok(())
        }
    }
}
