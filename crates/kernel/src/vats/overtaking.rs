//! Letting a slow vat finish what has begun ahead of the calls that others have queued for it.
//!
//! A call that awaits many others would otherwise wait for the whole queue each time. Two kinds of task may be overtaken:
//!
//! - a client's call, which itself overtakes nothing;
//! - a peer's call while it is *loose*: all that the peer has sent since, and that a vat could notice, is queued here too. No vat
//!   can then tell that it has arrived, so a slower link would have given the same order.
//!
//! Every other task keeps its order. One that has run early leaves a `Task::Ran` in its place. Nothing else of this is stored:
//! after a restart, all that was queued runs in order.

use std::collections::{BTreeMap, VecDeque};

use vatkeep_wire::Target;

use super::VatStep;
use crate::{
    graph::Way,
    state::{Call, PairId, VatId},
};

/// Overtaking gets one part of the vat's time for this many that the head of the queue gets. So the 20 s of work that a
/// burst may bring still run before any of it is shed.
const HEAD_PARTS: u64 = 3;
const MOST_CREDIT_NS: i64 = 1_000_000_000;
/// The share of a vat's queue that may be places of tasks which have run.
const RAN_SHARE: u64 = 16;

/// Tasks in order, each with the first that it may overtake.
type Line = VecDeque<(u64, u64)>;

/// Kept from when an outsider's call is queued at a slow vat until its queue is empty. Tasks are numbered from the head as it was then.
#[derive(Default)]
pub(crate) struct Overtaking {
    head: u64,
    end: u64,
    /// The tasks that nothing may overtake.
    fixed: Line,
    /// None of these is empty.
    loose: BTreeMap<PairId, Line>,
    first_passable: u64,
    /// [`crate::vats::Vats::promise_calls`], as of `first_passable`.
    promise_calls: u64,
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

    pub fn note_queued(&mut self, promise_calls: u64) {
        let number = self.end;
        self.end += 1;
        if std::mem::replace(&mut self.promise_calls, promise_calls) != promise_calls {
            self.first_passable = number;
        }
        self.fixed.push_back((number, self.first_passable));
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
        if matches!(way, Way::Behind(_) | Way::Peer(_, Target::Promise(_), _)) {
            self.vats.promise_calls += 1;
        }
        self.admit_passable(way, call, None);
    }

    /// Returns the vat at which it may now be overtaken.
    pub(crate) fn admit_passable(&mut self, way: Way, call: Call, from: Option<PairId>) -> Option<VatId> {
        let Way::Vat(id, _) = way else {
            self.admit(way, call);
            return None;
        };
        let (waits, end) = (!self.policy().runs_at_once(way), self.vats[id].queue().entries);
        self.admit(way, call);
        let (promise_calls, vat) = (self.vats.promise_calls, &mut self.vats[id]);
        if !waits || vat.queue().entries != end + 1 {
            return None;
        }
        if vat.overtaking.is_none() && vat.is_slow() {
            let first = Overtaking { end, first_passable: end, promise_calls, ..Overtaking::default() };
            vat.overtaking.insert(first).note_queued(promise_calls);
        }
        let overtaking = vat.overtaking.as_mut()?;
        let task = overtaking.fixed.pop_back().expect("it was just queued");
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
