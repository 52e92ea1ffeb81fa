//! Giving each source the turns that the [scheduler](crate::schedule) chooses.

use crate::{
    Kernel, Meter, Pace,
    limits::{GROUP_END_NS, GROUP_END_ROUNDS, GROUP_END_WORK_US},
    schedule::{Demand, Outlook, ScheduleStep, Source, TURN_NS},
    waits::{Reason, Step},
};

const EVICTED_AT_ONCE: usize = 128;

impl Kernel {
    pub fn set_meter(&mut self, meter: Box<dyn Meter>) {
        self.stopwatch.meter = meter;
    }

    pub fn pace(&self) -> Pace {
        if self.clients_are_queueing() { Pace::Later } else { self.scheduler.pace() }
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
        ScheduleStep::of(self).check_lateness();
        self.wake_sources();
        while self.stopwatch.clock_ns < until_ns
            && self.catch_up(until_ns)
            && let Some((source, demand)) = self.scheduler.begin_turn()
        {
            self.take_turn(source, demand, until_ns);
            if Outlook::of(self).is_idle() {
                self.wake_sources();
            } else if demand.is_short() && self.scheduler.has_answers_waiting() {
                break;
            }
        }
        Outlook::of(self).is_ready() || self.eviction_is_due()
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
            let (due, was_idle) = (self.vats.due_wake_ups(), Outlook::of(self).is_idle());
            for (vat, object) in due {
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
                self.scheduler.charge(Source::Vat(vat), self.stopwatch.clock_ns - began_ns);
            }
            ScheduleStep::of(self).line_up();
            if was_idle && !Outlook::of(self).is_idle() && may_go_on(self) {
                self.work(GROUP_END_WORK_US);
            }
        }
        self.with_vats(|vats| vats.queue_wake_ups());
    }

    /// Carries out what was put off. Returns whether other steps may follow now.
    fn catch_up(&mut self, until_ns: u64) -> bool {
        while self.vats.has_put_off() {
            if self.stopwatch.clock_ns >= until_ns
                || self.log.is_batch_full()
                || !Outlook::of(self).is_ready()
            {
                return false;
            }
            self.carry_out_stored();
            self.finish_step();
            self.log.footprints().end_step();
            self.resume_commands_behind_consequences();
            self.scheduler.charge(Source::Consequences, self.stopwatch.lap_ns());
            ScheduleStep::of(self).line_up();
        }
        !self.log.is_batch_full()
    }

    /// It is in no lane, since it must go on while the kernel is stalled or fenced, and need not delay a seal.
    fn evict(&mut self, budget_us: u64) {
        let most_ns = self.scheduler.time_to_evict_ns(budget_us, self.eviction_is_late());
        let began_ns = self.stopwatch.clock_ns;
        while self.eviction_is_due() && self.stopwatch.clock_ns - began_ns <= most_ns {
            self.evict_rows(EVICTED_AT_ONCE);
            self.scheduler.time.eviction_ns += self.stopwatch.lap_ns();
        }
    }

    fn take_turn(&mut self, source: Source, demand: Demand, until_ns: u64) {
        let began_ns = self.stopwatch.clock_ns;
        let until_ns = until_ns.min(began_ns + TURN_NS);
        self.log.footprints().begin_turn(demand.entries);
        let (mut last, mut steps) = (Step::Done, 0);

        while last == Step::Done
            && self.stopwatch.clock_ns < until_ns
            && !self.log.is_batch_full()
            && !self.vats.has_put_off()
        {
            let is_paced = self.scheduler.is_paced(source, self.clock.now.steady_us);
            last = if is_paced { Step::Blocked(Reason::Pace) } else { self.step(source) };
            steps += u64::from(last == Step::Done);
            self.waits.note(source, last);
            self.finish_step();
            self.log.footprints().end_step();
            self.stopwatch.lap_ns();
        }
        let spent_ns = self.stopwatch.clock_ns - began_ns;
        ScheduleStep::of(self).end_turn(source, spent_ns, steps, last);
    }

    fn step(&mut self, source: Source) -> Step {
        let has_worked = match source {
            Source::Peer(pair) => return self.take_entry(pair),
            Source::Vat(vat) => return self.with_vats(|vats| vats.run_next_task(vat)),
            Source::Clients => return self.take_request(),
            Source::Timers => self.fire_timers(),
            Source::Withheld => self.with_vats(|vats| vats.release_withheld()),
            Source::Released if Outlook::of(self).may_collect() => {
                self.log.spare_collection_steps = self.log.spare_collection_steps.saturating_sub(1);
                self.collect_stored()
            }
            Source::Jobs if Outlook::of(self).may_advance_job() => {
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
            self.peers.next_roll_call_us(),
        ];
        let work = (self.is_running() && !self.is_stalled()).then(|| Outlook::of(self).work_at_us());
        upkeep.into_iter().chain(work).flatten().min()
    }

    fn wake_sources(&mut self) {
        let found = Outlook::of(self).look();
        ScheduleStep::of(self).wake(found);
    }
}
