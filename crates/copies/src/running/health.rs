//! Whether this copy can do its job. One that cannot is not sound, says why, and gives the lead to one that can.

use super::Running;
use crate::{Trouble, core::Context};

/// A disk that finishes no sync for this long has hung.
const HUNG_TICKS: u64 = 40;
/// A store that fails is opened again at once, and looks well until its next write. So it is doubted for this long.
const PROBATION_TICKS: u64 = 40;

#[derive(Default)]
pub(super) struct Health {
    /// Ticks since the last sync in which this copy had entries to sync. A leader counts only those in which the
    /// other two had already synced some, because a stall that all three share is no reason to hand over.
    pub stalled_ticks: u64,
    /// As the others were last told.
    told: Option<Trouble>,
}

impl Running {
    pub(super) fn disk_has_hung(&self) -> bool {
        self.health.stalled_ticks >= HUNG_TICKS
    }

    pub(super) fn trouble(&self, context: &Context) -> Option<Trouble> {
        let failed_lately = context.failure.filter(|&(tick, _)| context.tick < tick + PROBATION_TICKS);
        if self.damaged {
            Some(Trouble::Damaged)
        } else if self.disk_has_hung() {
            Some(Trouble::Hung)
        } else if self.store().is_space_low() {
            Some(Trouble::Full)
        } else {
            failed_lately.map(|(_, trouble)| trouble)
        }
    }

    pub(super) fn count_stall(&mut self) {
        let log = &self.node.raft.raft_log;
        let is_behind = !self.leads() || log.committed > log.persisted;
        self.health.stalled_ticks += u64::from(is_behind && !self.unsynced.is_empty());
    }

    /// Tells the others of any change at once.
    pub(super) fn check_health(&mut self, context: &mut Context) {
        let trouble = self.trouble(context);
        if std::mem::replace(&mut self.health.told, trouble) != trouble {
            self.report_to_all(context);
        }
        if context.set_trouble(trouble) && matches!(trouble, Some(Trouble::Hung | Trouble::Full)) {
            context.disk_errors += 1;
        }
        if trouble.is_some() && self.leads() {
            // If no copy can take over yet, the next tick tries again.
            let _ = self.hand_over(context, None);
        }
    }
}
