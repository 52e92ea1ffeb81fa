//! Batches: clients' calls of one method that are one call to their vat.
//!
//! Each item has a result, numbered on from the batch's own, but that has no row. The batch's result says which are open,
//! and one row has their keys. So the clients' side treats an item as it does any call. An item that needs more than
//! an answer, because it follows a promise or must run by itself, is *set apart*: its result gets a row after all.
//!
//! The vat's handle is a resolver of the batch's result. Whatever rejects that, rejects the items that are open.

use std::sync::Arc;

use smol_str::SmolStr;
use vatkeep_abi::{Deadline, Rejection, Time, batch};

use super::{Obstacle, VatStep, queue::Vat};
use crate::{
    load::tuning::{LONGEST_SHUT_US, SHUT_PER_CALL_US},
    mail::ToClients,
    state::{
        Call, CodeNo, Decider, ItemKeys, Kind, Message, ObjectId, Outcome, Pending, PromiseId, ReplyTo,
        Report, Slot, Task, VatId, outcome_bytes, promise_in, set_bits,
    },
};

/// A vat names its own methods, so only so many are remembered.
const MOST_METHODS: usize = 16;

/// A method that has said that it takes batches. Nothing of this is stored: the first call after a boot says it again.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Offer {
    pub code: CodeNo,
    pub class: u32,
    pub method: SmolStr,
    pub spans_objects: bool,
}

/// Answers, by the places of their items.
pub(crate) type Answered = Vec<(u8, Outcome)>;

pub(crate) fn item(batch: PromiseId, place: usize) -> PromiseId {
    PromiseId(batch.0 + 1 + place as u64)
}

impl Vat {
    pub(super) fn note_offer(&mut self, offer: Offer) {
        if !self.offers.contains(&offer) {
            self.offers.truncate(MOST_METHODS - 1);
            self.offers.insert(0, offer);
        }
    }

    /// Its excess then queues at the door, whose rule refuses it for a fraction of what the vat's own refusals cost.
    pub(super) fn note_turned_back(&mut self, now_us: u64, items: u8) {
        if items > 0 {
            let until_us = self.shut_until_us.max(now_us) + u64::from(items) * SHUT_PER_CALL_US;
            self.shut_until_us = until_us.min(now_us + LONGEST_SHUT_US);
        }
    }

    pub fn offer(&self, method: &str, class: impl FnOnce() -> Option<u32>) -> Option<&Offer> {
        let mut offers =
            self.offers.iter().filter(|it| it.code == self.row.code && it.method == method).peekable();
        let class = offers.peek().and_then(|_| class())?;
        offers.find(|it| it.class == class)
    }
}

impl VatStep<'_> {
    pub(super) fn create_batch(&mut self, batch: PromiseId, keys: ItemKeys) {
        let open = u128::MAX >> (batch::MAX_ITEMS - keys.len());
        self.create_promise(batch, Decider::Queued, Some(Report::Batch { open }));
        self.graph.open_promises += keys.len() as u64;
        self.log.count_written(keys.iter().flatten().map(|key| 17 + key.1.len() as u64).sum());
        self.db.batches.create_new(batch, keys);
    }

    /// The batch's first crank is being applied. Returns where the rest of its call replies, which matters only if it fails.
    pub(super) fn open_batch(
        &mut self,
        (vat, batch): (VatId, PromiseId),
        resolver: ObjectId,
        alone: u128,
        waits: bool,
    ) -> ReplyTo {
        self.create_object(resolver, Kind::Resolver { vat, promise: batch });
        let decider = self.leave_open(batch, vat, Some(Deadline::Wall(Time(u64::MAX))));
        self.set_decider(batch, decider);
        self.set_apart(batch, alone);
        let report = || Report::Returned { reply: ReplyTo::Promise(batch), method: String::new() };
        if waits {
            ReplyTo::Promise(self.new_promise(Decider::Queued, Some(report())))
        } else {
            ReplyTo::Nobody
        }
    }

    /// Takes those of these items that are open from the batch, which ends with its last.
    fn take_items(&mut self, batch: PromiseId, places: u128) -> Option<(u128, ItemKeys, u32)> {
        let Pending { report: Some(report), since_s, .. } = self.graph.pending(batch)? else { return None };
        let (Report::Batch { open }, since_s) = (&**report, *since_s) else { return None };
        let (taken, open) = Some((open & places, open & !places)).filter(|(taken, _)| *taken != 0)?;
        let keys = self.db.batches.get(&batch).expect("an open batch has its keys").clone();
        **self.graph.pending_mut(batch)?.report.as_mut()? = Report::Batch { open };
        self.graph.open_promises -= u64::from(taken.count_ones());
        if open == 0 {
            self.settle_now(batch, Arc::new(Ok(Message::null())));
        }
        Some((taken, keys, since_s))
    }

    /// Returns those that were open.
    fn set_apart(&mut self, batch: PromiseId, places: u128) -> u128 {
        let Some((taken, keys, since_s)) = self.take_items(batch, places) else { return 0 };
        for place in set_bits(taken) {
            let report = Some(Report::of_client(keys[place].clone()));
            self.graph.create_promise(item(batch, place), Decider::Queued, report, since_s);
        }
        taken
    }

    pub(super) fn answer_items(&mut self, resolver: ObjectId, answered: Answered) {
        let Some(batch) = self.batch_of(resolver) else { return };
        let (mut ending, mut following) = (0, 0);
        for (place, outcome) in &answered {
            let bit = (1 << place) & !(ending | following);
            *if promise_in(outcome).is_some() { &mut following } else { &mut ending } |= bit;
        }
        let mut following = self.set_apart(batch, following);
        let mut ending = self.take_items(batch, ending);
        for (place, outcome) in answered {
            let (bit, place) = (1u128 << place, usize::from(place));
            if following & bit != 0 {
                following &= !bit;
                self.resolve(item(batch, place), outcome);
            } else if let Some((places, keys, since_s)) =
                ending.as_mut().filter(|(places, ..)| places & bit != 0)
            {
                *places &= !bit;
                self.end_item(batch, place, (keys, *since_s), Arc::new(outcome));
            }
        }
    }

    fn batch_of(&mut self, resolver: ObjectId) -> Option<PromiseId> {
        if let Kind::Resolver { promise, .. } = self.graph.objects().get(&resolver)?.kind {
            Some(promise)
        } else {
            None
        }
    }

    fn end_item(
        &mut self,
        batch: PromiseId,
        place: usize,
        (keys, since_s): (&ItemKeys, u32),
        outcome: Arc<Outcome>,
    ) {
        self.log.count_written(outcome_bytes(&outcome));
        let (promise, key) = (item(batch, place), keys[place].clone());
        self.mail.clients.push_back(ToClients { promise, key, since_s, owner: None, outcome });
    }

    /// The batch's result has settled, and with it the items that were `open`.
    pub(super) fn end_batch(&mut self, batch: PromiseId, open: u128, since_s: u32, outcome: &Arc<Outcome>) {
        let keys = self.db.batches.remove(&batch).expect("an open batch has its keys");
        self.graph.open_promises -= u64::from(open.count_ones());
        set_bits(open).for_each(|place| self.end_item(batch, place, (&keys, since_s), outcome.clone()));
    }

    fn is_queued(&mut self, result: PromiseId) -> bool {
        matches!(self.graph.decider(result), Some(Decider::Queued))
    }

    /// The first item from this place on that has been set apart, and has yet to run.
    fn next_alone(&mut self, call: &Call, from: usize) -> Option<usize> {
        (from..call.items.into()).find(|&place| self.is_queued(item(call.batch(), place)))
    }

    /// Runs one crank of a batch's task: the batch's own, and then one for each item that it has left, or for all if it failed.
    /// The task keeps its place until the last.
    pub(super) fn try_batch(&mut self, vat: VatId, target: ObjectId, call: &Call) -> Result<(), Obstacle> {
        let (batch, mut from) = (call.batch(), 0);
        if self.is_queued(batch) {
            let code = self.vats[vat].row.code;
            let commits = self.breakage(target).is_none()
                && self.doubt_queued_call(vat, call).is_none()
                && self.crank(vat, code, call.cause(target), call.reply)?.is_ok();
            let most = &mut self.vats[vat].batch_items;
            *most = if commits {
                batch::MAX_ITEMS.min(*most + 1)
            } else {
                usize::from(call.items / 2).clamp(2, *most)
            };
            if !commits {
                self.set_apart(batch, u128::MAX);
            }
        } else if let Some(place) = self.next_alone(call, 0) {
            self.end_stint(vat);
            self.try_task(vat, &call.alone(place))?;
            from = place + 1;
        }
        self.vats[vat].runs_items_alone = self.next_alone(call, from).is_some();
        if !self.vats[vat].runs_items_alone {
            return Ok(());
        }
        self.note_progress(vat);
        Err(Obstacle::MoreItems)
    }

    /// Fails a call that has yet to run, or those of a batch's items that have.
    pub(super) fn shed(&mut self, vat: VatId, call: &Call, error: Rejection) {
        for place in 0..call.items.into() {
            if self.is_queued(item(call.batch(), place)) {
                self.fail(ReplyTo::Promise(item(call.batch(), place)), "", error.clone());
            }
        }
        self.vats[vat].runs_items_alone = false;
        if call.items == 0 || self.is_queued(call.batch()) {
            self.fail(call.reply, &call.method, error);
        }
    }

    /// A probe for a batch's task.
    pub(super) fn need_batch(&mut self, batch: PromiseId, items: u8) {
        if !self.log.backing().is_young(batch.0) {
            self.db.batches.get(&batch);
            self.need_to_settle(batch, &[]);
            (0..items.into()).for_each(|place| self.need_to_settle(item(batch, place), &[]));
        }
    }

    pub(super) fn need_to_answer_items(&mut self, resolver: ObjectId, answered: &Answered) {
        let Some(batch) = self.batch_of(resolver) else { return };
        self.graph.need(batch);
        if self.graph.pending(batch).is_some() {
            self.need_to_end_items(batch, answered.iter().fold(0, |places, (place, _)| places | 1 << place));
        }
    }

    pub(super) fn need_to_end_items(&mut self, batch: PromiseId, places: u128) {
        let (is_young, mut last_url) = (self.log.backing().is_young(batch.0), None);
        let Some(keys) = self.db.batches.get(&batch) else { return };
        for key in set_bits(places).filter_map(|place| keys.get(place)?.as_ref()) {
            if last_url.replace(key.0) != Some(key.0) || !is_young {
                self.clients.need_to_answer(key, is_young);
            }
        }
    }
}

impl Call {
    pub(crate) fn batch(&self) -> PromiseId {
        let ReplyTo::Promise(batch) = self.reply else { unreachable!("only clients' calls are joined") };
        batch
    }

    /// One of its items, as the call that its client made.
    fn alone(&self, place: usize) -> Task {
        let entry = batch::items(&self.args.body).nth(place).expect("the door wrote it");
        let Slot::Object(target) = self.args.slots[usize::from(u16::from_le_bytes(entry.own))] else {
            unreachable!("only calls to objects are joined")
        };
        let args =
            Message { body: entry.body.into(), slots: entry.refs().map(|it| self.args.slots[it]).collect() };
        let (method, reply) =
            (self.method[batch::MARK.len_utf8()..].into(), ReplyTo::Promise(item(self.batch(), place)));
        Task::Call { target, call: Call { method, args, reply, caller: None, sender: None, items: 0 } }
    }
}
