//! Clients' calls that have passed the door, and wait in a vat's queue.
//!
//! The door does not always wait for a vat, so overload may show only there. Such a queue gets the door's own
//! [rule](crate::load::Pressure). Only clients' calls are counted, since refusing them would not shorten a peer's backlog.

use std::collections::VecDeque;

use super::ClientStep;
use crate::{Lookup, StreamId, graph::Way, limits::FEW_ENTRIES, load::Pressure, state::VatId};

pub(super) type Backlogs = Lookup<VatId, Backlog>;

#[derive(Default)]
pub(super) struct Backlog {
    /// For each task: how many of the vat's since the boot come before it, its stream, and how many calls it carries.
    tasks: VecDeque<(u64, StreamId, u64)>,
    /// These count calls. None is 0.
    by_stream: Lookup<StreamId, u64>,
    waiting: u64,
    served: u64,
    pressure: Pressure,
}

impl Backlog {
    fn forget_taken(&mut self, tasks_taken: u64) {
        while let Some((_, stream, calls)) = self.tasks.pop_front_if(|(before, ..)| *before < tasks_taken) {
            (self.served, self.waiting) = (self.served + calls, self.waiting - calls);
            match self.by_stream.get_mut(&stream) {
                Some(count) if *count > calls => *count -= calls,
                _ => _ = self.by_stream.remove(&stream),
            }
        }
    }
}

impl ClientStep<'_> {
    /// So many calls are about to go this way, as one task.
    pub(super) fn note_queued(&mut self, stream: StreamId, way: Way, calls: u64) {
        let Way::Vat(id, _) = way else { return };
        let vat = &self.vats[id];
        if vat.queue().entries * calls >= FEW_ENTRIES {
            let backlog = self.clients.backlogs.entry(id).or_default();
            backlog.forget_taken(vat.tasks_taken);
            backlog.tasks.push_back((vat.tasks_taken + vat.queue().entries, stream, calls));
            backlog.waiting += calls;
            *backlog.by_stream.entry(stream).or_default() += calls;
        }
    }

    /// Whether clients' calls have a standing delay at the vat, and this stream has at least half an even share of them.
    pub(super) fn is_flooding(&mut self, stream: StreamId, vat: VatId) -> bool {
        let Some(backlog) = self.clients.backlogs.get_mut(&vat) else { return false };
        backlog.forget_taken(self.vats[vat].tasks_taken);
        let Backlog { tasks, by_stream, waiting, served, pressure } = backlog;
        if tasks.is_empty() {
            tasks.shrink_to(1024);
        }
        // As at the door, the head is being served.
        let length = *waiting - tasks.front().map_or(0, |(.., calls)| *calls);
        pressure.refuses(self.clock.now.steady_us, length, *served)
            && by_stream.get(&stream).is_some_and(|own| 2 * own * by_stream.len() as u64 >= *waiting)
    }
}
