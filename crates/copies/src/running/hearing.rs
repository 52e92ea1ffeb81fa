//! Messages from the other copies. Raft sees only those that `link` finds current and `rejoin` allows.

use raft::{StateRole, eraftpb::MessageType};
use vatkeep_store::{Position, Result};

use super::{LEASE_TICKS, Running};
use crate::{
    Output,
    core::Context,
    internals::Internals,
    link::{Hearsay, Link, Verdict},
    members::Members,
    message::{
        Body, Content, Envelope, Lineage, Origin, Piece, RaftMessage, Report, Standing, VERSION, Vitals,
    },
    rejoin::{Own, Phase},
};

impl Running {
    pub fn receive(&mut self, context: &mut Context, bytes: &[u8]) -> Result<()> {
        let Some(envelope) = Envelope::decode(bytes) else { return Ok(()) };
        let (from, this) = (envelope.from, context.config.this);
        if envelope.version != VERSION || envelope.to != this || from == this || from == raft::INVALID_ID {
            return Ok(());
        }
        if envelope.hearsay.is_some_and(|hearsay| self.is_exposed_by(hearsay)) {
            self.has_gone_back = true;
            return Ok(());
        }
        let is_refused = envelope.format < self.store().format();
        let link = self.links.entry(from).or_insert_with(|| Link::new(self.session));
        if is_refused {
            (link.refused_at_tick, link.stirred_at_tick) = (Some(context.tick), context.tick);
            return Ok(());
        }
        self.has_gone_back |= link.is_from_lost_future(&envelope);
        let verdict = link.admit(&envelope, context.beat);
        if verdict == Verdict::Stale {
            let knock =
                Envelope { echo: link.echo_for(&envelope), ..self.envelope(context, from, Body::Knock) };
            context.post(&knock);
            return Ok(());
        }
        link.foreign = envelope.lineage.zip(self.lineage).is_some_and(|(theirs, ours)| theirs != ours);
        if let Some(Hearsay { third, senders, thirds, .. }) = envelope.hearsay {
            link.note_said(third, senders);
            self.links.entry(third).and_modify(|link| link.note_said(from, thirds));
        }
        if matches!(envelope.body, Body::Raft(_) | Body::Pulse(_)) && !envelope.may_wait {
            self.hurry();
        }
        // A knock shows that what we last sent was dropped, and that may have been our report.
        if verdict == Verdict::NewSession || matches!(envelope.body, Body::Knock) {
            if verdict == Verdict::NewSession {
                self.forget_progress(from);
                let others = self.links.iter_mut().filter(|(copy, _)| **copy != from);
                others.for_each(|(_, link)| link.committed = (0, 0));
                self.suspect(context, from);
            }
            self.report_to(context, from);
        }
        self.note_alive(context, from);
        match envelope.body {
            Body::Report(report) => self.hear_report(context, from, *report, envelope.lineage),
            Body::Notice { number, bytes } => {
                self.hear_notice(context, from, number, bytes);
                Ok(())
            }
            _ if self.rejoin.phase == Phase::Listening || envelope.lineage != self.lineage => Ok(()),
            Body::Knock | Body::Echo => Ok(()),
            Body::Piece(_) | Body::Asking(_) if context.awaits_room() => Ok(()),
            Body::Pulse(pulse) => {
                self.may_wait = envelope.may_wait;
                self.hear_pulse(context, from, pulse);
                Ok(())
            }
            Body::Errand(bytes) => {
                if from == self.node.raft.leader_id {
                    context.outputs.push_back(Output::Errand(bytes));
                }
                Ok(())
            }
            Body::Loan(loan) => {
                self.borrow(context, loan);
                Ok(())
            }
            Body::Leaving => {
                self.suspect(context, from);
                Ok(())
            }
            Body::Parting(pledge) => {
                let parting = (pledge, self.history.possible().0);
                self.links.entry(from).and_modify(|link| _ = link.parting.get_or_insert(parting));
                self.suspect(context, from);
                Ok(())
            }
            Body::Raft(message) => {
                // A proof is set beside the store, and a step that deposes this copy leaves that behind Raft's log.
                if message.proof.is_some() && self.node.has_ready() {
                    self.flush(context)?;
                }
                self.may_wait = envelope.may_wait;
                self.hear_raft(context, from, message);
                Ok(())
            }
            Body::Piece(piece) => self.hear_piece(context, from, &piece).inspect_err(|error| {
                if error.is_disk_full() {
                    context.refusal.begin_pause(context.tick, self.store().free_disk_bytes());
                }
            }),
            Body::PieceTaken { transfer, next } => {
                self.hear_piece_taken(context, from, transfer, next);
                Ok(())
            }
            Body::Asking(question) => {
                let ((transfer, next), is_open) = (
                    self.receiving.progress(),
                    self.is_following_in(question.transfer.0) && self.receiving.wants(question.transfer),
                );
                self.send(context, from, Body::PieceTaken { transfer, next });
                self.send(context, from, Body::Answer { question, is_open });
                Ok(())
            }
            Body::Answer { question, is_open } => {
                self.hear_answer(context, from, question, is_open);
                Ok(())
            }
        }
    }

    /// Whether this copy is said to have given the third a stamp that it has yet to give.
    fn is_exposed_by(&self, hearsay: Hearsay) -> bool {
        self.links.get(&hearsay.third).is_some_and(|link| hearsay.receivers.is_later_than(link.ours))
    }

    fn hear_raft(&mut self, context: &mut Context, from: u64, message: RaftMessage) {
        let proof = message.proof;
        let Some(mut message) = message.open(from, context.config.this) else { return };
        // Without its entries it still says what is committed, and so may be checkpointed.
        if let Some(bytes) = context.awaited_bytes.as_mut().filter(|_| !message.entries.is_empty()) {
            *bytes = message.take_entries().iter().map(|entry| entry.data.len() as u64).sum();
        }
        if message.msg_type == MessageType::MsgAppend {
            self.links.entry(from).and_modify(|link| link.committed_index = message.commit);
        }
        let is_append = message.msg_type == MessageType::MsgAppend;
        let defers = self.defers(context, &message, proof);
        if !is_append && !self.screen(context, &mut message, proof) {
            return;
        }
        let allowed = match message.msg_type {
            _ if defers => false,
            // Saving a new term would hang the whole copy, which could then not even say what is wrong.
            _ if self.disk_has_hung() && message.term > self.node.raft.term => {
                if !matches!(message.msg_type, MessageType::MsgRequestPreVote) {
                    self.node.step_down();
                }
                false
            }
            MessageType::MsgRequestPreVote if self.outranks(context, &message) => false,
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote => {
                self.rejoin.may_vote_for(Position { index: message.index, term: message.log_term })
            }
            MessageType::MsgTimeoutNow => self.has_joined(),
            // They would only pile up in memory. The leader sends them again.
            MessageType::MsgAppend => {
                self.hear_from_leader(context, from, message.term) && !self.disk_has_hung()
            }
            MessageType::MsgHeartbeat => self.hear_from_leader(context, from, message.term),
            MessageType::MsgAppendResponse | MessageType::MsgHeartbeatResponse => {
                self.note_answer(context, &message);
                true
            }
            _ => true,
        };
        // Screening an append may change the log, so that comes last.
        if allowed && (!is_append || self.screen(context, &mut message, proof)) {
            // The only error is an answer from a copy that is no longer a member.
            let _ = self.node.step(message);
        }
    }

    fn hear_report(
        &mut self,
        context: &mut Context,
        from: u64,
        mut report: Report,
        lineage: Option<Lineage>,
    ) -> Result<()> {
        self.pledged_term = report.vitals.kept_pledge.map_or(0, |it| it.term).max(self.pledged_term);
        // One of a pair rejoins without meeting a learner, whose pledge may therefore be stale.
        report
            .vitals
            .kept_pledge
            .take_if(|pledge| !self.bears_out(pledge) || self.history.is_outside_pair(from));
        let holds = lineage.filter(|_| report.last.index > 0);
        if holds.is_some() && self.lineage.is_none_or(|ours| holds == Some(ours)) && self.awaits_filling() {
            self.heed_format(report.stored_format.min(context.config.format))?;
        }
        // A store of another history says nothing of this one's, so that copy might as well be dead.
        if holds.zip(self.lineage).is_none_or(|(theirs, ours)| theirs == ours) {
            self.rejoin.hear(from, &report, holds);
            if self.rejoin.phase == Phase::Listening {
                // The keeper gives it to one session, and the store may have to be opened again.
                context.pledge = context.pledge.or(report.vitals.kept_pledge);
            }
        }
        if from == self.node.raft.leader_id && lineage == self.lineage {
            self.store().keep_log_from(report.keep_from);
        }
        self.hear_clocks(context, from, &report);
        self.note_lapse(context, report.lapse);
        if lineage == self.lineage {
            self.date_by(context, &report);
            self.screen_report(&report);
            self.lend(context, from, &report)?;
        }
        if self.lineage.is_none_or(|ours| lineage == Some(ours)) {
            self.hear_of_boot(context, &report);
        }
        // It waits to hear of a store that it can be filled from.
        if lineage.is_none() && self.has_joined() {
            self.report_to(context, from);
        }
        self.hear_vitals(context, from, report.term, &report.vitals);
        let doubted = self.doubts_history(context);
        let link = self.links.get_mut(&from).expect("it was just admitted");
        if holds.is_some() && holds == self.lineage {
            link.note_log(&report);
        }
        (link.holds, link.is_original, link.is_empty) = (holds, report.original, report.last.index == 0);
        link.expects_pulses = report.expects_pulses;
        link.filled_from = report.arrival.as_ref().map(|it| it.oldest.position.index);
        (link.committed_index, link.report) = (report.committed.index, Some(report));
        context.has_stayed_up |= link.has_stayed_up() && self.rejoin.phase == Phase::Joined;
        // It lends more at each report, and reports at each tick until it has joined.
        let is_rejoining = link.report.as_ref().is_some_and(|report| !report.has_joined());
        if doubted && !self.doubts_history(context) {
            // Or the next leader would start as on a backup, by this copy's last word.
            self.report_to_all(context);
        } else if is_rejoining
            && self.has_joined()
            && self.is_leaderless()
            && self.awaited_holder(context) == Some(from)
        {
            self.report_to(context, from);
        }
        self.tell_of_space(context);
        self.review_lineage(context)?;
        self.try_to_finish_listening(context)
    }

    fn hear_of_boot(&mut self, context: &mut Context, report: &Report) {
        let Standing { has_booted, incarnation, .. } = report.standing;
        self.vouched_for |= has_booted && report.term >= self.node.raft.term;
        if let Some(incarnation) = incarnation
            && self.told_incarnation.replace((incarnation, report.term)) != self.told_incarnation
        {
            context.outputs.push_back(Output::Incarnation(incarnation));
        }
        context.is_incarnation_settled |= incarnation.is_some();
    }

    fn hear_vitals(&mut self, context: &mut Context, from: u64, term: u64, vitals: &Vitals) {
        let link = self.links.get_mut(&from).expect("it was just admitted");
        let before = link.clocks_us.replace((vitals.clock_us, context.now_us));
        if let Some(round_trip_us) = vitals.echo_us.map(|echo_us| context.now_us.saturating_sub(echo_us)) {
            // A report that sat out a pause or a cut says nothing of the link's speed.
            if round_trip_us < LEASE_TICKS as u64 * context.config.tick_us {
                link.round_trips.add(round_trip_us);
            }
            if before.is_some_and(|(sent_us, _)| vitals.clock_us < sent_us + 2 * context.config.tick_us) {
                link.delays.add(round_trip_us, context.tick);
            }
        }
        if vitals.notice_taken < context.notice.0 {
            self.send_notice(context, from);
        }
        if !vitals.leads && (from, term) == (self.node.raft.leader_id, self.node.raft.term) {
            self.give_up_leader(context);
        }
    }

    /// What this copy knows of itself, for `rejoin`.
    pub(super) fn own<'a>(&self, context: &'a Context) -> Own<'a> {
        let (config, members) = (&context.config, self.history.possible());
        Own {
            config,
            members,
            last: self.store().last(),
            pledge: context.pledge,
            has_four_voters: self.history.has_four_voters(),
            pairing: self.history.pairing(),
            is_as_left: self.is_as_left(context),
            voters: self.history.possible_voters(),
        }
    }

    pub(super) fn try_to_finish_listening(&mut self, context: &mut Context) -> Result<()> {
        if self.rejoin.phase != Phase::Listening {
            return Ok(());
        }
        let own = self.own(context);
        if self.damaged {
            self.may_erase = self.rejoin.may_erase(&own);
            return Ok(());
        }
        let Some(findings) = self.rejoin.findings(&own) else { return Ok(()) };
        let lineage = self.lineage.or(findings.lineages.first().copied());
        let is_agreed = findings.lineages.iter().all(|&other| Some(other) == lineage);
        if !is_agreed || (lineage.is_none() && !self.is_founder(context)) {
            return Ok(());
        }
        if self.lineage.is_none() {
            self.take_lineage(context, lineage)?;
        }
        let deposes = self.store().is_copied() && findings.has_doubtful_partner;
        self.vouched_for &= !deposes;
        self.node
            .abstain_in(self.node.raft.term.max(findings.term).max(self.pledged_term) + u64::from(deposes));
        self.rejoin.catch_up(findings.floor, self.lineage);
        if self.doubts_history(context) || self.receiving.arrival().is_some() {
            // Whoever it votes for, or is filled by, must know.
            self.report_to_all(context);
        }
        Ok(())
    }

    pub fn join_without_the_others(&mut self, context: &mut Context) -> Result<()> {
        if !self.has_joined() {
            context.note("going on without the copies that do not answer, as the operator asked".into());
            let (links, tick) = (&self.links, context.tick);
            self.rejoin
                .take_what_there_is(|copy| links.get(&copy).is_some_and(|link| link.is_reachable(tick)));
        }
        self.try_to_finish_listening(context)
    }

    fn is_following_in(&self, term: u64) -> bool {
        term == self.node.raft.term && self.node.raft.state == StateRole::Follower
    }

    fn hear_piece(&mut self, context: &mut Context, from: u64, piece: &Piece) -> Result<()> {
        self.hear_from_leader(context, from, piece.transfer.0);
        let (store, raft) = (self.store().clone(), &self.node.raft);
        if !self.is_following_in(piece.transfer.0) {
            return Ok(());
        }
        if let Content::Start { origin: Origin { members, .. }, .. } | Content::End { members, .. } =
            &piece.content
            && !members.is_empty()
        {
            store.raise_format(Members::decode(members)?.format)?;
        }
        let is_taken = self.receiving.take(&store, piece, self.lineage, context)?;
        if is_taken && let Content::End { position, members, digest } = piece.content.clone() {
            let (Origin { position, digest, members }, whole_from) =
                self.receiving.end(Origin { position, digest, members });
            // If the log already reaches that far, the entries after it may have been acknowledged, and must stay.
            let is_guarded = !members.is_empty() && Members::decode(&members)?.guard.is_some();
            let is_rival = is_guarded && store.digest_at(position.index) != Some(digest);
            if position.index <= raft.raft_log.committed
                || (store.term_at(position.index) == Some(position.term) && !is_rival)
            {
                store.cancel_install();
            } else {
                store.finish_mixed_install(position, digest, members, whole_from)?;
                self.reload(context)?;
                context.checkpoints_received += 1;
                context.refusal = Default::default();
                context.note(format!("received a checkpoint of the log up to entry {}", position.index));
            }
        }
        // The sender goes by the last report, to begin again or to keep its log.
        if !self.receiving.is_open() && (is_taken || piece.number == 0) {
            self.report_to(context, from);
        }
        let (transfer, next) = self.receiving.progress();
        self.send(context, from, Body::PieceTaken { transfer, next });
        Ok(())
    }
}
