//! Vats whose next crank cannot run yet.
//!
//! A crank is a draft, so one that meets an [`Obstacle`] is dropped, and its task goes back to the head of its vat's
//! queue. The vat is *parked* until the obstacle may have gone. Nothing is consumed and no one is answered. Later
//! tasks queue behind it in order, and other vats carry on.

use std::{collections::BTreeMap, fmt};

use vatkeep_abi::Level;

use crate::{
    Kernel,
    admin::HostFailure,
    clipped,
    schedule::Source,
    state::{ReplyTo, Task, VatId},
};

/// A failed crank is tried again after as long as its vat has been failing, within these bounds.
const RETRY_US: (u64, u64) = (50_000, 2_000_000);
/// A failure that has lasted this long is a reason to hand over to another copy.
const LASTING_US: u64 = 300_000;

pub(crate) enum Obstacle {
    /// The machine has failed: it has no memory or addresses, say, or cannot load the module.
    Host(String),
}

impl fmt::Display for Obstacle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self::Host(why) = self;
        write!(f, "this machine could not run the code, so nothing changed: {why}")
    }
}

struct Failure {
    why: String,
    first_us: u64,
    last_us: u64,
}

#[derive(Default)]
pub(crate) struct Parking {
    /// Until the vat next gets past a task.
    failures: BTreeMap<VatId, Failure>,
    pub retry_at_us: Option<u64>,
}

impl Kernel {
    /// Puts back a task that was about to run, and parks its vat.
    pub(super) fn postpone(&mut self, vat: VatId, mut task: Task, obstacle: Obstacle) {
        if let Task::Call { call, .. } = &mut task
            && let ReplyTo::Asker(pair, number) = call.reply
        {
            call.reply = ReplyTo::Promise(self.owe_result(pair, number));
        }
        self.enqueue_first(vat, task);
        self.vats[vat].is_parked = true;
        let Obstacle::Host(why) = obstacle;
        self.note_failure(vat, clipped(&why).to_owned());
    }

    fn note_failure(&mut self, vat: VatId, why: String) {
        let (parking, now_us) = (&mut self.runner.parking, self.clock.now.steady_us);
        let earlier = parking.failures.get(&vat).map(|failure| failure.first_us);
        let first_us = earlier.unwrap_or(now_us);
        let retry_at_us = now_us + (now_us - first_us).clamp(RETRY_US.0, RETRY_US.1);
        parking.retry_at_us = Some(retry_at_us.min(parking.retry_at_us.unwrap_or(u64::MAX)));
        self.counters.host_failures += 1;
        if earlier.is_none() {
            self.log_line(
                vat,
                Level::Error,
                &format!("this machine cannot run the vat, so its calls wait: {why}"),
            );
        }
        self.runner.parking.failures.insert(vat, Failure { why, first_us, last_us: now_us });
    }

    /// The vat has got past the task at its head.
    #[inline]
    pub(crate) fn note_progress(&mut self, vat: VatId) {
        if !self.runner.parking.failures.is_empty() {
            self.runner.parking.failures.remove(&vat);
        }
    }

    pub(crate) fn retry_failed_vats(&mut self) {
        let (parking, now_us) = (&mut self.runner.parking, self.clock.now.steady_us);
        if parking.retry_at_us.take_if(|at_us| *at_us <= now_us).is_some() {
            for &vat in parking.failures.keys() {
                self.vats[vat].is_parked = false;
                self.scheduler.wake(Source::Vat(vat));
            }
        }
    }

    /// Whether this machine keeps failing to run a vat, which another might run.
    pub fn is_host_failing(&self) -> bool {
        self.runner.parking.failures.values().any(|failure| failure.last_us >= failure.first_us + LASTING_US)
    }

    pub fn host_failures(&self) -> Vec<HostFailure> {
        let describe = |(id, failure): (&VatId, &Failure)| HostFailure {
            vat: self.vats[*id].row.name.clone(),
            why: failure.why.clone(),
            queued: self.vats[*id].queue().entries,
        };
        self.runner.parking.failures.iter().map(describe).collect()
    }
}
