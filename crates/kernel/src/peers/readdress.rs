//! Moving calls by name out of a pair whose rumour was wrong.
//!
//! Until a member has been met, calls by name share the stream of the first incarnation that anyone names. If another
//! answers, those that cannot have left join the live pair, with the calls that are pipelined on them. That goes ahead of
//! all that is put off, so nothing overtakes them. A restart in the middle fails the rest with their pair.

use vatkeep_abi::{Code, Moment};
use vatkeep_wire::{Entry, KernelId, Payload, Question, Reference, ReplyTo, Target};

use super::{PairStep, expiry::expired, handshake::STATE_LOST, outbound::Sequel};
use crate::{
    Lookup,
    graph::target_rejected_as,
    mail::FollowUp,
    schedule::Source,
    state::{Decider, Message, PairId, PromiseId, Slot, Standing},
    waits::Reason,
};

pub(super) struct Readdressing {
    pub from: PairId,
    to: PairId,
    /// What the ended pair's row says once this is done. Until then, a lost history may have moved any of its calls.
    code: Code,
    left: u64,
    /// For each call by its result: whether it has moved, or else expired.
    has_moved: Lookup<u64, bool>,
}

impl PairStep<'_> {
    /// Ends the pair of an incarnation that is not the one which answers.
    pub(super) fn end_rumour(&mut self, from: PairId, code: Code, to: PairId) {
        let has_calls_to_move = self.peers.present(self.peers[from].row.peer) == Some(from);
        self.end_pair(from, if has_calls_to_move { STATE_LOST } else { code });
        if has_calls_to_move {
            let row = &mut self.pair_mut(from).row;
            let left = row.left;
            row.left = left.max(row.sent);
            self.peers.readdressing.push_back(Readdressing {
                from,
                to,
                code,
                left,
                has_moved: Lookup::default(),
            });
            self.follow_up(FollowUp::Sequels);
        }
    }

    /// Whether the answer to this entry would get ahead of calls that are about to move into its pair. Two kernels cannot
    /// wait for each other so: one that waits has no call ahead of its challenge.
    #[inline]
    pub(super) fn would_overtake_calls_by_name(&self, id: PairId, entry: &Entry<'_>) -> bool {
        let pair = &self.peers[id];
        !pair.has_messages
            && matches!(entry, Entry::Call { .. } | Entry::CallGrant { .. })
            && self.peers.present(pair.row.peer) != Some(id)
    }

    /// A pair with this member has ended, so its streams wait for no rumour.
    pub(super) fn end_wait_for_rumour(&mut self, member: KernelId) {
        let is_its = |source| matches!(source, Source::Peer(id) if self.peers[id].row.peer == member);
        let waiting =
            self.waits.blocked().filter(|(source, reason)| *reason == Reason::Rumour && is_its(*source));
        for (source, _) in Vec::from_iter(waiting) {
            self.waits.unblock(source);
        }
    }

    /// A probe. Returns whether there are calls to move.
    pub(crate) fn need_to_readdress(&mut self) -> bool {
        let from = self.peers.readdressing.front().map(|it| it.from);
        from.inspect(|from| _ = self.need_chunk(*from, self.peers[*from].row.first_chunk)).is_some()
    }

    pub(crate) fn readdress_a_chunk(&mut self) {
        let Readdressing { from, to, code, left, .. } = self.peers.readdressing[0];
        if !self.peers[to].has_ended() {
            if self.keep_dead_letters(from).is_some() {
                return;
            }
            let row = &mut self.pair_mut(from).row;
            (row.standing, row.left) = (Standing::Ended(code), left);
        }
        self.peers.readdressing.pop_front();
    }

    /// Returns `None` if the entry is left to end with its pair.
    pub(super) fn readdress(
        &mut self,
        from: PairId,
        number: u64,
        bytes: &[u8],
        expiry: Option<Moment>,
    ) -> Option<()> {
        let Readdressing { to, ref has_moved, .. } =
            *self.peers.readdressing.front().filter(|it| it.from == from && number > it.left)?;
        let mut entry = Entry::decode(bytes)?;
        let (args, result, has_target) = match entry {
            Entry::CallGrant { ref mut args, result, .. } => (args, result, true),
            Entry::Call {
                target: Target::Promise(Question::Result(target)),
                ref mut args,
                reply: ReplyTo::Result(result),
                ..
            } => (args, result, *has_moved.get(&target)?),
            _ => return None,
        };
        let id = PromiseId(result);
        let &Decider::Peer { question, pipelined, .. } = self.graph.decider(id)? else { return None };
        let now = self.clock.moment();
        let moves = has_target && expiry.is_none_or(|expiry| now <= expiry);
        if moves {
            let slots = args.refs.iter().map(|it| self.mentioned(from, it)).collect::<Option<_>>()?;
            let (message, mut sequel) = (Message { slots, ..Message::default() }, Sequel::default());
            let number = self.peers[to].row.sent + 1;
            self.follow_up(FollowUp::Sent(
                id,
                Decider::Peer { pair: to, question, entry: number, pipelined },
            ));
            self.pair_mut(to).row.awaited += 1;
            expiry.inspect(|expiry| self.expire_next_call(to, expiry.0 - now.0));
            let Payload { refs, .. } = self.payload(to, &message, &mut sequel);
            args.refs = refs;
            self.send(to, &entry);
            self.send_sequel(to, sequel);
        } else {
            let error = if has_target { expired() } else { target_rejected_as(Code::Overdue) };
            self.follow_up(FollowUp::Unsent(id, error.into()));
        }
        self.peers.readdressing[0].has_moved.insert(result, moves);
        Some(())
    }

    /// What a reference in one of our calls stands for. A promise may be gone once its outcome is in the stream.
    fn mentioned(&mut self, pair: PairId, reference: &Reference) -> Option<Slot> {
        Some(match *reference {
            Reference::Mine(name) => self.own_object(name)?.0.into(),
            Reference::Yours(export) => self.stray(self.import_name(pair, export), STATE_LOST).into(),
            Reference::Third { pin, .. } => (*self.db.pins.get(&(pair, pin))?).into(),
            Reference::Promise(passed) => match self.db.answers.get(&(pair, Question::Passed(passed.number)))
            {
                Some(answer) => answer.0,
                None => self.own_promise(passed.origin).filter(|id| self.may_stand_in(*id))?.into(),
            },
            Reference::Dormant { .. } => return None,
        })
    }
}
