//! Vats whose next crank cannot run yet.
//!
//! A crank is a draft, so one that meets an [`Obstacle`] is dropped, and its task stays at the head of its vat's
//! queue. The vat is *parked* until the obstacle may have gone. Nothing is consumed and no one is answered. Later
//! tasks queue behind it in order, and other vats carry on.

use std::{collections::BTreeMap, fmt};

use vatkeep_abi::Level;

use crate::{
    admin::HostFailure,
    clipped,
    schedule::Source,
    state::{ReplyTo, Task, VatId},
    vats::{VatPart, VatStep, withheld::Want},
    waits::Probing,
};

/// A failed crank is tried again after as long as its vat has been failing, within these bounds.
const RETRY_US: (u64, u64) = (50_000, 2_000_000);
/// A failure that has lasted this long is a reason to hand over to another copy.
const LASTING_US: u64 = 300_000;

pub(crate) enum Obstacle {
    /// The machine has failed: it has no memory or addresses, say, or cannot load the module.
    Host(String),
    /// A row is being fetched.
    Cold,
    /// The module is being fetched or compiled.
    Loading,
    /// The crank is running aside, and needs another turn.
    Aside,
    /// The crank has a long value that there is no room for. A suspended call waits alone, and a notice parks its vat.
    NoRoom(Want),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Parked {
    Failed,
    Aside,
    Cold,
    Loading,
    /// Until the store can take so many bytes more.
    NoRoom(u64),
    /// Until its operator upgrades it. See `operate::old_code`.
    Stopped,
}

impl fmt::Display for Obstacle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Host(why) => write!(f, "this machine could not run the code, so nothing changed: {why}"),
            Self::Cold | Self::Loading | Self::Aside => write!(f, "the crank has been put off"),
            Self::NoRoom(_) => {
                write!(f, "there is no room for what it would store or send, so nothing changed")
            }
        }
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

impl VatStep<'_> {
    /// Queues a call that was to run as it arrived, and parks its vat.
    pub(super) fn postpone(&mut self, vat: VatId, mut task: Task, obstacle: Obstacle) {
        if let Task::Call { call, .. } = &mut task
            && let ReplyTo::Asker(pair, number) = call.reply
        {
            call.reply = ReplyTo::Promise(self.owe_result(pair, number));
        }
        self.park_at(vat, &task, obstacle);
        self.enqueue(vat, task);
    }

    /// Parks a vat whose first task has met an obstacle.
    pub(crate) fn park_at(&mut self, vat: VatId, task: &Task, obstacle: Obstacle) {
        if let (Task::Call { call, .. }, Obstacle::Cold) = (task, &obstacle) {
            self.vats[vat].rehearsals.note_miss(&call.method);
        }
        self.vats[vat].rehearsals.put_back_first();
        self.park(vat, obstacle);
    }

    fn park(&mut self, vat: VatId, obstacle: Obstacle) {
        self.vats[vat].parked = Some(match obstacle {
            Obstacle::Host(why) => {
                self.note_failure(vat, clipped(&why).to_owned());
                self.waits.let_sources_go(vat);
                Parked::Failed
            }
            Obstacle::Aside if !self.waits.misses().any() => return self.unpark(vat),
            Obstacle::Aside => {
                self.waits.let_sources_go(vat);
                Parked::Aside
            }
            Obstacle::Cold => Parked::Cold,
            Obstacle::Loading => Parked::Loading,
            Obstacle::NoRoom(Want::Store(bytes)) => {
                self.waits.let_sources_go(vat);
                self.log.room.vats.insert(vat);
                Parked::NoRoom(bytes)
            }
            Obstacle::NoRoom(Want::Outbox(_)) => unreachable!("the call is withheld, and its task is done"),
        });
        if self.vats[vat].is_halted() {
            self.wake_withheld();
        }
        if self.waits.misses().any() {
            self.waits.wait_for_misses(Source::Vat(vat).into());
            self.waits.wake(Source::Vat(vat));
        }
    }

    pub(crate) fn unpark(&mut self, vat: VatId) {
        self.vats[vat].parked = None;
        self.waits.wake(Source::Vat(vat));
    }

    /// The vat has been upgraded or terminated, so what it was parked for may no longer matter.
    pub(crate) fn unpark_changed(&mut self, vat: VatId) {
        if matches!(self.vats[vat].parked, Some(Parked::NoRoom(_) | Parked::Stopped)) {
            self.unpark(vat);
        }
    }

    /// Whether the vat's first task can be taken off its queue. If not, the vat is parked.
    #[inline]
    pub(crate) fn may_start_task(&mut self, vat: VatId) -> bool {
        self.waits.begin_try(Source::Vat(vat).into());
        match self.vats[vat].rehearsals.first_missed() {
            Some(read) if self.waits.misses().join(read) => {}
            _ => {
                self.probe(|step| step.need_task(vat, 0));
                if self.waits.misses().any() {
                    self.vats[vat].rehearsals.note_first_is_cold();
                }
            }
        }
        if self.waits.misses().any() {
            self.park(vat, Obstacle::Cold);
            return false;
        }
        self.vats[vat].rehearsals.take_first();
        true
    }

    /// What a parked vat does with its turn. Returns false if nothing.
    pub(crate) fn step_while_parked(&mut self, vat: VatId) -> bool {
        self.vats[vat].parked == Some(Parked::Cold) && self.rehearse_next(vat)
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
        self.waits.end_try(Source::Vat(vat).into());
        self.abandon_aside(vat);
        self.runner.asides.next_task(vat);
        self.runner.parking.failures.remove(&vat);
        self.waits.note_task(vat);
    }

    pub(crate) fn retry_failed_vats(&mut self) {
        let (parking, now_us) = (&mut self.runner.parking, self.clock.now.steady_us);
        if parking.retry_at_us.take_if(|at_us| *at_us <= now_us).is_some() {
            let failed =
                parking.failures.keys().filter(|vat| self.vats[**vat].parked == Some(Parked::Failed));
            failed.copied().collect::<Vec<_>>().into_iter().for_each(|vat| self.unpark(vat));
        }
    }

    /// Parks it until its operator upgrades it.
    pub(crate) fn stop(&mut self, vat: VatId, advice: &str) {
        self.vats[vat].parked = Some(Parked::Stopped);
        self.log_line(vat, Level::Error, advice);
    }
}

impl VatPart {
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

    pub fn retry_at_us(&self) -> Option<u64> {
        self.runner.parking.retry_at_us
    }
}
