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

mod alarms;
mod api;
mod boot;
pub mod census;
mod clients;
mod clock;
mod cold;
mod commit;
mod consequences;
mod crank;
mod cycles;
mod graph;
mod holds;
mod jobs;
mod loans;
mod objects;
mod operate;
mod overtaking;
mod peers;
mod promises;
mod room;
mod route;
mod schedule;
mod secrets;
mod shedding;
mod state;
mod suspend;
mod timers;
mod vats;
mod withheld;

use std::collections::VecDeque;

pub use api::*;
pub use boot::Recovery;
pub use clock::MachineTime;
pub use schedule::{Meter, Pace};
use vatkeep_abi::Time;
pub use vatkeep_requests::*;

use crate::state::{Identity, Meta, Tables};

/// Not `Send`: make it on the thread that runs it.
pub struct Kernel {
    limits: Limits,
    identity: Identity,
    meta: Meta,
    last_id_at_boot: u64,
    db: Tables,
    graph: graph::Graph,
    log: commit::Log,
    secrets: secrets::Secrets,
    clock: clock::Clock,
    timers: timers::Timers,
    scheduler: schedule::Scheduler,
    vats: vats::Vats,
    runner: crank::Runner,
    waits: cold::Waits,
    peers: peers::Peers,
    clients: clients::Clients,
    cycles: cycles::Cycles,
    audits: operate::Audits,
    /// What this step must still do to promises. A queue, since chains of them can be any length.
    consequences: VecDeque<state::Consequence>,
    /// The place of the stored one that is being carried out.
    vacant_place: Option<u64>,
    withheld: withheld::Withheld,
    outputs: Vec<Output>,
    counters: admin::Counters,
}

impl Kernel {
    fn next_id(&mut self) -> u64 {
        self.meta.last_id += 1;
        self.log.footprints().drew(self.meta.last_id);
        self.meta.last_id
    }

    fn wall(&self) -> Time {
        self.clock.now.wall
    }

    fn is_running(&self) -> bool {
        self.identity.mode == admin::Mode::Running
    }

    fn alarm(&mut self, text: String) {
        self.outputs.push(Output::Alarm(text));
    }

    /// Ends a step. Collecting can abandon a promise, and settling one can free more.
    fn finish_step(&mut self) {
        let mut allowance = 4 * self.limits.slice_rows;
        while !self.consequences.is_empty() || self.graph.has_released() {
            self.carry_out_consequences();
            self.collect_released(&mut allowance);
        }
        self.waits.may_block = false;
        self.graph.forget_keepers();
        self.log.begin_step();
    }
}

/// A hash map that is only ever looked up in, never iterated, so that runs repeat exactly.
type Lookup<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;

/// `text`, truncated to the most that is kept.
fn clipped(text: &str) -> &str {
    &text[..text.floor_char_boundary(vatkeep_abi::MAX_TEXT_BYTES)]
}
