//! The end of a pair: one of its incarnations has ended, or the peer was retired.
//!
//! Ending takes one step, after which every reference through the pair is broken. A job then sweeps what is left:
//! it tells each sender what became of its message, keeps those messages as dead letters, and lists what broke.

use std::collections::BTreeMap;

use vatkeep_abi::{Code, Effect, Moment, Rejection};
use vatkeep_wire::{self as wire, Entry, Export, KernelId, Question, Tag, record};

use super::PairStep;
use crate::{
    graph::broken,
    mail::ToVats,
    state::{
        BreakKind, Breaks, Decider, EndStep, Kind, Letter, ObjectId, PairId, PairRow, Pending, PromiseId,
        PromiseState, Standing, Work,
    },
    vats::Watched,
};

impl PairRow {
    /// Whether the pair ended with our own incarnation, or in a store that cannot run again without a new one.
    pub(crate) fn has_lost_our_incarnation(&self) -> bool {
        self.left == u64::MAX
    }

    /// The home outlives a retirement, and we may have handed its objects on while only our givers' pins held them. So
    /// those are released with our own, after a [`super::canvass`].
    pub(super) fn keeps_claims(&self) -> bool {
        self.claims > 0 && self.standing == Standing::Ended(Code::PeerRetired)
    }

    /// The error for our entry `number`, or with zero for a promise that the peer passed, once the pair has ended.
    pub(crate) fn loss(&self, number: u64) -> Rejection {
        let Standing::Ended(code) = self.standing else { unreachable!("only an ended pair loses anything") };
        // An incarnation that turned out never to have existed has run nothing.
        let never_left = number > self.left || number > 0 && code == Code::NoSuchObject;
        let effect = if never_left { Effect::DidNotRun } else { Effect::InDoubt };
        let cause = broken(code).message;
        Rejection::new(
            code,
            effect,
            format!("{cause} (peer {}, incarnation {})", self.peer, self.incarnation),
        )
    }
}

impl Letter {
    /// Why it was lost. The effect of an answer is that of the call which it answers.
    pub(crate) fn error(&self, pair: &PairRow) -> Rejection {
        let mut error = pair.loss(self.number);
        error.effect = match Entry::decode(&self.entry) {
            Some(Entry::Resolve { outcome: Ok(_), .. }) => Effect::Ran,
            Some(Entry::Resolve { outcome: Err(error), .. } | Entry::Failed { error, .. }) => error.effect,
            _ => error.effect,
        };
        error
    }
}

impl PairStep<'_> {
    pub(super) fn end_pair(&mut self, id: PairId, code: Code) {
        let peer = self.peers[id].row.peer;
        if self.peers.live(peer) == Some(id) {
            self.disconnect(peer);
        }
        self.end_wait_for_rumour(peer);
        self.mail.vats.push_back(ToVats::Heard(id));
        self.save_acknowledgement(id);
        self.pair_mut(id).row.standing = Standing::Ended(code);
        self.close_chunk(id);
        self.peers.outbox = self.peers.outbox - self.peers[id].outbox();
        self.log.room.forget_outbox_bytes(self.peers[id].outbox().bytes);
        let peer = self.peers.by_id.entry(peer).or_default();
        peer.live.take_if(|live| *live == id);
        peer.rumoured.retain(|other| *other != id);
        self.counters.incarnations_ended += 1;
        self.peers.unswept.push(id);
        self.abandon_checks(id);
        self.add_job(Work::EndPair { pair: id, step: EndStep::Promises, from: 0 });
    }

    /// Our own incarnation has ended. The store may be old, so any of its entries may have left.
    pub(crate) fn end_every_pair(&mut self, code: Code) {
        for id in self.peers.by_id.values().flat_map(super::Peer::pairs).collect::<Vec<_>>() {
            self.pair_mut(id).row.left = u64::MAX;
            self.end_pair(id, code);
        }
    }

    /// Sweeps one slice. Returns what is left to do.
    pub(crate) fn sweep_ended(
        &mut self,
        pair: PairId,
        step: EndStep,
        from: u64,
        watched: &Watched,
    ) -> Option<Work> {
        let limit = self.limits.step_rows();
        let again = |count: usize| (count == limit).then_some(0);
        let (resume, next_step) = match step {
            EndStep::Promises => (self.reject_lost_promises(pair, from), EndStep::Outbox),
            EndStep::Outbox => (self.keep_dead_letters(pair), EndStep::Watches),
            EndStep::Watches => (self.fire_lost_watches(pair, watched), EndStep::Claims),
            EndStep::Claims if self.peers[pair].row.keeps_claims() => (None, EndStep::Passed),
            EndStep::Claims => (again(self.end_claims(pair, limit)), EndStep::Passed),
            EndStep::Passed => {
                let keys = self.db.passed.keys(&(pair, 0), limit, |key| key.0 == pair);
                keys.iter().for_each(|(_, number)| self.forget_passed(pair, *number));
                (again(keys.len()), EndStep::Answers)
            }
            EndStep::Answers => {
                let keys = self.db.answers.keys(&(pair, Question::Result(0)), limit, |key| key.0 == pair);
                keys.iter().for_each(|(_, question)| self.forget_answer(pair, *question));
                // The pins are kept until the members have answered, and the job then begins again with them.
                (again(keys.len()), EndStep::Exports)
            }
            EndStep::Pins => {
                let keys = self.db.pins.keys(&(pair, 0), limit, |key| key.0 == pair);
                keys.iter().for_each(|(_, pin)| self.unpin(pair, *pin));
                (again(keys.len().max(self.end_claims(pair, limit))), EndStep::Exports)
            }
            EndStep::Exports => (self.sweep_exports(pair, from), EndStep::Imports),
            EndStep::Imports => {
                let resume = self.sweep_imports(pair, from);
                if resume.is_none() {
                    self.keep_pins(pair);
                }
                return resume.map(|from| Work::EndPair { pair, step, from });
            }
        };
        Some(Work::EndPair {
            pair,
            step: if resume.is_some() { step } else { next_step },
            from: resume.unwrap_or(0),
        })
    }

    /// Returns how many there were.
    fn end_claims(&mut self, pair: PairId, limit: usize) -> usize {
        let keys = self.db.claims.keys(&(pair, 0), limit, |key| key.0 == pair);
        keys.iter().for_each(|(_, number)| self.end_claim(pair, *number, true));
        keys.len()
    }

    fn list_breaks(&mut self, pair: PairId, kind: BreakKind, locals: Vec<u64>) {
        if !locals.is_empty() {
            // Each gets an ID of its own, ending with the row's.
            let last = self.ids.draw_many(locals.len() as u64);
            self.db.breaks.create(last, Breaks { at: self.clock.now.wall, pair, kind, locals });
        }
    }

    /// Promises have no index by decider, so all pairs that have ended share one scan, which goes round. `ends` counts how
    /// often this pair's job has taken it to the end. By the second time it has seen every promise, whatever its count says.
    fn reject_lost_promises(&mut self, pair: PairId, ends: u64) -> Option<u64> {
        if self.peers[pair].row.awaited == 0 {
            return None;
        }
        let (mut lost, limit) = (BTreeMap::<PairId, Vec<(PromiseId, u64)>>::new(), self.limits.step_rows());
        let next = self.graph.promises().slice(&self.peers.lost_from, limit, |id, promise| {
            if let PromiseState::Pending(Pending { decider: Decider::Peer { pair, entry, .. }, .. }) =
                promise.state
                && self.peers[pair].has_ended()
            {
                lost.entry(pair).or_default().push((*id, entry));
            }
        });
        for (pair, promises) in lost {
            self.list_breaks(pair, BreakKind::Promise, promises.iter().map(|(id, _)| id.0).collect());
            for (id, entry) in promises {
                self.mail.vats.push_back(ToVats::Lost(id, self.peers[pair].row.loss(entry).into()));
            }
        }
        self.peers.lost_from = next.unwrap_or_default();
        (next.is_some() || ends == 0).then_some(ends + u64::from(next.is_none()))
    }

    /// Empties the first chunk of the outbox.
    pub(super) fn keep_dead_letters(&mut self, pair: PairId) -> Option<u64> {
        let first = self.peers[pair].row.first_chunk;
        let whole = self.may_keep_body(pair, first).then(|| self.whole_chunk(pair, first)).flatten();
        let stored = self.take_first_chunk(pair)?;
        let chunk = whole.unwrap_or(stored);
        let (mut rest, acknowledged) = (&chunk.entries[..], self.peers[pair].row.acknowledged);
        self.log.count_written(chunk.entries.len() as u64);
        let end = first + u64::from(chunk.count);
        let mut expiries = chunk.expiries.iter().peekable();
        for number in first..end {
            let span = expiries.next_if(|(place, _)| first + u64::from(*place) == number);
            let expiry = span.map(|(_, ms)| Moment(chunk.made.0 + u64::from(*ms)));
            let bytes = record::take_sized(&mut rest).expect("a chunk holds whole entries");
            match Entry::decode(bytes).expect("we encoded it") {
                _ if number <= acknowledged || self.readdress(pair, number, bytes, expiry).is_some() => {
                    continue;
                }
                Entry::Call { method: "", .. } | Entry::Drop { object: Export::NOTHING, .. } => continue,
                Entry::Call { method, reply: wire::ReplyTo::OneWay(receipt), .. } => {
                    self.fail_one_way(receipt, method, self.peers[pair].row.loss(number))
                }
                Entry::Call { .. }
                | Entry::CallGrant { .. }
                | Entry::Resolve { .. }
                | Entry::Failed { .. }
                | Entry::Drop { .. } => {}
                _ => continue,
            }
            let id = self.ids.draw();
            self.db
                .dead_letters
                .create(id, Letter { at: self.clock.now.wall, pair, number, entry: bytes.to_vec() });
        }
        self.pair_mut(pair).row.acknowledged = acknowledged.max(end - 1);
        Some(0)
    }

    fn fire_lost_watches(&mut self, pair: PairId, Watched { targets, has_more }: &Watched) -> Option<u64> {
        for target in targets {
            if matches!(self.graph.object(*target).kind, Kind::Import(import) if import.pair == pair)
                && let Some(code) = self.breakage(*target)
            {
                self.fire_watches(*target, code);
            }
        }
        targets.last().filter(|_| *has_more).map(|last| last.0 + 1)
    }

    fn sweep_exports(&mut self, pair: PairId, from: u64) -> Option<u64> {
        let names = self.read_exports(pair, from, u64::MAX, self.limits.step_rows());
        for name in &names {
            self.add_pin(pair, ObjectId(name.number));
            self.remove_export(pair, *name);
        }
        self.list_breaks(pair, BreakKind::Export, names.iter().map(|name| name.number).collect());
        names.last().map(|last| last.number)
    }

    /// The objects stay, broken, for as long as vats hold them.
    fn sweep_imports(&mut self, pair: PairId, from: u64) -> Option<u64> {
        let (start, limit) = ((pair, Export { number: from, tag: Tag::default() }), self.limits.step_rows());
        let keys = self.db.imports.keys(&start, limit, |key| key.0 == pair);
        let locals =
            keys.iter().filter_map(|(_, export)| self.set_adrift(pair, *export)).map(|id| id.0).collect();
        self.list_breaks(pair, BreakKind::Import, locals);
        if keys.is_empty() {
            self.peers.unswept.retain(|other| *other != pair);
        }
        keys.last().map(|(_, last)| last.number)
    }

    /// Either has retired the other.
    pub fn part_with(&mut self, peer: KernelId) {
        for id in self.peers.by_id.entry(peer).or_default().pairs().collect::<Vec<_>>() {
            // A store that is not known to be current may have sent more than it remembers.
            if !self.history.is_running() {
                self.pair_mut(id).row.left = u64::MAX;
            }
            self.end_pair(id, Code::PeerRetired);
        }
        self.peers.announced.push(peer);
        self.canvass(Vec::new());
        self.settle_onward(peer);
    }

    pub fn first_dead_letters(&mut self, through: u64, limit: usize) -> Vec<u64> {
        self.db.dead_letters.keys(&0, limit, |id| *id <= through)
    }

    /// Returns whether there may be more.
    pub fn delete_dead_letters(&mut self, through: u64, limit: usize) -> bool {
        let ids = self.first_dead_letters(through, limit);
        ids.iter().for_each(|id| self.db.dead_letters.remove_unread(id));
        ids.len() == limit
    }
}
