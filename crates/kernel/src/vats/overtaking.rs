//! Letting a slow vat finish what has begun ahead of the calls that others have queued for it.
//!
//! A call that awaits many others would otherwise wait for the whole queue each time. Two kinds of task may be overtaken:
//!
//! - a client's call, which itself overtakes nothing;
//! - a peer's call while it is *loose*: all that the peer has sent since, and that a vat could notice, is queued here too. No vat
//!   can then tell that it has arrived, so a slower link would have given the same order.
//!
//! A client's call to an open promise reaches a vat later, as a task like any other, and must not overtake what was queued when it was made.
//! Once such a call has gone to a peer, any peer's call, or any that moves on from a promise, may be that call coming back.
//!
//! Every other task keeps its order. One that has run early leaves a `Task::Ran` in its place. Nothing else of this is stored:
//! after a restart, all that was queued runs in order.

use std::collections::{BTreeMap, VecDeque};

use vatkeep_wire::Target;

use super::VatStep;
use crate::{
    graph::Way,
    state::{Call, PairId, PromiseId, ReplyTo, VatId},
};

/// Overtaking gets one part of the vat's time for this many that the head of the queue gets. So the 20 s of work that a
/// burst may bring still run before any of it is shed.
const HEAD_PARTS: u64 = 3;
const MOST_CREDIT_NS: i64 = 1_000_000_000;
/// The share of a vat's queue that may be places of tasks which have run.
const RAN_SHARE: u64 = 16;
/// Past this many, the oldest binds every task.
const MOST_PROMISE_CALLS: usize = 1 << 16;

/// Tasks in order, each with the first that it may overtake.
type Line = VecDeque<(u64, u64)>;

/// Kept from when an outsider's call is queued at a vat that keeps calls waiting, until its queue is empty. Tasks are numbered from the head as it was then.
#[derive(Default)]
pub(crate) struct Overtaking {
    head: u64,
    end: u64,
    /// The tasks that nothing may overtake.
    fixed: Line,
    /// None of these is empty.
    loose: BTreeMap<PairId, Line>,
    first_passable: u64,
    /// The results of clients' calls to open promises, in order, each with the first task that its call may overtake.
    promise_calls: VecDeque<(PromiseId, u64)>,
    /// The first that any of them may overtake, of those that have gone to a peer.
    first_passable_on_return: u64,
    /// The first that the task which is about to be queued may overtake.
    next_passable: u64,
    /// The vat's next task, if it overtakes. That holds however often its crank is put off.
    chosen: Option<u64>,
    credit_ns: i64,
    ran: u64,
}

impl Overtaking {
    /// How many tasks are ahead of the one that runs next.
    #[inline]
    pub fn next_place(&self) -> u64 {
        self.chosen.map_or(0, |number| number - self.head)
    }

    pub fn note_queued(&mut self) {
        self.fixed.push_back((self.end, self.first_passable.max(std::mem::take(&mut self.next_passable))));
        self.end += 1;
    }

    fn note_promise_call(&mut self, result: PromiseId) {
        while let Some(&(_, first)) = self.promise_calls.front()
            && (first <= self.head || self.promise_calls.len() >= MOST_PROMISE_CALLS)
        {
            self.first_passable = self.first_passable.max(first);
            self.promise_calls.pop_front();
        }
        self.promise_calls.push_back((result, self.end));
    }

    /// For a call that was sent to a promise.
    fn first_passable_for(&self, result: PromiseId) -> u64 {
        let place = self.promise_calls.binary_search_by_key(&result, |call| call.0);
        place.map_or(0, |place| self.promise_calls[place].1).max(self.first_passable_on_return)
    }

    pub fn note_crank(&mut self, cost_ns: u64) {
        let change_ns = if self.chosen.is_some() { -(cost_ns as i64) } else { (cost_ns / HEAD_PARTS) as i64 };
        self.credit_ns = (self.credit_ns + change_ns).min(MOST_CREDIT_NS);
    }

    /// The next task is over, or was only the place of one. Returns whether the one after it overtakes.
    pub fn advance(&mut self, was_place: bool, most_entries: u64) -> bool {
        self.strike_off(self.chosen.unwrap_or(self.head));
        if self.chosen.is_some() {
            self.ran += 1;
        } else {
            self.head += 1;
            self.ran = self.ran.saturating_sub(was_place.into());
        }
        let has_turn = self.credit_ns > 0 && self.ran < most_entries / RAN_SHARE;
        self.chosen = has_turn.then(|| self.choose()).flatten();
        self.chosen.is_some()
    }

    fn strike_off(&mut self, number: u64) {
        // Calls that were fixed after it was chosen may be ahead of it.
        if let Ok(place) = self.fixed.binary_search_by_key(&number, |task| task.0) {
            self.fixed.remove(place);
        }
        self.loose.retain(|_, line| {
            line.pop_front_if(|task| task.0 == number);
            !line.is_empty()
        });
    }

    /// The first of the shortest line that may overtake.
    fn choose(&self) -> Option<u64> {
        let first_fixed = self.fixed.front().map_or(u64::MAX, |task| task.0);
        let firsts =
            self.loose.values().chain([&self.fixed]).filter_map(|line| Some((line.len(), *line.front()?)));
        let free = firsts.filter(|&(_, (number, first_passable))| {
            number <= first_fixed && (first_passable..number).contains(&self.head)
        });
        free.min().map(|(_, (number, _))| number)
    }

    fn fix(&mut self, pair: PairId) {
        let Some(line) = self.loose.remove(&pair) else { return };
        let mut later =
            Vec::from_iter(self.fixed.drain(self.fixed.partition_point(|task| *task < line[0])..));
        later.extend(line);
        later.sort();
        self.fixed.extend(later);
    }
}

impl VatStep<'_> {
    /// [`Self::admit`], for a client's call.
    pub(crate) fn admit_for_client(&mut self, way: Way, call: Call) {
        if matches!(way, Way::Behind(_) | Way::Peer(_, Target::Promise(_), _))
            && let ReplyTo::Promise(result) = call.reply
        {
            self.overtakings().for_each(|it| it.note_promise_call(result));
            self.keep_order_along(way, result);
        }
        self.admit_passable(way, call, None);
    }

    fn overtakings(&mut self) -> impl Iterator<Item = &mut Overtaking> {
        self.vats.all.iter_mut().filter_map(|vat| vat.overtaking.as_mut())
    }

    /// A call that was sent to a promise is about to go this way.
    pub(super) fn keep_order_along(&mut self, way: Way, result: PromiseId) {
        match way {
            Way::Vat(id, _) if let Some(it) = &mut self.vats[id].overtaking => {
                it.next_passable = it.first_passable_for(result)
            }
            Way::Peer(_, Target::Promise(_), _) => {
                self.overtakings().for_each(|it| it.first_passable_on_return = it.first_passable_for(result))
            }
            _ => {}
        }
    }

    /// Returns the vat at which it may now be overtaken.
    pub(crate) fn admit_passable(&mut self, way: Way, call: Call, from: Option<PairId>) -> Option<VatId> {
        let Way::Vat(id, _) = way else {
            self.admit(way, call);
            return None;
        };
        let (waits, end) = (!self.policy().runs_at_once(way), self.vats[id].queue().entries);
        self.admit(way, call);
        let vat = &mut self.vats[id];
        if !waits || vat.queue().entries != end + 1 {
            return None;
        }
        if vat.overtaking.is_none() && vat.keeps_calls_waiting() {
            let first = Overtaking { end, first_passable: end, ..Overtaking::default() };
            vat.overtaking.insert(first).note_queued();
        }
        let overtaking = vat.overtaking.as_mut()?;
        let (number, first_passable) = overtaking.fixed.pop_back().expect("it was just queued");
        let task = (number, first_passable.max(overtaking.first_passable_on_return));
        overtaking.loose.entry(from?).or_default().push_back(task);
        Some(id)
    }

    /// Nothing that is queued from now on overtakes the pair's calls to this vat.
    pub(crate) fn fix_calls(&mut self, pair: PairId, vat: Option<VatId>) {
        if let Some(overtaking) = vat.and_then(|vat| self.vats[vat].overtaking.as_mut()) {
            overtaking.fix(pair);
        }
    }
}
