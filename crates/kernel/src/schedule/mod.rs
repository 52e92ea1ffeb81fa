//! Sharing the thread by measured time.
//!
//! Every source of work takes short turns, and is charged what the [`Meter`] says that they took. [`lanes`] chooses who
//! is next, [`lateness`] gives backlogs more of the thread when their promises need it, and [`pacing`] holds back a
//! source that would flood a peer. None of them refuses anything.

mod lanes;
mod lateness;
mod meter;
mod pacing;
#[cfg(test)]
mod tests;

pub(crate) use lanes::Backlog;
use lanes::{Demand, Lane, Lanes, TURN_NS, Turn};

use crate::{
    Kernel,
    admin::TimeSpent,
    limits::{GROUP_END_NS, GROUP_END_ROUNDS, GROUP_END_WORK_US},
    state::{PairId, VatId},
    waits::{Reason, Step},
};

pub use meter::Meter;
pub(crate) use meter::Stopwatch;

/// Eviction from the row cache gets one part of the thread for this many that turns get, or fewer once it is behind.
const TURNS_PER_EVICTION: u64 = 24;
const TURNS_PER_LATE_EVICTION: u64 = 4;
const EVICTED_AT_ONCE: usize = 128;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Debug)]
pub(crate) enum Source {
    Peer(PairId),
    Vat(VatId),
    Clients,
    Timers,
    /// It waits for rows like the others, but takes no turns: see [`Kernel::catch_up`].
    Consequences,
    Withheld,
    Released,
    Jobs,
    Cycles,
    Recount,
}

/// How soon the batch should be sealed, while the kernel still has work.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Pace {
    /// Someone with a short queue has been served.
    Now,
    /// The same, but a long queue or a job is waiting for the time that each batch takes.
    Soon,
    /// Everyone that was served is in a long queue anyway, which larger batches clear sooner.
    Later,
}

#[derive(Default)]
pub(crate) struct Scheduler {
    lanes: Lanes,
    lateness: lateness::Lateness,
    pub pacers: pacing::Pacers,
    pub time: TimeSpent,
    /// Time spent in turns since the cache last had its chance to evict.
    since_eviction_ns: u64,
}

impl Scheduler {
    pub fn is_late(&self) -> bool {
        self.lanes.is_late
    }

    pub fn sealed(&mut self) {
        self.lanes.sealed();
    }
}

impl Kernel {
    pub fn set_meter(&mut self, meter: Box<dyn Meter>) {
        self.stopwatch.meter = meter;
    }

    pub fn pace(&self) -> Pace {
        if self.clients_are_queueing() { Pace::Later } else { self.scheduler.lanes.pace() }
    }

    /// Runs cranks and jobs for about `budget_us`, or until short queues have been served and only backlogs and jobs
    /// are left. Returns whether more is ready.
    pub fn work(&mut self, budget_us: u64) -> bool {
        self.stopwatch.lap_ns();
        self.evict(budget_us);
        if !self.is_running() || self.is_stalled() {
            self.resume_commands_behind_consequences();
            while self.is_running() && self.refuses_while_stalled() && self.take_request() == Step::Done {
                self.finish_step();
                self.log.footprints().end_step();
            }
            return self.eviction_is_due();
        }
        let until_ns = self.stopwatch.clock_ns.saturating_add(budget_us.saturating_mul(1000));
        self.check_lateness();
        self.wake_sources();
        self.line_up();
        while self.stopwatch.clock_ns < until_ns
            && self.catch_up(until_ns)
            && let Some((source, demand)) = self.scheduler.lanes.next()
        {
            self.take_turn(source, demand, until_ns);
            self.line_up();
            if self.is_idle() {
                self.wake_sources();
                self.line_up();
            } else if demand.is_short() && self.scheduler.lanes.has_answers_waiting() {
                break;
            }
        }
        self.is_ready() || self.eviction_is_due()
    }

    /// Wakes the objects that asked for the end of this batch, and queues any that there is no time or room for.
    pub(crate) fn end_group(&mut self) {
        self.stopwatch.lap_ns();
        let until_ns = self.stopwatch.clock_ns + GROUP_END_NS;
        let may_go_on = |kernel: &Self| {
            kernel.stopwatch.clock_ns < until_ns
                && kernel.is_running()
                && !(kernel.is_stalled() || kernel.log.is_batch_full() || kernel.vats.has_put_off())
        };
        for _ in 0..GROUP_END_ROUNDS {
            let (due, was_idle) = (self.vats.due_wake_ups(), self.is_idle());
            for object in due {
                if !may_go_on(self) {
                    break;
                }
                let began_ns = self.stopwatch.clock_ns;
                self.vats.forget_queued();
                self.with_vats(|vats| vats.wake_at_group_end(object));
                self.vats.note_woken(object);
                self.pay_for_queued();
                self.log.footprints().end_step();
                self.stopwatch.lap_ns();
                self.scheduler.time.vats_ns += self.stopwatch.clock_ns - began_ns;
                self.scheduler.since_eviction_ns += self.stopwatch.clock_ns - began_ns;
            }
            self.line_up();
            if was_idle && !self.is_idle() && may_go_on(self) {
                self.work(GROUP_END_WORK_US);
            }
        }
        self.with_vats(|vats| vats.queue_wake_ups());
    }

    /// Carries out what was put off. Returns whether other steps may follow now.
    fn catch_up(&mut self, until_ns: u64) -> bool {
        while self.vats.has_put_off() {
            if self.stopwatch.clock_ns >= until_ns || self.log.is_batch_full() || !self.is_ready() {
                return false;
            }
            self.carry_out_stored();
            self.finish_step();
            self.log.footprints().end_step();
            self.resume_commands_behind_consequences();
            let spent_ns = self.stopwatch.lap_ns();
            self.scheduler.time.jobs_ns += spent_ns;
            self.scheduler.since_eviction_ns += spent_ns;
            self.line_up();
        }
        !self.log.is_batch_full()
    }

    fn is_idle(&self) -> bool {
        self.scheduler.lanes.is_idle() && !self.waits.has_woken()
    }

    fn is_ready(&self) -> bool {
        if self.vats.has_put_off() { !self.waits.is_waiting(Source::Consequences) } else { !self.is_idle() }
    }

    /// It is in no lane, since it must go on while the kernel is stalled or fenced, and need not delay a seal.
    fn evict(&mut self, budget_us: u64) {
        let turns = if self.eviction_is_late() { TURNS_PER_LATE_EVICTION } else { TURNS_PER_EVICTION };
        let worked_ns =
            std::mem::take(&mut self.scheduler.since_eviction_ns).max(budget_us.saturating_mul(1000));
        let began_ns = self.stopwatch.clock_ns;
        while self.eviction_is_due() && self.stopwatch.clock_ns - began_ns <= worked_ns / turns {
            self.evict_rows(EVICTED_AT_ONCE);
            self.scheduler.time.eviction_ns += self.stopwatch.lap_ns();
        }
    }

    fn line_up(&mut self) {
        while let Some(source) = self.waits.next_woken() {
            if self.scheduler.lanes.is_ready(source) {
                continue;
            }
            let demand = self.demand(source);
            // Most of a vat's tasks have been run by the source that queued them.
            let is_done = matches!(source, Source::Vat(_)) && demand.entries == 0;
            if !is_done {
                self.scheduler.lanes.add(source, demand);
            }
        }
    }

    fn demand(&mut self, source: Source) -> Demand {
        let (lane, entries) = match source {
            Source::Peer(pair) => {
                let pair = &mut self.peers[pair];
                let is_catching_up =
                    pair.judge_catching_up(|was, backlog| self.scheduler.lanes.is_catching_up(was, backlog));
                (if is_catching_up { Lane::CatchingUp } else { Lane::Live }, pair.backlog_entries())
            }
            Source::Vat(vat) => (Lane::Live, self.vats[vat].queue().entries),
            Source::Clients if self.scheduler.lanes.is_behind() && self.clients.are_a_crowd() => {
                (Lane::Crowd, 0)
            }
            Source::Clients | Source::Timers | Source::Consequences | Source::Withheld => (Lane::Live, 0),
            // The promises of a pair that has ended are a backlog like any other.
            Source::Jobs if self.peers.pairs.iter().any(lateness::has_lost_promises) => (Lane::CatchingUp, 0),
            Source::Released | Source::Jobs | Source::Cycles | Source::Recount => (Lane::Background, 0),
        };
        Demand { lane, entries }
    }

    /// Wakes the sources whose work is found by looking rather than announced.
    fn wake_sources(&mut self) {
        self.waits.unblock_due(self.clock.now.steady_us);
        let now = self.clock.now.steady_us;
        let (timers_us, sweeping_us) = (self.timers_at(), self.sweeping_at());
        let may_sweep = sweeping_us.is_some_and(|due| due <= now);
        if self.next_timer_us().is_none_or(|due| due > now) {
            self.scheduler.pacers.timers.reset();
            self.waits.note(Source::Timers, Step::Idle);
        }
        if self.graph.deferred_count() == 0 && self.db.jobs.is_empty() {
            self.scheduler.pacers.sweeping.reset();
        }
        for (source, ready) in [
            (Source::Timers, timers_us.is_some_and(|due| due <= now)),
            (Source::Clients, self.door_overdue_at_us().is_some_and(|due| due <= now)),
            (Source::Released, may_sweep && self.may_collect()),
            (Source::Jobs, may_sweep && self.may_advance_job()),
            (Source::Cycles, self.next_trace_us().is_some_and(|due| due <= now)),
        ] {
            if ready {
                self.waits.wake(source);
            }
        }
    }

    fn check_lateness(&mut self) {
        let (scheduler, now_us) = (&mut self.scheduler, self.clock.now.steady_us);
        if scheduler.lateness.is_due(now_us) {
            let linked = (0..)
                .zip(&self.peers.pairs)
                .filter(|(_, pair)| pair.link.is_some() || lateness::has_lost_promises(pair));
            let peers = linked.map(|(id, pair)| (Source::Peer(PairId(id)), lateness::entries_to_take(pair)));
            let running = (0..).zip(&self.vats.all).filter(|(_, vat)| !vat.is_stopped());
            let vats = running.map(|(id, vat)| (Source::Vat(VatId(id)), vat.queue().entries));
            let times_us =
                peers.chain(vats).map(|(source, entries)| scheduler.lanes.time_for(source, entries) / 1000);
            scheduler.lanes.is_late =
                scheduler.lateness.sample(now_us, times_us.fold(0, u64::saturating_add));
        }
    }

    fn timers_at(&self) -> Option<u64> {
        self.next_timer_us().map(|due| due.max(self.scheduler.pacers.timers.held_until_us()))
    }

    /// When collection and jobs may go on, if they have work.
    fn sweeping_at(&self) -> Option<u64> {
        let has_work = self.may_advance_job() || self.may_collect();
        has_work.then(|| self.scheduler.pacers.sweeping.held_until_us())
    }

    fn may_advance_job(&self) -> bool {
        !self.db.jobs.is_empty()
            && !self.waits.is_waiting(Source::Jobs)
            && !self.log.must_wait_for_checkpoint(self.log.spare_job_steps)
    }

    fn may_collect(&self) -> bool {
        self.graph.deferred_count() > 0
            && !self.waits.is_waiting(Source::Released)
            && !self.log.must_wait_for_checkpoint(self.log.spare_collection_steps)
    }

    fn take_turn(&mut self, source: Source, demand: Demand, until_ns: u64) {
        let began_ns = self.stopwatch.clock_ns;
        let until_ns = until_ns.min(began_ns + TURN_NS);
        self.log.footprints().begin_turn(demand.entries);
        let (mut last, mut steps) = (Step::Done, 0);
        self.scheduler.pacers.running = Some(source);
        while last == Step::Done
            && self.stopwatch.clock_ns < until_ns
            && !self.log.is_batch_full()
            && !self.vats.has_put_off()
        {
            let held_until_us = self.scheduler.pacers.of(source).map_or(0, |pacer| pacer.held_until_us());
            last = if held_until_us <= self.clock.now.steady_us {
                self.step(source)
            } else {
                Step::Blocked(Reason::Pace)
            };
            steps += u64::from(last == Step::Done);
            self.waits.note(source, last);
            self.finish_step();
            self.log.footprints().end_step();
            self.stopwatch.lap_ns();
        }
        self.scheduler.pacers.running = None;
        let spent_ns = self.stopwatch.clock_ns - began_ns;
        *meter::account_of(&mut self.scheduler.time, source) += spent_ns;
        self.scheduler.since_eviction_ns += spent_ns;
        let turn = Turn { spent_ns, steps, demand: self.demand(source), has_more: last == Step::Done };
        self.scheduler.lanes.end_turn(source, turn);
    }

    fn step(&mut self, source: Source) -> Step {
        let has_worked = match source {
            Source::Peer(pair) => return self.take_entry(pair),
            Source::Vat(vat) => return self.with_vats(|vats| vats.run_next_task(vat)),
            Source::Clients => return self.take_request(),
            Source::Timers => self.fire_timers(),
            Source::Withheld => self.with_vats(|vats| vats.release_withheld()),
            Source::Released if self.may_collect() => {
                self.log.spare_collection_steps = self.log.spare_collection_steps.saturating_sub(1);
                self.collect_stored()
            }
            Source::Jobs if self.may_advance_job() => {
                self.log.spare_job_steps = self.log.spare_job_steps.saturating_sub(1);
                self.advance_job()
            }
            Source::Released | Source::Jobs if self.waits.is_waiting(source) => false,
            Source::Released if self.graph.deferred_count() > 0 => return Step::Blocked(Reason::Checkpoint),
            Source::Jobs if !self.db.jobs.is_empty() => return Step::Blocked(Reason::Checkpoint),
            Source::Consequences | Source::Released | Source::Jobs => false,
            Source::Cycles => self.advance_trace(),
            Source::Recount => self.advance_recount(),
        };
        self.waits.step(source, has_worked)
    }

    /// The `steady_us` at which to call `work` and `seal` even with no input.
    pub fn wake_at(&self) -> Option<u64> {
        let now = self.clock.now.steady_us;
        let upkeep = [
            self.eviction_is_due().then_some(now),
            self.idle_epoch_end_at(),
            self.peers.trim_at,
            self.next_roll_call_us(),
        ];
        let ready = if self.is_ready() { Some(now) } else { self.sweeping_at() };
        let work = [
            ready,
            self.timers_at(),
            self.next_trace_us(),
            self.waits.next_due_us(),
            self.door_overdue_at_us(),
        ];
        let can_work =
            self.is_running() && !self.is_stalled() && (self.is_ready() || !self.vats.has_put_off());
        upkeep.into_iter().chain(work.into_iter().filter(|_| can_work)).flatten().min()
    }
}
