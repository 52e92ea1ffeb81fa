//! Two to four copies of a kernel's log, on the `raft` crate. This is a layer under the output gate: the copy that leads
//! runs the kernel, and a ticket is durable once most copies have synced its record.
//!
//! [`Core`] is one copy with no threads, clock or sockets. [`Copies`] runs it on threads. Both leave the carrying of
//! messages to their owner, who may lose, repeat or reorder them, but must let in only this kernel's own copies.
//!
//! Raft assumes that a disk never forgets. Two additions drop that assumption for one copy at a time: `link` voids
//! all that a copy said before it restarted, and `rejoin` keeps it from acting on what it may have forgotten.
//! `forks` drops it for memory too.

mod arrival;
mod core;
mod forks;
mod internals;
mod leaving;
mod link;
mod measures;
mod members;
mod message;
mod raft_log;
mod refusal;
mod rejoin;
mod running;
mod runtime;
mod service;
mod status;
mod tickets;
mod transfer;

use vatkeep_store::{Dating, Store};

pub use crate::{
    core::{Core, Done, InHand, Job, Lane},
    measures::Packets,
    runtime::{Alarm, Copies, Inlet, Post, ReaderSync},
    status::{CopyStatus, Role, Status, Trouble},
};

#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Config {
    /// This copy's number, from 1.
    pub this: u64,
    /// The copies that there should be. The leader adds and removes copies until that is so, but removes none
    /// unless at least two are wanted.
    pub wanted: Vec<u64>,
    /// The operator wants this copy to lead whenever it can do so well, however far it is from the others.
    pub is_preferred: bool,
    /// This copy would send to an archive if it led. The others are only told.
    pub has_archive: bool,
    /// This copy may begin from an empty store, if all the others are empty too. Of several, the lowest number does.
    pub may_found: bool,
    /// If this copy founds a log, that is the kernel's first: it has never run, and no new incarnation was asked for.
    pub is_first_run: bool,
    /// An operator has asked at this copy for an end to the incarnations up to this one. Any leader may carry that out.
    pub incarnation_to_end: Option<u64>,
    /// This process has served from the store until now, as the kernel's only copy.
    pub trusted: bool,
    /// A [`Core::stop_token`], and the microseconds since that stop began, by a clock that counts a machine's sleep.
    /// The owner must have made sure that no later process can be given it too.
    pub stop_token: Option<(u64, u64)>,
    /// The leader sends a heartbeat every two ticks, and a follower stands after 11 without one. Under traffic they count
    /// in beats, which are a quarter as long.
    pub tick_us: u64,
    /// One of three voters is voted out once both others have heard nothing from it for so long.
    pub absent_ticks: u64,
    /// About how much one message carries, of log or of checkpoint.
    pub message_bytes: usize,
    /// The newest format of store that this copy's program reads.
    pub format: u32,
}

impl Config {
    pub fn new(this: u64, wanted: Vec<u64>) -> Self {
        Self {
            this,
            wanted,
            is_preferred: false,
            has_archive: false,
            may_found: false,
            is_first_run: false,
            incarnation_to_end: None,
            trusted: false,
            stop_token: None,
            tick_us: 50_000,
            absent_ticks: 1200,
            message_bytes: 256 << 10,
            format: vatkeep_store::FORMAT_VERSION,
        }
    }
}

/// What a [`Core`] asks of its owner, in order. Most mean what [`vatkeep_store::Event`] says.
pub enum Output {
    Send {
        to: u64,
        bytes: bytes::Bytes,
    },
    /// This copy or that one has long heard nothing from the other. The connection may be dead though it takes bytes, as
    /// behind a relay, so replace it unless it is new.
    Redial {
        to: u64,
    },
    Lead {
        tenure: u64,
        store: Store,
        copied: bool,
        /// With the time at which it was so.
        dating: (Dating, u64),
    },
    Written {
        ticket: u64,
    },
    Durable {
        ticket: u64,
    },
    Checkpointed,
    SpaceLow(bool),
    Stopped {
        why: String,
    },
    Follow {
        leader: Option<u64>,
    },
    /// The log is committed through this index, and may be replayed in case this copy is elected. `None` means that
    /// what was replayed is of no more use, and that its store must be let go.
    StandBy(Option<(Store, u64)>),
    /// For the operator's log.
    Note(String),
    /// See [`Core::set_notice`].
    Notice(bytes::Bytes),
    /// See [`Core::send_errand`].
    Errand(bytes::Bytes),
    /// What the leader gave to [`Core::set_incarnation`].
    Incarnation(u64),
}

fn encode(value: &impl serde::Serialize) -> bytes::Bytes {
    // Measuring first saves copying a record again each time that the buffer grows.
    let encoded = postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .and_then(|size| postcard::to_extend(value, Vec::with_capacity(size)));
    encoded.expect("our types all have a postcard encoding").into()
}
