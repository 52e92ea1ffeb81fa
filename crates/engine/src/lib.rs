//! A kernel with its links and its output gate, and no I/O, clock or threads. The node and the simulator both drive it.
//!
//! The driver repeats one loop: [`Engine::set_time`]; give inputs; [`Engine::work`]; [`Engine::seal`] if
//! [`Engine::ends_batch`]; [`Engine::append_due`]; carry out each [`Engine::next_action`]. It calls [`Engine::durable`] when
//! records are synced, and goes round again on any input, at once if [`Engine::is_ready`], and otherwise at [`Engine::wake_at`].
//!
//! After a failed write or sync, drop the engine and recover from disk: what it held never leaves.

mod api;
mod appeal;
mod commit;
mod dial;
mod excuses;
mod handshake;
mod inputs;
mod log;
mod muster;
mod reservation;
mod seal;
mod sessions;
mod spacing;

use std::collections::{BTreeMap, VecDeque};

pub use api::*;
use commit::Committer;
pub use commit::Handover;
use dial::Dialler;
use foldhash::fast::FixedState;
use indexmap::{IndexMap, IndexSet};
use muster::Muster;
use reservation::Reserving;
use sessions::{Peer, Session};
use vatkeep_kernel::{Kernel, Now, Output};
pub use vatkeep_link::{ConnId, Settings};
use vatkeep_link::{Gate, Link, Message, Pool, Serial};
use vatkeep_wire::KernelId;

/// A wider gap makes a slice of work no longer.
const LONGEST_SLICED_GAP_US: u64 = 8000;

pub struct Engine {
    kernel: Kernel,
    id: KernelId,
    options: Options,
    now_us: u64,
    sealed_us: u64,
    roster: IndexSet<KernelId, FixedState>,
    peers: IndexMap<KernelId, Peer, FixedState>,
    sessions: IndexMap<ConnId, Session, FixedState>,
    last_conn: u64,
    serial: Serial,
    dialler: Dialler,
    muster: Option<Muster>,
    reserving: Reserving,
    /// The one that our reservations have named.
    arbiter: Option<KernelId>,
    /// By the member that is reserved.
    appeals: BTreeMap<KernelId, appeal::Appeal>,
    committer: Committer,
    pool: Pool,
    gate: Gate<Output>,
    /// Greetings and goodbyes, which depend on state that the next seal will record.
    unsealed: Vec<(ConnId, Message)>,
    /// Connections whose credit or outbox the next seal must look at.
    visits: VecDeque<ConnId>,
    /// How many connections had a backlog when they were last visited.
    backlogged: u64,
    tick_at_us: Option<u64>,
    is_ready: bool,
    actions: VecDeque<Action>,
    counters: Counters,
}

impl Engine {
    /// `kernel` has just booted, with the same `roster` of every other member. `seed` must differ at each start.
    pub fn new(
        kernel: Kernel,
        id: KernelId,
        roster: &[KernelId],
        options: Options,
        now: Now,
        seed: u64,
    ) -> Self {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut engine = Self {
            muster: None,
            reserving: Reserving::NotYet,
            arbiter: None,
            appeals: BTreeMap::new(),
            kernel,
            id,
            options,
            now_us: now.steady_us,
            sealed_us: now.steady_us,
            roster: roster.iter().copied().collect(),
            peers: IndexMap::default(),
            sessions: IndexMap::default(),
            last_conn: 0,
            serial: Serial { boot: random.u64(..), number: 0 },
            dialler: Dialler::new(options.links, random),
            committer: Committer::new(options.read_barrier, options.spare_wait_us),
            pool: Pool::default(),
            gate: Gate::default(),
            unsealed: Vec::new(),
            visits: VecDeque::new(),
            backlogged: 0,
            tick_at_us: None,
            is_ready: true,
            actions: VecDeque::new(),
            counters: Counters::default(),
        };
        if options.is_only_copy {
            engine.kernel.doubt_store();
        }
        if options.is_only_copy || !options.has_stayed_up {
            engine.begin_muster();
        }
        engine
    }

    /// Sets the time for the inputs and work that follow.
    pub fn set_time(&mut self, now: Now) {
        self.now_us = now.steady_us;
        self.kernel.set_time(now);
    }

    /// Connections to members that have left are closed. Their outboxes stay.
    pub fn set_roster(&mut self, roster: &[KernelId]) {
        let before = std::mem::replace(&mut self.roster, roster.iter().copied().collect());
        self.kernel.set_roster(roster);
        let changed: Vec<KernelId> = before.symmetric_difference(&self.roster).copied().collect();
        for peer in changed {
            self.close_all(peer, "the peer has left the roster");
            match &mut self.muster {
                Some(muster) if self.kernel.history().would_connect(peer) => muster.add(peer),
                Some(muster) => muster.strike_off(peer),
                None => {}
            }
            self.read_want(peer);
        }
        self.is_ready = true;
    }

    /// Says whether the roster gives this kernel no address.
    pub fn set_hidden(&mut self, is_hidden: bool) {
        self.dialler.is_hidden = is_hidden;
    }

    /// Runs timers, then cranks and jobs for about `budget_us`. Returns whether the kernel has more to run.
    pub fn work(&mut self, budget_us: u64) -> bool {
        if self.tick_at_us.is_some_and(|at| at <= self.now_us) {
            self.tick();
        }
        self.committer.note_work(self.now_us);
        self.advance_muster();
        self.advance_reserving();
        self.dial_due();
        // Vats run side by side only within one call of this.
        let budget_us = budget_us.max(self.committer.spacing.wide_gap_us().min(LONGEST_SLICED_GAP_US) / 8);
        self.is_ready = self.can_crank() && self.kernel.work(budget_us);
        self.is_ready
    }

    fn can_crank(&self) -> bool {
        // On a full disk or under overload, a kernel that has stalled still answers its clients.
        !self.is_mustering()
            && self.gate.unsynced_bytes() < self.options.max_unsynced_bytes
            && (!self.kernel.is_stalled() || self.kernel.refuses_while_stalled())
    }

    pub fn next_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Whether `work` and `seal` have something to do now.
    pub fn is_ready(&self) -> bool {
        self.is_ready
    }

    /// The `steady_us` at which to go round even with no input.
    pub fn wake_at(&self) -> Option<u64> {
        self.work_at().into_iter().chain(self.committer.wake_at()).min()
    }

    /// When `work` next has something to do with no input.
    pub fn work_at(&self) -> Option<u64> {
        // A kernel that is stalled can crank again once it has a call to refuse.
        let overdue = || self.kernel.door_overdue_at_us().filter(|at_us| *at_us > self.now_us);
        let kernel = if self.can_crank() { self.kernel.wake_at() } else { overdue() };
        let muster = self.muster.as_ref().map(Muster::wake_at).or(self.reserving.ends_at_us());
        [kernel, muster, self.kernel.look_at_room_at_us(), self.tick_at_us, self.dialler.wake_at()]
            .into_iter()
            .flatten()
            .min()
    }

    fn known_peers(&self) -> impl Iterator<Item = (&KernelId, &Peer)> {
        self.peers.iter().filter(|(_, state)| !state.is_only_mustered)
    }

    /// Every peer that has been wanted or met, in order.
    pub fn links(&self) -> Vec<LinkInfo> {
        let describe = |(&peer, state): (&KernelId, &Peer)| {
            let (down_since_us, given_up) = self.dialler.outage(peer);
            let link = state.live.map(|conn| &self.sessions[&conn].link);
            LinkInfo {
                protocol: link.map(|link| link.protocol() as u16),
                round_trip_us: link.and_then(Link::round_trip_us),
                peer,
                connected: state.live.is_some(),
                down_ms: down_since_us.map(|since| (self.now_us - since) / 1000),
                given_up,
                last_error: state.last_error.clone(),
            }
        };
        let mut links = Vec::from_iter(self.known_peers().map(describe));
        links.sort_unstable_by_key(|link| link.peer);
        links
    }

    pub fn counters(&self) -> Counters {
        self.counters
    }
}
