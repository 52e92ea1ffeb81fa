//! A restored store that cannot learn all that was revoked or pinned since its backup *suspends* its URLs.
//!
//! Clients are refused, and no lease ends, until an operator keeps the URLs. Operators' own requests are served, since
//! whoever may make them may also do that. The suspension is a row, so it outlasts restarts, failovers and backups.

use crate::Kernel;

/// Where the roster's table has a row for as long as it lasts.
const SUSPENDED: u8 = 4;

/// What clients are told, and the alarm.
pub const URLS_SUSPENDED: &str = "this kernel's URLs are suspended, since it was restored and cannot tell which were \
    revoked or pinned after the backup; its operator must revoke those again, and run `vatkeep url keep`";

impl Kernel {
    pub fn are_urls_suspended(&self) -> bool {
        self.clients.are_urls_suspended
    }

    /// Call it before any request.
    pub fn suspend_urls(&mut self, why: &str) {
        self.operator.db.roster.put(SUSPENDED, Vec::new().into());
        self.load_suspension();
        self.record_action(format!("suspend every URL, since {why}"));
    }

    pub(super) fn keep_urls(&mut self) {
        if self.operator.db.roster.remove(&SUSPENDED).is_some() {
            self.load_suspension();
            self.record_action("keep the URLs that a restore suspended".into());
        }
    }

    pub(crate) fn load_suspension(&mut self) {
        let is_suspended = self.operator.db.roster.get(&SUSPENDED).is_some();
        self.clients.set_suspended(is_suspended);
    }
}
