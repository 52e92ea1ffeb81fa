//! One copy while its store is open: Raft, and the order between its disk and its messages.
//!
//! A term or vote is on disk before any message that follows it. A leader's entries go out while it syncs them. Every
//! other message waits for the entries before it to be synced, except a heartbeat's answer, which vouches for none,
//! so that a slow disk causes no election.

mod calm;
mod choosing;
mod deferring;
mod electing;
mod fetching;
mod flow;
mod forbearing;
mod formats;
mod freshness;
mod handing_over;
mod health;
mod hearing;
mod idling;
mod leading;
mod lending;
mod lineage;
mod notices;
mod pulsing;
mod racing;
mod reporting;
mod reserve;
mod screening;
mod sparing;
mod standing_by;
mod stop_tokens;
mod trying;
mod voting_out;

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use raft::{
    RaftState, RawNode, StateRole,
    eraftpb::{HardState, Message, MessageType},
};
use serde::{Deserialize, Serialize};
use vatkeep_store::{Error, Kind, Position, Result, Store, Throttle};

use self::freshness::Freshness;
pub(crate) use self::{lineage::Held, reserve::Leeway};
use crate::{
    arrival::Receiving,
    core::{BEATS_PER_TICK, Context, Rest},
    encode,
    forks::Followed,
    internals::Internals,
    leaving::Leaving,
    link::{Hearsay, Link},
    measures::{Commits, Jitter},
    members::{History, PAIR, Pairing},
    message::{Body, Envelope, Lineage, Pledge, RaftMessage, Report},
    raft_log::{RaftLog, from_raft},
    rejoin::{Phase, Rejoin},
    service::Restraint,
    tickets::Tickets,
    transfer::Sending,
};

const HEARTBEAT_TICKS: usize = 2;
/// For up to this long after a heartbeat a follower ignores candidates, and a leader that hears no one steps down.
const LEASE_TICKS: usize = 11;
/// Under steady traffic a report goes at each tick, since reports time the links.
const REPORT_TICKS: u64 = 10;
/// Appends in flight to one copy. Past this, later entries share messages.
const WINDOW_MESSAGES: usize = 32;

#[derive(Clone, Copy, PartialEq, Default, Serialize, Deserialize)]
struct Ballot {
    lineage: Option<Lineage>,
    term: u64,
    vote: u64,
    /// It only keeps its place in the format.
    unused: u8,
    followed: Followed,
    stop: Stop,
    /// The last entry that [settled](Pairing::Settled) a pair. The log does not show that its last change is committed.
    paired_at: Position,
    /// See [`crate::Core::stop_token`].
    stop_token: Option<u64>,
}

/// Whether the last process to use this store stopped cleanly. One that was forced to join may never have met the keeper
/// of its predecessor's pledge, so a kept pledge counts only for the store that it was made on, unused since.
#[derive(Clone, Copy, PartialEq, Default, Serialize, Deserialize)]
enum Stop {
    /// By 0.6.
    #[default]
    Unnoted,
    None,
    Pledged(Pledge),
}

pub(crate) struct Running {
    node: RawNode<RaftLog>,
    saved: Ballot,
    /// For the next ballot.
    paired_at: Position,
    lineage: Option<Lineage>,
    history: History,
    session: u64,
    opened_at_tick: u64,
    links: BTreeMap<u64, Link>,
    rejoin: Rejoin,
    /// That of any pledge that a keeper has offered, even if this store does not bear it out.
    pledged_term: u64,
    /// What was known to be committed when a leader was first heard again. See `deferring`.
    asked_of_leader: Option<(u64, u64)>,
    watch: electing::Watch,
    jitter: Jitter,
    forbearance: forbearing::Forbearance,
    /// The real store is damaged, and this one is a stand-in.
    damaged: bool,
    may_erase: bool,
    /// Another copy has seen this session do what it does not remember.
    has_gone_back: bool,
    poll: screening::Poll,
    /// A leader's kernel has committed its boot, so a mark on this store means nothing more.
    vouched_for: bool,
    /// It has begun a lineage on an empty store.
    has_founded: bool,
    /// Counts the times that entries were handed to the store.
    mark: u64,
    unsynced: VecDeque<Unsynced>,
    tickets: Option<Tickets>,
    last_term_led: u64,
    told_leader: Option<u64>,
    /// The last that a leader was passed on as running, and its term.
    told_incarnation: Option<(u64, u64)>,
    sending: BTreeMap<u64, Sending>,
    laggards: BTreeMap<u64, leading::Laggard>,
    flows: BTreeMap<u64, flow::Flow>,
    transfers_begun: u64,
    receiving: Receiving,
    keep_from: u64,
    committed_at_last_tick: u64,
    commits: Commits,
    /// A round then ends so soon after this copy's own sync that overlapping the next would only make more rounds.
    has_near_follower: bool,
    health: health::Health,
    race: racing::Race,
    /// The last entries that were added in a row for a race.
    probes: Range<u64>,
    /// What is left of one that this copy holds. See `trying`.
    trial_ticks: u64,
    /// Those that trials have added since the kernel last wrote.
    trial_entries: u64,
    traffic: pulsing::Traffic,
    idling: idling::Idling,
    calm: calm::Calm,
    /// The message of this step has said that its answer may wait.
    may_wait: bool,
    restraint: Restraint,
    /// The operator took the lead from this copy then, so it is not preferred until it has led again.
    yielded_in_term: Option<u64>,
    request: Option<handing_over::Request>,
    sparing: sparing::Sparing,
    standing_by: standing_by::StandingBy,
    throttle: Throttle,
    /// An entry whose commit is being timed for that, and when it was proposed.
    timed: Option<(u64, u64)>,
    freshness: Freshness,
    lapse: Option<stop_tokens::Lapse>,
}

/// One of Raft's batches, which waits for a sync.
struct Unsynced {
    mark: u64,
    ready_number: u64,
    /// Each is sealed at once, so that it goes to the session that it was meant for.
    messages: Vec<Envelope>,
    /// It asks for no sync of its own. See `reserve`.
    may_wait: bool,
}

fn new_node(store: Store, ballot: Ballot, history: &History, context: &Context) -> RawNode<RaftLog> {
    let committed = history.since.index;
    let config = raft::Config {
        id: context.config.this,
        applied: committed,
        heartbeat_tick: HEARTBEAT_TICKS,
        // Only a leader is ticked. `electing` times the rest, so the crate's own randomness decides nothing.
        election_tick: LEASE_TICKS,
        max_size_per_msg: context.config.message_bytes as u64,
        max_inflight_msgs: WINDOW_MESSAGES,
        check_quorum: true,
        pre_vote: true,
        skip_bcast_commit: true,
        ..Default::default()
    };
    let hard_state =
        HardState { term: ballot.term, vote: ballot.vote, commit: committed, ..Default::default() };
    let initial = RaftState::new(hard_state, history.current.conf_state());
    let log = RaftLog::new(store, initial);
    RawNode::new(&config, log, &slog::Logger::root(slog::Discard, slog::o!()))
        .expect("the settings are valid")
}

impl Running {
    pub fn new(store: Store, damaged: bool, context: &mut Context) -> Result<Self> {
        let saved = match &store.ballot()[..] {
            [] => Ballot::default(),
            // Earlier releases wrote fewer fields.
            bytes => postcard::from_bytes(&[bytes, &[0; 7]].concat())
                .map_err(|_| Error::Damaged("its ballot is malformed".into()))?,
        };
        context.config.trusted &=
            !store.is_empty() && context.held.is_none_or(|held| held.is_in(&store, saved));
        context.has_stayed_up &= context.config.trusted;
        let lineage = (!store.is_empty()).then(|| saved.lineage.unwrap_or_else(|| lineage::draw(context)));
        let history = History::read(&store, lineage.map(|lineage| lineage.founder), saved.paired_at)?;
        // An earlier program may have stored the entry that raised it.
        store.raise_format(history.format())?;
        let ballot = Ballot { term: saved.term.max(store.last().term), ..saved };
        let freshness = Freshness::unknown(store.last().index, context.now_us);
        let receiving = Receiving::recall(&store)?;
        let mut running = Self {
            node: new_node(store, ballot, &history, context),
            saved,
            paired_at: saved.paired_at,
            lineage,
            history,
            session: context.rng.u64(1..),
            opened_at_tick: context.tick,
            links: BTreeMap::new(),
            rejoin: Rejoin::new(context.config.trusted),
            pledged_term: 0,
            asked_of_leader: None,
            watch: Default::default(),
            jitter: Jitter::default(),
            forbearance: Default::default(),
            damaged,
            may_erase: false,
            has_gone_back: false,
            poll: Default::default(),
            vouched_for: false,
            has_founded: false,
            mark: 0,
            unsynced: VecDeque::new(),
            tickets: None,
            last_term_led: 0,
            told_leader: None,
            told_incarnation: None,
            sending: BTreeMap::new(),
            laggards: BTreeMap::new(),
            flows: BTreeMap::new(),
            transfers_begun: 0,
            receiving,
            keep_from: u64::MAX,
            committed_at_last_tick: 0,
            commits: Commits::default(),
            has_near_follower: false,
            health: Default::default(),
            race: Default::default(),
            probes: 0..0,
            trial_ticks: 0,
            trial_entries: 0,
            traffic: Default::default(),
            idling: Default::default(),
            calm: Default::default(),
            may_wait: false,
            restraint: Restraint::default(),
            yielded_in_term: None,
            request: None,
            sparing: Default::default(),
            standing_by: Default::default(),
            throttle: Throttle::default(),
            timed: None,
            freshness,
            lapse: None,
        };
        if running.has_joined() {
            running.stand_soon(context);
        }
        Ok(running)
    }

    pub fn store(&self) -> &Store {
        &self.node.store().store
    }

    pub fn has_joined(&self) -> bool {
        self.rejoin.phase == Phase::Joined
    }

    /// A copy that has not joined does not know. A leader has confirmed nothing that it does not know to be committed.
    pub fn pledge(&self) -> Option<Pledge> {
        let (raft, log) = (&self.node.raft, &self.node.raft.raft_log);
        let is_confirmer = self.leads() && raft.commit_to_current_term();
        let last = self.position(if is_confirmer { log.committed } else { log.persisted });
        self.has_joined().then_some(Pledge { term: raft.term, last })
    }

    pub fn leave(mut self, context: &mut Context) -> Option<Leaving> {
        let pledge = self.pledge().filter(|_| !self.disk_has_hung())?;
        let stop_token = self.may_leave_token(context).then(|| context.rng.u64(..));
        self.store()
            .save_ballot(encode(&Ballot { stop: Stop::Pledged(pledge), stop_token, ..self.saved }))
            .ok()?;
        context.stop_token = stop_token;
        let is_intact = |link: &Link| link.report.as_ref().is_some_and(Report::is_intact);
        self.links.retain(|_, link| link.is_reachable(context.tick) && is_intact(link));
        Some(Leaving::new(pledge, self.lineage, self.links, context))
    }

    fn bears_out(&self, pledge: &Pledge) -> bool {
        let is_own = !self.store().is_empty() && !self.store().is_copied();
        is_own && [Stop::Unnoted, Stop::Pledged(*pledge)].contains(&self.saved.stop)
    }

    pub fn may_erase(&self) -> bool {
        self.may_erase
    }

    pub fn has_gone_back(&self) -> bool {
        self.has_gone_back
    }

    pub fn last_term_led(&self) -> Option<u64> {
        Some(self.last_term_led).filter(|&term| term > 0)
    }

    pub fn leads(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }

    fn position(&self, index: u64) -> Position {
        Position { index, term: self.store().term_at(index).unwrap_or(0) }
    }

    pub fn rest(&self, context: &Context) -> Rest {
        match self.has_joined() && self.is_watchful(context) {
            true if self.may_doze(context) => Rest::Dozing,
            false if self.leads() && self.health.may_soon_hang() => Rest::Alert,
            false if !self.is_pulsing() => Rest::Asleep,
            false if self.may_nap(context) => Rest::Napping(self.pulse_due_at_beat(context)),
            _ => Rest::Alert,
        }
    }

    /// This many beats have passed. The last may end a tick, and no other does.
    pub fn beat(&mut self, context: &mut Context, beats: u64) -> Result<()> {
        let is_tick = context.beat.is_multiple_of(BEATS_PER_TICK);
        let late_us = self.jitter.wake(context.now_us, beats, context.beat_us());
        self.forbearance.wake(late_us / context.beat_us(), self.leads());
        self.count_stalls(context, beats);
        self.learn_from_spell(context);
        self.check_health(context);
        if is_tick {
            self.tick(context)?;
        }
        self.choose_leader(context, is_tick);
        self.follow_request(context);
        self.allow_for_ballot(context);
        self.prepare_for_election(context);
        self.watch_leader(context);
        self.send_saved_at_beat(context, beats);
        self.pulse(context, is_tick);
        Ok(())
    }

    fn tick(&mut self, context: &mut Context) -> Result<()> {
        let is_idle = self.is_idle(context);
        let report_ticks = if is_idle { idling::REPORT_TICKS } else { REPORT_TICKS };
        let is_measuring = self.is_pulsing() || self.has_busy_leader() || self.is_on_trial();
        let is_due = is_measuring || context.tick.is_multiple_of(report_ticks);
        if self.are_all_calm() {
            self.report_among_followers(context);
        } else if is_due || !self.has_joined() || self.links.is_empty() {
            self.report_at_tick(context);
        }
        if context.tick.is_multiple_of(REPORT_TICKS) {
            self.redial_the_silent(context);
        }
        let links = &self.links;
        self.rejoin
            .tick(|copy, ticks| links.get(&copy).is_some_and(|link| link.heard_within(ticks, context.tick)));
        if self.rejoin.phase == Phase::Listening {
            return self.try_to_finish_listening(context);
        }
        self.note_commits(context);
        self.age_entries();
        self.measure_traffic();
        self.fade_suspicion(context);
        self.health.fade(context.tick);
        let (store, term) = (self.store().clone(), self.node.raft.term);
        self.receiving.tick(&store, term);
        context.refusal.review(context.tick, || store.free_disk_bytes());
        if self.leads() {
            let longer_lease = self.longer_lease_beats().max(self.first_lease_beats(context));
            let is_excused = |&(&copy, link): &(&u64, &Link)| {
                self.may_be_writing(context, copy)
                    || longer_lease
                        .is_some_and(|beats| link.heard_within(beats / BEATS_PER_TICK, context.tick))
            };
            let excused = Vec::from_iter(self.links.iter().filter(is_excused).map(|(&copy, _)| copy));
            excused.into_iter().for_each(|copy| self.node.count_as_active(copy));
            if !is_idle && !self.is_at_ease() {
                self.node.tick();
            } else if !self.is_pulsing() && context.tick.is_multiple_of(self.heartbeat_ticks(context)) {
                self.node.ping();
            }
            // Raft's own check can take twice as long, and followers that still hear this copy wait for it.
            if self.leads()
                && self.unheard_beats(context) >= longer_lease.unwrap_or(LEASE_TICKS as u64 * BEATS_PER_TICK)
            {
                self.node.step_down();
            }
            if self.leads() { self.tick_as_leader(context) } else { self.report_to_all(context) }
        }
        self.look_for_doubts(context);
        Ok(())
    }

    /// Does all that Raft has asked for, and tells the owner what has changed.
    pub fn flush(&mut self, context: &mut Context) -> Result<()> {
        let may_wait = std::mem::take(&mut self.may_wait);
        if self.rejoin.phase == Phase::Listening {
            return Ok(());
        }
        (context.pledge, context.config.stop_token) = (None, None);
        // Saving the new term may hang, so the owner hears first that its kernel must stop. The next step goes on.
        if self.tickets.as_ref().is_some_and(|tickets| tickets.term != self.node.raft.term) {
            self.follow_role(context);
            return Ok(());
        }
        self.review_calm(context);
        self.stand_if_due(context);
        self.save_ballot(context)?;
        while self.node.has_ready() {
            self.handle_ready(context, may_wait && self.is_at_ease())?;
        }
        if self.paired_at != self.saved.paired_at {
            self.save_ballot(context)?;
        }
        self.disown_earlier_programs(context);
        self.send_saved_if_due(context);
        self.call_up_reserve(context);
        if let Some(error) = self.node.store().failure.take() {
            return Err(error);
        }
        let may_join = !self.has_joined() && !self.awaits_filling() && !self.is_half_filled();
        if may_join && self.rejoin.note_durable(self.position(self.node.raft.raft_log.persisted)) {
            context.note(format!("rejoined at entry {}", self.store().last().index));
            if self.node.raft.leader_id == raft::INVALID_ID {
                self.stand_soon(context);
            }
            self.report_to_all(context);
        }
        self.note_stirring(context);
        self.clear_mark_if_due(context)?;
        self.follow_role(context);
        self.report_alongside(context);
        Ok(())
    }

    fn ballot(&self) -> Ballot {
        let raft = &self.node.raft;
        let mut followed = self.saved.followed;
        if self.history.guarded_since().is_some() && ![raft::INVALID_ID, raft.id].contains(&raft.leader_id) {
            followed = followed.with(raft.term, || self.store().last().term);
        }
        Ballot {
            lineage: self.lineage,
            term: raft.term,
            vote: raft.vote,
            followed,
            stop: Stop::None,
            stop_token: None,
            paired_at: self.paired_at,
            ..self.saved
        }
    }

    fn save_ballot(&mut self, context: &Context) -> Result<()> {
        let ballot = self.ballot();
        if ballot != self.saved {
            self.store().save_ballot(encode(&ballot))?;
            self.saved = ballot;
            self.watch.saved_at_us = Some(context.now_us);
        }
        Ok(())
    }

    fn handle_ready(&mut self, context: &mut Context, may_wait: bool) -> Result<()> {
        let mut ready = self.node.ready();
        for entry in ready.entries() {
            let entry = from_raft(entry);
            if entry.kind == Kind::Members && self.leads() {
                self.carry_pledges_to(entry.position);
            }
            self.history.note(&entry)?;
            if entry.kind == Kind::Members {
                self.store().raise_format(self.history.format())?;
            }
            let is_own = self.leads() && entry.position.term == self.node.raft.term;
            if entry.position.term < self.node.raft.term {
                self.freshness.forget_marks();
            }
            self.freshness.note(&entry, is_own, context.now_us);
            self.standing_by.bytes += entry.data.len() as u64;
            self.store().append(entry);
        }
        let has_entries = !ready.entries().is_empty();
        if has_entries {
            self.mark += 1;
            self.receiving.give_up(&self.node.store().store);
            context.refusal = Default::default();
        }
        if let Some(tickets) = &mut self.tickets {
            for state in ready.read_states() {
                let (tenure, ticket) = postcard::from_bytes(&state.request_ctx).expect("`barrier` wrote it");
                tickets.confirm(tenure, ticket);
            }
        }
        let (early, late) = (ready.take_messages(), ready.take_persisted_messages());
        let committed = ready.committed_entries().last().map(|entry| entry.index);
        let mut batch =
            Unsynced { mark: self.mark, ready_number: ready.number(), messages: Vec::new(), may_wait };
        self.node.advance_append_async(ready);

        for (message, late) in
            early.into_iter().map(|it| (it, false)).chain(late.into_iter().map(|it| (it, true)))
        {
            let is_plain_heartbeat =
                message.msg_type == MessageType::MsgHeartbeat && message.context.is_empty();
            let fills_gap = is_plain_heartbeat && self.is_at_ease();
            let Some(message) = (if fills_gap { self.fill_gap(context, message) } else { Some(message) })
            else {
                continue;
            };
            let waits = match message.msg_type {
                MessageType::MsgSnapshot => {
                    self.begin_transfer(context, message.to);
                    continue;
                }
                MessageType::MsgHeartbeatResponse if may_wait => continue,
                MessageType::MsgHeartbeatResponse => false,
                // The heir has the whole log now, so this report dates its last record.
                MessageType::MsgTimeoutNow => {
                    self.report_to(context, message.to);
                    late
                }
                // Or it could commit that change in place of a voter that stays, and be unable to lead or to fill that one.
                MessageType::MsgAppend if self.history.is_being_voted_out(message.to) => continue,
                MessageType::MsgAppend if !self.note_append(context, &message) => continue,
                // A copy that cannot lead must not be the one with the most recent log after a crash or a power cut.
                MessageType::MsgAppend => late || self.history.current.learners.contains(&message.to),
                _ => late,
            };
            let Some(message) = (if waits { Some(message) } else { self.save_up(context, message) }) else {
                continue;
            };
            if waits {
                batch.messages.push(self.seal_raft(context, message))
            } else {
                self.send_raft(context, message)
            }
        }
        let is_clean = !has_entries && self.unsynced.is_empty();
        self.unsynced.push_back(batch);
        if is_clean {
            self.synced(context, self.mark);
        }
        if let Some(committed) = committed {
            self.apply(context, committed);
        }
        Ok(())
    }

    /// A leader's own change of members leaves it one, so no later process of another copy can have joined without it.
    /// One of four can have.
    fn carry_pledges_to(&mut self, change: Position) {
        if self.history.has_four_voters() {
            return;
        }
        let last_change = self.history.possible().0;
        let kept =
            self.links.values_mut().flat_map(|link| link.parting.iter_mut().chain(&mut link.kept_pledge));
        kept.filter(|(_, at)| *at == last_change).for_each(|(_, at)| *at = change);
    }

    /// Entries up to `committed` are durable here and on a majority.
    fn apply(&mut self, context: &mut Context, committed: u64) {
        while let Some(before) = self.history.apply_next(committed) {
            if let Some(change) = before.change_to(&self.history.current) {
                self.node.apply_conf_change(&change).expect("each change is one step");
                let now = &self.history.current;
                context.note(match before.voters.intersection(&now.learners).next() {
                    Some(copy) => {
                        format!("copy {copy} has long been silent, and is voted out until it has caught up")
                    }
                    None => format!("copies {:?} vote, and {:?} are being filled", now.voters, now.learners),
                });
            }
            if self.history.pairing() == Pairing::Settled && self.history.current.all().count() > PAIR {
                self.paired_at = self.history.since;
            }
        }
        self.node.advance_apply_to(committed);
        self.store().commit(committed);
        if let Some((_, began_us)) = self.timed.take_if(|(index, _)| *index <= committed) {
            self.throttle.note(
                context.now_us.saturating_sub(began_us),
                context.now_us,
                !self.sending.is_empty(),
            );
        }
        // An earlier leader may have proposed this copy's removal. Raft would let it lead on, unable to propose.
        if self.leads() && !self.history.current.voters.contains(&context.config.this) {
            self.node.step_down();
        }
        if self.leads() && !self.history.current.repeat {
            self.change_members(context);
        }
    }

    pub fn wants_sync(&self) -> bool {
        self.unsynced.iter().any(|batch| !batch.may_wait)
    }

    /// Only the first voter ever does, since no change leaves fewer than two.
    pub fn may_confirm_alone(&self, context: &Context) -> bool {
        let voters = &self.history.current.voters;
        voters.len() == 1 && voters.contains(&context.config.this)
    }

    pub fn sync_mark(&self) -> u64 {
        self.mark
    }

    pub fn synced(&mut self, context: &mut Context, mark: u64) {
        let (mut ready_number, mut envelopes) = (None, Vec::<Envelope>::new());
        while let Some(batch) = self.unsynced.pop_front_if(|batch| batch.mark <= mark) {
            ready_number = Some(batch.ready_number);
            for envelope in batch.messages {
                envelopes.pop_if(|earlier| envelope.supersedes(earlier));
                envelopes.push(envelope);
            }
        }
        for mut envelope in envelopes {
            self.links[&envelope.to].freshen(&mut envelope);
            context.post(&envelope);
        }
        if let Some(number) = ready_number {
            self.node.on_persist_ready(number);
            self.health.synced();
        }
    }

    /// Starts Raft again from the store, with the same term and vote.
    fn reload(&mut self, context: &mut Context) -> Result<()> {
        let (store, ballot) = (self.store().clone(), self.ballot());
        self.history = History::read(&store, self.lineage.map(|lineage| lineage.founder), self.paired_at)?;
        self.freshness.forget_log(store.last().index, context.now_us);
        self.node = new_node(store, ballot, &self.history, context);
        self.unsynced.clear();
        self.health.synced();
        Ok(())
    }

    fn seal_raft(&mut self, context: &Context, message: Message) -> Envelope {
        let to = message.to;
        let is_leaders = matches!(message.msg_type, MessageType::MsgAppend | MessageType::MsgHeartbeat);
        let may_wait =
            is_leaders && self.grant_leeway(context, to, message.context.is_empty(), &message.entries);
        if is_leaders && !may_wait {
            self.links
                .entry(to)
                .and_modify(|link| _ = link.unanswered_since_tick.get_or_insert(context.tick));
        }
        let proof = self.prove(&message);
        Envelope { may_wait, ..self.envelope(context, to, Body::Raft(RaftMessage::new(message, proof))) }
    }

    fn send_raft(&mut self, context: &mut Context, message: Message) {
        let envelope = self.seal_raft(context, message);
        context.post(&envelope);
    }

    fn envelope(&mut self, context: &Context, to: u64, body: Body) -> Envelope {
        let link = self.links.entry(to).or_insert_with(|| Link::new(self.session));
        let (envelope, said) = (link.envelope(&context.config, to, self.lineage, body), link.said);
        let third = self.followers().find(|(copy, _)| **copy != to).filter(|_| self.has_three_voters());
        let hearsay = third.map(|(&third, link)| Hearsay {
            third,
            senders: link.ours,
            thirds: link.theirs,
            receivers: if said.0 == third { said.1 } else { Default::default() },
        });
        Envelope { hearsay, ..envelope }
    }

    fn send(&mut self, context: &mut Context, to: u64, body: Body) {
        let envelope = self.envelope(context, to, body);
        context.post(&envelope);
    }
}
