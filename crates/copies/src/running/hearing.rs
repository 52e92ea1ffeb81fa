//! Messages from the other copies. Raft sees only those that `link` finds current and `rejoin` allows.

use raft::{StateRole, eraftpb::MessageType};
use vatkeep_store::{Position, Result};

use super::{Running, own_lineage};
use crate::{
    Output,
    core::Context,
    link::{Link, Verdict},
    message::{Body, Content, Envelope, Lineage, Piece, RaftMessage, Report, VERSION},
    rejoin::Phase,
};

impl Running {
    pub fn receive(&mut self, context: &mut Context, bytes: &[u8]) -> Result<()> {
        let Some(envelope) = Envelope::decode(bytes) else { return Ok(()) };
        let (from, this) = (envelope.from, context.config.this);
        if envelope.version != VERSION || envelope.to != this || from == this || from == raft::INVALID_ID {
            return Ok(());
        }
        let link = self.links.entry(from).or_insert_with(|| Link::new(self.session));
        let verdict = link.admit(&envelope, context.tick);
        if verdict == Verdict::Stale {
            let knock = Envelope { echo: envelope.stamp, ..self.envelope(context, from, Body::Knock) };
            context.outputs.push_back(Output::Send { to: from, bytes: knock.encode() });
            return Ok(());
        }
        link.foreign = envelope.lineage.zip(self.lineage).is_some_and(|(theirs, ours)| theirs != ours);
        // A knock shows that what we last sent was dropped, and that may have been our report.
        if verdict == Verdict::NewSession || matches!(envelope.body, Body::Knock) {
            if verdict == Verdict::NewSession {
                self.forget_progress(from);
                self.suspect(from);
            }
            self.report_to(context, from);
        }
        match envelope.body {
            Body::Report(report) => self.hear_report(context, from, report, envelope.lineage),
            Body::Notice { number, bytes } => {
                self.hear_notice(context, from, number, bytes);
                Ok(())
            }
            _ if self.rejoin.phase == Phase::Listening || envelope.lineage != self.lineage => Ok(()),
            Body::Knock => Ok(()),
            Body::Raft(message) => {
                self.hear_raft(from, this, message);
                Ok(())
            }
            Body::Piece(piece) => self.hear_piece(context, from, &piece),
            Body::PieceTaken { transfer, next } => {
                self.hear_piece_taken(from, transfer, next);
                Ok(())
            }
        }
    }

    fn hear_raft(&mut self, from: u64, this: u64, message: RaftMessage) {
        let Some(message) = message.open(from, this) else { return };
        let allowed = match message.msg_type {
            // Saving a new term would hang the whole copy, which could then not even say what is wrong.
            _ if self.disk_has_hung() && message.term > self.node.raft.term => false,
            MessageType::MsgRequestPreVote if self.outranks(&message) => false,
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote => {
                self.rejoin.may_vote_for(Position { index: message.index, term: message.log_term })
            }
            MessageType::MsgTimeoutNow => self.has_joined(),
            // They would only pile up in memory. The leader sends them again.
            MessageType::MsgAppend => !self.disk_has_hung(),
            _ => true,
        };
        if allowed {
            // The only error is an answer from a copy that is no longer a member.
            let _ = self.node.step(message);
        }
    }

    fn hear_report(
        &mut self,
        context: &mut Context,
        from: u64,
        report: Report,
        lineage: Option<Lineage>,
    ) -> Result<()> {
        self.rejoin.hear(from, &report, lineage);
        self.vouched_for |=
            self.rejoin.phase == Phase::Listening && report.original && lineage == self.lineage;
        if from == self.node.raft.leader_id {
            self.store().keep_log_from(report.keep_from);
        }
        if report.vitals.as_ref().is_some_and(|vitals| vitals.notice_taken < context.notice.0) {
            self.send_notice(context, from);
        }
        self.links.get_mut(&from).expect("it was just admitted").report = Some(report);
        self.try_to_finish_listening(context)
    }

    pub(super) fn try_to_finish_listening(&mut self, context: &mut Context) -> Result<()> {
        let config = &context.config;
        if self.rejoin.phase != Phase::Listening {
            return Ok(());
        }
        let Some(findings) = self.rejoin.findings(config.this, &config.wanted, self.history.possible())
        else {
            return Ok(());
        };
        if self.damaged {
            self.may_erase = findings.all_joined;
            return Ok(());
        }
        let founded = config.may_found.then(|| own_lineage(self.store(), context));
        let Some(lineage) = self.lineage.or(findings.lineages.first().copied()).or(founded) else {
            return Ok(());
        };
        if findings.lineages.iter().any(|&other| other != lineage) {
            return Ok(());
        }
        if self.lineage.replace(lineage).is_none() {
            self.reload(context)?;
        }
        let raft = &mut self.node.raft;
        raft.become_follower(raft.term.max(findings.term), raft::INVALID_ID);
        // Raft reads this as a vote already cast, so no candidate in this term gets one.
        raft.vote = raft.id;
        self.rejoin.phase = Phase::CatchingUp;
        Ok(())
    }

    pub fn join_without_the_others(&mut self, context: &mut Context) -> Result<()> {
        if !self.has_joined() || self.history.current.voters.len() == 1 {
            context.note("going on without the copies that do not answer, as the operator asked".into());
            let (links, tick) = (&self.links, context.tick);
            self.rejoin
                .take_what_there_is(|copy| links.get(&copy).is_some_and(|link| link.is_reachable(tick)));
        }
        self.try_to_finish_listening(context)
    }

    fn hear_piece(&mut self, context: &mut Context, from: u64, piece: &Piece) -> Result<()> {
        let (store, raft) = (self.store().clone(), &self.node.raft);
        if piece.transfer.0 != raft.term || raft.state != StateRole::Follower {
            return Ok(());
        }
        if self.receiving.take(&store, piece)?
            && let Content::End { position, members } = &piece.content
        {
            // If the log already reaches that far, the entries after it may have been acknowledged, and must stay.
            if position.index <= raft.raft_log.committed
                || store.term_at(position.index) == Some(position.term)
            {
                store.cancel_install();
            } else {
                store.finish_install(*position, members.clone())?;
                self.reload(context)?;
                context.checkpoints_received += 1;
                context.note(format!("received a checkpoint of the log up to entry {}", position.index));
            }
        }
        let (transfer, next) = self.receiving.progress();
        self.send(context, from, Body::PieceTaken { transfer, next });
        Ok(())
    }
}
