//! Reading ahead for a vat that waits for the disk.
//!
//! A vat runs its calls in order, and only running one shows which rows it needs. One cold row after another would leave
//! the disk with one read at a time. So while the first call waits, those behind it are *rehearsed*: run, for the sake of
//! what they miss, and dropped.

use std::collections::VecDeque;

use smol_str::SmolStr;

use super::How;
use crate::{
    ErrandId, Lookup,
    state::{Task, VatId},
    vats::VatStep,
    waits::Probing,
};

/// How far behind the first task a vat reads ahead.
const MOST_AHEAD: u64 = 128;
/// A method is not rehearsed once this many rehearsals in a row have missed nothing, until one of its calls misses.
const MOST_IN_VAIN: u8 = 16;
const MOST_METHODS: usize = 64;
pub(super) const REHEARSAL_FUEL: u64 = 1_000_000;

struct Look {
    /// The last read that it missed.
    missed: Option<ErrandId>,
    /// It got as far as its crank, for which its own rows and its module must be at hand.
    is_complete: bool,
}

#[derive(Default)]
pub(crate) struct Rehearsals {
    /// For each task that has been looked at, from the first.
    ahead: VecDeque<Look>,
    in_vain: Lookup<SmolStr, u8>,
}

impl Rehearsals {
    pub(super) fn first_missed(&self) -> Option<ErrandId> {
        self.ahead.front()?.missed
    }

    /// The first task's own rows are cold. If they were at hand before, those of the tasks behind it have gone too.
    pub(super) fn note_first_is_cold(&mut self) {
        if self.ahead.front().is_some_and(|look| look.is_complete) {
            self.ahead.clear();
        }
    }

    pub(super) fn take_first(&mut self) {
        self.ahead.pop_front();
    }

    /// The task that was taken is first again, or a later one goes first. Those that could not be rehearsed before are looked at again.
    pub(crate) fn put_back_first(&mut self) {
        self.ahead.truncate(self.ahead.iter().take_while(|look| look.is_complete).count());
        self.ahead.push_front(Look { missed: None, is_complete: true });
    }

    pub(super) fn note_miss(&mut self, method: &str) {
        self.in_vain.remove(method);
    }

    fn note_hit(&mut self, method: SmolStr) {
        if self.in_vain.len() == MOST_METHODS {
            self.in_vain.clear();
        }
        *self.in_vain.entry(method).or_default() += 1;
    }
}

impl VatStep<'_> {
    /// Returns false if there is no task left to look at.
    pub(crate) fn rehearse_next(&mut self, vat: VatId) -> bool {
        let place = self.vats[vat].rehearsals.ahead.len() as u64;
        if place >= self.vats[vat].queue().entries.min(MOST_AHEAD) {
            return false;
        }
        self.probe(|step| step.need_task(vat, place));
        let is_loaded = self.runner.codes[self.vats[vat].row.code.0 as usize].1;
        let is_complete = is_loaded && !self.waits.misses().any();
        if is_complete && place > 0 {
            self.rehearse(vat, place);
        }
        let missed = self.waits.misses().noted.take().pop();
        self.vats[vat].rehearsals.ahead.push_back(Look { missed, is_complete });
        true
    }

    fn rehearse(&mut self, vat: VatId, place: u64) {
        let Some(Task::Call { target, call }) = self.queued_task(vat, place) else { return };
        let (target, method) = (*target, call.method.clone());
        let (code, _) = self.runner.codes[self.vats[vat].row.code.0 as usize];
        let in_vain = self.vats[vat].rehearsals.in_vain.get(&method).copied().unwrap_or(0);
        if method.is_empty() || in_vain >= MOST_IN_VAIN || self.breakage(target).is_some() {
            return;
        }
        let Some(Task::Call { call, .. }) = self.queued_task(vat, place).cloned() else { return };
        let cause = call.cause(target);
        let mut draft = self.new_draft(vat, cause, call.reply);
        let (end, _) = self.run_here(&mut draft, code, cause, How::Rehearsal);
        let ending = draft.conclude(cause, &end);
        self.probe(|step| step.need_to_end(&mut draft, ending.as_ref().ok(), call.reply));
        self.keep_draft(draft);
        self.counters.cranks_rehearsed += 1;
        let has_missed = self.waits.misses().any();
        let rehearsals = &mut self.vats[vat].rehearsals;
        if has_missed { rehearsals.note_miss(&method) } else { rehearsals.note_hit(method) }
    }
}
