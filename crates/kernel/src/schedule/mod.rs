//! The owner of the thread's time, which it shares by measuring it.
//!
//! Every source of work takes short turns, and is charged what the [`Meter`] says that they took. [`lanes`] chooses who
//! is next, [`lateness`] gives backlogs more of the thread when their promises need it, and [`pacing`] holds back a
//! source that would flood a peer. None of them refuses anything.

mod bulk;
mod lanes;
mod lateness;
mod meter;
mod outlook;
pub(crate) mod pacing;
#[cfg(test)]
mod tests;

pub(crate) use bulk::{Usual, extra_calls};
pub(crate) use lanes::Demand;
use lanes::{Backlog, Lane, Lanes, Turn};
pub(crate) use outlook::Outlook;
pub(crate) use pacing::Pacers;

use self::outlook::Sighted;
use crate::{
    Kernel, Lookup,
    admin::TimeSpent,
    clients::Clients,
    clock::Clock,
    load::Delay,
    load::tuning::{
        BRIEF_ABSENCE_ENTRIES, BRIEF_ABSENCE_MS, OVERDUE_US, STUCK_US, TURNS_PER_EVICTION,
        TURNS_PER_LATE_EVICTION, UNSTUCK_US,
    },
    peers::{Pair, Peers},
    state::{PairId, VatId},
    vats::Vats,
    waits::{Step, Waits},
};

pub use meter::Meter;
pub(crate) use meter::Stopwatch;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Debug)]
pub(crate) enum Source {
    Peer(PairId),
    Vat(VatId),
    Clients,
    Timers,
    /// It waits for rows like the others, but takes no turns: see [`Kernel::catch_up`].
    Consequences,
    Withheld,
    Released,
    Jobs,
    Cycles,
    Recount,
}

/// How soon the batch should be sealed, while the kernel still has work.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Pace {
    /// Someone with a short queue has been served.
    Now,
    /// The same, but a long queue or a job is waiting for the time that each batch takes.
    Soon,
    /// Everyone that was served is in a long queue anyway, which larger batches clear sooner.
    Later,
}

/// Where a peer stood when it last had entries to take, or at the boot.
#[derive(Default)]
struct Standing {
    since_boot_ms: u64,
    is_catching_up: bool,
    is_on_this_link: bool,
    delay: Delay,
}

/// How long a peer's entries wait to be taken.
fn inbound_delay_us(delay: &mut Delay, pair: &Pair, now_us: u64) -> u64 {
    let (taken, waiting) = (pair.row.received, pair.inbound_entries());
    if waiting == 0 {
        *delay = Delay::default();
        return 0;
    }
    delay.read_us(now_us, taken, Some(taken + waiting)).max(delay.so_far_us(now_us))
}

#[derive(Default)]
pub(crate) struct Scheduler {
    lanes: Lanes,
    lateness: lateness::Lateness,
    standings: Lookup<PairId, Standing>,
    /// From when until when a crowd has been seen stuck beside a backlog.
    stuck_us: Option<std::ops::Range<u64>>,
    pub pacers: pacing::Pacers,
    pub time: TimeSpent,
    pub gauge: crate::load::Gauge,
    /// Time spent in turns since the cache last had its chance to evict.
    since_eviction_ns: u64,
    pub job_steps: u64,
    pub jobs_are_behind: bool,
}

impl Scheduler {
    pub fn is_late(&self) -> bool {
        self.lanes.is_late
    }

    pub fn sealed(&mut self) {
        self.lanes.sealed();
    }

    pub fn pace(&self) -> Pace {
        self.lanes.pace()
    }

    pub fn has_answers_waiting(&self) -> bool {
        self.lanes.has_answers_waiting()
    }

    pub fn note_link(&mut self, pair: PairId) {
        self.standings.entry(pair).and_modify(|last| (last.is_on_this_link, last.delay) = Default::default());
    }

    /// Takes the source whose turn it is, which lasts until [`ScheduleStep::end_turn`].
    pub fn begin_turn(&mut self) -> Option<(Source, Demand)> {
        self.lanes.next().inspect(|(source, _)| self.pacers.running = Some(*source))
    }

    #[inline]
    pub fn is_paced(&mut self, source: Source, now_us: u64) -> bool {
        self.pacers.of(source).is_some_and(|pacer| pacer.held_until_us() > now_us)
    }

    pub fn charge(&mut self, source: Source, spent_ns: u64) {
        *meter::account_of(&mut self.time, source) += spent_ns;
        self.since_eviction_ns += spent_ns;
    }

    /// How long eviction may take now.
    pub fn time_to_evict_ns(&mut self, budget_us: u64, is_late: bool) -> u64 {
        let worked_ns = std::mem::take(&mut self.since_eviction_ns).max(budget_us.saturating_mul(1000));
        worked_ns / if is_late { TURNS_PER_LATE_EVICTION } else { TURNS_PER_EVICTION }
    }
}

/// All that lining sources up can touch.
pub(crate) struct ScheduleStep<'a> {
    scheduler: &'a mut Scheduler,
    waits: &'a mut Waits,

    clock: &'a Clock,
    vats: &'a Vats,
    peers: &'a Peers,
    clients: &'a Clients,
}

impl<'a> ScheduleStep<'a> {
    #[inline]
    pub fn of(Kernel { scheduler, waits, clock, vats, peers, clients, .. }: &'a mut Kernel) -> Self {
        Self { scheduler, waits, clock, vats, peers, clients }
    }

    pub fn wake(&mut self, Sighted { due, has_timers, has_sweeping }: Sighted) {
        self.waits.unblock_due(self.clock.now.steady_us);
        if !has_timers {
            self.scheduler.pacers.timers.reset();
            self.waits.note(Source::Timers, Step::Idle);
        }
        if !has_sweeping {
            self.scheduler.pacers.sweeping.reset();
        }
        due.into_iter().filter(|(_, is_due)| *is_due).for_each(|(source, _)| self.waits.wake(source));
        self.line_up();
    }

    /// The source has taken so many steps, and would have taken more if `last` is done. It also pays for the tickets that it has given.
    pub fn end_turn(
        &mut self,
        source: Source,
        spent_ns: u64,
        tickets_ns: u64,
        steps: u64,
        extra_calls: u64,
        last: Step,
    ) {
        self.scheduler.pacers.running = None;
        self.scheduler.charge(source, spent_ns);
        let turn = Turn {
            spent_ns: spent_ns + tickets_ns,
            steps,
            extra_calls,
            demand: self.demand(source),
            has_more: last == Step::Done,
        };
        self.scheduler.lanes.end_turn(source, turn);
        self.line_up();
    }

    fn is_catching_up(&mut self, id: PairId) -> bool {
        let (Scheduler { lanes, standings, .. }, pair) = (&mut *self.scheduler, &self.peers[id]);
        let backlog =
            Backlog { inbound_entries: pair.inbound_entries(), all_entries: pair.backlog_entries() };
        if pair.link.is_none() {
            return false;
        }
        let (since_boot_ms, last) = (self.clock.since_boot_ms(), standings.entry(id).or_default());
        let is_still_live = || {
            let owed_ms = if pair.outbox().entries > 0 { self.clock.ms_since(pair.oldest) } else { 0 };
            !last.is_catching_up
                && owed_ms.max(since_boot_ms - last.since_boot_ms) < BRIEF_ABSENCE_MS
                && backlog.all_entries <= BRIEF_ABSENCE_ENTRIES
        };
        let was = (last.is_on_this_link || is_still_live()).then_some(last.is_catching_up);
        *last = Standing {
            since_boot_ms,
            is_catching_up: lanes.is_catching_up(was, backlog),
            is_on_this_link: true,
            delay: last.delay,
        };
        last.is_catching_up
    }

    fn lane_of_peer(&mut self, id: PairId) -> Lane {
        let (is_catching_up, pair) = (self.is_catching_up(id), &self.peers[id]);
        let delay = &mut self.scheduler.standings.entry(id).or_default().delay;
        match inbound_delay_us(delay, pair, self.clock.now.steady_us) {
            _ if is_catching_up => Lane::CatchingUp,
            OVERDUE_US.. if pair.row.awaited > 0 => Lane::Answers,
            _ => Lane::Live,
        }
    }

    /// Whether its calls are stuck, probably behind backlogs that it is keeping from the thread. It yields to those only once that has
    /// lasted, or the door has a queue anyway, since other callers must then wait too.
    fn is_crowd_in_its_own_way(&mut self) -> bool {
        let (now_us, Scheduler { lanes, stuck_us, .. }) = (self.clock.now.steady_us, &mut *self.scheduler);
        if !(lanes.puts_a_peer_last() && self.clients.are_stuck()) {
            return false;
        }
        stuck_us.take_if(|span| now_us > span.end + UNSTUCK_US);
        let span = stuck_us.get_or_insert(now_us..now_us);
        span.end = now_us;
        now_us >= span.start + STUCK_US || self.clients.are_queueing(now_us)
    }

    pub fn line_up(&mut self) {
        while let Some(source) = self.waits.next_woken() {
            if self.scheduler.lanes.is_ready(source) {
                continue;
            }
            let demand = self.demand(source);
            // Most of a vat's tasks have been run by the source that queued them.
            let is_done = matches!(source, Source::Vat(_)) && demand.entries == 0;
            if !is_done {
                self.scheduler.lanes.add(source, demand);
            }
        }
    }

    fn demand(&mut self, source: Source) -> Demand {
        let (lane, entries) = match source {
            Source::Peer(pair) => (self.lane_of_peer(pair), self.peers[pair].backlog_entries()),
            Source::Vat(vat) => {
                (Lane::Live, self.vats[vat].queue().entries.saturating_sub(self.vats[vat].share.tickets))
            }
            Source::Clients
                if self.clients.are_a_crowd()
                    && (self.is_crowd_in_its_own_way() || self.scheduler.lanes.is_behind()) =>
            {
                (Lane::Crowd, 0)
            }
            Source::Clients if self.clients.are_queueing(self.clock.now.steady_us) => (Lane::Door, 0),
            Source::Clients | Source::Timers | Source::Consequences | Source::Withheld => (Lane::Live, 0),
            Source::Jobs if self.scheduler.jobs_are_behind => (Lane::Behind, 0),
            // The promises of a pair that has ended are a backlog like any other.
            Source::Jobs if self.peers.pairs.iter().any(lateness::has_lost_promises) => (Lane::CatchingUp, 0),
            Source::Released | Source::Jobs | Source::Cycles | Source::Recount => (Lane::Background, 0),
        };
        Demand { lane, entries }
    }

    pub fn check_lateness(&mut self) {
        let (scheduler, now_us) = (&mut *self.scheduler, self.clock.now.steady_us);
        if scheduler.lateness.is_due(now_us) {
            let linked = (0..)
                .zip(&self.peers.pairs)
                .filter(|(_, pair)| pair.link.is_some() || lateness::has_lost_promises(pair));
            let peers = linked.map(|(id, pair)| (Source::Peer(PairId(id)), lateness::entries_to_take(pair)));
            let running = (0..).zip(&self.vats.all).filter(|(_, vat)| !vat.is_stopped());
            let vats = running.map(|(id, vat)| (Source::Vat(VatId(id)), vat.queue().entries));
            let times_us =
                peers.chain(vats).map(|(source, entries)| scheduler.lanes.time_for(source, entries) / 1000);
            scheduler.lanes.is_late =
                scheduler.lateness.sample(now_us, times_us.fold(0, u64::saturating_add));
        }
    }
}
