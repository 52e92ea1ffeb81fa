//! A copy's store stays open to the last release's program until every copy runs this one, so that an upgrade can be given up.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use vatkeep_api::admin::{AdminAnswer, AdminRequest};
use vatkeep_store::{FORMAT_VERSION, Store};

use crate::{mailbox::KernelInput, shared::Shared};

const ASK_EVERY: Duration = Duration::from_secs(1);

impl Shared {
    pub async fn await_upgrade_of_copies(self: Arc<Self>) {
        while !self.are_other_copies_upgraded().await {
            tokio::time::sleep(ASK_EVERY).await;
        }
        self.office.are_copies_upgraded.store(true, Relaxed);
        self.mailbox.tell(KernelInput::Upgraded);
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

    pub fn review_format(&self, store: &Store) {
        if self.office.are_copies_upgraded.load(Relaxed) {
            store.raise_format();
        }
    }
}
