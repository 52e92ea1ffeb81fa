//! Handing each input and each step to its owner, and delivering the [mail](crate::mail) between them.

use vatkeep_wire::{KernelId, Token};

use crate::{
    Errand, ErrandId, Kernel, Now, Request, RequestId,
    admin::HostFailure,
    clients::ClientStep,
    cycles::{Advance, CollectorStep},
    graph::By,
    history::HistoryStep,
    mail::{ToKernel, ToPairs},
    schedule::Source,
    state::{Borrower, SequelStage, Timer},
    timers::Dial,
    vats::{VatStep, overdue},
    waits::{Probing, Step, Waiter},
};

/// Mail.
impl Kernel {
    /// Has the vats do something, and delivers what they post.
    #[inline]
    pub(crate) fn with_vats<T>(&mut self, act: impl FnOnce(&mut VatStep<'_>) -> T) -> T {
        let result = act(&mut VatStep::of(self));
        self.deliver_mail();
        result
    }

    #[inline]
    pub(crate) fn with_clients<T>(&mut self, act: impl FnOnce(&mut ClientStep<'_>) -> T) -> T {
        let result = act(&mut ClientStep::of(self));
        self.deliver_mail();
        result
    }

    #[inline]
    pub(crate) fn with_history<T>(&mut self, act: impl FnOnce(&mut HistoryStep<'_>) -> T) -> T {
        let result = act(&mut HistoryStep::of(self));
        self.deliver_mail();
        result
    }

    #[inline]
    fn deliver_mail(&mut self) {
        if !self.mail.is_empty() && !self.is_delivering {
            self.is_delivering = true;
            self.deliver_all();
            self.is_delivering = false;
        }
    }

    /// The vats' turn comes last, so that they find everything that they have posted done.
    fn deliver_all(&mut self) {
        loop {
            while let Some(mail) = self.mail.next_for_pairs() {
                self.take_mail(mail);
            }
            if self.mail.is_empty() && !self.vats.has_acts() {
                return;
            }
            self.deliver_other();
        }
    }

    #[inline(never)]
    fn deliver_other(&mut self) {
        if let Some(mail) = self.mail.clients.pop_front() {
            ClientStep::of(self).take_mail(mail);
        } else if let Some(mail) = self.mail.kernel.pop_front() {
            match mail {
                ToKernel::Job(work) => self.add_job(work),
                ToKernel::Fence => {
                    self.close_every_link();
                    ClientStep::of(self).refuse_open_requests();
                }
                ToKernel::NewMode => self.announce_every_member(),
                ToKernel::Waits(promise) => CollectorStep::of(self).note_new_wait(promise),
                ToKernel::Trace { pair, ahead, behind, trace } => {
                    CollectorStep::of(self).take_trace(pair, &ahead, behind, trace)
                }
            }
        } else if self.vats.has_acts() {
            VatStep::of(self).resume_acts();
        } else if let Some(mail) = self.mail.vats.pop_front() {
            VatStep::of(self).take_mail(mail);
        }
    }

    /// Ends a step. Collecting can abandon a promise, and settling one can free more.
    pub(crate) fn finish_step(&mut self) {
        let mut allowance = 4 * self.limits.slice_rows;
        self.deliver_mail();
        loop {
            if self.vats.has_consequences() {
                self.with_vats(|vats| vats.carry_out_consequences());
            } else if self.graph.has_released() {
                self.with_vats(|vats| vats.collect_released(&mut allowance));
            } else {
                break;
            }
        }
        self.waits.may_block = false;
        self.graph.forget_keepers();
        self.log.begin_step();
    }
}

/// Steps that concern more than one owner.
impl Kernel {
    /// Ends the step of a peer, client or timer. If that gave a vat a task, the same source pays for running two.
    pub(crate) fn pay_for_queued(&mut self) {
        self.finish_step();
        if let Some(id) = self.vats.forget_queued()
            && self.policy().is_brisk(id)
        {
            // Running only one would leave a queue as long as it ever was, and every task in it stored and reread.
            for _ in 0..2 {
                if self.log.is_batch_full()
                    || self.vats.has_put_off()
                    || self.vats[id].queue().entries == 0
                    || self.with_vats(|vats| vats.run_next_task(id)) != Step::Done
                {
                    break;
                }
                self.finish_step();
            }
        }
    }

    pub(crate) fn take_request(&mut self) -> Step {
        self.vats.forget_queued();
        let step = self.with_clients(|clients| clients.take_request());
        if step == Step::Done {
            self.pay_for_queued();
            ClientStep::of(self).end_request();
        }
        step
    }

    /// Carries out a step's worth of what was put off, if that is at hand. The values that pairs owe go first.
    pub(crate) fn carry_out_stored(&mut self) {
        let mut places = None;
        if !self.is_at_hand(Source::Consequences, |kernel| {
            if !kernel.need_sequels(SequelStage::Owed) {
                let (next, ends_sequels) = VatStep::of(kernel).need_stored();
                if ends_sequels {
                    kernel.need_sequels(SequelStage::Sent);
                }
                places = Some(next);
            }
        }) {
            return;
        }
        let Some(places) = places else { return self.send_stored_sequels(SequelStage::Owed) };
        for place in places {
            let is_finished = self.with_vats(|vats| vats.carry_out_stored(place));
            if !is_finished || self.log.is_step_full() || !self.first_sequels(SequelStage::Owed, 1).is_empty()
            {
                break;
            }
        }
    }

    pub(crate) fn collect_stored(&mut self) -> bool {
        let slots = VatStep::of(self).released_at_hand();
        let until = self.counters.objects_collected + self.limits.step_rows() as u64;
        for slot in &slots {
            self.graph.take_deferred(*slot);
            self.finish_step();
            if self.counters.objects_collected > until {
                break;
            }
        }
        !slots.is_empty()
    }

    pub(crate) fn fire_timers(&mut self) -> bool {
        let (wall, moment, uptime) = (self.wall().0, self.clock.moment().0, self.clock.uptime_ms());
        if self.timers.must_save_time(&self.clock) {
            self.timers.note_saved(uptime);
            self.log.note_change();
        }
        let dials = [(Dial::Wall, wall), (Dial::Steady, moment), (Dial::Uptime, uptime)];
        let timers: Vec<_> =
            dials.into_iter().flat_map(|(dial, now_ms)| self.take_due(dial, now_ms)).collect();
        let fired = !timers.is_empty();
        for timer in timers {
            self.vats.forget_queued();
            match timer {
                Timer::Wake(call) => self.with_vats(|vats| vats.wake_call(call, true)),
                Timer::Overdue(promise) => self.with_vats(|vats| {
                    let error = vats.due_rejection(promise).unwrap_or_else(overdue);
                    vats.reject(promise, error);
                }),
                Timer::Alarm(key) => self.with_vats(|vats| vats.alarm_is_due(key)),
                Timer::GroupEnd(vat, object) => self.with_vats(|vats| vats.retry_wake_up(vat, object)),
                Timer::Release(promise) => self.graph.release(promise, By::Root),
                Timer::Lease(token) => ClientStep::of(self).end_lease(token),
                Timer::Kept(expired) => ClientStep::of(self).forget_outcomes(expired),
                Timer::Outcome(key) => ClientStep::of(self).forget_old_outcome(&key),
                Timer::Outcomes(keys) => {
                    keys.iter().for_each(|key| ClientStep::of(self).forget_old_outcome(key))
                }
            }
            self.pay_for_queued();
        }
        fired
    }

    /// Takes some of the timers that are due, if their rows are at hand.
    fn take_due(&mut self, dial: Dial, now_ms: u64) -> Vec<Timer> {
        let mut due = None;
        let is_at_hand = self.timers.may_be_due(dial, now_ms)
            && self.is_at_hand(Waiter::Timers(dial), |kernel| {
                for key in &due.insert(kernel.timers.list_due(dial, now_ms)).keys {
                    kernel.timers.on(dial).get(key).cloned().inspect(|timer| kernel.need_timer(timer));
                }
            });
        due.filter(|_| is_at_hand).map_or_else(Vec::new, |due| self.timers.take(dial, &due))
    }

    fn need_timer(&mut self, timer: &Timer) {
        match *timer {
            Timer::Wake(call) => VatStep::of(self).need_to_wake(call),
            Timer::Overdue(promise) => VatStep::of(self).need_to_settle(promise, &[]),
            Timer::Alarm(ref key) => VatStep::of(self).need_alarm(key),
            Timer::Lease(token) => ClientStep::of(self).need_to_end_url(token),
            Timer::GroupEnd(_, object) => self.graph.need(object),
            Timer::Release(promise) => self.graph.need(promise),
            Timer::Kept(ref kept) => {
                kept.iter().for_each(|kept| _ = self.graph.need_loan(Borrower::Key(kept.key)))
            }
            Timer::Outcome(_) | Timer::Outcomes(_) => {}
        }
    }

    pub(crate) fn advance_trace(&mut self) -> bool {
        let has_answered = CollectorStep::of(self).answer_next();
        self.deliver_mail();
        let (advance, rows, mut count) =
            (CollectorStep::of(self).advance_own_traces(), self.limits.step_rows(), 0);
        match advance {
            None => return has_answered,
            Some(Advance::Done) => {}
            Some(Advance::Finish(trace, at_risk)) => {
                if self.is_at_hand(Source::Cycles, |kernel| {
                    CollectorStep::of(kernel).need_to_finish(trace);
                    at_risk.iter().for_each(|id| VatStep::of(kernel).need_to_settle(*id, &[]));
                }) {
                    CollectorStep::of(self).finish_trace(trace);
                }
            }
            Some(Advance::Disown) => self.disown_condemned(),
            Some(Advance::Empty) => {
                let slots = self.cycles.next_condemned(rows);
                if self.is_at_hand(Source::Cycles, |kernel| {
                    kernel.cycles.need_acquitted(rows, &mut kernel.graph);
                    count = VatStep::of(kernel).need_to_empty_some(&slots);
                }) {
                    let emptied = self.with_vats(|vats| vats.empty_some(&slots[..count]));
                    self.cycles.advance_verdict(emptied, rows, &mut self.graph);
                }
            }
        }
        true
    }

    /// Each is logged again with its value, so a step takes only what it has room for.
    fn disown_condemned(&mut self) {
        let mut ids = self.cycles.next_to_disown(self.limits.step_rows());
        if self
            .is_at_hand(Source::Cycles, |kernel| ids.truncate(VatStep::of(kernel).need_to_disown_some(&ids)))
        {
            for id in ids {
                self.cycles.note_disowned(id);
                self.mail.post(ToPairs::Disown(id));
                self.deliver_mail();
                if self.log.is_step_full() {
                    break;
                }
            }
        }
    }

    pub(crate) fn next_trace_us(&self) -> Option<u64> {
        self.cycles
            .due_us(&self.graph, &self.limits, &self.clock)
            .filter(|_| !self.waits.is_waiting(Source::Cycles))
    }

    pub(crate) fn next_timer_us(&self) -> Option<u64> {
        self.timers.next_due_us(&self.clock, &self.waits)
    }
}

/// Inputs.
impl Kernel {
    /// Sets the time for the inputs and work that follow.
    pub fn set_time(&mut self, now: Now) {
        self.clock.now = Now { wall: now.wall, steady_us: now.steady_us.max(self.clock.now.steady_us) };
        if self.look_at_room_at_us().is_some_and(|at_us| at_us <= now.steady_us) {
            self.look_at_room();
        }
    }

    /// Every request gets exactly one [`crate::Output::Reply`], unless it is cancelled or the kernel is dropped.
    pub fn request(&mut self, id: RequestId, request: Request) {
        match request {
            Request::Admin(command) => self.command(id, *command),
            request => self.with_clients(|clients| clients.request(id, request)),
        }
    }

    /// Has a new incarnation dial every member, so that it learns soon if its number is too low.
    pub fn greet_every_member(&mut self) {
        self.with_history(|history| history.greet_every_member());
    }

    /// With `Some`, only these of the [unbound](crate::History::unbound) members are wanted for now. Returns what was last set.
    pub fn set_holdouts(&mut self, holdouts: Option<Vec<KernelId>>) -> Option<Vec<KernelId>> {
        self.with_history(|history| history.set_holdouts(holdouts))
    }

    /// The client has gone. Its call carries on.
    pub fn cancel_request(&mut self, id: RequestId) {
        self.audits.cancel(id);
        self.clients.cancel(id);
    }

    /// A reply has passed the gate. Replies pass it in the order that they were made.
    pub fn reply_left(&mut self, id: RequestId) {
        ClientStep::of(self).reply_left(id);
    }

    /// Whether any of these is a live URL, or has open calls. The answer tells its holder nothing, so it need not wait for the gate. With
    /// `None`, ask again each time that an errand is done.
    pub fn knows_any_url(&mut self, tokens: &[Token]) -> Option<bool> {
        ClientStep::of(self).knows_any_url(tokens)
    }

    /// When the call at the head is to be refused, even if the kernel is stalled.
    pub fn door_overdue_at_us(&self) -> Option<u64> {
        self.clients.overdue_at_us().filter(|_| self.is_running() && !self.waits.is_waiting(Source::Clients))
    }

    /// Whether a kernel that is stalled should take requests now, since any new call would be refused.
    pub fn refuses_while_stalled(&self) -> bool {
        self.is_space_low()
            || self.door_overdue_at_us().is_some_and(|at_us| at_us <= self.clock.now.steady_us)
    }

    /// Whether to give up promptness for speed.
    pub fn clients_are_queueing(&self) -> bool {
        self.clients.are_queueing(self.clock.now.steady_us)
    }

    /// Whether this machine keeps failing to run a vat, which another might run.
    pub fn is_host_failing(&self) -> bool {
        self.vats.is_host_failing()
    }

    pub fn host_failures(&self) -> Vec<HostFailure> {
        self.vats.host_failures()
    }

    pub fn errand_done(&mut self, id: ErrandId) {
        for waiter in self.waits.end_errand(id) {
            if self.waits.end_one(waiter) {
                self.go_on(waiter);
            }
        }
    }

    /// Work for another thread, which the kernel's owner must do, and then report to [`Self::errand_done`].
    pub fn next_errand(&self) -> Option<Errand> {
        self.waits.misses().unsent.borrow_mut().pop_front()
    }

    fn go_on(&mut self, waiter: Waiter) {
        match waiter {
            Waiter::Source(source) => self.waits.unblock(source),
            // These have times of their own.
            Waiter::Timers(_) | Waiter::Trim(_) | Waiter::Url(_) => {}
            Waiter::Outbox(pair) => self.announce(pair),
            Waiter::Requests(line) => self.with_clients(|clients| clients.resume_lane(line)),
            Waiter::Command(id) => self.resume_command(id),
            Waiter::Checkpoint => self.checkpointed(),
        }
    }
}
