//! How long ago the log's last record can have been written, which a new leader's kernel cannot tell from the log.
//!
//! A record is no older than a message that its leader sent before committing it. But a pause or a stalled link
//! delivers old messages, so a silence is held against all that follows, until the leader has been heard for a while.

use raft::eraftpb::{EntryType, Message, MessageType};
use vatkeep_store::Position;

use super::{HEARTBEAT_TICKS, Running};
use crate::core::Context;

/// A leader is heard more often than this. So much delay goes unnoticed, and is always allowed for.
const USUAL_SILENCE_TICKS: u64 = 2 * HEARTBEAT_TICKS as u64;
/// A silence is forgotten this many times faster than time passes.
const FORGETTING: u64 = 4;

pub(super) struct Freshness {
    heard_us: u64,
    /// The last message was sent no earlier.
    sent_us: u64,
    /// What a leader had committed, and when at the earliest.
    committed: Option<(Position, u64)>,
    /// A record, and when it was written at the earliest.
    written: Option<(Position, u64)>,
}

/// The last entry of an append, if it is a record of the sender's own term.
pub(super) fn new_record(message: &Message) -> Option<Position> {
    let last = message.entries.last()?;
    let is_record = last.entry_type == EntryType::EntryNormal && !last.data.is_empty();
    (is_record && last.term == message.term).then_some(Position { index: last.index, term: last.term })
}

impl Freshness {
    pub fn new(context: &Context) -> Self {
        Self { heard_us: context.now_us, sent_us: context.now_us, committed: None, written: None }
    }

    pub fn hear(&mut self, context: &Context, kind: MessageType) {
        if matches!(kind, MessageType::MsgAppend | MessageType::MsgHeartbeat) {
            self.note_contact(context);
        }
    }

    /// With a leader, which may be this copy.
    pub fn note_contact(&mut self, context: &Context) {
        let before_us = std::mem::replace(&mut self.heard_us, context.now_us);
        let silence_us = context.now_us.saturating_sub(before_us);
        if silence_us <= USUAL_SILENCE_TICKS * context.config.tick_us {
            self.sent_us = context.now_us.min(self.sent_us + FORGETTING * silence_us);
        }
    }
}

impl Running {
    /// After Raft has had the append that ended in `record`, and that said that `commit` was committed.
    pub(super) fn date_record(&mut self, record: Position, commit: u64) {
        if !self.node.raft.raft_log.match_term(record.index, record.term) {
            return;
        }
        let freshness = &mut self.freshness;
        let latest = (Position { index: commit, term: record.term }, freshness.sent_us);
        let is_before = |(it, _): &(Position, u64)| it.term == record.term && it.index < record.index;
        let before = [Some(latest), freshness.committed].into_iter().flatten().find(is_before);
        if before.is_some() || freshness.committed.is_none_or(|(it, _)| it.term != record.term) {
            freshness.committed = Some(latest);
        }
        freshness.written = before.map(|(_, us)| (record, us)).or(freshness.written);
    }

    /// The last record in this copy's log was written no earlier.
    pub(super) fn last_record_us(&self, context: &Context) -> Option<u64> {
        let ((record, us), log) = (self.freshness.written?, &self.node.raft.raft_log);
        let is_kept = record.index < log.first_index() || log.match_term(record.index, record.term);
        is_kept.then(|| us.saturating_sub(USUAL_SILENCE_TICKS * context.config.tick_us))
    }
}
