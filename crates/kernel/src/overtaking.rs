//! Letting a slow vat finish what has begun ahead of the new calls that clients have queued for it.
//!
//! A call that awaits many others would otherwise wait for the whole queue each time. Only clients' calls are overtaken, so
//! every other task keeps its order, and a client's call overtakes nothing. A task that has run early leaves a `Task::Ran` in its
//! place. Nothing else of this is stored: after a restart, all that was queued runs in order.

use std::collections::VecDeque;

use vatkeep_wire::Target;

use crate::{Kernel, route::Way, state::Call};

/// Overtaking gets one part of the vat's time for this many that the head of the queue gets. So the 20 s of work that a
/// burst may bring still run before any of it is shed.
const HEAD_PARTS: u64 = 3;
const MOST_CREDIT_NS: i64 = 1_000_000_000;
/// The share of a vat's queue that may be places of tasks which have run.
const RAN_SHARE: u64 = 16;

/// Kept from when a client's call is queued at a slow vat until its queue is empty. Tasks are numbered from the head as it was then.
#[derive(Default)]
pub(crate) struct Overtaking {
    head: u64,
    end: u64,
    /// The tasks that are not clients' calls, each with the first that it may overtake.
    begun: VecDeque<(u64, u64)>,
    first_passable: u64,
    /// [`crate::vats::Vats::promise_calls`], as of `first_passable`.
    promise_calls: u64,
    /// The first of `begun` is the vat's next task. That holds however often its crank is put off.
    is_chosen: bool,
    credit_ns: i64,
    ran: u64,
}

impl Overtaking {
    /// How many tasks are ahead of the one that runs next.
    #[inline]
    pub fn next_place(&self) -> u64 {
        if self.is_chosen { self.begun[0].0 - self.head } else { 0 }
    }

    pub fn note_queued(&mut self, promise_calls: u64) {
        let number = self.end;
        self.end += 1;
        if std::mem::replace(&mut self.promise_calls, promise_calls) != promise_calls {
            self.first_passable = number;
        }
        self.begun.push_back((number, self.first_passable));
    }

    pub fn note_crank(&mut self, cost_ns: u64) {
        let change_ns = if self.is_chosen { -(cost_ns as i64) } else { (cost_ns / HEAD_PARTS) as i64 };
        self.credit_ns = (self.credit_ns + change_ns).min(MOST_CREDIT_NS);
    }

    /// The next task is over, or was only the place of one. Returns whether the one after it overtakes.
    pub fn advance(&mut self, was_place: bool, most_entries: u64) -> bool {
        if self.is_chosen {
            self.begun.pop_front();
            self.ran += 1;
        } else {
            self.begun.pop_front_if(|(number, _)| *number == self.head);
            self.head += 1;
            self.ran = self.ran.saturating_sub(was_place.into());
        }
        let may_pass = |&(number, first_passable): &(u64, u64)| (first_passable..number).contains(&self.head);
        self.is_chosen = self.credit_ns > 0
            && self.ran < most_entries / RAN_SHARE
            && self.begun.front().is_some_and(may_pass);
        self.is_chosen
    }
}

impl Kernel {
    /// [`Self::admit`], for a client's call.
    pub(crate) fn admit_for_client(&mut self, way: Way, call: Call) {
        let is_queued =
            !self.runs_at_once(way) && self.refuses_outsider(way, call.args.size_bytes()).is_none();
        self.admit(way, call);
        match way {
            Way::Vat(id, _) if is_queued => {
                let (promise_calls, vat) = (self.vats.promise_calls, &mut self.vats[id]);
                if let Some(overtaking) = &mut vat.overtaking {
                    overtaking.begun.pop_back();
                } else if vat.is_slow() {
                    let end = vat.queue().entries;
                    vat.overtaking = Some(Overtaking {
                        end,
                        first_passable: end - 1,
                        promise_calls,
                        ..Overtaking::default()
                    });
                }
            }
            Way::Behind(_) | Way::Peer(_, Target::Promise(_), _) => self.vats.promise_calls += 1,
            _ => {}
        }
    }
}
