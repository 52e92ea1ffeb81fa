//! What only a leader does: hold a tenure, fill copies that are far behind, and change the members.
//!
//! A tenure lasts while this copy leads in one term and is not handing over. It begins once the whole log is committed.

use raft::{
    ProgressState, SnapshotStatus,
    eraftpb::{ConfChange, ConfChangeType},
};
use vatkeep_store::Throttle;

use super::{LEASE_TICKS, Running, WINDOW_MESSAGES};
use crate::{
    Output, Trouble,
    arrival::Arrival,
    core::Context,
    encode,
    internals::Internals,
    link::Link,
    measures::{LAG_TICKS, Times},
    members::{Guard, Members},
    message::{Body, Question, TransferId},
    raft_log::from_raft,
    tickets::Tickets,
    transfer::{Reading, Sending},
};

/// The log is kept for a copy that has been silent for up to this long, so that a restart needs no checkpoint. After
/// that it is kept only while it would be less to send than the checkpoint.
const KEEP_LOG_TICKS: u64 = 200;
const LAGGING_WINDOW_MESSAGES: usize = 2;
/// A follower is near if one sync takes longer than this many round trips to it.
const NEAR_TRIPS: u64 = 2;

/// A copy that is more than a tick behind, as of the last tick.
pub(super) struct Laggard {
    matched: u64,
    pub window: usize,
    /// It has taken some entries since it came back. Until then a wider window would not help.
    is_under_way: bool,
}

impl Running {
    pub fn is_in(&self, tenure: u64) -> bool {
        self.tickets.as_ref().is_some_and(|tickets| tickets.tenure == tenure)
    }

    pub fn append(
        &mut self,
        context: &Context,
        tenure: u64,
        records: impl IntoIterator<Item = Vec<u8>>,
    ) -> Option<u64> {
        let tickets = self.tickets.as_mut().filter(|tickets| tickets.tenure == tenure)?;
        let first = self.node.raft.raft_log.last_index() + 1;
        let (mut indexes, is_guarded) = (first.., self.history.guarded_since().is_some());
        self.node.propose_all(records.into_iter().map(|mut record| {
            tickets.first_record = tickets.first_record.or(indexes.next().filter(|_| !record.is_empty()));
            // Or a leader that has gone back could confirm a second call by the record of an earlier one just like it.
            if is_guarded && !record.is_empty() {
                vatkeep_store::stamp(&mut record, context.now_us);
            }
            record
        }));
        self.timed.get_or_insert((first, context.now_us));
        self.trial_entries = 0;
        (first..=self.node.raft.raft_log.last_index())
            .map(|index| tickets.issue(index, false))
            .reduce(u64::max)
    }

    pub fn barrier(&mut self, context: &Context, tenure: u64) -> Option<u64> {
        self.idling.stirred_at_tick = context.tick;
        // Raft ignores a request for a round until it has committed in its own term.
        if !self.is_in(tenure) || !self.node.raft.commit_to_current_term() {
            return self.append(context, tenure, [Vec::new()]);
        }
        let ticket = self.tickets.as_mut()?.issue(self.node.raft.raft_log.last_index(), true);
        // The time keeps a leader that has gone back from taking the answers to a round that it has forgotten.
        self.node.read_index(encode(&(tenure, ticket, context.now_us)).into());
        Some(ticket)
    }

    pub fn set_incarnation(&mut self, context: &mut Context, tenure: u64, incarnation: u64) {
        if let Some(tickets) = self.tickets.as_mut().filter(|tickets| tickets.tenure == tenure) {
            tickets.incarnation = Some(incarnation);
            context.outputs.push_back(Output::Incarnation(incarnation));
            context.is_incarnation_settled = true;
            self.report_to_all(context);
        }
    }

    pub fn note_mustered(&mut self, context: &mut Context, tenure: u64) {
        if self.is_in(tenure) && !std::mem::replace(&mut context.has_stayed_up, true) {
            self.report_to_all(context);
        }
    }

    /// A founder waits until its records would reach a second disk, unless it was already serving alone.
    pub(super) fn awaits_second_disk(&self, context: &Context) -> bool {
        let is_excused = context.was_alone && context.config.trusted;
        self.history.current.voters.len() == 1 && context.config.wanted.len() > 1 && !is_excused
    }

    /// Begins and ends tenures, and releases tickets.
    pub(super) fn follow_role(&mut self, context: &mut Context) {
        let raft = &self.node.raft;
        let (term, leads) = (raft.term, self.leads());
        let is_alone = self.awaits_second_disk(context);
        // Until its log is committed, another leader could drop the end of it, so no kernel boots on that.
        let is_committed =
            raft.commit_to_current_term() && raft.raft_log.committed == raft.raft_log.last_index();
        // Others are filled from a backup only once a kernel has recorded what it is. That kernel releases nothing.
        let is_ready = || is_committed && self.store().is_whole() && !self.owes_format(context);
        let may_begin = (self.tickets.is_some() || is_ready()) && (!is_alone || self.is_backup(context));
        let was_serving = self.tickets.is_some();
        let serves = leads && raft.lead_transferee.is_none() && may_begin;
        if self.tickets.take_if(|tickets| !serves || tickets.term != term).is_some() {
            let why = if leads && is_alone {
                "it waits for the other copies to be filled"
            } else if leads && !serves {
                "it is handing over"
            } else {
                "it lost touch with the others, or one was elected"
            };
            context.outputs.push_back(Output::Stopped { why: why.into() });
        }
        let leader = Some(raft.leader_id).filter(|&leader| leader != raft::INVALID_ID && !leads);
        if std::mem::replace(&mut self.told_leader, leader) != leader {
            context.outputs.push_back(Output::Follow { leader });
        }
        if leads {
            context.elections_won += u64::from(std::mem::replace(&mut self.last_term_led, term) != term);
        }
        if serves && self.tickets.is_none() {
            context.tenures += 1;
            context.note(format!("leading in term {term}"));
            self.tickets = Some(Tickets::new(context.tenures, term));
            let (store, tenure) = (self.store().clone(), context.tenures);
            let copied = self.is_backup(context);
            let dating = (self.dating(context), context.now_us);
            context.outputs.push_back(Output::Lead { tenure, copied, store, dating });
            // The others date the tenure's first records by this.
            self.report_to_all(context);
            self.tell_of_space(context);
        }
        let committed = self.node.raft.raft_log.committed;
        if let Some(ticket) =
            self.tickets.as_mut().filter(|_| !is_alone).and_then(|tickets| tickets.release(committed))
        {
            self.store().confirm(committed);
            context.outputs.push_back(Output::Durable { ticket });
        }
        if self.unsynced.is_empty()
            && !self.has_near_follower
            && let Some(ticket) = self.tickets.as_mut().and_then(Tickets::note_written)
        {
            context.outputs.push_back(Output::Written { ticket });
        }
        if !leads {
            self.sending.clear();
            self.flows.clear();
            (self.throttle, self.timed) = Default::default();
        }
        // Both followers learn from this how long a leader that they gave up had really stalled.
        if was_serving && !leads {
            self.report_to_all(context);
        }
    }

    pub fn maintained(&mut self, context: &mut Context, moved: bool) {
        self.check_health(context);
        self.choose_leader(context, false);
        self.stand_down(context, false);
        if moved && self.tickets.is_some() {
            context.outputs.push_back(Output::Checkpointed);
        }
        self.tell_of_space(context);
    }

    /// New work would then use up the reserve on which that copy must drain.
    fn needs_a_full_follower(&self, context: &Context) -> bool {
        let members = &self.history.current;
        let links = members.voters.iter().filter_map(|copy| self.links.get(copy));
        let troubles = links.filter(|link| link.is_reachable(context.tick)).map(|link| link.trouble());
        troubles.clone().any(|it| it == Some(Trouble::Full))
            && troubles.filter(|it| !it.is_some_and(Trouble::is_of_disk)).count() < members.helpers()
    }

    pub(super) fn tell_of_space(&mut self, context: &mut Context) {
        // A kernel that is handing over should redirect its clients, and not refuse them.
        let low = (self.store().is_space_low() || self.needs_a_full_follower(context))
            && self.node.raft.lead_transferee.is_none();
        let Some(tickets) = &mut self.tickets else { return };
        if std::mem::replace(&mut tickets.space_low, low) != low {
            context.outputs.push_back(Output::SpaceLow(low));
        }
    }

    /// The store is about to be closed.
    pub fn stop(&mut self, context: &mut Context, why: String) {
        self.node.step_down();
        self.stand_down(context, true);
        self.report_to_all(context);
        if self.tickets.take().is_some() {
            context.outputs.push_back(Output::Stopped { why });
        }
        if self.told_leader.take().is_some() {
            context.outputs.push_back(Output::Follow { leader: None });
        }
    }

    pub(super) fn tick_as_leader(&mut self, context: &mut Context) {
        for copy in self.sending.keys().copied().collect::<Vec<_>>() {
            let is_needed =
                self.node.raft.prs().get(copy).is_some_and(|it| it.state == ProgressState::Snapshot);
            let is_heard =
                self.links.get(&copy).is_some_and(|link| link.heard_within(KEEP_LOG_TICKS, context.tick));
            let sending = self.sending.get_mut(&copy).expect("its key was just read");
            if !is_needed || !sending.tick(is_heard) {
                self.end_transfer(copy, SnapshotStatus::Failure);
            } else if let Some(question) = sending.question_if_idle() {
                self.send(context, copy, question);
            }
        }
        let times_us = self.round_trip_us(context, Times::least_us).zip(context.syncs.usual_us());
        self.has_near_follower = times_us.is_some_and(|(trip_us, sync_us)| NEAR_TRIPS * trip_us < sync_us);
        self.tell_of_space(context);
        self.keep_log(context);
        self.pace_laggards(context);
        self.change_members(context);
        self.committed_at_last_tick = self.node.raft.raft_log.committed;
    }

    /// A whole window of old entries would hold up new ones, at this copy's lock and on the network. So a copy that
    /// lags gets a small window, which grows in each tick that it fails to go twice as fast as the log. It
    /// doubles while nothing is being committed, since this may be the copy that commits are waiting for.
    fn pace_laggards(&mut self, context: &Context) {
        let raft = &self.node.raft;
        let added = raft.raft_log.committed.saturating_sub(self.committed_at_last_tick);
        let is_stalled = added == 0 && raft.raft_log.last_index() > raft.raft_log.committed;
        let before = std::mem::take(&mut self.laggards);
        let copies: Vec<_> = raft.prs().iter().map(|(&copy, it)| (copy, it.matched, it.state)).collect();
        for (copy, matched, state) in copies {
            if matched < self.committed_at_last_tick && !self.is_excused(context, copy) {
                let answers = self
                    .links
                    .get(&copy)
                    .is_some_and(|link| link.heard_within(LEASE_TICKS as u64, context.tick));
                let last = before.get(&copy).filter(|_| answers && state == ProgressState::Replicate);
                let is_under_way = last.is_some_and(|last| last.is_under_way || matched > last.matched);
                let grown = |last: &Laggard| match is_stalled {
                    true => 2 * last.window,
                    false => {
                        last.window + usize::from(last.is_under_way && matched < last.matched + 2 * added)
                    }
                };
                let window = last.map_or(LAGGING_WINDOW_MESSAGES, grown).min(WINDOW_MESSAGES);
                self.laggards.insert(copy, Laggard { matched, window, is_under_way });
            }
            self.set_window(context, copy, 0);
        }
    }

    fn keep_log(&mut self, context: &Context) {
        let store = self.store();
        let needs = self.node.raft.prs().iter().filter_map(|(copy, progress)| {
            let link = self.links.get(copy).filter(|link| !link.foreign)?;
            if link.heard_within(KEEP_LOG_TICKS, context.tick) || self.sending.contains_key(copy) {
                return Some(self.sending.get(copy).map_or(progress.matched, |sending| sending.index) + 1);
            }
            // A copy that went away before this one led has acknowledged nothing to it.
            let has = link.filled_from.unwrap_or(progress.matched.max(link.committed_index));
            let is_of_use = has >= store.log_base().index && store.is_log_smaller_than_checkpoint();
            (is_of_use && !store.is_space_low()).then_some(has + 1)
        });
        self.keep_from = needs.min().unwrap_or(u64::MAX);
        self.store().keep_log_from(self.keep_from);
    }

    /// A copy answers nothing while it writes a piece of a checkpoint, and a new term would begin the transfer again.
    pub(super) fn may_be_writing(&self, context: &Context, copy: u64) -> bool {
        let is_alive = |link: &Link| link.report.is_some() && link.heard_within(KEEP_LOG_TICKS, context.tick);
        self.sending.contains_key(&copy) && self.links.get(&copy).is_some_and(is_alive)
    }

    /// A copy has restarted, and may no longer have what it acknowledged.
    pub(super) fn forget_progress(&mut self, copy: u64) {
        self.sending.remove(&copy);
        self.flows.remove(&copy);
        self.sparing.forget(copy);
        self.links.entry(copy).and_modify(|link| link.leeway = Default::default());
        self.node.forget_progress(copy);
    }

    pub(super) fn begin_transfer(&mut self, context: &mut Context, copy: u64) {
        if !self.store().is_whole() {
            return self.end_transfer(copy, SnapshotStatus::Failure);
        }
        self.transfers_begun += 1;
        let mut sending = Sending::new((self.node.raft.term, self.transfers_begun), self.store().snapshot());
        let (index, link) = (sending.index, self.links.get(&copy));
        let arrival = link.and_then(Link::arrival).filter(|arrival| self.can_go_on_from(arrival));
        let has = arrival.map(|arrival| (arrival.next_key.clone(), arrival.oldest.position.index));
        let what = if has.is_some() { "the rest of a checkpoint, from one" } else { "a checkpoint" };
        let first = link.and_then(Link::past).map(|_| sending.start(has));
        if !self.node.await_checkpoint(copy, sending.index) {
            return;
        }
        context.note(format!("sending copy {copy} {what} of the log up to entry {index}"));
        self.sending.insert(copy, sending);
        self.keep_log(context);
        // Any follower may have to go on with it, and must not trim its log first.
        self.report_to_all(context);
        first.into_iter().for_each(|piece| self.send(context, copy, Body::Piece(piece)));
    }

    fn can_go_on_from(&self, Arrival { oldest, next_key, newest_index, .. }: &Arrival) -> bool {
        let (store, index) = (self.store(), oldest.position.index);
        !next_key.is_empty()
            && *newest_index <= self.node.raft.raft_log.committed
            && store.term_at(index) == Some(oldest.position.term)
            && store.digest_at(index).is_none_or(|digest| digest == oldest.digest)
    }

    /// For a piece of a checkpoint. `None` unless records are being committed, which that could slow.
    fn throttle(&self, context: &Context) -> Option<Throttle> {
        self.is_committing(context).then_some(self.throttle)
    }

    fn is_committing(&self, context: &Context) -> bool {
        let is_helping = |&copy: &u64| copy != context.config.this && self.keeps_up(context, copy);
        let members = &self.history.current;
        self.has_steady_traffic()
            && members.voters.iter().copied().filter(is_helping).count() >= members.helpers()
    }

    pub fn wants_piece(&self) -> bool {
        self.sending.values().any(Sending::wants_piece)
    }

    pub fn next_reading(&mut self, context: &Context) -> Option<Reading> {
        let throttle = self.throttle(context);
        let wanting = self.sending.iter_mut().filter(|(_, sending)| sending.wants_piece());
        let (&copy, sending) = wanting.max_by_key(|(_, sending)| sending.priority())?;
        sending.lend(copy, context.config.message_bytes, throttle)
    }

    pub fn send_piece(&mut self, context: &mut Context, reading: Reading) {
        let copy = reading.copy;
        if let Some(sending) = self.sending.get_mut(&copy).filter(|sending| sending.id == reading.id) {
            let piece = sending.add(reading);
            self.send(context, copy, Body::Piece(piece));
        }
    }

    pub(super) fn hear_piece_taken(&mut self, context: &mut Context, copy: u64, id: TransferId, next: u64) {
        let Some(sending) = self.sending.get_mut(&copy).filter(|sending| sending.id == id) else { return };
        if let Some(question) = sending.note_taken(next) {
            self.send(context, copy, question);
        } else if sending.is_done() {
            self.end_transfer(copy, SnapshotStatus::Finish);
            // Raft goes on with a copy when it next answers a heartbeat.
            self.node.ping();
        }
    }

    /// It follows word of the pieces that were taken, unless that was lost.
    pub(super) fn hear_answer(
        &mut self,
        context: &mut Context,
        copy: u64,
        question: Question,
        is_open: bool,
    ) {
        let Some(sending) = self.sending.get_mut(&copy).filter(|it| it.id == question.transfer) else {
            return;
        };
        if !is_open {
            return self.end_transfer(copy, SnapshotStatus::Failure);
        }
        sending.lost(question).into_iter().for_each(|piece| self.send(context, copy, Body::Piece(piece)));
    }

    fn end_transfer(&mut self, copy: u64, status: SnapshotStatus) {
        self.sending.remove(&copy);
        self.node.report_snapshot(copy, status);
    }

    /// It is sound, and no more than a tick behind.
    pub(super) fn keeps_up(&self, context: &Context, copy: u64) -> bool {
        self.is_within(0, context, copy)
    }

    /// It is sound, and has all that was committed this many ticks before the last.
    pub(super) fn is_within(&self, ticks: u64, context: &Context, copy: u64) -> bool {
        let progress =
            self.node.raft.prs().get(copy).filter(|progress| progress.state == ProgressState::Replicate);
        let owed = if ticks == 0 { self.committed_at_last_tick } else { self.commits.ago(ticks) };
        progress.is_some_and(|progress| progress.matched >= owed || self.is_excused(context, copy))
            && self.answers_and_is_sound(context, copy)
    }

    pub(super) fn answers_and_is_sound(&self, context: &Context, copy: u64) -> bool {
        let link = self.links.get(&copy).filter(|link| link.heard_within(LEASE_TICKS as u64, context.tick));
        link.is_some_and(|link| link.is_sound(context.tick))
    }

    /// Of this leader's whole log, with the entries that the store has yet to be given.
    fn digest(&self) -> Option<u64> {
        let unstable = &self.node.raft.raft_log.unstable;
        let stored = self.store().digest_at(unstable.offset - 1)?;
        Some(unstable.entries.iter().fold(stored, |before, entry| from_raft(entry).digest_after(before)))
    }

    pub(super) fn change_members(&mut self, context: &Context) {
        let (raft, config) = (&self.node.raft, &context.config);
        if raft.has_pending_conf() || raft.lead_transferee.is_some() || !raft.commit_to_current_term() {
            return;
        }
        // Copies filled from a backup would not know it for one, so its kernel must record that first.
        if self.is_backup(context) {
            return;
        }
        let reachable = |copy| self.links.get(&copy).is_some_and(|link| link.is_reachable(context.tick));
        // A new leader may not have had time to hear from a copy that is alive.
        let reachable = |copy| reachable(copy) || context.tick < KEEP_LOG_TICKS / 4;
        let current = &self.history.current;
        let begins_guard = current.guard.is_none() && current.repeat;
        let ready = |copy| self.is_within(LAG_TICKS, context, copy);
        let change = current.next(config.this, &config.wanted, reachable, ready);
        let change = change.and_then(|next| self.outlasting_tokens(context, next));
        let change = change.or_else(|| self.allowing_tokens_again(context));
        let only_guard = || begins_guard.then(|| Members { repeat: false, ..current.clone() });
        let format = self.due_format(context);
        let only_format = || (format > self.history.format()).then(|| current.clone());
        if let Some(next) =
            change.or_else(only_guard).or_else(only_format).or_else(|| self.voting_out(context))
        {
            let last = raft.raft_log.last_index();
            let since = current.guard.map(|guard| guard.since).or(begins_guard.then_some(last + 1));
            let next =
                Members { guard: since.map(|since| Guard { since, digest: self.digest() }), format, ..next };
            // Raft checks only that there is a change. `apply` works out the real one from the members.
            let change = ConfChange {
                change_type: ConfChangeType::AddNode,
                node_id: config.this,
                ..Default::default()
            };
            self.node.propose_conf_change(encode(&next).into(), change).expect("this copy leads");
        }
    }
}
