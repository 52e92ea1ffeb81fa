//! Fair scheduling by cost.
//!
//! Each source of work that has some takes turns of equal estimated cost. A source that overruns its turn, as one
//! long crank does, sits out until it has paid that back. Costs are estimates, never clock readings, so runs repeat.
//!
//! Time is first shared between [`Class`]es, and only then between the sources of each. Otherwise 300 peers with
//! backlogs would leave 1% for the three sources of an unrelated settlement.

mod hurry;
mod pacing;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;

use crate::{
    Kernel, Lookup,
    state::{PairId, VatId},
};

const TURN_NS: u64 = 40_000;
/// A source with a backlog takes turn after turn of its class's for this long. Passing among 300 peers at every turn
/// would make each batch log, acknowledge and grant credit to dozens of them.
const BULK_RUN_NS: u64 = 1_000_000;
/// A peer that connects with this much waiting is catching up, until it has sent all that it has and is owed little.
const BEHIND_ENTRIES: u64 = 32;
const CAUGHT_UP_ENTRIES: u64 = 1024;
/// What any step costs, besides its cranks and rows.
const STEP_NS: u64 = 300;
/// What it costs a job to handle one row.
pub(crate) const ROW_NS: u64 = 400;
/// How many cached rows are swept for each microsecond of other work. Hurried, a sweep takes half of the thread, and a
/// kernel that was half busy falls behind until it ends.
const SWEPT_PER_US_HURRIED: u64 = 16;
const SWEPT_PER_US: u64 = 1;

#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
pub(crate) enum Source {
    Peer(PairId),
    Vat(VatId),
    Clients,
    Timers,
    Released,
    Jobs,
    Cycles,
    Recount,
}

/// Peers and vats move between `Short`, `Long` and `Bulk` by how much they have waiting.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
enum Class {
    Short,
    Clients,
    Long,
    Bulk,
    /// Any source whose last step overran its turn.
    Costly,
    /// Peers that have yet to clear what built up before they connected. By backlog alone, a peer with live traffic
    /// that once fell behind would join hundreds of these, and never again get the share that it needs to leave.
    CatchingUp,
    Background,
}

impl Class {
    const COUNT: usize = 7;
    const LIVE: [Self; 3] = [Self::Short, Self::Clients, Self::Long];
    const BEHIND: [Self; 5] = [Self::Long, Self::Bulk, Self::Costly, Self::CatchingUp, Self::Background];

    fn of(source: Source, waiting_entries: u64, debt_ns: u64) -> Self {
        match source {
            Source::Clients => Self::Clients,
            Source::Released | Source::Jobs | Source::Cycles | Source::Recount => Self::Background,
            Source::Timers => Self::Short,
            _ if debt_ns >= TURN_NS => Self::Costly,
            _ if waiting_entries < 256 => Self::Short,
            Source::Peer(_) if waiting_entries < 4096 => Self::Long,
            _ => Self::Bulk,
        }
    }

    /// Admitting a call is the cheap part of it, so with an equal share clients would begin more than the kernel can
    /// finish. A crowd of them therefore gets little more than the time that no one else wants. Short queues
    /// feed long ones in the same way, so a live peer that has begun to fall behind gains on them.
    fn price(self, clients_are_a_crowd: bool) -> u64 {
        match self {
            Self::Clients if clients_are_a_crowd => 32,
            Self::Long => 1,
            Self::Short | Self::Clients => 2,
            Self::Bulk => 4,
            Self::Costly | Self::CatchingUp | Self::Background => 8,
        }
    }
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

struct Account {
    ready: bool,
    debt_ns: u64,
    /// As of the end of its last turn that did something.
    class: Class,
}

/// What a source did in a turn, and what it has left.
struct Turn {
    spent_ns: u64,
    has_worked: bool,
    has_more: bool,
    waiting_entries: u64,
    inbound_entries: u64,
}

#[derive(Default)]
struct Queue {
    ready: VecDeque<Source>,
    /// What the class has been charged. The one that has been charged least goes next.
    charged_ns: u64,
    /// What the source at the front has spent since it got there.
    run_ns: u64,
}

#[derive(Default)]
pub(crate) struct Scheduler {
    queues: [Queue; Class::COUNT],
    /// What the class that went last had been charged. A class that was idle starts from here.
    floor_ns: u64,
    accounts: Lookup<Source, Account>,
    /// The estimated cost of everything since boot.
    pub spent_ns: u64,
    /// The batch holds the work of someone with a short queue.
    has_prompt_work: bool,
    /// `spent_ns` when the cache last had its chance to be swept.
    swept_at_ns: u64,
    pub pacers: pacing::Pacers,
    hurry: hurry::Hurry,
}

impl Scheduler {
    pub fn wake(&mut self, source: Source) {
        let new = || Account { ready: false, debt_ns: 0, class: Class::of(source, 0, 0) };
        let account = self.accounts.entry(source).or_insert_with(new);
        if !std::mem::replace(&mut account.ready, true) {
            let queue = &mut self.queues[account.class as usize];
            queue.charged_ns = queue.charged_ns.max(self.floor_ns);
            queue.ready.push_back(source);
        }
    }

    /// A peer has connected with this much waiting.
    pub fn connected(&mut self, pair: PairId, waiting_entries: u64, now_us: u64) {
        if waiting_entries >= BEHIND_ENTRIES {
            self.hurry.connected(pair, waiting_entries, now_us);
            let new = Account { ready: false, debt_ns: 0, class: Class::CatchingUp };
            self.accounts.entry(Source::Peer(pair)).or_insert(new).class = Class::CatchingUp;
        }
    }

    pub fn disconnected(&mut self, pair: PairId, waiting_entries: u64, now_us: u64) {
        self.hurry.disconnected(pair, waiting_entries, now_us);
    }

    fn next(&mut self) -> Option<Source> {
        let ready = self.queues.iter_mut().filter(|queue| !queue.ready.is_empty());
        let queue = ready.min_by_key(|queue| queue.charged_ns)?;
        self.floor_ns = queue.charged_ns;
        queue.ready.pop_front()
    }

    fn end_turn(&mut self, source: Source, turn: Turn, clients_are_a_crowd: bool) {
        let account = self.accounts.get_mut(&source).expect("a ready source has an account");
        let (class, queue) = (account.class, &mut self.queues[account.class as usize]);
        let priced_as = if class == Class::CatchingUp && self.hurry.is_needed { Class::Long } else { class };
        queue.charged_ns += turn.spent_ns * priced_as.price(clients_are_a_crowd);
        queue.run_ns += turn.spent_ns;
        account.debt_ns = (account.debt_ns + turn.spent_ns).saturating_sub(TURN_NS);
        let is_catching_up = class == Class::CatchingUp
            && (turn.inbound_entries > 0 || turn.waiting_entries >= CAUGHT_UP_ENTRIES);
        // Paying off a debt, or finding nothing to do, says nothing about the next step.
        if turn.has_worked && !is_catching_up {
            account.class = Class::of(source, turn.waiting_entries, account.debt_ns);
            self.has_prompt_work |=
                account.class == Class::Short || account.class == Class::Clients && !clients_are_a_crowd;
        }
        let has_backlog = matches!(class, Class::Bulk | Class::CatchingUp) && account.class == class;
        if turn.has_more && has_backlog && queue.run_ns < BULK_RUN_NS {
            return queue.ready.push_front(source);
        }
        (queue.run_ns, account.ready) = (0, false);
        if turn.has_more {
            self.wake(source);
        }
    }

    fn is_idle(&self) -> bool {
        self.queues.iter().all(|queue| queue.ready.is_empty())
    }

    fn has_ready(&self, classes: &[Class]) -> bool {
        classes.iter().any(|&class| !self.queues[class as usize].ready.is_empty())
    }

    fn pace(&self, clients_are_queueing: bool) -> Pace {
        match self.has_prompt_work && !clients_are_queueing && !self.hurry.is_needed {
            true if self.has_ready(&Class::BEHIND) => Pace::Soon,
            true => Pace::Now,
            false => Pace::Later,
        }
    }

    pub fn sealed(&mut self) {
        self.has_prompt_work = false;
    }

    pub fn spend_rows(&mut self, rows: usize) {
        self.spent_ns += rows as u64 * ROW_NS;
    }
}

impl Kernel {
    pub fn pace(&self) -> Pace {
        self.scheduler.pace(self.clients_are_queueing())
    }

    /// Runs cranks and jobs for about `budget_us` of estimated work, or until short queues have been served and only
    /// backlogs and jobs are left. Returns whether more is ready.
    pub fn work(&mut self, budget_us: u64) -> bool {
        // One large step can overrun the budget many times over, and fills the cache in proportion.
        let spent_ns = self.scheduler.spent_ns;
        let last_us = (spent_ns - std::mem::replace(&mut self.scheduler.swept_at_ns, spent_ns)) / 1000;
        if self.sweep_is_due() {
            let per_us = if self.sweep_is_late() { SWEPT_PER_US_HURRIED } else { SWEPT_PER_US };
            self.sweep_cache(budget_us.max(last_us).saturating_mul(per_us).clamp(64, 1 << 20) as usize);
        }
        if !self.is_running() || self.is_stalled() {
            return self.sweep_is_due();
        }
        let limit = self.scheduler.spent_ns.saturating_add(budget_us.saturating_mul(1000));
        self.check_drain();
        self.wake_sources();
        while self.scheduler.spent_ns < limit
            && let Some(source) = self.scheduler.next()
        {
            let was_live = Class::LIVE.contains(&self.scheduler.accounts[&source].class);
            self.take_turn(source);
            if self.scheduler.is_idle() {
                self.wake_sources();
            } else if was_live && self.scheduler.has_prompt_work && !self.scheduler.has_ready(&Class::LIVE) {
                break;
            }
        }
        !self.scheduler.is_idle() || self.sweep_is_due()
    }

    /// Wakes the sources whose work is found by looking rather than announced.
    fn wake_sources(&mut self) {
        self.wake_rested_vats();
        let now = self.clock.now.steady_us;
        let (timers_us, sweeping_us) = (self.timers_at(), self.sweeping_at());
        let may_sweep = sweeping_us.is_some_and(|due| due <= now);
        if self.next_timer_us().is_none_or(|due| due > now) {
            self.scheduler.pacers.timers.rest();
        }
        if self.graph.deferred_count() == 0 && self.db.jobs.is_empty() {
            self.scheduler.pacers.sweeping.rest();
        }
        for (source, ready) in [
            (Source::Timers, timers_us.is_some_and(|due| due <= now)),
            (Source::Released, may_sweep && self.may_collect()),
            (Source::Jobs, may_sweep && self.may_advance_job()),
            (Source::Cycles, self.next_trace_us().is_some_and(|due| due <= now)),
        ] {
            if ready {
                self.scheduler.wake(source);
            }
        }
    }

    fn check_drain(&mut self) {
        let (scheduler, now_us) = (&mut self.scheduler, self.clock.now.steady_us);
        if scheduler.hurry.is_due(now_us) {
            scheduler.hurry.sample(now_us, |id| match scheduler.accounts[&Source::Peer(id)].class {
                Class::CatchingUp => self.peers[id].backlog_entries(),
                _ => 0,
            });
        }
    }

    fn timers_at(&self) -> Option<u64> {
        self.next_timer_us().map(|due| due.max(self.scheduler.pacers.timers.held_until_us()))
    }

    /// When collection and jobs may go on, if they have work.
    fn sweeping_at(&self) -> Option<u64> {
        let has_work = self.may_advance_job() || self.may_collect();
        has_work.then(|| self.scheduler.pacers.sweeping.held_until_us())
    }

    fn may_advance_job(&self) -> bool {
        !self.db.jobs.is_empty() && !self.must_wait_for_checkpoint(self.log.spare_job_steps)
    }

    fn may_collect(&self) -> bool {
        self.graph.deferred_count() > 0 && !self.must_wait_for_checkpoint(self.log.spare_collection_steps)
    }

    fn take_turn(&mut self, source: Source) {
        let start = self.scheduler.spent_ns;
        let Account { debt_ns: debt, class, .. } = self.scheduler.accounts[&source];
        self.log.footprints().pause(class == Class::CatchingUp);
        let (mut more, mut steps) = (true, 0);
        self.scheduler.pacers.running = Some(source);
        while more && debt + (self.scheduler.spent_ns - start) < TURN_NS {
            let held_until_us = self.scheduler.pacers.of(source).map_or(0, |pacer| pacer.held_until_us());
            more = held_until_us <= self.clock.now.steady_us && self.step(source);
            steps += u32::from(more);
            self.finish_step();
            self.log.footprints().end_step();
            self.scheduler.spent_ns += STEP_NS;
        }
        self.scheduler.pacers.running = None;
        let (waiting_entries, inbound_entries) = match source {
            Source::Peer(pair) => (self.peers[pair].waiting_entries(), self.peers[pair].inbound_entries()),
            Source::Vat(vat) => (self.vats[vat].queue().entries, 0),
            _ => (0, 0),
        };
        let (spent_ns, is_crowd) = (self.scheduler.spent_ns - start, self.clients_are_a_crowd());
        let turn = Turn { spent_ns, has_worked: steps > 0, has_more: more, waiting_entries, inbound_entries };
        self.scheduler.end_turn(source, turn, is_crowd);
    }

    /// Returns false if the source had nothing to do.
    fn step(&mut self, source: Source) -> bool {
        match source {
            Source::Peer(pair) => self.take_entry(pair),
            Source::Vat(vat) => self.run_next_task(vat),
            Source::Clients => self.take_request(),
            Source::Timers => self.fire_timers(),
            Source::Released if self.may_collect() => {
                self.log.spare_collection_steps = self.log.spare_collection_steps.saturating_sub(1);
                self.collect_stored()
            }
            Source::Jobs if self.may_advance_job() => {
                self.log.spare_job_steps = self.log.spare_job_steps.saturating_sub(1);
                self.advance_job()
            }
            Source::Released | Source::Jobs => false,
            Source::Cycles => self.advance_trace(),
            Source::Recount => self.advance_recount(),
        }
    }

    /// The `steady_us` at which to call `work` and `seal` even with no input.
    pub fn wake_at(&self) -> Option<u64> {
        let now = self.clock.now.steady_us;
        let upkeep = [self.sweep_is_due().then_some(now), self.idle_cut_at(), self.peers.trim_at];
        let ready = if self.scheduler.is_idle() { self.sweeping_at() } else { Some(now) };
        let work = [ready, self.timers_at(), self.next_trace_us(), self.vats.next_rested_us()];
        let can_work = self.is_running() && !self.is_stalled();
        upkeep.into_iter().chain(work.into_iter().filter(|_| can_work)).flatten().min()
    }
}
