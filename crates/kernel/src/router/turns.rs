//! Giving each source the turns that the [scheduler](crate::schedule) chooses.

use crate::{
    Crew, Kernel, Meter, Pace,
    limits::{GROUP_END_NS, GROUP_END_ROUNDS, GROUP_END_WORK_US},
    load::tuning::TURN_NS,
    schedule::{Demand, Outlook, ScheduleStep, Source},
    state::VatId,
    vats::VatStep,
    waits::{Reason, Step},
};

const EVICTED_AT_ONCE: usize = 128;
/// A pass gets twice the time for each epoch that overtakes it, so no writer outruns it.
const MOST_EVICTION_DOUBLINGS: u32 = 5;
/// A round waits this long for what one of its cranks has put off. Then the rest of it is left for the next.
const CATCH_UP_NS: u64 = 200_000;

impl Kernel {
    pub fn set_meter(&mut self, meter: Box<dyn Meter>) {
        self.stopwatch.meter = meter;
    }

    pub fn set_crew(&mut self, crew: Box<dyn Crew>) {
        self.vats.set_crew(crew);
    }

    pub fn pace(&self) -> Pace {
        if self.clients_are_queueing() { Pace::Later } else { self.scheduler.pace() }
    }

    /// Runs cranks and jobs for about `budget_us`, or until short queues have been served and only backlogs and jobs
    /// are left. Returns whether more is ready.
    pub fn work(&mut self, budget_us: u64) -> bool {
        self.read_gauge();
        self.stopwatch.lap_ns();
        self.evict(budget_us);
        self.vats.review_demand(self.clock.now.steady_us);
        if !self.is_running() || self.is_stalled() {
            self.resume_commands_behind_consequences();
            while self.is_running() && self.refuses_while_stalled() && self.take_request() == Step::Done {
                self.finish_step();
                self.log.footprints().end_step();
            }
            return self.eviction_is_due();
        }
        if !self.clients.has_drawn_deeds.get() {
            self.draw_earlier_deeds();
        }
        let until_ns = self
            .stopwatch
            .clock_ns
            .saturating_add(budget_us.saturating_mul(1000 * self.vats.round.stretch()));
        ScheduleStep::of(self).check_lateness();
        self.wake_sources();
        while self.stopwatch.clock_ns < until_ns
            && self.catch_up(until_ns)
            && let Some((source, demand)) = self.scheduler.begin_turn()
        {
            self.take_turn(source, demand, until_ns);
            if self.vats.round.is_due || self.vats.round.has_tickets() && Outlook::of(self).is_idle() {
                self.run_round();
            }
            if Outlook::of(self).is_idle() {
                self.wake_sources();
            } else if demand.is_short() && self.scheduler.has_answers_waiting() {
                break;
            }
        }
        self.run_round();
        if !self.clients.questions.borrow().is_empty() {
            self.ask_revivers();
        }
        Outlook::of(self).is_ready() || self.eviction_is_due()
    }

    pub(crate) fn read_gauge(&mut self) {
        let (gauge, now_us) = (&mut self.scheduler.gauge, self.clock.now.steady_us);
        if gauge.is_due(now_us)
            && let Some(time) = self.stopwatch.meter.thread_time()
        {
            gauge.read(now_us, time, self.vats.all.iter().map(|vat| (&*vat.row.name, vat.spent_ns)));
        }
    }

    /// Runs the tasks that have tickets.
    fn run_round(&mut self) {
        if !self.vats.round.has_tickets() || self.vats.has_put_off() || self.log.is_batch_full() {
            return;
        }
        let mut began_ns = self.stopwatch.clock_ns;
        let mut may_go_on = true;
        for (vat, mut tickets) in VatStep::of(self).begin_round() {
            while tickets > 0 && may_go_on {
                tickets = if self.run_ticketed_task(vat) { tickets - 1 } else { 0 };
                self.scheduler.charge(Source::Vat(vat), self.stopwatch.clock_ns - began_ns);
                may_go_on = self.catch_up(self.stopwatch.clock_ns + CATCH_UP_NS);
                began_ns = self.stopwatch.clock_ns;
            }
            VatStep::of(self).end_stint(vat);
            if tickets > 0 {
                VatStep::of(self).add_tickets(vat, tickets);
            } else if self.vats[vat].queue().entries > 0 {
                self.waits.wake(Source::Vat(vat));
            }
        }
        VatStep::of(self).end_round();
        ScheduleStep::of(self).line_up();
    }

    /// Returns false if the vat must be left to its own turns.
    fn run_ticketed_task(&mut self, vat: VatId) -> bool {
        let began_ns = self.stopwatch.clock_ns;
        let has_run = self.policy().is_brisk(vat)
            && self.with_vats(|vats| vats.following_stint(vat, |vats| vats.run_next_task(vat))) == Step::Done;
        self.finish_step();
        self.log.footprints().end_step();
        self.stopwatch.lap_ns();
        self.vats.note_adoption(vat, self.stopwatch.clock_ns - began_ns);
        has_run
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
            if let Some(&(vat, _)) = due.first().filter(|_| may_go_on(self)) {
                let began_ns = self.stopwatch.clock_ns;
                self.vats.gather(true);
                VatStep::of(self).wake_ahead(&due);
                self.scheduler.charge(Source::Vat(vat), self.stopwatch.clock_ns - began_ns);
            }
            for &(vat, object) in &due {
                if !may_go_on(self) {
                    break;
                }
                let began_ns = self.stopwatch.clock_ns;
                self.vats.forget_queued();
                self.with_vats(|vats| vats.following_stint(vat, |vats| vats.wake_at_group_end(object)));
                self.vats.note_woken(object);
                self.pay_for_queued();
                self.log.footprints().end_step();
                self.stopwatch.lap_ns();
                self.scheduler.charge(Source::Vat(vat), self.stopwatch.clock_ns - began_ns);
            }
            self.vats.gather(false);
            due.iter().for_each(|(vat, _)| VatStep::of(self).end_stint(*vat));
            if may_go_on(self) {
                self.run_round();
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
        let overtaken = self.log.epochs_past_eviction().min(MOST_EVICTION_DOUBLINGS);
        let is_late = overtaken > 0 || self.eviction_is_late();
        let most_ns = self.scheduler.time_to_evict_ns(budget_us, is_late).saturating_mul(1 << overtaken);
        let began_ns = self.stopwatch.clock_ns;
        while self.eviction_is_due() && self.stopwatch.clock_ns - began_ns <= most_ns {
            self.evict_rows(EVICTED_AT_ONCE);
            self.vats.offer_chores();
            self.scheduler.time.eviction_ns += self.stopwatch.lap_ns();
            if overtaken == 0 && self.vats.rows().maps.is_evicting_away() {
                break;
            }
        }
    }

    fn take_turn(&mut self, source: Source, demand: Demand, until_ns: u64) {
        let began_ns = self.stopwatch.clock_ns;
        let until_ns = until_ns.min(began_ns + TURN_NS);
        self.log.footprints().begin_turn(demand.entries);
        let (mut last, mut steps) = (Step::Done, 0);
        let (charged_ns, extra_calls) = (self.vats.round.charged_ns, self.vats.extra_calls_charged);
        // A source that is paced must see what its cranks send.
        self.vats.gather(matches!(source, Source::Peer(_) | Source::Vat(_) | Source::Clients));

        while last == Step::Done
            && self.stopwatch.clock_ns + (self.vats.round.charged_ns - charged_ns) < until_ns
            && !self.log.is_batch_full()
            && !self.vats.has_put_off()
        {
            let is_paced = self.scheduler.is_paced(source, self.clock.now.steady_us);
            last = match source {
                _ if !is_paced => self.step(source),
                Source::Timers if self.fire_naps() => Step::Done,
                _ => Step::Blocked(Reason::Pace),
            };
            steps += u64::from(last == Step::Done);
            self.waits.note(source, last);
            self.finish_step();
            self.log.footprints().end_step();
            self.stopwatch.lap_ns();
        }
        let spent_ns = self.stopwatch.clock_ns - began_ns;
        let tickets_ns = self.vats.round.charged_ns - charged_ns;
        self.vats.gather(false);
        let extra_calls = self.vats.extra_calls_charged - extra_calls;
        ScheduleStep::of(self).end_turn(source, spent_ns, tickets_ns, steps, extra_calls, last);
    }

    fn step(&mut self, source: Source) -> Step {
        let has_worked = match source {
            Source::Peer(pair) => return self.take_entry(pair),
            Source::Vat(vat) if self.policy().gathers(vat) => {
                return if VatStep::of(self).give_ticket(vat) { Step::Done } else { Step::Idle };
            }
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
            self.vats.rest_at_us(),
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
