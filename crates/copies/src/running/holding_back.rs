//! A leader's entries for a copy of an earlier release.
//!
//! Such a copy gives up entries only by leading, which ends it, so it must not be left as the only one to have any.
//! It gets each once the leader has synced it, and the third copy has too, unless that one is away or behind.
//! To Raft this is a delay on the network, so nothing here can be unsafe.

use bytes::Bytes;
use raft::eraftpb::Message;

use super::{LEASE_TICKS, Running};
use crate::{Output, core::Context, measures::LAG_TICKS};

pub(super) struct HeldBack {
    to: u64,
    term: u64,
    last_index: u64,
    /// A third copy that answers, but takes nothing, is not waited for after this.
    until_tick: u64,
    bytes: Bytes,
}

impl Running {
    pub(super) fn hold_back(&mut self, context: &Context, append: Message) {
        let (term, last_index) = (append.term, append.index + append.entries.len() as u64);
        let (until_tick, (to, bytes)) = (context.tick + LEASE_TICKS as u64, self.seal_raft(context, append));
        self.held_back.push_back(HeldBack { to, term, last_index, until_tick, bytes });
    }

    /// After every step.
    pub(super) fn send_held_back(&mut self, context: &mut Context) {
        if self.held_back.is_empty() {
            return;
        }
        let (raft, leads, third) = (&self.node.raft, self.leads(), self.synced_by_third(context));
        self.held_back.retain(|held| leads && held.term == raft.term);
        let is_due = |held: &mut HeldBack| {
            held.last_index <= raft.raft_log.persisted
                && (third.is_none_or(|index| held.last_index <= index) || context.tick >= held.until_tick)
        };
        let due: Vec<_> = std::iter::from_fn(|| self.held_back.pop_front_if(is_due)).collect();
        context.outputs.extend(due.into_iter().map(|HeldBack { to, bytes, .. }| Output::Send { to, bytes }));
    }

    /// What another voter of this release has acknowledged, if one is sound and has caught up.
    fn synced_by_third(&self, context: &Context) -> Option<u64> {
        let synced = |&copy: &u64| {
            let (link, matched) = (self.links.get(&copy)?, self.node.raft.prs().get(copy)?.matched);
            // It has acknowledged nothing to a new leader.
            let has_caught_up = matched.max(link.vitals()?.durable.index) >= self.commits.ago(LAG_TICKS);
            (!link.is_of_earlier_release && has_caught_up && self.answers_and_is_sound(context, copy))
                .then_some(matched)
        };
        self.history.current.voters.iter().filter_map(synced).max()
    }
}
