//! The shape of a world: how many kernels, their limits, and how slow the network and the disks are.

use vatkeep_engine::Options;
use vatkeep_kernel::Limits;

#[derive(Clone, Debug)]
pub struct Setup {
    pub kernels: usize,
    pub copies: usize,
    /// One of three copies is voted out after so many ticks of silence, if not after the shipped number.
    pub absent_ticks: Option<u64>,
    pub limits: Limits,
    pub engine: Options,
    pub store: vatkeep_store::Options,
    /// One way.
    pub latency_us: u64,
    pub jitter_us: u64,
    /// How much longer it takes from the first kernel to the second, so that paths through a third can overtake.
    pub detour_us: u64,
    pub socket_bytes: usize,
    /// The longest that a sync takes.
    pub sync_us: u64,
    /// The longest that a checkpoint is put off.
    pub checkpoint_us: u64,
    /// The most work that a kernel does between two looks at its inputs.
    pub budget_us: u64,
    /// Kernels are told what they need to space their groups.
    pub is_paced: bool,
    /// With more than one, vats run in rounds.
    pub cores: usize,
    /// The most that the cranks of one round may read and write.
    pub round_bytes: usize,
    /// The share of stored rows that are not in memory until they are fetched. If any, modules are compiled aside too.
    pub cold_percent: u64,
    /// The chance that a checkpoint leaves all that was fetched cold again.
    pub eviction_percent: u32,
    /// The meta row of a new checkpoint may be cold too, so the kernel learns late what that covers.
    pub has_cold_meta: bool,
    /// The longest that a fetch takes.
    pub read_us: u64,
    pub trace: bool,
}

impl Default for Setup {
    /// The shipped limits and timing, but with frequent checkpoints.
    fn default() -> Self {
        Self {
            kernels: 2,
            copies: 1,
            absent_ticks: None,
            limits: Limits { checkpoint_bytes: 4096, ..Limits::default() },
            engine: Options::default(),
            store: vatkeep_store::Options::tiny(),
            latency_us: 1000,
            jitter_us: 200,
            detour_us: 0,
            socket_bytes: 1 << 16,
            sync_us: 500,
            checkpoint_us: 2000,
            budget_us: 500,
            is_paced: false,
            cores: 1,
            round_bytes: usize::MAX,
            cold_percent: 0,
            eviction_percent: 0,
            has_cold_meta: false,
            read_us: 500,
            trace: true,
        }
    }
}

fn one_of<T: Copy, const N: usize>(rng: &mut fastrand::Rng, choices: [T; N]) -> T {
    choices[rng.usize(..N)]
}

impl Setup {
    pub fn draw(rng: &mut fastrand::Rng) -> Self {
        let mut setup = Self {
            kernels: one_of(rng, [2, 3, 3, 3, 4, 4, 5]),
            latency_us: one_of(rng, [50, 1000, 5000, 20_000]),
            jitter_us: one_of(rng, [10, 500, 4000]),
            detour_us: one_of(rng, [0, 20_000, 100_000]),
            socket_bytes: one_of(rng, [2000, 1 << 16, 1 << 16]),
            sync_us: one_of(rng, [100, 2000, 15_000]),
            checkpoint_us: one_of(rng, [500, 20_000, 200_000]),
            budget_us: one_of(rng, [10, 100, 1000]),
            trace: false,
            ..Self::default()
        };
        let limits = &mut setup.limits;
        limits.open_promise_ms = one_of(rng, [50, 1000, 3000]);
        limits.outcome_retention_ms = 70_000;
        limits.lease_ms = one_of(rng, [300, 5000]);
        limits.checkpoint_bytes = one_of(rng, [2000, 8000, 20_000, 20_000, 60_000]);
        limits.slice_rows = one_of(rng, [1, 2, 5, 256]);
        limits.suspect_ms = one_of(rng, [5, 100, 1000]);
        if rng.u32(..3) == 0 {
            let mut tighten = |limit: &mut u64, least: u64, most: u64| {
                *limit = if rng.bool() { rng.u64(least..=most) } else { *limit };
            };
            tighten(&mut limits.peer_outbox_entries, 3, 30);
            tighten(&mut limits.peer_outbox_bytes, 2000, 6000);
            tighten(&mut limits.kernel_outbox_entries, 6, 40);
            tighten(&mut limits.kernel_outbox_bytes, 3000, 8000);
            tighten(&mut limits.vat_overdraft_entries, 1, 10);
            tighten(&mut limits.vat_queue_entries, 2, 10);
            tighten(&mut limits.vat_queue_bytes, 2000, 6000);
            tighten(&mut limits.client_queue_entries, 2, 10);
            limits.short_outbox_entries = 2;
            limits.promise_queue_entries = one_of(rng, [2, 6, 1024]);
        }
        let links = &mut setup.engine.links;
        links.ack_entries = one_of(rng, [1, 4, 32]);
        links.base_window_bytes = one_of(rng, [200, 2000, 64 << 10]);
        links.max_window_bytes = links.base_window_bytes * one_of(rng, [1, 8]);
        links.pool_bytes = one_of(rng, [1000, 24 << 20]);
        links.batch_bytes = one_of(rng, [100, 1000, 256 << 10]);
        links.idle_ms = one_of(rng, [300, 150_000]);
        links.give_up_ms = one_of(rng, [300, 60_000]);
        links.given_up_redial_ms = 1000;
        setup.engine.max_unsynced_bytes = one_of(rng, [1000, 16 << 20, 16 << 20]);
        // It draws apart from the rest, so as not to shift them.
        let rng = &mut rng.clone().fork();
        setup.cold_percent = one_of(rng, [0, 0, 0, 10, 50, 100]);
        setup.eviction_percent = one_of(rng, [0, 10, 100]);
        setup.read_us = one_of(rng, [20, 500, 3000]);
        setup.has_cold_meta = true;
        setup.limits.trace_nodes =
            one_of(rng, [4, 8, 24, setup.limits.trace_nodes, setup.limits.trace_nodes]);
        setup
    }

    /// Whether backpressure may refuse a call.
    pub(super) fn has_tight_limits(&self) -> bool {
        let Limits {
            open_promise_ms,
            outcome_retention_ms,
            lease_ms,
            checkpoint_bytes,
            slice_rows,
            suspect_ms,
            trace_nodes,
            ..
        } = self.limits;
        let roomy = Limits { open_promise_ms, outcome_retention_ms, lease_ms, ..Limits::default() };
        self.limits != Limits { checkpoint_bytes, slice_rows, suspect_ms, trace_nodes, ..roomy }
    }
}
