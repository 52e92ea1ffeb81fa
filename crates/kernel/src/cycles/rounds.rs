//! Which suspects to trace next, and how long to back off in between.
//!
//! Each new suspect, and each new wait, is traced once as soon as it is old enough. Those lists are only in memory. The
//! tables are also gone through in rounds, for what a restart lost or a trace left undecided. A trace that decides
//! needs no backoff, since that work is done once and the scheduler limits its share. One that does not would be repeated
//! for ever, so its pile backs off after it. Millions of calls may rightly wait for days, so their rounds are slow, and
//! run fast only when the list of new waits may have missed something.
//!
//! A batch shares one limit, so waits that a trace had no room to decide are traced again together, with none.

use std::collections::{BTreeSet, VecDeque};

use super::{CollectorStep, Cycles, Quarry};
use crate::{
    Limits,
    clock::Clock,
    graph::Graph,
    state::{PromiseId, Slot},
};

/// The backoff for each fact of a trace that decided nothing: a few hundred times what the fact cost.
const BACKOFF_PER_FACT_US: u64 = 120;
const MAX_NEW_WAITS: usize = 1 << 19;
const MOST_GROWTH: usize = 16;
/// The round that is under way, and one whole one.
const FAST_ROUNDS: u8 = 2;

pub(super) fn backoff_us(facts: usize) -> u64 {
    facts as u64 * BACKOFF_PER_FACT_US
}

/// Where a trace's suspects come from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Pile {
    NewWaits,
    CutWaits,
    Waiters,
    NewSuspects,
    Garbage,
}

impl Pile {
    pub fn quarry(self) -> Quarry {
        match self {
            Self::NewWaits | Self::CutWaits | Self::Waiters => Quarry::Deadlock,
            Self::NewSuspects | Self::Garbage => Quarry::Garbage,
        }
    }
}

pub(super) struct Rounds {
    /// For each pile, when to take its next batch, and where its round has got to.
    due_us: [u64; 5],
    cursors: [Slot; 5],
    /// Each with the time from which it is old enough to trace.
    new_waits: VecDeque<(u64, PromiseId)>,
    cut_waits: BTreeSet<Slot>,
    fast_rounds: u8,
    /// The last batch of new suspects was the latest of those that were new by this uptime.
    taken_by_ms: u64,
    /// When a whole trace may next begin. They back off apart, so that one does not hold up the batches for hours.
    pub whole_due_us: u64,
    /// A trace of waiters has gone without a peer that was away.
    pub has_missed_a_peer: bool,
    /// Or without one whose outbox was too long.
    pub has_missed_a_busy_peer: bool,
}

impl Default for Rounds {
    fn default() -> Self {
        Self {
            due_us: [0; 5],
            cursors: [Slot::FIRST; 5],
            new_waits: VecDeque::new(),
            cut_waits: BTreeSet::new(),
            fast_rounds: FAST_ROUNDS,
            taken_by_ms: 0,
            whole_due_us: 0,
            has_missed_a_peer: false,
            has_missed_a_busy_peer: false,
        }
    }
}

impl CollectorStep<'_> {
    pub(crate) fn note_new_wait(&mut self, id: PromiseId) {
        let rounds = &mut self.cycles.rounds;
        if rounds.new_waits.len() < MAX_NEW_WAITS {
            let ripe_us =
                self.clock.now.steady_us.saturating_add(self.limits.suspect_ms.saturating_mul(1000));
            rounds.new_waits.push_back((ripe_us, id));
        } else {
            rounds.fast_rounds = FAST_ROUNDS;
        }
    }

    /// A batch had no room to decide this wait.
    pub(super) fn note_cut_wait(&mut self, id: PromiseId) {
        let cut_waits = &mut self.cycles.rounds.cut_waits;
        if cut_waits.len() < MAX_NEW_WAITS {
            cut_waits.insert(id.into());
        }
    }

    /// Whether the pile only repeats what the list of new waits has covered.
    pub(super) fn is_slow_round(&self, pile: Pile) -> bool {
        pile == Pile::Waiters && self.cycles.rounds.fast_rounds == 0
    }

    /// A batch leaves its trace room to go on from them.
    /// Each takes several round trips, so those of waits grow with the backlog.
    fn batch_suspects(&self, pile: Pile) -> usize {
        let backlog = match pile {
            Pile::NewWaits => {
                self.cycles.rounds.new_waits.partition_point(|wait| wait.0 <= self.clock.now.steady_us)
            }
            Pile::Waiters if !self.is_slow_round(pile) => usize::MAX,
            _ => 0,
        };
        // Most new waits have ended by now.
        let backlog = backlog.min(self.graph.suspect_count(Quarry::Deadlock) as usize);
        let usual = 4 * self.limits.slice_rows;
        (backlog / 4).clamp(usual, MOST_GROWTH * usual).min(self.limits.trace_nodes.div_ceil(4))
    }

    pub(super) fn need_suspects(&mut self, pile: Pile) {
        let (limit, rounds) = (self.batch_suspects(pile), &self.cycles.rounds);
        match pile {
            Pile::NewWaits => {
                for (_, id) in rounds.new_waits.iter().take(limit) {
                    self.graph.suspects(Quarry::Deadlock).get(&(*id).into());
                }
            }
            Pile::CutWaits | Pile::NewSuspects => {}
            _ => {
                _ = self.graph.suspects(pile.quarry()).slice(&rounds.cursors[pile as usize], limit, |_, _| {})
            }
        }
    }

    /// The pile's next batch of suspects that are old enough.
    pub(super) fn next_suspects(&mut self, pile: Pile) -> Vec<Slot> {
        if self.cycles.rounds.has_missed_a_busy_peer && !self.is_a_peer_too_busy() {
            (self.cycles.rounds.has_missed_a_busy_peer, self.cycles.rounds.fast_rounds) =
                (false, FAST_ROUNDS);
        }
        let (limit, wait_ms, now_us) =
            (self.batch_suspects(pile), self.limits.suspect_ms, self.clock.now.steady_us);
        let (rounds, mut suspects) = (&mut self.cycles.rounds, Vec::new());
        let has_more = if pile == Pile::NewWaits {
            let ripe =
                rounds.new_waits.iter().take(limit).take_while(|(ripe_us, _)| *ripe_us <= now_us).count();
            let slots = rounds.new_waits.drain(..ripe).map(|(_, id)| Slot::from(id));
            suspects.extend(slots.filter(|slot| self.graph.suspects(Quarry::Deadlock).get(slot).is_some()));
            if rounds.new_waits.is_empty() {
                rounds.new_waits.shrink_to(1024);
            }
            ripe == limit
        } else if pile == Pile::CutWaits {
            suspects.extend(std::mem::take(&mut rounds.cut_waits));
            false
        } else if pile == Pile::NewSuspects {
            rounds.taken_by_ms = self.clock.uptime_ms().saturating_sub(wait_ms);
            suspects = self.graph.take_new_suspects(rounds.taken_by_ms, limit);
            suspects.len() == limit
        } else {
            let table = self.graph.suspects(pile.quarry());
            let (cursor, uptime_ms) = (&mut rounds.cursors[pile as usize], self.clock.uptime_ms());
            let next = table.slice(cursor, limit, |slot, since_ms| {
                suspects.extend((since_ms.saturating_add(wait_ms) <= uptime_ms).then_some(*slot));
            });
            suspects.retain(|slot| pile == Pile::Waiters || !self.graph.is_new_suspect(*slot));
            *cursor = next.unwrap_or(Slot::FIRST);
            if pile == Pile::Waiters && next.is_none() {
                rounds.fast_rounds = rounds.fast_rounds.saturating_sub(1);
            }
            next.is_some()
        };
        let backoff_us = if has_more { 0 } else { wait_ms.saturating_mul(1000).max(1000) };
        rounds.due_us[pile as usize] = now_us.saturating_add(backoff_us);
        suspects
    }

    /// A batch of new suspects has led to more than a trace can explore. The rest of that flood would too.
    pub(super) fn leave_flood_to_rounds(&mut self) {
        self.graph.take_new_suspects(self.cycles.rounds.taken_by_ms, usize::MAX);
    }

    /// Makes a pile back off after a trace in which this many facts decided nothing.
    pub(super) fn back_off(&mut self, pile: Pile, facts: usize) {
        if pile == Pile::CutWaits {
            self.back_off(Pile::Waiters, facts);
        }
        let rounds = &mut self.cycles.rounds;
        let most_us = match pile {
            Pile::NewWaits | Pile::CutWaits => 0,
            Pile::Waiters if rounds.fast_rounds > 0 => 0,
            Pile::NewSuspects => self.limits.suspect_ms.saturating_mul(1000),
            Pile::Waiters | Pile::Garbage => u64::MAX,
        };
        let due_us = &mut rounds.due_us[pile as usize];
        *due_us = (*due_us).max(self.clock.now.steady_us + backoff_us(facts).min(most_us));
    }
}

impl Cycles {
    /// A peer has connected.
    pub fn retrace_waiters(&mut self) {
        if std::mem::take(&mut self.rounds.has_missed_a_peer) {
            self.rounds.fast_rounds = FAST_ROUNDS;
        }
    }

    /// The pile that is due first, and when, of those that have a lane.
    pub(super) fn next_pile(&self, graph: &Graph, limits: &Limits, clock: &Clock) -> Option<(u64, Pile)> {
        let Rounds { due_us, new_waits, cut_waits, .. } = &self.rounds;
        let (now_us, uptime_ms) = (clock.now.steady_us, clock.uptime_ms());
        let ripe_us = |since_ms: u64| {
            let left_ms = since_ms.saturating_add(limits.suspect_ms).saturating_sub(uptime_ms);
            if left_ms == 0 { 0 } else { now_us.saturating_add(left_ms.saturating_mul(1000)) }
        };
        let piles = [
            (new_waits.front().map(|(ripe_us, _)| *ripe_us), Pile::NewWaits),
            (cut_waits.first().map(|_| 0), Pile::CutWaits),
            ((graph.suspect_count(Quarry::Deadlock) > 0).then_some(0), Pile::Waiters),
            (graph.new_suspects_since_ms().map(ripe_us), Pile::NewSuspects),
            ((graph.suspect_count(Quarry::Garbage) > 0).then_some(0), Pile::Garbage),
        ];
        let mut first = None;
        for (ripe_us, pile) in piles {
            if let Some(at_us) = self.traces.opening_us(pile, ripe_us.map(|us| us.max(due_us[pile as usize])))
                && (pile.quarry() != Quarry::Garbage || !self.has_verdict())
                && first.is_none_or(|(first_us, _)| at_us < first_us)
            {
                first = Some((at_us, pile));
            }
        }
        first
    }
}
