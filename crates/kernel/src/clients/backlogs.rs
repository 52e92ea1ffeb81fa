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
    /// Each call's stream, after how many of the vat's tasks since the boot come before it.
    calls: VecDeque<(u64, StreamId)>,
    /// None is 0.
    by_stream: Lookup<StreamId, usize>,
    served: u64,
    pressure: Pressure,
}

impl Backlog {
    fn forget_taken(&mut self, tasks_taken: u64) {
        while let Some((_, stream)) = self.calls.pop_front_if(|(before, _)| *before < tasks_taken) {
            self.served += 1;
            match self.by_stream.get_mut(&stream) {
                Some(count @ 2..) => *count -= 1,
                _ => _ = self.by_stream.remove(&stream),
            }
        }
    }
}

impl ClientStep<'_> {
    /// A call is about to go this way.
    pub(super) fn note_queued(&mut self, stream: StreamId, way: Way) {
        let Way::Vat(id, _) = way else { return };
        let vat = &self.vats[id];
        if vat.queue().entries >= FEW_ENTRIES {
            let backlog = self.clients.backlogs.entry(id).or_default();
            backlog.forget_taken(vat.tasks_taken);
            backlog.calls.push_back((vat.tasks_taken + vat.queue().entries, stream));
            *backlog.by_stream.entry(stream).or_default() += 1;
        }
    }

    /// Whether clients' calls have a standing delay at the vat, and this stream has at least half an even share of them.
    pub(super) fn is_flooding(&mut self, stream: StreamId, vat: VatId) -> bool {
        let Some(backlog) = self.clients.backlogs.get_mut(&vat) else { return false };
        backlog.forget_taken(self.vats[vat].tasks_taken);
        let Backlog { calls, by_stream, served, pressure } = backlog;
        if calls.is_empty() {
            calls.shrink_to(1024);
        }
        // As at the door, the head is being served.
        pressure.refuses(self.clock.now.steady_us, calls.len().saturating_sub(1) as u64, *served)
            && by_stream.get(&stream).is_some_and(|own| 2 * own * by_stream.len() >= calls.len())
    }
}
