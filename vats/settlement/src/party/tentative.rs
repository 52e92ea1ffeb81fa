//! An epoch is *tentative* until its party confirms it, and gives up no newer store till then. So a party that finds its
//! store too old can still take a newer one. It confirms before any client or other kernel can act on what that store lacks.

use vatkeep_sdk::{granted, prelude::*};

use super::{Party, Role, is_here};
use crate::directory::{self, Registry, RegistryCalls};

#[record]
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Tentative {
    #[default]
    No,
    Yes,
    /// The call that has the turn is to confirm it.
    Ending,
}

impl Party {
    /// For a party that would open. Returns whether it must wait.
    pub(crate) fn begin_confirming(&mut self) -> bool {
        if self.tentative == Tentative::Yes {
            self.tentative = Tentative::Ending;
            self.wait(&super::waits::directory(), super::SILENT, false);
        }
        self.tentative == Tentative::Ending
    }
}

pub(crate) async fn confirm<R: Role>(this: Ref<R>) -> Result<()> {
    let party = this.read(R::party);
    let state = || (incarnation(), party.read(Party::epoch));
    let Some(address) = party.read(|it| it.directory.clone().filter(|_| it.tentative != Tentative::No))
    else {
        return Ok(());
    };
    let began = state();
    // Its operator may say meanwhile that it is to do without the directory.
    let answer = granted::<Registry>(&address, directory::GRANT).confirm(began.1);
    timeout(crate::PATIENCE, answer).await.map_err(|_| "the directory has not answered")??;
    ensure!(state() == began, "it has been restored meanwhile");
    party.update(|party| {
        if std::mem::take(&mut party.tentative) == Tentative::Ending {
            party.end_wait(&super::waits::directory());
        }
    });
    this.update(R::review);
    Ok(())
}

/// A counterparty at this kernel would go to a newer store too.
pub(crate) async fn confirm_for<R: Role>(this: Ref<R>, counterparty: &str) -> Result<()> {
    if is_here(counterparty) { Ok(()) } else { confirm(this).await }
}
