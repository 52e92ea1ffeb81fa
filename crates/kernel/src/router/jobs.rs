//! Large jobs, stored so that they resume after a restart, and advanced in turn a few rows at a time.
//!
//! There are two queues, so that no number of jobs that only tidy up can keep a promise waiting.

use crate::{
    Kernel,
    clients::ClientStep,
    graph::By,
    peers::PairStep,
    schedule::Source,
    state::{Consequence, EndStep, Job, ObjectId, Work},
    vats::{VatStep, Watched},
    waits::Probing,
};

/// A job keeps its place for this many steps, so that it reads on from where it was while that is still at hand.
const STEPS_IN_A_ROW: u64 = 64;
/// Where the queue of jobs that only tidy up begins in the table.
const TIDYING: u64 = 1 << 62;
/// That queue has one in so many runs of steps, while both have jobs.
const TIDYING_SHARE: u64 = 4;
/// With more jobs than this, they are being made faster than spare time can do them.
const MANY_JOBS: u64 = 4096;

impl Kernel {
    pub(crate) fn add_job(&mut self, work: Work) {
        let id = self.last_place_for(work);
        self.db.jobs.create(id, Job { work, rows_done: 0 });
    }

    fn last_place_for(&mut self, work: Work) -> u64 {
        let only_tidies = matches!(work, Work::Maps { .. } | Work::DeadLetters { .. } | Work::UnusedCode);
        self.ids.draw() + if only_tidies { TIDYING } else { 0 }
    }

    fn first_job(&mut self) -> Option<(u64, Work)> {
        let is_for_tidying = (self.scheduler.job_steps / STEPS_IN_A_ROW + 1).is_multiple_of(TIDYING_SHARE);
        let mut first_from = |id| self.db.jobs.keys(&id, 1, |_| true).pop();
        let id = is_for_tidying.then(|| first_from(TIDYING)).flatten().or_else(|| first_from(0))?;
        Some((id, self.db.jobs.get(&id)?.work))
    }

    fn job_rows(&self, work: Work) -> usize {
        match work {
            Work::DeadLetters { .. }
            | Work::Maps { .. }
            | Work::Watchers(..)
            | Work::EndPair { .. }
            | Work::CountCalls
            | Work::UnusedCode
            | Work::Reindex { .. } => self.limits.step_rows(),
            Work::Listeners(_) | Work::Restarted(_) | Work::Terminate { .. } => self.limits.slice_rows,
        }
    }

    pub(crate) fn advance_job(&mut self) -> bool {
        let is_at_hand = self.is_at_hand(Source::Jobs, |kernel| {
            if let Some((_, work)) = kernel.first_job() {
                kernel.need_job(work, kernel.job_rows(work));
            }
        });
        let Some((id, _)) = is_at_hand.then(|| self.first_job()).flatten() else { return false };
        let Job { work, rows_done } = self.db.jobs.remove(&id).expect("it was just listed");
        let limit = self.job_rows(work);
        let rest = match work {
            Work::Maps { owner, rooted } => {
                self.with_vats(|vats| vats.clear_maps(owner, rooted, limit)).then_some(work)
            }
            Work::Listeners(promise) => {
                self.with_vats(|vats| vats.put_off(Consequence::Tell(promise)));
                self.graph.release(promise, By::Root);
                None
            }
            Work::Watchers(target, code) => {
                let more = self.with_vats(|vats| vats.end_watches(target, Some(code), limit));
                if !more {
                    self.graph.release(target, By::Root);
                }
                more.then_some(work)
            }
            Work::Restarted(before) => self.with_vats(|vats| vats.reject_restarted(before)).then_some(work),
            Work::Terminate { vat, objects, from } => {
                self.with_vats(|vats| vats.sweep_terminated(vat, objects, from))
            }
            Work::EndPair { pair, step, from } => {
                let watched = self.watched_in(step, from);
                self.with_pairs(|pairs| pairs.sweep_ended(pair, step, from, &watched))
            }
            Work::DeadLetters { through } => {
                PairStep::of(self).delete_dead_letters(through, limit).then_some(work)
            }
            Work::Reindex { began, from } => self.with_pairs(|pairs| pairs.reindex(began, from)),
            Work::UnusedCode => self.with_vats(|vats| vats.delete_unused_code(limit)).then_some(work),
            Work::CountCalls => ClientStep::of(self).count_calls(limit).then_some(work),
        };
        if let Some(work) = rest {
            let (rows_done, turn_rows) =
                (rows_done + limit as u64, STEPS_IN_A_ROW * self.limits.step_rows() as u64);
            let id = if rows_done % turn_rows < limit as u64 { self.last_place_for(work) } else { id };
            self.db.jobs.create(id, Job { work, rows_done });
        }
        self.scheduler.job_steps += 1;
        self.scheduler.jobs_are_behind = self.db.jobs.len() > MANY_JOBS;
        true
    }

    /// A probe for its next slice.
    fn need_job(&mut self, work: Work, limit: usize) {
        match work {
            Work::Maps { owner, .. } => VatStep::of(self).need_to_clear_maps(owner, limit),
            Work::Listeners(id) => self.graph.need(id),
            Work::Watchers(target, _) => VatStep::of(self).need_watches(target, limit),
            Work::Restarted(before) => VatStep::of(self).need_restarted(before),
            Work::Terminate { vat, objects, from } => {
                VatStep::of(self).need_to_sweep_terminated(vat, objects, from, limit)
            }
            Work::EndPair { pair, step, from } => {
                let watched = self.watched_in(step, from);
                self.need_for_pairs(|pairs| pairs.need_to_sweep_ended(pair, step, from, &watched))
            }
            Work::DeadLetters { through } => _ = PairStep::of(self).first_dead_letters(through, limit),
            Work::UnusedCode => VatStep::of(self).need_to_delete_unused_code(limit),
            Work::CountCalls => ClientStep::of(self).need_to_count_calls(limit),
            Work::Reindex { from, .. } => {
                from.map(|from| self.graph.objects().slice(&from, 16 * limit, |_, _| {}));
            }
        }
    }

    /// What this slice of an ended pair's sweep must be told of the vats' watches.
    fn watched_in(&mut self, step: EndStep, from: u64) -> Watched {
        match step {
            EndStep::Watches => self.vats.watched_from(ObjectId(from), self.limits.step_rows()),
            _ => Watched::default(),
        }
    }
}
