//! When an escrow may say that it "could not measure an outage", and drop a try for that.

use serde::{Deserialize, Serialize};

use crate::record::{self, Fault, FaultKind};

/// A follower knows the age of its leader's last record to within this.
const NEAR_TIMEOUT_MS: u64 = 1000;

/// How a fault can bring its kernel to go on by another clock.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub enum Succession {
    /// The leader gives up the lead, and hides no time.
    Orderly,
    /// A copy that has stayed up takes over.
    Failover,
    /// Several copies restart, so the next leader may have heard from none.
    Blind,
}

impl Succession {
    pub fn of(fault: &Fault) -> Option<Self> {
        use FaultKind::*;
        use record::Compound::*;
        match fault.kind {
            Upgrade | Audit | Cut => None,
            // An upgrade stops the copies of even kernels, and kills those of odd ones.
            NewProgram if !fault.kernel.is_multiple_of(2) => Some(Self::Blind),
            Stop | TwoRestarts | NewProgram | Compound(HandOver) => Some(Self::Orderly),
            Kill
            | Stutter
            | Pause
            | PowerLoss
            | FullDisk
            | HungDisk
            | OneWayCut
            | Deaf
            | Isolate
            | Reset
            | EmptyCopy
            | OldCopy
            | Damage
            | Compound(Split | InMajority(_) | SlowDisks) => Some(Self::Failover),
            Move
            | Restore
            | Wipe
            | Blackout
            | BlackoutAndOldCopy
            | Churn
            | Compound(Two(_) | KillInRefill | FullDisks | BesideTheDead(_)) => Some(Self::Blind),
        }
    }
}

/// For a try that was open at a takeover, amid these faults of its escrow's kernel. With none, a stall caused a failover.
pub fn may_be_late(faults: &[Succession], open_ms: u64, timeout_ms: u64) -> bool {
    let is_orderly = !faults.is_empty() && faults.iter().all(|it| *it == Succession::Orderly);
    let is_near = open_ms.saturating_add(NEAR_TIMEOUT_MS) >= timeout_ms;
    faults.contains(&Succession::Blind) || is_near && !is_orderly
}
