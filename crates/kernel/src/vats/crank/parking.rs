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
    policy::Want,
    schedule::Source,
    state::{ReplyTo, Task, VatId},
    vats::{VatPart, VatStep},
    waits::{Probing, Reason},
};

/// A failed crank is tried again after as long as its vat has been failing, within these bounds.
const RETRY_US: (u64, u64) = (50_000, 2_000_000);
/// A failure that has lasted this long is a reason to hand over to another copy.
const LASTING_US: u64 = 300_000;

/// Why a crank was dropped.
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
    /// A crank has run, but its batch has items left to run by themselves.
    MoreItems,
}

impl fmt::Display for Obstacle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Host(why) => write!(f, "this machine could not run the code, so nothing changed: {why}"),
            Self::Cold | Self::Loading | Self::Aside | Self::MoreItems => {
                write!(f, "the crank has been put off")
            }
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
        let source = Source::Vat(vat);
        let reason = match obstacle {
            Obstacle::Host(why) => {
                Reason::Host { until_us: self.note_failure(vat, clipped(&why).to_owned()) }
            }
            Obstacle::Aside if !self.waits.misses().any() => return self.waits.unblock(source),
            Obstacle::MoreItems => return self.waits.unblock(source),
            Obstacle::Aside => Reason::Aside,
            Obstacle::Cold => Reason::Rows,
            Obstacle::Loading => Reason::Module,
            Obstacle::NoRoom(Want::Store(bytes)) => Reason::Room { bytes },
            Obstacle::NoRoom(Want::Outbox(_)) => unreachable!("the call is withheld, and its task is done"),
        };
        self.waits.block(source, reason);
        if !matches!(reason, Reason::Rows | Reason::Module) {
            self.waits.let_sources_go(vat);
        }
        if reason.may_never_end() {
            self.wake_withheld();
        }
        if self.waits.misses().any() {
            self.waits.wait_for_misses(source.into());
            self.waits.wake(source);
        }
    }

    /// The vat has been upgraded or terminated, so what it was parked for may no longer matter.
    pub(crate) fn unpark_changed(&mut self, vat: VatId) {
        self.vats[vat].is_stopped = false;
        if matches!(self.waits.parked(vat), Some(Reason::Room { .. } | Reason::Operator)) {
            self.waits.unblock(Source::Vat(vat));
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

    /// Returns when to try again.
    fn note_failure(&mut self, vat: VatId, why: String) -> u64 {
        let (parking, now_us) = (&mut self.runner.parking, self.clock.now.steady_us);
        let earlier = parking.failures.get(&vat).map(|failure| failure.first_us);
        let first_us = earlier.unwrap_or(now_us);

        self.counters.host_failures += 1;
        if earlier.is_none() {
            self.log_line(
                vat,
                Level::Error,
                &format!("this machine cannot run the vat, so its calls wait: {why}"),
            );
        }
        self.runner.parking.failures.insert(vat, Failure { why, first_us, last_us: now_us });
        now_us + (now_us - first_us).clamp(RETRY_US.0, RETRY_US.1)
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

    /// Parks it until its operator upgrades it.
    pub(crate) fn stop(&mut self, vat: VatId, advice: &str) {
        self.vats[vat].is_stopped = true;
        self.waits.block(Source::Vat(vat), Reason::Operator);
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
}
