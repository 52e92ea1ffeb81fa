//! A copy's store stays open to the last release's program until every copy runs this one, so that an upgrade can be given up.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use vatkeep_api::admin::{AdminAnswer, AdminRequest};
use vatkeep_store::FORMAT_VERSION;

use crate::shared::Shared;

const ASK_EVERY: Duration = Duration::from_secs(1);

/// A process runs one copy.
static ARE_UPGRADED: AtomicBool = AtomicBool::new(false);

pub(crate) fn are_copies_upgraded() -> bool {
    ARE_UPGRADED.load(Relaxed)
}

impl Shared {
    pub async fn await_upgrade_of_copies(self: Arc<Self>) {
        while !self.are_other_copies_upgraded().await {
            tokio::time::sleep(ASK_EVERY).await;
        }
        ARE_UPGRADED.store(true, Relaxed);
    }

    async fn are_other_copies_upgraded(self: &Arc<Self>) -> bool {
        for copy in self.other_copies() {
            let answer = self.clone().ask_copy(copy, AdminRequest::StoreFormat, ASK_EVERY).await;
            if !matches!(answer, Some(AdminAnswer::Line(text)) if text.parse().is_ok_and(|it: u32| it >= FORMAT_VERSION))
            {
                return false;
            }
        }
        true
    }
}
