//! Steps that concern more than one owner.

use vatkeep_wire::Entry;

use crate::{
    Kernel,
    clients::ClientStep,
    cycles::{Advance, CollectorStep},
    graph::By,
    mail::ToPairs,
    operate::AuditStep,
    peers::{Head, PairStep},
    schedule::Source,
    state::{Borrower, PairId, SequelStage, Timer, all_tables},
    timers::{Dial, Due, Timers},
    vats::{VatStep, overdue},
    waits::{Probing, Reason, Step, Waiter},
};

impl Kernel {
    /// Ends the step of a peer, client or timer. If that gave a vat a task, the same source pays for running two.
    pub(crate) fn pay_for_queued(&mut self) {
        self.finish_step();
        if let Some(id) = self.vats.forget_queued()
            && self.policy().is_brisk(id)
        {
            // Running only one would leave a queue as long as it ever was, and every task in it stored and reread.
            for _ in 0..2 {
                if self.policy().gathers(id) {
                    VatStep::of(self).give_ticket(id);
                    continue;
                }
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

    pub(super) fn take_entry(&mut self, pair: PairId) -> Step {
        let Some(head) = PairStep::of(self).take_head(pair) else { return Step::Idle };
        let entry = PairStep::of(self).read_entry(pair, &head);
        let wait = entry.as_ref().and_then(|entry| self.reason_to_wait(pair, entry, &head));
        if wait.is_none() {
            self.vats.forget_queued();
            PairStep::of(self).take_entry(pair, &head, entry.as_ref());
            self.pay_for_queued();
        }
        drop(entry);
        PairStep::of(self).put_back(pair, head, wait.is_none());
        wait.map_or(Step::Done, Step::Blocked)
    }

    #[inline]
    fn reason_to_wait(&mut self, pair: PairId, entry: &Entry<'_>, head: &Head) -> Option<Reason> {
        let (source, mut vat) = (Source::Peer(pair), None);
        if self.waits.is_waiting(source) {
            return Some(Reason::Rows);
        }
        if !self
            .is_at_hand(source, |kernel| vat = kernel.need_for_pairs(|pairs| pairs.need_entry(pair, entry)))
        {
            self.prefetch(|kernel| {
                kernel.need_for_pairs(|pairs| pairs.need_entries_ahead(pair, head.rest()))
            });
            return Some(Reason::Rows);
        }
        PairStep::of(self).reason_to_wait(pair, entry, vat)
    }

    pub(super) fn advance_recount(&mut self) -> bool {
        if self.audits.is_walk_awaited().is_some_and(|is_awaited| !is_awaited || self.walk_is_too_large()) {
            all_tables!(self).for_each(|table| table.thaw());
            AuditStep::of(self).give_up_walk();
            return true;
        }
        if self.with_pairs(|pairs| pairs.advance_ranges()) {
            return true;
        }
        if self.audits.is_about_to_walk() {
            self.vats.save();
        }
        AuditStep::of(self).advance_walk()
    }

    /// Whether the rows that are kept as they were take over half as much as the row cache may.
    fn walk_is_too_large(&mut self) -> bool {
        let bytes: usize = all_tables!(self).sum(|table| table.frozen_bytes());
        bytes > self.log.backing().budget.most_bytes.get() / 2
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

    /// Carries out a step's worth of what was put off, if that is at hand. The values that pairs owe go first, and then
    /// the calls that they move.
    pub(crate) fn carry_out_stored(&mut self) {
        let (mut places, mut readdresses) = (None, false);
        if !self.is_at_hand(Source::Consequences, |kernel| {
            if !kernel.need_for_pairs(|pairs| pairs.need_sequels(SequelStage::Owed)) {
                readdresses = PairStep::of(kernel).need_to_readdress();
                if readdresses {
                    return;
                }
                let (next, ends_sequels) = VatStep::of(kernel).need_stored();
                if ends_sequels {
                    kernel.need_for_pairs(|pairs| pairs.need_sequels(SequelStage::Sent));
                }
                places = Some(next);
            }
        }) {
            return;
        }
        if readdresses {
            return self.with_pairs(|pairs| pairs.readdress_a_chunk());
        }
        let Some(places) = places else {
            return self.with_pairs(|pairs| pairs.send_stored_sequels(SequelStage::Owed));
        };
        for place in places {
            let is_finished = self.with_vats(|vats| vats.carry_out_stored(place));
            if !is_finished
                || self.log.is_step_full()
                || !PairStep::of(self).first_sequels(SequelStage::Owed, 1).is_empty()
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
        let timers = dials
            .into_iter()
            .flat_map(|(dial, now_ms)| self.take_due(dial, now_ms, Timers::list_due))
            .collect();
        self.fire(timers)
    }

    /// For when the other timers are held back.
    pub(crate) fn fire_naps(&mut self) -> bool {
        let naps =
            self.take_due(Dial::Steady, self.clock.moment().0, |timers, _, now_ms| timers.list_naps(now_ms));
        self.fire(naps)
    }

    fn fire(&mut self, timers: Vec<Timer>) -> bool {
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
                Timer::Lease(token) => ClientStep::of(self).lease_is_due(token),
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
    fn take_due(&mut self, dial: Dial, now_ms: u64, list: fn(&mut Timers, Dial, u64) -> Due) -> Vec<Timer> {
        let mut due = None;
        let is_at_hand = self.timers.may_be_due(dial, now_ms)
            && self.is_at_hand(Waiter::Timers(dial), |kernel| {
                for key in &due.insert(list(&mut kernel.timers, dial, now_ms)).keys {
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
}
