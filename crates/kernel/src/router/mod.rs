//! Handing each input and each step to its owner, and delivering the [mail](crate::mail) between them.

mod jobs;
mod links;
mod steps;
mod turns;

use vatkeep_abi::Time;
use vatkeep_wire::{KernelId, Token};

use crate::{
    Errand, ErrandId, History, Kernel, Now, Request, RequestId,
    admin::HostFailure,
    clients::ClientStep,
    cycles::CollectorStep,
    history::{HistoryStep, Past},
    mail::ToKernel,
    operate::AuditStep,
    peers::PairStep,
    policy::Policy,
    schedule::Outlook,
    vats::VatStep,
    waits::Waiter,
};

/// Mail.
impl Kernel {
    /// Has the vats do something, and delivers what they post.
    #[inline(always)]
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

    #[inline(always)]
    pub(crate) fn with_pairs<T>(&mut self, act: impl FnOnce(&mut PairStep<'_>) -> T) -> T {
        let result = act(&mut PairStep::of(self));
        self.deliver_mail();
        result
    }

    /// A probe for a step of the pairs, and for what that will ask of the vats.
    #[inline(always)]
    pub(crate) fn need_for_pairs<T>(&mut self, need: impl FnOnce(&mut PairStep<'_>) -> T) -> T {
        let result = need(&mut PairStep::of(self));
        while let Some(need) = self.mail.needs.pop() {
            VatStep::of(self).need(need);
        }
        result
    }

    #[inline(always)]
    pub(crate) fn deliver_mail(&mut self) {
        if !self.mail.is_empty() {
            self.deliver_all();
        }
    }

    /// The vats' turn comes last, so that they find everything that they have posted done.
    #[inline(never)]
    fn deliver_all(&mut self) {
        loop {
            self.follow_up();
            if self.mail.has_any_for_pairs() {
                let all = self.mail.take_for_pairs();
                for mail in &all {
                    PairStep::of(self).take_mail(mail);
                    self.follow_up();
                }
                self.mail.recycle(all);
            } else if let Some(mail) = self.mail.clients.pop_front() {
                ClientStep::of(self).take_mail(mail);
            } else if let Some(mail) = self.mail.kernel.pop_front() {
                self.take_mail(mail);
            } else if self.vats.has_acts() {
                VatStep::of(self).resume_acts();
            } else if let Some(mail) = self.mail.vats.pop_front() {
                VatStep::of(self).take_mail(mail);
            } else {
                return;
            }
        }
    }

    #[inline(always)]
    fn follow_up(&mut self) {
        while let Some(mail) = self.mail.follow_ups.pop_front() {
            VatStep::of(self).follow_up(mail);
        }
    }

    #[inline(never)]
    fn take_mail(&mut self, mail: ToKernel) {
        match mail {
            ToKernel::Job(work) => self.add_job(work),
            ToKernel::Deed(deed) => self.record(*deed),
            ToKernel::Watch(result, by) => {
                // It may have been the call that gave a vat its past back.
                if by.is_none() {
                    self.offer_lost_urls();
                }
                self.operator.set_caller(result, by)
            }
            ToKernel::UrlLost(id, is_lost) => self.operator.set_url_lost(id, is_lost),
            ToKernel::DoubtOfSketches(doubt) => self.doubt_sketches(doubt),
            ToKernel::Fence => {
                PairStep::of(self).close_every_link();
                ClientStep::of(self).refuse_open_requests();
            }
            ToKernel::NewMode => PairStep::of(self).announce_every_member(),

            ToKernel::Given(peer, given) => HistoryStep::of(self).note_given(peer, given),
            ToKernel::Compared(audit, tally) => AuditStep::of(self).finish_audit_part(audit, tally),
            ToKernel::NotCompared(audit, peer) => AuditStep::of(self).abandon_comparison(audit, peer),
            ToKernel::Waits(promise) => CollectorStep::of(self).note_new_wait(promise),
            ToKernel::Trace { pair, ahead, behind, trace } => {
                CollectorStep::of(self).take_trace(pair, &ahead, behind, trace)
            }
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
        self.request_on(crate::StreamId::default(), id, request);
    }

    pub fn request_on(&mut self, stream: crate::StreamId, id: RequestId, request: Request) {
        match request {
            Request::Admin(command) => self.command(id, None, *command),
            Request::By(by) => match *by {
                (operator, Request::Admin(command)) => self.command(id, Some(operator), *command),
                (operator, request) => {
                    self.with_clients(|clients| clients.request_by(operator, stream, id, request))
                }
            },
            request => self.with_clients(|clients| clients.request(stream, id, request)),
        }
    }

    /// Has a new incarnation dial every member, so that it learns soon if its number is too low.
    pub fn greet_every_member(&mut self) {
        self.with_history(|history| history.greet_every_member());
    }

    /// For after a boot at which no other copy could have shown that the store had gone back in time.
    pub fn doubt_store(&mut self) {
        self.with_pairs(|pairs| pairs.doubt_rumours());
    }

    /// A copied store of the peer has reserved this kernel, in the handshake of these hellos.
    pub fn open_contest(
        &mut self,
        peer: KernelId,
        contest: vatkeep_wire::Contest,
        hellos: [vatkeep_wire::Hello; 2],
    ) {
        self.with_history(|history| history.open_contest(peer, contest, hellos[0], hellos[1]));
    }

    pub fn release_contest(&mut self, peer: KernelId, id: u64) {
        self.with_history(|history| history.release_contest(peer, id));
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
        Outlook::of(self).door_at_us()
    }

    /// Whether a kernel that is stalled should take requests now, since any new call would be refused.
    pub fn refuses_while_stalled(&self) -> bool {
        self.is_space_low()
            || self.door_overdue_at_us().is_some_and(|at_us| at_us <= self.clock.now.steady_us)
    }

    /// What every client is told, while the kernel is fenced or unconfirmed.
    pub fn refusal_of_clients(&self) -> Option<crate::Refusal> {
        self.past().unavailable()
    }

    /// Whether to give up promptness for speed.
    pub fn clients_are_queueing(&self) -> bool {
        self.clients.are_queueing(self.clock.now.steady_us)
    }

    /// While the door is overloaded, its owner may refuse requests by a [`crate::load::Quota`] at this level.
    pub fn door_level(&self) -> Option<crate::load::Level> {
        self.clients.level(self.clock.now.steady_us, &self.limits)
    }

    /// The owner has refused some, so the overload has not ended, however short the queue.
    pub fn note_refusals(&mut self) {
        self.clients.note_refusals(self.clock.now.steady_us);
    }

    pub fn client_traffic(&self) -> crate::Traffic {
        self.clients.traffic(self.clock.now.steady_us)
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
            Waiter::Outbox(pair) => PairStep::of(self).announce(pair),
            Waiter::Requests(line) => self.with_clients(|clients| clients.resume_lane(line)),
            Waiter::Command(id) => self.resume_command(id),
            Waiter::Checkpoint => self.checkpointed(),
        }
    }

    pub fn history(&self) -> &History {
        &self.history
    }

    pub(crate) fn wall(&self) -> Time {
        self.clock.now.wall
    }

    pub(crate) fn is_running(&self) -> bool {
        self.history.is_running()
    }

    #[inline]
    pub(crate) fn policy(&self) -> Policy<'_> {
        let Self { limits, clock, log, waits, vats, peers, .. } = self;
        Policy { limits, clock, log, waits, vats, peers }
    }

    pub(crate) fn past(&self) -> Past<'_> {
        Past::new(&self.history)
    }
}
