//! Connecting another member's ledger only as a [witness](super::witnesses), so that a bank which has paid no other does not
//! stop with the directory.
//!
//! That must be done beforehand. A restored escrow asks the ledgers that its log names, and a connection is in the log only once
//! the directory has it.

use vatkeep_sdk::{granted, member, prelude::*};

use super::{Courier, Escrow, Task, payees};
use crate::{
    directory::{self, Registry, RegistryCalls},
    party::{Party, Role},
};

/// Between two recruitments, while no member's ledger will have the escrow.
const PAUSE: Duration = Duration::from_secs(60);

impl Escrow {
    /// Does nothing unless it has no ledger elsewhere, and its operator lets it connect members. Only the first is worth waiting
    /// for, so only that one's promise is returned.
    pub(super) fn begin_recruiting(&mut self, this: Ref<Self>) -> Option<Promise<()>> {
        if !self.payees.are_allowed || self.has_candidate() || !self.is_sure() {
            return None;
        }
        let directory = self.party().read(Party::directory)?;
        let last = self.witnesses.recruited_at.get(&0);
        if last.is_some_and(|last| last.elapsed() < PAUSE) {
            return None;
        }
        self.witnesses.recruited_at.insert(&0, &Moment::now());
        let (recruited, done) = Promise::open();
        Courier::spawn(this, Task::Recruit(directory, done));
        last.is_none().then_some(recruited)
    }
}

pub(super) async fn recruit(this: Ref<Escrow>, directory: &str, done: Resolver<()>) {
    let asked = granted::<Registry>(directory, directory::GRANT).with_expiry(PAUSE).neighbours();
    for kernel in asked.await.unwrap_or_default() {
        let Some(member) = member(&kernel) else { continue };
        if payees::payee(this, &member.name, None).await.is_ok() {
            break;
        }
    }
    done.fulfil(());
}
