//! Fair scheduling by cost.
//!
//! Each source of work that has some takes turns of equal estimated cost. A source that overruns its turn, as one
//! long crank does, sits out until it has paid that back. Costs are estimates, never clock readings, so runs repeat.

use std::collections::VecDeque;

use crate::{
    Kernel, Lookup,
    state::{PairId, VatId},
};

const TURN_NS: u64 = 40_000;
/// What any step costs, besides its cranks and rows.
const STEP_NS: u64 = 300;
/// What it costs a job to handle one row.
pub(crate) const ROW_NS: u64 = 400;
/// How many cached rows are swept for each microsecond of other work.
const SWEPT_PER_US: u64 = 8;
/// Several times what a peer needs to take a drop.
const REST_PER_DROP_US: u64 = 4;

#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
pub(crate) enum Source {
    Peer(PairId),
    Vat(VatId),
    Clients,
    Timers,
    Released,
    Jobs,
    Cycles,
    Recount,
}

#[derive(Default)]
struct Account {
    ready: bool,
    debt_ns: u64,
}

#[derive(Default)]
pub(crate) struct Scheduler {
    ready: VecDeque<Source>,
    accounts: Lookup<Source, Account>,
    /// The estimated cost of everything since boot.
    pub spent_ns: u64,
    /// When jobs and collection may go on. A mass drop rests, so that it never fills a stream ahead of calls.
    sweeping_at_us: u64,
}

impl Scheduler {
    pub fn wake(&mut self, source: Source) {
        if !std::mem::replace(&mut self.accounts.entry(source).or_default().ready, true) {
            self.ready.push_back(source);
        }
    }

    pub fn spend_rows(&mut self, rows: usize) {
        self.spent_ns += rows as u64 * ROW_NS;
    }
}

impl Kernel {
    /// Runs cranks and jobs for about `budget_us` of estimated work. Returns whether more is ready.
    pub fn work(&mut self, budget_us: u64) -> bool {
        if self.sweep_is_due() {
            self.sweep_cache(budget_us.saturating_mul(SWEPT_PER_US).clamp(1024, 1 << 20) as usize);
        }
        if !self.is_running() || self.is_stalled() {
            return self.sweep_is_due();
        }
        let limit = self.scheduler.spent_ns.saturating_add(budget_us.saturating_mul(1000));
        self.wake_sources();
        while self.scheduler.spent_ns < limit
            && let Some(source) = self.scheduler.ready.pop_front()
        {
            self.take_turn(source);
            if self.scheduler.ready.is_empty() {
                self.wake_sources();
            }
        }
        !self.scheduler.ready.is_empty() || self.sweep_is_due()
    }

    /// Wakes the sources whose work is found by looking rather than announced.
    fn wake_sources(&mut self) {
        self.wake_rested_vats();
        let now = self.clock.now.steady_us;
        for (source, ready) in [
            (Source::Timers, self.next_timer_us().is_some_and(|due| due <= now)),
            (Source::Released, !self.db.released.is_empty() && self.scheduler.sweeping_at_us <= now),
            (Source::Jobs, !self.db.jobs.is_empty() && self.scheduler.sweeping_at_us <= now),
            (Source::Cycles, self.next_trace_us().is_some_and(|due| due <= now)),
        ] {
            if ready {
                self.scheduler.wake(source);
            }
        }
    }

    fn take_turn(&mut self, source: Source) {
        let start = self.scheduler.spent_ns;
        let debt = self.scheduler.accounts[&source].debt_ns;
        let mut more = true;
        while more && debt + (self.scheduler.spent_ns - start) < TURN_NS {
            let drops = self.peers.crowding_drops;
            more = self.step(source);
            self.finish_step();
            if matches!(source, Source::Released | Source::Jobs) && self.peers.crowding_drops > drops {
                let rest_us = (self.peers.crowding_drops - drops) * REST_PER_DROP_US;
                self.scheduler.sweeping_at_us =
                    self.scheduler.sweeping_at_us.max(self.clock.now.steady_us) + rest_us;
                more = false;
            }
            self.scheduler.spent_ns += STEP_NS;
        }
        let account = self.scheduler.accounts.get_mut(&source).expect("a ready source has an account");
        account.debt_ns = (debt + (self.scheduler.spent_ns - start)).saturating_sub(TURN_NS);
        account.ready = more;
        if more {
            self.scheduler.ready.push_back(source);
        }
    }

    /// Returns false if the source had nothing to do.
    fn step(&mut self, source: Source) -> bool {
        match source {
            Source::Peer(pair) => self.take_entry(pair),
            Source::Vat(vat) => self.run_next_task(vat),
            Source::Clients => self.take_request(),
            Source::Timers => self.fire_timers(),
            Source::Released => self.collect_stored(),
            Source::Jobs => self.advance_job(),
            Source::Cycles => self.advance_trace(),
            Source::Recount => self.advance_recount(),
        }
    }

    /// The `steady_us` at which to call `work` and `seal` even with no input.
    pub fn wake_at(&self) -> Option<u64> {
        let now = self.clock.now.steady_us;
        let upkeep = [self.sweep_is_due().then_some(now), self.idle_cut_at(), self.peers.trim_at];
        let sweeping = !self.db.jobs.is_empty() || !self.db.released.is_empty();
        let ready = if self.scheduler.ready.is_empty() {
            sweeping.then_some(self.scheduler.sweeping_at_us)
        } else {
            Some(now)
        };
        let work = [ready, self.next_timer_us(), self.next_trace_us(), self.vats.next_rested_us()];
        let can_work = self.is_running() && !self.is_stalled();
        upkeep.into_iter().chain(work.into_iter().filter(|_| can_work)).flatten().min()
    }
}
