//! Not built with the product. It replaced `crates/kernel/src/schedule/lanes.rs` in the runs of `journal/measured-time.md`.
//!
//! Chooses whose turn it is. Each lane has a share of the measured time, and its own order.
//!
//! Peers, vats, timers and clients wait in two lanes at once. One takes the shortest queue first, so a call passes any
//! number of backlogs. The other takes the least served first, so no queue starves and a costly source waits its turn.

use std::collections::BTreeSet;

use super::{Pace, Source};
use crate::Lookup;

/// How long a source runs before the next is chosen. A step is never interrupted.
pub(super) const TURN_NS: u64 = 40_000;
/// A source keeps its lane until it has been served this much more than the next. Passing among 300 peers at every
/// turn would make each batch log, acknowledge and grant credit to dozens of them.
pub(super) const RUN_NS: u64 = 1_000_000;
/// What a source has used in a period this long counts as part of its queue. Otherwise two vats that answer each other
/// for ever would always be the shortest.
const PERIOD_NS: u64 = 2_000_000;
/// What an entry is taken to cost until one has been measured.
const FIRST_ENTRY_NS: u64 = 4000;
/// Someone is waiting for the batch that serves a queue this short.
const SHORT_ENTRIES: u64 = 256;

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
enum Lane {
    Shortest,
    LeastServed,
    /// Jobs, collection and audits.
    Background,
    /// Clients, while many of their calls are under way. Beginning a call is the cheap part of it, so with a full share
    /// they would begin more than the kernel can finish.
    Crowd,
}

impl Lane {
    const ALL: [Self; 4] = [Self::Shortest, Self::LeastServed, Self::Background, Self::Crowd];

    /// The inverse of its share.
    fn price(self, is_late: bool) -> u64 {
        match self {
            Self::LeastServed if is_late => 3,
            Self::Shortest => 10,
            Self::LeastServed => 16,
            Self::Background => 25,
            Self::Crowd => 120,
        }
    }
}

/// What a source has waiting.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub(super) enum Demand {
    Entries(u64),
    Background,
    Crowd,
}

/// What a source did in a turn.
pub(super) struct Turn {
    pub spent_ns: u64,
    pub steps: u64,
    /// What it has waiting now.
    pub demand: Demand,
    pub has_more: bool,
}

#[derive(Clone, Copy)]
struct Account {
    /// While it is ready.
    demand: Option<Demand>,
    /// Its place in [`Lane::Shortest`].
    length_ns: u64,
    /// Its other lane, and its place there.
    lane: Lane,
    served_ns: u64,
    entry_ns: u64,
    /// In this period.
    used_ns: u64,
}

impl Account {
    const NEW: Self = Self {
        demand: None,
        length_ns: 0,
        lane: Lane::LeastServed,
        served_ns: 0,
        entry_ns: FIRST_ENTRY_NS,
        used_ns: 0,
    };
}

impl Demand {
    /// The lane in which it waits by what it has been served.
    fn lane(self) -> Lane {
        match self {
            Self::Entries(_) => Lane::LeastServed,
            Self::Background => Lane::Background,
            Self::Crowd => Lane::Crowd,
        }
    }

    pub fn is_short(self) -> bool {
        matches!(self, Self::Entries(entries) if entries < SHORT_ENTRIES)
    }
}

#[derive(Default)]
struct Queue {
    ready: BTreeSet<(u64, Source)>,
    /// Of the lanes that have work, the one that has been charged least goes next.
    charged_ns: u64,
    /// The place of the source that was last at the front. One that was idle starts no earlier.
    floor_ns: u64,
    /// The source that it ran last.
    running: Option<Source>,
}

#[derive(Default)]
pub(super) struct Lanes {
    queues: [Queue; Lane::ALL.len()],
    accounts: Lookup<Source, Account>,
    /// What the lane that went last had been charged. One that was idle starts no earlier.
    floor_ns: u64,
    /// The lane that chose the turn in progress.
    chooser: usize,
    period_ns: u64,
    /// The sources that have run in this period.
    users: Vec<Source>,
    ready: usize,
    ready_and_short: usize,
    has_served_short: bool,
    /// A backlog needs most of the thread if its promises are to settle in time.
    pub is_late: bool,
}

impl Lanes {
    pub fn is_ready(&self, source: Source) -> bool {
        self.accounts.get(&source).is_some_and(|account| account.demand.is_some())
    }

    /// The source must not be ready already.
    pub fn add(&mut self, source: Source, demand: Demand) {
        let account = self.accounts.entry(source).or_insert(Account::NEW);
        let queue = &mut self.queues[demand.lane() as usize];
        account.demand = Some(demand);
        let is_new_here = std::mem::replace(&mut account.lane, demand.lane()) != demand.lane();
        account.served_ns = queue.floor_ns.max(if is_new_here { 0 } else { account.served_ns });
        queue.ready.insert((account.served_ns, source));
        if let Demand::Entries(entries) = demand {
            let waiting_ns = entries.max(1).saturating_mul(account.entry_ns);
            account.length_ns = waiting_ns.saturating_add(account.used_ns);
            self.queues[Lane::Shortest as usize].ready.insert((account.length_ns, source));
        }
        self.ready += 1;
        self.ready_and_short += usize::from(demand.is_short());
    }

    /// Takes the source whose turn it is, which is then not ready until [`Lanes::end_turn`].
    pub fn next(&mut self) -> Option<(Source, Demand)> {
        let busy = self.queues.iter_mut().enumerate().filter(|(_, queue)| !queue.ready.is_empty());
        let (lane, queue) = busy.min_by_key(|(_, queue)| queue.charged_ns.max(self.floor_ns))?;
        queue.charged_ns = queue.charged_ns.max(self.floor_ns);
        (self.chooser, self.floor_ns) = (lane, queue.charged_ns);
        let &(least_ns, first) = queue.ready.first().expect("the lane has work");
        let keeps_lane = |source: &Source| {
            let account = &self.accounts[source];
            account.demand.is_some_and(|demand| demand.lane() as usize == lane && !demand.is_short())
                && account.served_ns < least_ns + RUN_NS
        };
        let source = *queue.running.insert(queue.running.filter(keeps_lane).unwrap_or(first));

        let account = self.accounts.get_mut(&source).expect("a ready source has an account");
        let demand = account.demand.take().expect("it is ready");
        let queue = &mut self.queues[demand.lane() as usize];
        queue.floor_ns = queue.ready.first().expect("it is in this lane").0;
        queue.ready.remove(&(account.served_ns, source));
        self.queues[Lane::Shortest as usize].ready.remove(&(account.length_ns, source));
        self.ready -= 1;
        self.ready_and_short -= usize::from(demand.is_short());
        Some((source, demand))
    }

    pub fn end_turn(&mut self, source: Source, turn: Turn) {
        self.queues[self.chooser].charged_ns += turn.spent_ns * Lane::ALL[self.chooser].price(self.is_late);
        let account = self.accounts.get_mut(&source).expect("a ready source has an account");
        // The shortest lane has its own share, so what it gives must not put a source out of the other's reach.
        let floor_ns = self.queues[account.lane as usize].floor_ns;
        account.served_ns = account.served_ns.min(floor_ns + RUN_NS) + turn.spent_ns;
        self.users.extend((account.used_ns == 0).then_some(source));
        account.used_ns += turn.spent_ns;
        if let Some(entry_ns) = turn.spent_ns.checked_div(turn.steps) {
            account.entry_ns = (3 * account.entry_ns + entry_ns) / 4;
            self.has_served_short |= turn.demand.is_short();
        }
        if turn.has_more {
            self.add(source, turn.demand);
        }
        self.period_ns += turn.spent_ns;
        if self.period_ns >= PERIOD_NS {
            self.end_period();
        }
    }

    fn end_period(&mut self) {
        self.period_ns = 0;
        let shortest = &mut self.queues[Lane::Shortest as usize].ready;
        for source in self.users.drain(..) {
            let account = self.accounts.get_mut(&source).expect("it has run");
            let used_ns = std::mem::take(&mut account.used_ns);
            if shortest.remove(&(account.length_ns, source)) {
                account.length_ns -= used_ns;
                shortest.insert((account.length_ns, source));
            }
        }
    }

    /// How long the thread would take over this many of the source's entries.
    pub fn time_for(&self, source: Source, entries: u64) -> u64 {
        entries.saturating_mul(self.accounts.get(&source).map_or(FIRST_ENTRY_NS, |account| account.entry_ns))
    }

    pub fn is_idle(&self) -> bool {
        self.ready == 0
    }

    /// Short queues have been served, and only long ones and the background are left.
    pub fn has_answers_waiting(&self) -> bool {
        self.has_served_short && self.ready_and_short == 0
    }

    pub fn pace(&self) -> Pace {
        match self.has_served_short && !self.is_late {
            true if self.ready > self.ready_and_short => Pace::Soon,
            true => Pace::Now,
            false => Pace::Later,
        }
    }

    pub fn sealed(&mut self) {
        self.has_served_short = false;
    }
}
