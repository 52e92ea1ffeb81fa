//! Which sources have work, and when the rest will.

use super::{Scheduler, Source};
use crate::{
    History, Kernel, Limits, clients::Clients, clock::Clock, commit::Log, cycles::Cycles, graph::Graph,
    timers::Timers, vats::VatPart, waits::Waits,
};

/// All that the scheduler can see. It changes nothing.
#[derive(Clone, Copy)]
pub(crate) struct Outlook<'a> {
    scheduler: &'a Scheduler,
    limits: &'a Limits,
    clock: &'a Clock,
    log: &'a Log,
    waits: &'a Waits,
    history: &'a History,
    vats: &'a VatPart,
    clients: &'a Clients,
    cycles: &'a Cycles,
    graph: &'a Graph,
    timers: &'a Timers,
    has_jobs: bool,
}

/// The work that is found by looking, rather than announced.
pub(crate) struct Sighted {
    pub(super) due: [(Source, bool); 5],
    pub(super) has_timers: bool,
    pub(super) has_sweeping: bool,
}

impl<'a> Outlook<'a> {
    #[inline]
    pub fn of(kernel: &'a Kernel) -> Self {
        let Kernel {
            scheduler,
            limits,
            clock,
            log,
            waits,
            history,
            vats,
            clients,
            cycles,
            graph,
            timers,
            db,
            ..
        } = kernel;
        Self {
            scheduler,
            limits,
            clock,
            log,
            waits,
            history,
            vats,
            clients,
            cycles,
            graph,
            timers,
            has_jobs: !db.jobs.is_empty(),
        }
    }

    pub fn look(&self) -> Sighted {
        let is_due = |at_us: Option<u64>| at_us.is_some_and(|at_us| at_us <= self.clock.now.steady_us);
        let (has_timers, may_sweep) = (is_due(self.next_timer_us()), is_due(self.sweeping_at()));
        let due = [
            (Source::Timers, has_timers && is_due(self.timers_at())),
            (Source::Clients, is_due(self.door_at_us())),
            (Source::Released, may_sweep && self.may_collect()),
            (Source::Jobs, may_sweep && self.may_advance_job()),
            (Source::Cycles, is_due(self.next_trace_us())),
        ];
        Sighted { due, has_timers, has_sweeping: self.graph.deferred_count() > 0 || self.has_jobs }
    }

    /// When a kernel that is running, and is not stalled, next has work.
    pub fn work_at_us(&self) -> Option<u64> {
        let is_ready = self.is_ready();
        let ready = if is_ready { Some(self.clock.now.steady_us) } else { self.sweeping_at() };
        let all =
            [ready, self.timers_at(), self.next_trace_us(), self.waits.next_due_us(), self.door_at_us()];
        all.into_iter().flatten().min().filter(|_| is_ready || !self.vats.has_put_off())
    }

    pub fn door_at_us(&self) -> Option<u64> {
        self.clients
            .overdue_at_us()
            .filter(|_| self.history.is_running() && !self.waits.is_waiting(Source::Clients))
    }

    fn next_trace_us(&self) -> Option<u64> {
        self.cycles
            .due_us(self.graph, self.limits, self.clock)
            .filter(|_| !self.waits.is_waiting(Source::Cycles))
    }

    fn next_timer_us(&self) -> Option<u64> {
        self.timers.next_due_us(self.clock, self.waits)
    }

    pub fn is_idle(&self) -> bool {
        self.scheduler.lanes.is_idle() && !self.waits.has_woken()
    }

    pub fn is_ready(&self) -> bool {
        if self.vats.has_put_off() {
            !self.waits.is_waiting(Source::Consequences)
        } else {
            !self.is_idle() || self.vats.round.has_tickets()
        }
    }

    fn timers_at(&self) -> Option<u64> {
        let nap_us = self.timers.next_nap_us(self.clock, self.waits).unwrap_or(u64::MAX);
        self.next_timer_us().map(|due| due.max(self.scheduler.pacers.timers.held_until_us().min(nap_us)))
    }

    /// When collection and jobs may go on, if they have work.
    fn sweeping_at(&self) -> Option<u64> {
        let has_work = self.may_advance_job() || self.may_collect();
        has_work.then(|| self.scheduler.pacers.sweeping.held_until_us())
    }

    pub fn may_advance_job(&self) -> bool {
        self.has_jobs
            && !self.waits.is_waiting(Source::Jobs)
            && !self.log.must_wait_for_checkpoint(self.log.spare_job_steps)
    }

    pub fn may_collect(&self) -> bool {
        self.graph.deferred_count() > 0
            && !self.waits.is_waiting(Source::Released)
            && !self.log.must_wait_for_checkpoint(self.log.spare_collection_steps)
    }
}
