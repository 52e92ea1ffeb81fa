//! Large jobs, stored so that they resume after a restart, and advanced in turn one slice at a time.

use crate::{
    Kernel,
    admin::JobInfo,
    holds::By,
    state::{Job, Work},
};

impl Kernel {
    pub(crate) fn add_job(&mut self, work: Work) {
        let id = self.next_id();
        self.db.jobs.create(id, Job { work, rows_done: 0 });
    }

    pub(crate) fn advance_job(&mut self) -> bool {
        // A job moves to the back of the table after each slice.
        let Some(id) = self.db.jobs.keys(&0, 1, |_| true).pop() else { return false };
        let Job { work, rows_done } = self.db.jobs.remove(&id).expect("it was just listed");
        let limit = self.limits.slice_rows;
        self.scheduler.spend_rows(limit / 4);
        let rest = match work {
            Work::Maps { owner, rooted } => self.clear_maps(owner, rooted, limit).then_some(work),
            Work::Listeners(promise) => {
                let more = self.notify_more(promise);
                if !more {
                    self.release(promise, By::Root);
                }
                more.then_some(work)
            }
            Work::Watchers(target, code) => {
                let more = self.end_watches(target, Some(code), limit);
                if !more {
                    self.release(target, By::Root);
                }
                more.then_some(work)
            }
            Work::Restarted(before) => self.reject_restarted(before).then_some(work),
            Work::Terminate { vat, objects, from } => self.sweep_terminated(vat, objects, from),
            Work::EndPair { pair, step, from } => self.sweep_ended(pair, step, from),
            Work::Reindex { began, from } => self.reindex(began, from),
        };
        if let Some(work) = rest {
            let id = self.next_id();
            self.db.jobs.create(id, Job { work, rows_done: rows_done + limit as u64 });
        }
        true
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
                Work::Reindex { .. } => "looking for the objects of missing imports".to_owned(),
            };
            jobs.push(JobInfo { what, rows_done: job.rows_done });
        });
        if !self.db.released.is_empty() {
            jobs.push(JobInfo {
                what: format!("collecting {} released objects", self.db.released.len()),
                rows_done: 0,
            });
        }
        jobs.extend(self.describe_audit());
        jobs
    }
}
