//! Which traces may run side by side, so that no peer can hold up the search for cycles that it is not on.
//!
//! A peer that always has more to say cannot be told from a long cycle or a busy hub, so a *patient* trace waits for it.
//! Once that trace is overdue, *hasty* ones run beside it. They stop asking any peer that is slow. The first takes the
//! patient one's own suspects, and later ones those that would have waited behind it.
//!
//! A wait that a hasty batch had no room or time for gets a whole trace, as it would have otherwise. That is in less of a
//! hurry, except with the *laggards*: those that the patient trace was waiting for when it began.

pub(super) use vatkeep_wire::trace::Lane;

use super::{Quarry, rounds::Pile, tracer::Tracer};

/// How long a hasty trace goes on asking.
pub(super) const HASTE_US: u64 = 5_000_000;
/// How long a whole one asks those that are no laggards. The waits behind it must still be decided within 60 s.
pub(super) const WHOLE_HASTE_US: u64 = 25_000_000;

/// The traces that we are running. Each quarry has its own lanes, so that a long search for garbage holds up no promise.
#[derive(Default)]
pub(super) struct Lanes([[Option<Tracer>; 2]; 2]);

impl Lanes {
    pub fn at(&mut self, quarry: Quarry, lane: Lane) -> &mut Option<Tracer> {
        &mut self.0[quarry as usize][lane as usize]
    }

    pub fn put(&mut self, trace: Tracer) {
        let place = self.at(trace.pile.quarry(), trace.lane);
        *place = Some(trace);
    }

    pub fn all(&self) -> impl Iterator<Item = &Tracer> {
        self.0.iter().flatten().flatten()
    }

    pub fn all_mut(&mut self) -> impl Iterator<Item = &mut Tracer> {
        self.0.iter_mut().flatten().flatten()
    }

    /// When a trace of this pile may begin, if it has a lane and its suspects are due at `due_us`.
    pub fn opening_us(&self, pile: Pile, due_us: Option<u64>) -> Option<u64> {
        match &self.0[pile.quarry() as usize] {
            [None, _] => due_us,
            [Some(patient), None] => {
                let patience_us = if pile.quarry() == Quarry::Deadlock { 10_000_000 } else { 60_000_000 };
                let due_us = if patient.is_unshared { (patient.pile == pile).then_some(0) } else { due_us };
                Some(due_us?.max(patient.began_us + patience_us))
            }
            _ => None,
        }
    }
}
