//! Chooses whose turn it is, by fair queueing on measured time.
//!
//! Time is shared first between [`Lane`]s, and then between the sources in each. At both levels the least served goes
//! next, and one that was idle saves nothing up. With a single level, 300 backlogs would leave 1% for the three sources
//! of an unrelated settlement.

use std::collections::BTreeSet;

use super::{Pace, Source, Usual};
use crate::{
    Lookup,
    limits::SHORT_ENTRIES,
    load::tuning::{COSTLY_NS, FLOOD_NS, PLAIN_ENTRY_NS, RUN_NS},
};

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub(super) enum Lane {
    /// Clients, timers, and peers and vats with short queues.
    Live,
    /// A peer or vat that has begun to fall behind. Short queues feed long ones, so it must gain on them to recover.
    Behind,
    /// A peer or vat with far more waiting than could be served promptly.
    Flood,
    /// A peer that has yet to clear what built up in a long absence. Were it a flood, a live peer that once fell behind
    /// would join hundreds of these, and never again get the share that it needs to leave.
    CatchingUp,
    /// Jobs, collection and audits, and any peer or vat whose steps are costly.
    Background,
    /// Clients, while many of their calls are under way and the kernel [is behind](Lanes::is_behind). Beginning a call
    /// is the cheap part of it, so with a full share they would begin more than the kernel can finish.
    Crowd,
    /// A live peer whose stream has kept answers waiting. Calls that have begun cannot be refused, so they must not be left the
    /// share of a flood, while hundreds of other peers begin more.
    Answers,
    /// Clients that are no crowd, while they queue. As one live source among hundreds, they would have time only to be refused.
    Door,
}

impl Lane {
    const ALL: [Self; 8] = [
        Self::Live,
        Self::Behind,
        Self::Flood,
        Self::CatchingUp,
        Self::Background,
        Self::Crowd,
        Self::Answers,
        Self::Door,
    ];

    /// The inverse of its share.
    fn price(self, is_late: bool) -> u64 {
        match self {
            // Live work comes at its own rate, so a smaller share would only make it queue until it was `Behind`.
            Self::Live | Self::Door | Self::Flood | Self::CatchingUp if is_late => 1,
            Self::Behind | Self::Answers => 1,
            Self::Live => 2,
            Self::Flood | Self::Door => 4,
            Self::CatchingUp | Self::Background => 8,
            Self::Crowd => 32,
        }
    }
}

/// What a peer's link has waiting.
#[derive(Clone, Copy)]
pub(super) struct Backlog {
    pub inbound_entries: u64,
    /// Both ways. A live link always has some entries unacknowledged.
    pub all_entries: u64,
}

/// What a source has waiting.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub(crate) struct Demand {
    pub(super) lane: Lane,
    pub entries: u64,
}

impl Demand {
    pub fn is_short(self) -> bool {
        self.lane == Lane::Live
    }
}

/// What a source did in a turn.
pub(super) struct Turn {
    pub spent_ns: u64,
    pub steps: u64,
    /// See [`super::bulk`].
    pub extra_calls: u64,
    /// What it has waiting now.
    pub demand: Demand,
    pub has_more: bool,
}

#[derive(Clone, Copy)]
struct Account {
    is_ready: bool,
    /// As of when it last became ready.
    demand: Demand,
    /// Its place in its lane: the time that it has had there.
    served_ns: u64,
    entry: Usual,
}

impl Account {
    const NEW: Self = Self {
        is_ready: false,
        demand: Demand { lane: Lane::Live, entries: 0 },
        served_ns: 0,
        entry: Usual::plain(PLAIN_ENTRY_NS),
    };

    fn lane_for(&self, Demand { lane, entries }: Demand) -> Lane {
        match lane {
            Lane::Live if entries > 0 && self.entry.unexplained_ns() >= COSTLY_NS => Lane::Background,
            Lane::Live if entries.saturating_mul(self.entry.ns) >= FLOOD_NS => Lane::Flood,
            Lane::Live if entries.saturating_add(self.entry.extra_calls(entries)) >= SHORT_ENTRIES => {
                Lane::Behind
            }
            lane => lane,
        }
    }
}

#[derive(Default)]
struct Queue {
    ready: BTreeSet<(u64, Source)>,
    /// The lane's own place among the lanes.
    charged_ns: u64,
    /// The place of the source that was last at the front.
    floor_ns: u64,
    /// The source that it ran last.
    running: Option<Source>,
}

#[derive(Default)]
pub(super) struct Lanes {
    queues: [Queue; Lane::ALL.len()],
    accounts: Lookup<Source, Account>,
    /// The place of the lane that went last.
    floor_ns: u64,
    ready: usize,
    ready_and_short: usize,
    has_served_short: bool,
    /// Backlogs need most of the thread if their promises are to settle in time.
    pub is_late: bool,
}

impl Lanes {
    pub fn is_ready(&self, source: Source) -> bool {
        self.accounts.get(&source).is_some_and(|account| account.is_ready)
    }

    /// Whether a peer connected with a backlog, and either it or another such peer is still behind. `was` is the last
    /// answer on this connection.
    ///
    /// They leave the lane together because a backlog is followed by the retries of everyone who was refused meanwhile.
    /// Those come as ordinary calls, and would make a queue for the peers and clients that were never away.
    pub fn is_catching_up(&self, was: Option<bool>, backlog: Backlog) -> bool {
        let is_behind = backlog.inbound_entries > 0 || backlog.all_entries >= 4 * SHORT_ENTRIES;
        match was {
            None => backlog.all_entries >= SHORT_ENTRIES / 8,
            Some(was) => was && (is_behind || self.has_work(Lane::CatchingUp)),
        }
    }

    /// The source must not be ready already.
    pub fn add(&mut self, source: Source, mut demand: Demand) {
        let account = self.accounts.entry(source).or_insert(Account::NEW);
        demand.lane = account.lane_for(demand);
        // What it owes goes with it to another lane.
        let owed_ns = account.served_ns.saturating_sub(self.queues[account.demand.lane as usize].floor_ns);
        let queue = &mut self.queues[demand.lane as usize];
        *account = Account { is_ready: true, demand, served_ns: queue.floor_ns + owed_ns, ..*account };
        queue.ready.insert((account.served_ns, source));
        queue.charged_ns = queue.charged_ns.max(self.floor_ns);
        self.ready += 1;
        self.ready_and_short += usize::from(demand.is_short());
    }

    /// Takes the source whose turn it is, which is then not ready until [`Lanes::end_turn`].
    pub fn next(&mut self) -> Option<(Source, Demand)> {
        let busy = Lane::ALL.into_iter().zip(&mut self.queues).filter(|(_, queue)| !queue.ready.is_empty());
        let (lane, queue) = busy.min_by_key(|(_, queue)| queue.charged_ns)?;
        let &(least_ns, first) = queue.ready.first().expect("the lane has work");
        (self.floor_ns, queue.floor_ns) = (queue.charged_ns, least_ns);
        let keeps_lane = |source: &Source| {
            let Account { is_ready, demand, served_ns, .. } = self.accounts[source];
            is_ready && demand.lane == lane && served_ns < least_ns + RUN_NS
        };
        let source = queue
            .running
            .filter(|source| matches!(lane, Lane::Flood | Lane::CatchingUp) && keeps_lane(source))
            .unwrap_or(first);
        let account = self.accounts.get_mut(&source).expect("a ready source has an account");
        (queue.running, account.is_ready) = (Some(source), false);
        queue.ready.remove(&(account.served_ns, source));
        self.ready -= 1;
        self.ready_and_short -= usize::from(account.demand.is_short());
        Some((source, account.demand))
    }

    fn has_work(&self, lane: Lane) -> bool {
        !self.queues[lane as usize].ready.is_empty()
    }

    /// Whether a live queue is long, or a backlog can spare no time. A peer that is catching up does not count, since
    /// most callers do not need it.
    pub fn is_behind(&self) -> bool {
        self.is_late || [Lane::Behind, Lane::Flood, Lane::Answers].into_iter().any(|lane| self.has_work(lane))
    }

    /// Whether a peer with work has only a small share, as one that is catching up or costly does.
    pub fn puts_a_peer_last(&self) -> bool {
        let ready = [Lane::CatchingUp, Lane::Background].map(|lane| &self.queues[lane as usize].ready);
        ready.into_iter().flatten().any(|(_, source)| matches!(source, Source::Peer(_)))
    }

    pub fn end_turn(&mut self, source: Source, turn: Turn) {
        let account = self.accounts.get_mut(&source).expect("a ready source has an account");
        let lane = account.demand.lane;
        self.queues[lane as usize].charged_ns += turn.spent_ns * lane.price(self.is_late);
        account.served_ns += turn.spent_ns;
        if turn.steps > 0 {
            account.entry.note(turn.steps, turn.spent_ns, turn.extra_calls);
            self.has_served_short |= account.lane_for(turn.demand) == Lane::Live;
        }
        if turn.has_more {
            self.add(source, turn.demand);
        }
    }

    /// How long the thread would take over this many of the source's entries.
    pub fn time_for(&self, source: Source, entries: u64) -> u64 {
        entries.saturating_mul(self.accounts.get(&source).map_or(PLAIN_ENTRY_NS, |account| account.entry.ns))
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
