//! The kernel as a whole: who it is, its history and its clocks.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use vatkeep_abi::{Moment, Time};
use vatkeep_wire::{Incarnation, KernelId};

use crate::{MachineTime, admin::Mode, clock::Gaps};

/// In every record.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Meta {
    pub format: u32,
    /// How many records there have been.
    pub position: u64,
    pub epoch: u32,
    pub last_id: u64,
    /// How long the kernel has run, over all its boots.
    pub uptime_ms: u64,
    pub open_promises: u64,
    pub trapped_calls: u64,
}

/// It follows [`Meta`] in its row.
#[derive(Default)]
pub(crate) struct LoggedCounts {
    /// Every table's, until format 5.
    pub all: Vec<u64>,
    /// From then on, those that the record changes, each behind its table's place.
    pub changed: SmallVec<[(u8, u64); 16]>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub id: KernelId,
    pub incarnation: Incarnation,
    /// The key of tags, marks and argument hashes.
    pub secret: [u8; 16],
    pub mode: Mode,
}

/// The steady clock as it stood at the last boot.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Anchor {
    pub machine: Option<MachineTime>,
    pub moment: Moment,
    pub downtime_ms: u64,
    /// How far the wall clock was ahead of it, at the last record. Rows of 0.6 end before this.
    #[serde(deserialize_with = "super::unless_ended")]
    pub wall_lead_ms: Option<i64>,
    #[serde(deserialize_with = "super::unless_ended")]
    pub gaps: Gaps,
}

impl Anchor {
    /// What the wall clock read at this uptime, in the boot that saved the anchor.
    pub fn wall_at(&self, uptime_ms: u64) -> Option<Time> {
        let moment = uptime_ms + self.downtime_ms;
        Some(Time(moment.wrapping_add_signed(self.wall_lead_ms?)))
    }
}

/// The history written by one boot: the records after position `start`, up to the next branch's.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Branch {
    pub id: u64,
    pub start: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct EarlierAction {
    pub id: u64,
    pub at: Time,
    pub what: String,
}
