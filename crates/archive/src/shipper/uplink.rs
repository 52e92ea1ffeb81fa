//! One stream's way to the archive, which its threads share, and the upkeep that finds out if its objects have gone.

use std::sync::{Arc, OnceLock};

use anyhow::Result;
use parking_lot::Mutex;
use serde::Serialize;

use super::tenure::{Job, Tenure};
use crate::{
    Archive, StreamId, Time,
    bucket::{Fault, READ_AT_ONCE, Unanswered, in_order},
    layout::{Head, Name, format_for},
};

pub(super) struct Uplink {
    pub tenure: Arc<Tenure>,
    pub stream: StreamId,
    pub archive: Mutex<Archive>,
    /// The last piece that the archive has taken.
    pub last: Mutex<Option<(u64, Head)>>,
    /// Set when the stream ends, with the fault if nothing may be built on it.
    pub ended: OnceLock<Option<Fault>>,
}

impl Uplink {
    /// Repeats `attempt` until it works, or the stream or the tenure ends.
    pub fn insist<T>(&self, job: Job, mut attempt: impl FnMut(&Archive) -> Result<T>) -> Option<T> {
        while self.ended.get().is_none() {
            let archive = self.archive.lock().clone();
            if let Some(done) = self.judge(job, attempt(&archive)) {
                return Some(done);
            }
            self.tenure.pause(self.tenure.shared.tuning.gap).then_some(())?;
            self.reconnect();
        }
        None
    }

    fn judge<T>(&self, job: Job, result: Result<T>) -> Option<T> {
        let fault = result.as_ref().err().and_then(|error| error.downcast_ref::<Fault>());
        if let Some(fault) = fault {
            self.ended.get_or_init(|| Some(*fault));
        }
        self.tenure.note_trouble(job, result.as_ref().err().filter(|_| self.ended.get().is_none()));
        result.ok()
    }

    fn reconnect(&self) {
        let Ok(opened) = self.tenure.shared.open() else { return };
        let archive = &mut *self.archive.lock();
        if opened.label == archive.label {
            *archive = opened;
        } else {
            self.ended.get_or_init(|| Some(Fault::Missing(Name::Start(self.stream))));
        }
    }

    pub fn put(&self, job: Job, name: Name, contents: &impl Serialize) -> Option<()> {
        let archive = self.archive.lock().clone();
        let sealed = archive.seal(format_for(self.tenure.store.format()), name, contents);
        let mut times_unanswered = 0;
        self.insist(job, |archive| {
            let put = archive.put(name, sealed.clone(), times_unanswered);
            put.inspect_err(|error| times_unanswered += u32::from(error.is::<Unanswered>()))
        })?;
        let report = &mut *self.tenure.shared.report.lock();
        *if job == Job::Rows { &mut report.rows_bytes } else { &mut report.log_bytes } += sealed.len() as u64;
        Some(())
    }

    pub fn keep_up(&self) {
        let (tuning, mut looks, mut seen) = (self.tenure.shared.tuning, 0_u64, 0);
        while self.tenure.pause(tuning.look) && self.ended.get().is_none() {
            match self
                .judge(Job::Upkeep, self.look(&mut seen, looks.is_multiple_of(tuning.looks_per_pruning)))
            {
                Some(()) => looks += 1,
                None => self.reconnect(),
            }
        }
    }

    /// Looks for the pieces from the one that was last `seen` on.
    fn look(&self, seen: &mut u64, prunes: bool) -> Result<()> {
        let (archive, last) = (self.archive.lock().clone(), self.last.lock().clone());
        let Some((last, head)) = last else { return Ok(()) };
        let (asked, stream) = (archive.clone(), self.stream);
        let find = move |number| {
            let name = Name::Log(stream, number);
            anyhow::Ok(asked.written_at(name)?.ok_or(Fault::Missing(name))?)
        };
        let mut dates = in_order(*seen..=last, || READ_AT_ONCE, find);
        let looked = dates.try_fold(Time(0), |_, date| date).and_then(|at| {
            *seen = last;
            let (own, keep) = (head.last().at, self.tenure.shared.tuning.keep.as_millis() as u64);
            // A date that is far ahead is wrong, and is no reason to keep an object until then.
            let recent = Time(at.min(own).0.saturating_sub(keep))..=Time(at.max(own).0.saturating_add(keep));
            if prunes { archive.prune(head.age.saturating_sub(keep), recent, &head) } else { Ok(()) }
        });
        // A volume that is not mounted has lost nothing.
        if looked.is_err() {
            self.tenure.shared.open()?;
        }
        looked
    }
}
