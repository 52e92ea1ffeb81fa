//! How many bytes of entries a leader has on their way to each copy.
//!
//! Raft counts messages, whatever their size, and sends another at each answer to a heartbeat, in case one was lost.
//! Long records would pile up without end on a slow link. So here only an empty message asks whether one was lost.

use std::collections::VecDeque;

use raft::{
    ProgressState,
    eraftpb::{Message, MessageType},
};

use super::{Running, WINDOW_MESSAGES};
use crate::{core::Context, internals::Internals};

/// A long message that asks where a copy's log ends is repeated no sooner than this.
const PROBE_TICKS: u64 = 40;

#[derive(Default)]
pub(super) struct Flow {
    /// The last index and the size of each message that is longer than usual, and has not been acknowledged.
    long: VecDeque<(u64, usize)>,
    /// The size of the last message with entries.
    last_bytes: usize,
    /// The index before the last long probe's entries, and its tick.
    probed: Option<(u64, u64)>,
}

impl Running {
    /// Returns whether to send it.
    pub(super) fn note_append(&mut self, context: &Context, message: &Message) -> bool {
        let Some(last) = message.entries.last() else { return true };
        let (flow, progress) =
            (self.flows.entry(message.to).or_default(), self.node.raft.prs().get(message.to));
        flow.last_bytes = message.entries.iter().map(|entry| entry.data.len()).sum();
        if flow.last_bytes <= context.config.message_bytes {
            return true;
        }
        if progress.is_some_and(|it| it.state == ProgressState::Probe) {
            flow.probed
                .take_if(|&mut (index, tick)| index != message.index || context.tick >= tick + PROBE_TICKS);
            let is_due = flow.probed.is_none();
            flow.probed.get_or_insert((message.index, context.tick));
            return is_due;
        }
        flow.long.push_back((last.index, flow.last_bytes));
        self.set_window(context, message.to, 0);
        true
    }

    /// Before Raft sees a copy's answer.
    pub(super) fn note_answer(&mut self, context: &mut Context, answer: &Message) {
        let (raft, copy) = (&self.node.raft, answer.from);
        if answer.term != raft.term || !self.leads() {
            return;
        }
        let is_taken = answer.msg_type == MessageType::MsgAppendResponse && !answer.reject;
        let is_full = self.set_window(context, copy, if is_taken { answer.index } else { 0 }) == 0;
        if !is_full || answer.msg_type != MessageType::MsgHeartbeatResponse {
            return;
        }
        if let Some(question) = self.node.empty_append(copy) {
            self.send_raft(context, question);
        } else {
            // The log has moved on, so Raft must find that it needs a checkpoint.
            self.flows.remove(&copy);
            self.set_window(context, copy, 0);
        }
    }

    /// For a copy that has the log through `taken`, at the least. Returns the window, in messages.
    pub(super) fn set_window(&mut self, context: &Context, copy: u64, taken: u64) -> usize {
        let whole = WINDOW_MESSAGES + self.rounds_put_off(copy);
        let mut window = self.laggards.get(&copy).map_or(whole, |laggard| laggard.window);
        if let Some((flow, progress)) = self.flows.get_mut(&copy).zip(self.node.raft.prs().get(copy)) {
            let on_the_way = progress.matched.max(taken) + 1..progress.next_idx;
            flow.long.retain(|(index, _)| {
                progress.state == ProgressState::Replicate && on_the_way.contains(index)
            });
            let most_bytes = WINDOW_MESSAGES * context.config.message_bytes;
            let room_bytes = most_bytes.saturating_sub(flow.long.iter().map(|(_, bytes)| bytes).sum());
            let next_bytes =
                flow.long.iter().map(|&(_, bytes)| bytes).fold(flow.last_bytes.max(1), usize::max);
            window = match room_bytes.div_ceil(next_bytes) {
                0 => 0,
                messages => window.min(progress.ins.count() + messages),
            };
        }
        self.node.set_window(copy, window);
        window
    }
}
