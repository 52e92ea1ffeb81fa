//! Finding garbage cycles and promises that wait on themselves, across kernels.
//!
//! Both start from suspects, which stay on disk until they are decided. A trace explores forward from a batch of
//! them ([`explore`]), asks every kernel on the path a second time whether anything changed ([`tracer`]), and judges
//! the graph ([`judge`]). All observations of the first pass come before all of the second, so there is one moment at
//! which every unchanged node was as described. Any doubt leaves a node alive and its suspect on disk.

mod explore;
mod judge;
mod relay;
mod rounds;
mod tracer;

use crate::{Kernel, state::Slot};

/// What a trace looks for.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
enum Quarry {
    Garbage,
    Deadlock,
}

#[derive(Default)]
pub(crate) struct Cycles {
    /// Our parts of traces: at most one for each tracer.
    sessions: Vec<explore::Session>,
    /// The trace that we are running.
    trace: Option<tracer::Tracer>,
    rounds: rounds::Rounds,
    /// A suspect whose batch was too large to explore, to be tried alone.
    alone: Option<Slot>,
    /// Our objects and promises that were found to be garbage, and have yet to be emptied.
    condemned: Vec<Slot>,
}

impl Cycles {
    /// Notes that something was changed or used.
    #[inline]
    pub fn touch(&mut self, slot: Slot) {
        for session in &mut self.sessions {
            session.touch(slot);
        }
    }
}

impl Kernel {
    /// It has lost a hold or is new, no root holds it, and it holds something itself.
    pub(crate) fn suspect(&mut self, slot: Slot) {
        self.holds_mut(slot).expect("it was just examined").suspect = true;
        self.db.suspects.create(slot, self.clock.uptime_ms());
    }

    fn acquit(&mut self, slot: Slot) {
        if self.db.suspects.remove(&slot).is_some() {
            self.holds_mut(slot).expect("a suspect exists").suspect = false;
        }
    }

    /// The promise has begun to wait for something older than itself. It stays a suspect until it settles.
    pub(crate) fn suspect_waiter(&mut self, id: crate::state::PromiseId) {
        if self.pending_mut(id).is_some_and(|pending| !std::mem::replace(&mut pending.waiter, true)) {
            self.db.waiters.create(id.into(), self.clock.uptime_ms());
        }
        self.note_new_wait(id);
    }

    pub(crate) fn next_trace_us(&self) -> Option<u64> {
        let cycles = &self.cycles;
        let own = match &cycles.trace {
            _ if !cycles.condemned.is_empty() => Some(0),
            Some(trace) => Some(trace.due_us()),
            None => self.next_pile().map(|(due_us, _)| due_us),
        };
        own.into_iter().chain(cycles.sessions.iter().map(|session| session.expires_us)).min()
    }

    pub(crate) fn advance_trace(&mut self) -> bool {
        let now = self.clock.now.steady_us;
        self.cycles.sessions.retain(|session| session.expires_us > now);
        if !self.cycles.condemned.is_empty() {
            self.empty_condemned();
            return true;
        }
        if self.cycles.trace.is_some() {
            return self.advance_tracer();
        }
        let due = self.next_pile().filter(|(due_us, _)| *due_us <= now);
        due.map(|(_, pile)| self.begin_trace(pile)).is_some()
    }

    /// Breaks our own part of a garbage cycle. Ordinary counting and drops do the rest.
    fn empty_condemned(&mut self) {
        let from = self.cycles.condemned.len().saturating_sub(self.limits.slice_rows);
        for slot in self.cycles.condemned.split_off(from) {
            self.scheduler.spend_rows(2);
            self.counters.cycle_objects_collected += u64::from(self.empty(slot).is_some());
        }
    }

    fn empty(&mut self, slot: Slot) -> Option<()> {
        use crate::state::{Kind, PromiseState};
        let code = vatkeep_abi::Code::NoSuchObject;
        match slot {
            Slot::Object(id) => {
                matches!(self.db.objects.get(&id)?.kind, Kind::Local(_)).then(|| self.empty_object(id, code))
            }
            Slot::Promise(id) => {
                let promise = self.db.promises.get_mut(&id)?;
                let slots = promise.slots().to_vec();
                promise.state = PromiseState::Settled(Err(crate::objects::broken(code)).into());
                self.cycles.touch(slot);
                self.release_all(&slots, crate::holds::By::Node);
                Some(())
            }
        }
    }
}
