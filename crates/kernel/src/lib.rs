//! The kernel: a deterministic state machine with no I/O, clock or threads.
//!
//! Its owner repeats one loop: give it inputs, call [`Kernel::work`], then [`Kernel::seal`]; start each
//! [`Kernel::next_errand`]; append the record to
//! the log; and release that batch's outputs when the record, and every one before it, is durable. Whatever
//! [`Kernel::greet`] returns waits for the next seal in the same way, and whatever [`Kernel::outgoing`] returns
//! waits for the last one.
//!
//! Inside, everything happens in steps: one crank, one entry from a peer, one request, one slice of a job. Each
//! ends in [`Kernel::finish_step`], which carries out its consequences and collects what it let go. Between
//! steps, the tables are whole.
//!
//! The state belongs to owners, such as [`vats`] and [`clients`], which reach each other by [`mail`]. New work belongs in an
//! owner's step, and not in a method of [`Kernel`].

mod api;
mod boot;
pub mod census;
mod clients;
mod clock;
mod commit;
mod cycles;
mod graph;
mod history;

mod limits;
pub mod load;
mod mail;
mod module_text;
mod operate;
mod peers;
mod policy;
mod room;
mod router;
mod schedule;
mod secrets;
mod state;
mod step;
mod timers;
mod vats;
mod waits;

use crate::{
    state::{KernelTables, Meta},
    waits::{Probing, Waits},
};

pub use api::*;
pub use boot::Recovery;
pub use clients::Traffic;
pub use clients::revival::Standing;
pub use clock::{HeardTime, MachineTime};
pub use history::History;
pub use limits::Limits;
pub use operate::{Closing, ReferenceId, URLS_SUSPENDED, UrlNews};
pub use schedule::{Meter, Pace};
pub use state::Chore;
pub use vatkeep_requests::*;
pub use vats::{Crew, Stint, Tools};

/// Not `Send`: make it on the thread that runs it.
pub struct Kernel {
    limits: Limits,
    history: History,
    meta: Meta,
    ids: state::Ids,
    db: KernelTables,
    graph: graph::Graph,
    log: commit::Log,
    secrets: secrets::Secrets,
    clock: clock::Clock,
    timers: timers::Timers,
    scheduler: schedule::Scheduler,
    stopwatch: schedule::Stopwatch,
    vats: vats::VatPart,
    waits: waits::Waits,
    peers: peers::PairPart,
    clients: clients::ClientPart,
    cycles: cycles::Cycles,
    audits: operate::Audits,
    operator: operate::Operator,
    mail: mail::Mail,

    outputs: Vec<Output>,
    counters: admin::Counters,
}

impl Probing for Kernel {
    #[inline]
    fn waits(&mut self) -> &mut Waits {
        &mut self.waits
    }
}

/// A hash map that is only ever looked up in, never iterated, so that runs repeat exactly.
type Lookup<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;

/// `text`, truncated to the most that is kept.
fn clipped(text: &str) -> &str {
    &text[..text.floor_char_boundary(vatkeep_abi::MAX_TEXT_BYTES)]
}
