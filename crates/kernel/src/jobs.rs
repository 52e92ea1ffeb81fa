//! Large jobs, stored so that they resume after a restart, and advanced in turn a few rows at a time.

use crate::{
    Kernel,
    admin::JobInfo,
    clients::ClientStep,
    graph::By,
    schedule::Source,
    state::{Consequence, Job, Work},
    vats::VatStep,
    waits::Probing,
};

/// A job keeps its place for this many steps, so that it reads on from where it was while that is still at hand.
const STEPS_IN_A_ROW: u64 = 64;

impl Kernel {
    pub(crate) fn add_job(&mut self, work: Work) {
        let id = self.ids.draw();
        self.db.jobs.create(id, Job { work, rows_done: 0 });
    }

    fn first_job(&mut self) -> Option<(u64, Work)> {
        let id = self.db.jobs.keys(&0, 1, |_| true).pop()?;
        Some((id, self.db.jobs.get(&id)?.work))
    }

    fn job_rows(&self, work: Work) -> usize {
        match work {
            Work::DeadLetters { .. }
            | Work::Maps { .. }
            | Work::Watchers(..)
            | Work::EndPair { .. }
            | Work::CountCalls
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
                self.put_off(Consequence::Tell(promise));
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
            Work::EndPair { pair, step, from } => self.sweep_ended(pair, step, from),
            Work::DeadLetters { through } => {
                let ids = self.first_dead_letters(through, limit);
                ids.iter().for_each(|id| self.db.dead_letters.remove_unread(id));
                (ids.len() == limit).then_some(work)
            }
            Work::Reindex { began, from } => self.reindex(began, from),
            Work::CountCalls => ClientStep::of(self).count_calls(limit).then_some(work),
        };
        if let Some(work) = rest {
            let (rows_done, turn_rows) =
                (rows_done + limit as u64, STEPS_IN_A_ROW * self.limits.step_rows() as u64);
            let id = if rows_done % turn_rows < limit as u64 { self.ids.draw() } else { id };
            self.db.jobs.create(id, Job { work, rows_done });
        }
        true
    }

    pub(crate) fn first_dead_letters(&mut self, through: u64, limit: usize) -> Vec<u64> {
        self.db.dead_letters.keys(&0, limit, |id| *id <= through)
    }

    /// The first few jobs, in words.
    pub(crate) fn describe_jobs(&mut self) -> Vec<JobInfo> {
        let mut jobs = Vec::new();
        self.db.jobs.slice(&0, 32, |_, job| {
            let what = match job.work {
                Work::Maps { owner, .. } => format!("deleting the maps of object {}", owner.0),
                Work::Listeners(promise) => format!("waking the listeners of promise {}", promise.0),
                Work::Watchers(target, _) => format!("telling the watchers of object {}", target.0),
                Work::Restarted(_) => "rejecting promises that were open before the restart".to_owned(),
                Work::Terminate { vat, .. } => format!("clearing terminated vat {}", self.vats[vat].row.name),
                Work::EndPair { pair, step, .. } => {
                    let row = &self.peers[pair].row;
                    format!("clearing incarnation {} of peer {}: {step:?}", row.incarnation, row.peer)
                }
                Work::DeadLetters { through } => format!("deleting dead letters through {through}"),
                Work::Reindex { .. } => "looking for the objects of missing imports".to_owned(),
                Work::CountCalls => "counting the open calls of an earlier version".to_owned(),
            };
            jobs.push(JobInfo { what, rows_done: job.rows_done });
        });
        if self.graph.deferred_count() > 0 {
            jobs.push(JobInfo {
                what: format!("collecting {} released objects", self.graph.deferred_count()),
                rows_done: 0,
            });
        }
        if self.vats.has_put_off() {
            let what = format!(
                "passing on the outcomes or calls of {} promises",
                self.vats.rows().consequences.len()
            );
            jobs.push(JobInfo { what, rows_done: 0 });
        }
        jobs.extend(self.describe_audit());
        jobs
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
            Work::EndPair { pair, step, from } => self.need_to_sweep_ended(pair, step, from, limit),
            Work::DeadLetters { through } => _ = self.first_dead_letters(through, limit),
            Work::CountCalls => ClientStep::of(self).need_to_count_calls(limit),
            Work::Reindex { from, .. } => {
                from.map(|from| self.graph.objects().slice(&from, 16 * limit, |_, _| {}));
            }
        }
    }
}
