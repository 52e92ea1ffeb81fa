//! The end of a batch. Everything that the kernel gives out enters the gate here, behind the batch's record, and
//! leaves only in [`Engine::release`].

use vatkeep_kernel::{LinkError, Output, Pace};
use vatkeep_link::{ConnId, Message};
use vatkeep_wire::KernelId;

use crate::{
    Action, Closing, Engine, Record,
    sessions::{Session, Stage},
};

/// One seal reads about this many full batches from all long outboxes, so that draining them never holds up cranks.
const BATCHES_PER_SEAL: u64 = 2;
/// A seal that someone with a short queue waits for reads only this share of one. Such seals come often.
const PROMPT_SHARE: u64 = 4;
/// If they do not, each reads a share for so much of the time since the last. An outbox could otherwise fill faster than it is read.
const SHARE_US: u64 = 1000;
const MOST_SHARES: u64 = 16;
/// A peer with no more than this waiting is served at every seal, however many backlogs are ahead of it.
const SHORT_ENTRIES: u64 = 256;

impl Engine {
    /// Ends the batch. Call it after [`Engine::work`]. Its record is kept for [`Engine::append_due`].
    pub fn seal(&mut self) -> Option<&mut Record> {
        let budget_bytes = self.reading_budget_bytes();
        self.sealed_us = self.now_us;
        self.gather_hellos();
        let sealed = self.kernel.seal();
        self.committer.spacing.traffic = self.kernel.client_traffic();
        let is_read = |output: &Output| matches!(output, Output::Reply(..));
        let needs_barrier =
            self.options.read_barrier && (!self.unsealed.is_empty() || sealed.outputs.iter().any(is_read));
        let record = sealed.record.or_else(|| needs_barrier.then(Vec::new));
        let record = record.map(|bytes| Record { number: self.gate.record(bytes.len()), bytes });

        self.hold_unsealed();
        for output in sealed.outputs {
            self.hold(output);
        }
        self.hold_unsealed();
        for peer in sealed.peers {
            if let Some(conn) = self.read_want(peer) {
                self.visit(conn);
            }
            self.peers[&peer].is_only_mustered = false;
        }
        self.serve_visits(budget_bytes);
        self.dial_due();
        self.release();
        record.map(|record| self.committer.take(record))
    }

    fn reading_budget_bytes(&self) -> u64 {
        let batch_bytes = self.options.links.batch_bytes;
        let shares = (self.now_us.saturating_sub(self.sealed_us) / SHARE_US).clamp(1, MOST_SHARES);
        let earned_bytes = shares * batch_bytes.div_ceil(PROMPT_SHARE);
        match self.kernel.pace() {
            Pace::Now | Pace::Soon => earned_bytes,
            Pace::Later => earned_bytes.max(batch_bytes * BATCHES_PER_SEAL),
        }
    }

    /// Every record up to this number is durable.
    pub fn durable(&mut self, number: u64) {
        self.committer.durable(self.now_us, number);
        let was_blocked = !self.can_crank();
        self.gate.open_through(number);
        self.is_ready |= was_blocked && self.can_crank();
        self.release();
    }

    /// A store that may yet be fenced sends no batch or acknowledgement, since their marks would fence the right one.
    pub(crate) fn withholds_marks(&self, peer: KernelId) -> bool {
        self.is_mustering() || !self.may_bind(peer)
    }

    /// Lets out what was withheld.
    pub(crate) fn give_marks(&mut self) {
        for peer in Vec::from_iter(self.peers.keys().copied()) {
            if let Some(conn) = self.read_want(peer)
                && self.kernel.history().would_connect(peer)
                && !self.withholds_marks(peer)
            {
                self.unsealed
                    .extend(self.sessions[&conn].held_ack.take().map(|ack| (conn, Message::Ack(ack))));
                self.visit(conn);
            }
        }
    }

    fn hold_unsealed(&mut self) {
        for (conn, message) in self.unsealed.drain(..) {
            self.gate.hold_message(conn, message);
        }
    }

    fn hold(&mut self, output: Output) {
        let live = |peer| self.peers.get(&peer).and_then(|state| state.live);
        match output {
            Output::Ack(peer, ack) if self.withholds_marks(peer) => {
                live(peer).into_iter().for_each(|conn| self.sessions[&conn].held_ack = Some(ack));
            }
            Output::Ack(peer, ack) => {
                if let Some(conn) = live(peer) {
                    self.gate.hold_message(conn, Message::Ack(ack));
                    // The kernel has taken entries, which frees credit.
                    self.visit(conn);
                }
            }
            Output::Close(peer, error) => {
                if let Some(conn) = live(peer) {
                    self.refuse(conn, Closing::Kernel(error));
                }
            }
            other => {
                // Replies have a bound of their own.
                if let Output::Log { text, .. } | Output::Alarm(text) = &other {
                    self.gate.count_held(size_of::<Output>() + text.len());
                }
                self.gate.hold_output(other)
            }
        }
    }

    /// Those that the budget does not reach keep their place at the front.
    fn serve_visits(&mut self, mut budget_bytes: u64) {
        let mut passed_over = 0;
        self.committer.spacing.peers = 0;
        for _ in 0..self.visits.len() {
            let conn = self.visits[passed_over];
            let is_long =
                |session: &Session| session.has_backlog || self.kernel.backlog(session.peer) > SHORT_ENTRIES;
            let most_bytes =
                if self.sessions.get(&conn).is_some_and(is_long) { budget_bytes } else { u64::MAX };
            if most_bytes == 0 {
                passed_over += 1;
            } else {
                self.visits.remove(passed_over);
                budget_bytes = budget_bytes.saturating_sub(self.serve(conn, most_bytes));
            }
        }
        self.is_ready |= passed_over > 0;
    }

    /// Grants credit and reads one batch from the outbox, of about `most_bytes` at most. Returns that batch's size.
    fn serve(&mut self, conn: ConnId, most_bytes: u64) -> u64 {
        let withholds_marks = self.sessions.get(&conn).is_some_and(|it| self.withholds_marks(it.peer));
        let Some(session) = self.sessions.get_mut(&conn) else { return 0 };
        session.is_listed = false;
        if !matches!(session.stage, Stage::Live { .. }) {
            return 0;
        }
        let (peer, link, settings) = (session.peer, &mut session.link, &self.options.links);
        let inbox_bytes = self.kernel.inbox_bytes(peer) as u64;
        if let Some(credit) = link.grant(inbox_bytes, &mut self.pool) {
            self.gate.hold_message(conn, credit);
        }

        session.holds_tidying = self.committer.spacing.is_crowded()
            && !(session.has_backlog || session.is_hanging_up)
            && session.last_read.is_some_and(|last| self.kernel.last_urgent(peer) <= last)
            && (1..settings.ack_entries).contains(&self.kernel.backlog(peer));
        if session.holds_tidying {
            self.touch(conn);
            return 0;
        }

        let share_bytes = settings.pool_bytes / self.backlogged.max(1);
        let buffer_bytes = share_bytes.clamp(settings.base_window_bytes, settings.max_window_bytes);
        let room_bytes = link.room_bytes(buffer_bytes).min(settings.batch_bytes).min(most_bytes);
        let may_send = room_bytes > 0 && !withholds_marks && !link.is_excused();
        let batch = if may_send { self.kernel.outgoing(peer, room_bytes as usize) } else { None };
        let backlog = self.kernel.backlog(peer);
        let read_bytes = batch.as_ref().map_or(0, |batch| batch.entries.len() as u64);
        if let Some(batch) = batch {
            link.reserve(&batch);
            session.last_read = Some(batch.first + u64::from(batch.count) - 1);
            self.committer.spacing.note_batch(link.least_round_trip_us());
            self.committer.spacing.note_backlog(backlog);
            self.gate.hold_message(conn, Message::Batch { batch, backlog });
        }

        self.backlogged = self.backlogged + u64::from(backlog > 0) - u64::from(session.has_backlog);
        session.has_backlog = backlog > 0;
        let can_read_more = read_bytes > 0 && backlog > 0 && link.room_bytes(buffer_bytes) > 0;
        self.is_ready |= can_read_more;
        if session.is_hanging_up && !withholds_marks {
            self.refuse(conn, Closing::Kernel(LinkError::Probe));
        } else if can_read_more {
            self.visit(conn);
        }
        self.touch(conn);
        read_bytes
    }

    fn release(&mut self) {
        while let Some((conn, message)) = self.gate.next_message() {
            let Some(session) = self.sessions.get_mut(&conn) else { continue };
            session.link.offer(message);
            match session.refusal.clone().filter(|_| session.link.has_said_goodbye()) {
                Some(why) => self.close(conn, why),
                None => self.touch(conn),
            }
        }
        while let Some(output) = self.gate.next_output() {
            self.actions.push_back(match output.into_inner() {
                Output::Reply(id, reply) => {
                    self.kernel.reply_left(id);
                    Action::Reply(id, reply)
                }
                Output::Log { vat, level, text } => Action::Log { vat, level, text },
                Output::Alarm(text) => Action::Alarm(text),
                Output::Ack(..) | Output::Close(..) => unreachable!("`hold` turns these into messages"),
            });
        }
    }
}
