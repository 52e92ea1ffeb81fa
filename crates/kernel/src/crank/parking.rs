//! Vats whose next crank cannot run yet.
//!
//! A crank is a draft, so one that meets an [`Obstacle`] is dropped, and its task stays at the head of its vat's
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
    withheld::Want,
};

/// A failed crank is tried again after as long as its vat has been failing, within these bounds.
const RETRY_US: (u64, u64) = (50_000, 2_000_000);
/// A failure that has lasted this long is a reason to hand over to another copy.
const LASTING_US: u64 = 300_000;
/// How many tasks clients, and peers with a long backlog, may queue behind a cold row. It is enough to read ahead in.
const COLD_QUEUE_ENTRIES: u64 = 256;
/// How many clients may, while checkpoints hold the kernel up. A call that waits at the door can still be refused.
const SCARCE_QUEUE_ENTRIES: u64 = 16;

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

/// Sources that wait until a vat has run this many more tasks.
struct HeldBack {
    tasks: u64,
    sources: Vec<Source>,
}

#[derive(Default)]
pub(crate) struct Parking {
    held_back: BTreeMap<VatId, HeldBack>,
    /// Until the vat next gets past a task.
    failures: BTreeMap<VatId, Failure>,
    pub retry_at_us: Option<u64>,
}

impl Kernel {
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
                self.let_sources_go(vat);
                Parked::Failed
            }
            Obstacle::Aside if !self.misses().any() => return self.unpark(vat),
            Obstacle::Aside => {
                self.let_sources_go(vat);
                Parked::Aside
            }
            Obstacle::Cold => Parked::Cold,
            Obstacle::Loading => Parked::Loading,
            Obstacle::NoRoom(Want::Store(bytes)) => {
                self.let_sources_go(vat);
                self.log.room.vats.insert(vat);
                Parked::NoRoom(bytes)
            }
            Obstacle::NoRoom(Want::Outbox(_)) => unreachable!("the call is withheld, and its task is done"),
        });
        if self.vats[vat].is_halted() {
            self.wake_withheld();
        }
        if self.misses().any() {
            self.wait_for_misses(Source::Vat(vat).into());
            self.scheduler.wake(Source::Vat(vat));
        }
    }

    pub(crate) fn unpark(&mut self, vat: VatId) {
        self.vats[vat].parked = None;
        self.scheduler.wake(Source::Vat(vat));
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
        self.begin_try(Source::Vat(vat).into());
        match self.vats[vat].rehearsals.first_missed() {
            Some(read) if self.misses().join(read) => {}
            _ => {
                self.probe(|kernel| kernel.need_task(vat, 0));
                if self.misses().any() {
                    self.vats[vat].rehearsals.note_first_is_cold();
                }
            }
        }
        if self.misses().any() {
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

    /// Whether a peer or the clients must keep their next call to this vat, since enough are waiting behind its errand.
    /// Their own buffers then take the strain, as they do for a vat that is running. They are woken in time.
    #[inline]
    pub(crate) fn holds_back(&mut self, vat: VatId, source: Source) -> bool {
        let half = self.limits.vat_queue_entries / 2;
        let most_entries = match self.vats[vat].parked {
            Some(Parked::Cold | Parked::Loading)
                if source == Source::Clients && self.is_held_up_by_checkpoints() =>
            {
                half.min(SCARCE_QUEUE_ENTRIES)
            }
            // Its calls to other vats are reached only if the queue can take all that is ahead of them.
            Some(Parked::Cold) if matches!(source, Source::Peer(pair) if self.peers[pair].inbound_entries() <= half) => {
                half
            }
            Some(Parked::Cold) => half.min(COLD_QUEUE_ENTRIES),
            Some(Parked::Loading) => half,
            Some(Parked::Failed | Parked::Aside | Parked::NoRoom(_) | Parked::Stopped) | None => {
                return false;
            }
        };
        self.holds_back_past(vat, source, most_entries, self.limits.vat_queue_bytes / 2)
    }

    /// No limit refuses a flush, so one that finds a queue far past its limit waits in its peer's buffers.
    pub(crate) fn holds_back_flush(&mut self, vat: VatId, source: Source) -> bool {
        self.holds_back_past(vat, source, self.limits.vat_queue_entries.saturating_mul(2), u64::MAX)
    }

    fn holds_back_past(&mut self, vat: VatId, source: Source, most_entries: u64, most_bytes: u64) -> bool {
        let queue = self.vats[vat].queue();
        if queue.fits(most_entries, most_bytes) {
            return false;
        }
        let tasks = queue.entries.min(COLD_QUEUE_ENTRIES).div_ceil(2);
        let held =
            self.runner.parking.held_back.entry(vat).or_insert(HeldBack { tasks, sources: Vec::new() });
        if !held.sources.contains(&source) {
            held.sources.push(source);
        }
        true
    }

    fn let_sources_go(&mut self, vat: VatId) {
        let held = self.runner.parking.held_back.remove(&vat);
        held.into_iter().flat_map(|held| held.sources).for_each(|source| self.scheduler.wake(source));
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
        self.end_try(Source::Vat(vat).into());
        self.abandon_aside(vat);
        self.runner.asides.next_task(vat);
        self.runner.parking.failures.remove(&vat);
        if let Some(held) = self.runner.parking.held_back.get_mut(&vat) {
            held.tasks -= 1;
            if held.tasks == 0 {
                self.let_sources_go(vat);
            }
        }
    }

    pub(crate) fn retry_failed_vats(&mut self) {
        let (parking, now_us) = (&mut self.runner.parking, self.clock.now.steady_us);
        if parking.retry_at_us.take_if(|at_us| *at_us <= now_us).is_some() {
            let failed =
                parking.failures.keys().filter(|vat| self.vats[**vat].parked == Some(Parked::Failed));
            failed.copied().collect::<Vec<_>>().into_iter().for_each(|vat| self.unpark(vat));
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
