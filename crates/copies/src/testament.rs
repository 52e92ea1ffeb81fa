//! A pledge that outlives a crash of the process, though not of the machine.
//!
//! Before anything leaves a copy, its owner puts this in memory that is not the disk's, and gives it to the next process
//! once. It is the truth about one session. A voter that has met no later one shows that none can have promised more:
//! with this gone, and no pledge from a clean stop, that session would have had to hear from every member.

use serde::{Deserialize, Serialize};

use crate::message::{Lineage, Pledge, Report};

/// The word of both other copies rests on less, so it is waited for first.
const PATIENCE_TICKS: u64 = 60;

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Testament {
    pub(crate) lineage: Option<Lineage>,
    pub(crate) session: u64,
    pub(crate) pledge: Pledge,
}

impl Testament {
    /// Its pledge, if this report to the next process bears it out.
    pub(crate) fn proven_by(
        &self,
        from: u64,
        report: &Report,
        lineage: Option<Lineage>,
        tick: u64,
    ) -> Option<Pledge> {
        let is_witness = report.joined && report.vitals.as_ref()?.voters.contains(&from);
        let is_last = lineage == self.lineage && report.standing?.earlier_session == self.session;
        (is_witness && is_last && tick >= PATIENCE_TICKS).then_some(self.pledge)
    }
}
