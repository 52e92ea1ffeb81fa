//! A commit needs only one follower, so the one that answers later is kept in reserve. It is sent every record, but
//! syncs and answers only when the leader asks: a few times a second, and as soon as a commit is overdue.
//!
//! To Raft this is a slow disk, so nothing here can be unsafe. The reserve holds the records in memory, so it elects no
//! copy that has forgotten them. Whichever follower is the first to confirm an entry is not the reserve from then on.

use raft::eraftpb::Entry;

use super::Running;
use crate::{
    core::{Context, NAP_BEATS},
    internals::Internals,
};

/// The next message asks for an answer once any of these is reached. The rounds must leave room in Raft's window.
const MOST_TICKS: u64 = 6;
const MOST_ROUNDS: u64 = 16;
const MOST_BYTES: usize = 64 << 10;

/// What a leader has let one follower put off.
#[derive(Default)]
pub(crate) struct Leeway {
    /// When it was last asked for an answer.
    asked_at_tick: u64,
    /// The entries that it has been sent since, and their bytes.
    rounds: u64,
    bytes: usize,
    /// The last entry that it has ever been allowed to put off.
    through: u64,
    /// The last that it has been asked for, and when. It stays until that has been confirmed.
    owed: (u64, u64),
}

impl Running {
    /// The follower that need not answer now. It takes both to show that a stopped kernel is waiting for its disk.
    pub(super) fn reserve(&self, context: &Context) -> Option<u64> {
        self.later_follower(context).filter(|_| self.is_at_ease() && !self.health.is_watching_kernel())
    }

    /// For each append, heartbeat and pulse, with the entries that it has. Returns whether its answer may wait.
    pub(super) fn grant_leeway(
        &mut self,
        context: &Context,
        copy: u64,
        is_routine: bool,
        entries: &[Entry],
    ) -> bool {
        let is_reserve = is_routine && self.reserve(context) == Some(copy);
        let is_quiet = entries.is_empty() && self.is_quiet(context);
        let (Some(link), Some(progress)) = (self.links.get_mut(&copy), self.node.raft.prs().get(copy)) else {
            return false;
        };
        link.led_at_beat = context.beat;
        let leeway = &mut link.leeway;
        leeway.rounds += entries.len() as u64;
        leeway.bytes += entries.iter().map(|entry| entry.data.len()).sum::<usize>();
        // An idle leader asks so seldom that one late answer, from the only follower that is left, would end its lease.
        let may_wait = is_reserve
            && !is_quiet
            && context.tick < leeway.asked_at_tick + MOST_TICKS
            && leeway.rounds < MOST_ROUNDS
            && leeway.bytes < MOST_BYTES;
        if may_wait {
            leeway.through = entries.last().map_or(leeway.through, |last| last.index);
        } else {
            (leeway.asked_at_tick, leeway.rounds, leeway.bytes) = (context.tick, 0, 0);
            if progress.matched >= leeway.owed.0 {
                leeway.owed = (progress.next_idx - 1, context.tick);
            }
        }
        may_wait
    }

    /// It lacks an answer for some entries only because it was told that this may wait.
    pub(super) fn is_excused(&self, context: &Context, copy: u64) -> bool {
        let (Some(link), Some(progress)) = (self.links.get(&copy), self.node.raft.prs().get(copy)) else {
            return false;
        };
        let (owed, owed_since_tick) = link.leeway.owed;
        progress.matched < link.leeway.through
            && !self.laggards.contains_key(&copy)
            && (progress.matched >= owed || context.tick <= owed_since_tick + 1)
    }

    /// Those that were committed without its answer. They take no room in its window, so that both followers of a deaf
    /// leader are sent the same.
    pub(super) fn rounds_put_off(&self, copy: u64) -> usize {
        let raft = &self.node.raft;
        let through =
            self.links.get(&copy).map_or(0, |link| link.leeway.through).min(raft.raft_log.committed);
        raft.prs().get(copy).map_or(0, |it| through.saturating_sub(it.matched).min(MOST_ROUNDS) as usize)
    }

    /// After every step.
    pub(super) fn call_up_reserve(&mut self, context: &mut Context) {
        let waiting = self.links.iter().find(|(_, link)| link.leeway.rounds > 0).map(|(&copy, _)| copy);
        if !self.leads() {
            self.links.values_mut().for_each(|link| link.leeway = Leeway::default());
        } else if let Some(copy) = waiting.filter(|&copy| self.reserve(context) != Some(copy)) {
            self.links.entry(copy).and_modify(|link| link.leeway.rounds = 0);
            self.set_window(context, copy, 0);
            self.node.empty_append(copy).into_iter().for_each(|question| self.send_raft(context, question));
        }
    }

    /// When the reserve must be called up, if no commit comes first.
    pub fn overdue_at_us(&self) -> Option<u64> {
        self.sparing.overdue_at_us().filter(|_| self.links.values().any(|link| link.leeway.rounds > 0))
    }

    /// At each beat. A copy can stand or vote only once it has synced.
    pub(super) fn prepare_for_election(&mut self, context: &Context) {
        let heard_at_beat = self.links.get(&self.node.raft.leader_id).and_then(|link| link.heard_at_beat);
        if self.has_busy_leader() && heard_at_beat.is_some_and(|beat| context.beat > beat + NAP_BEATS + 1) {
            self.hurry();
        }
    }

    /// This copy puts off no sync that it owes by now.
    pub(super) fn hurry(&mut self) {
        self.unsynced.iter_mut().for_each(|batch| batch.may_wait = false);
    }
}
