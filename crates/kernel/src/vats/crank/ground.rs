//! What a crank reads under its draft: the kernel itself, or the rows that it has lent to a [stint](super::stint).

use std::ops::Range;

use vatkeep_abi::{Code, Effect, Fault, Handle, Rejection};

use super::draft::{Change, Draft};
use crate::{
    Limits,
    clock::Clock,
    graph::{Way, undeliverable},
    history::Names,
    policy::{Class, Cost, Queue},
    secrets::Dice,
    state::{
        AlarmKind, Cold, Identity, Kind, Load, MapKey, Message, Object, ObjectId, Origin, PairId, PromiseId,
        PromiseState, Scope, VatId,
    },
    vats::VatStep,
};

/// The outbox that a send will join, if any, or why it is refused.
pub(super) type Room = Result<Option<PairId>, Rejection>;

pub(super) trait Ground {
    /// Other vats' cranks may commit between this one's run and its own commit.
    const IS_AHEAD: bool;

    fn limits(&self) -> &Limits;
    fn clock(&self) -> &Clock;
    fn identity(&self) -> &Identity;
    fn names(&self) -> &Names;
    fn mark(&self) -> u64;
    fn branch(&self) -> u32;
    fn root(&self, vat: VatId) -> ObjectId;
    fn name(&self, vat: VatId) -> &str;
    fn is_idle(&self) -> bool;

    fn dice(&mut self) -> &mut Dice;
    fn draw_id(&mut self) -> u64;
    /// The ID as it will be stored.
    fn lasting_id(&mut self, id: u64) -> Result<u64, Cold>;
    /// The crank has come to so many bytes.
    fn afford(&mut self, bytes: usize) -> Result<(), Cold>;
    fn leave_footprint(&self, message: &Message);

    /// The crank must have been given the object.
    fn kind(&mut self, id: ObjectId) -> Result<&Kind, Cold>;
    /// Of such an object, if it is another kernel's. It is refused while it is withheld.
    fn origin(&mut self, id: ObjectId) -> Result<Option<Origin>, Fault>;
    fn promise(&mut self, id: PromiseId) -> Result<Option<&PromiseState>, Cold>;
    fn map_entry(&mut self, key: &MapKey) -> Result<Option<&Message>, Cold>;
    /// Shows `visit` each key of a map from `from` on, until it returns false.
    fn walk_map(&mut self, from: &MapKey, visit: impl FnMut(&MapKey) -> bool) -> Result<(), Cold>;
    /// The same for the entries of a range within one map.
    fn walk_range(
        &mut self,
        range: Range<&MapKey>,
        visit: impl FnMut(&MapKey, &Message) -> bool,
    ) -> Result<(), Cold>;
    /// A hint that these entries of one map are about to be read.
    fn expect_entries(&mut self, _keys: &[MapKey]) {}
    fn alarm_kinds(&mut self, vat: VatId) -> Result<Option<&Vec<AlarmKind>>, Cold>;
    fn has_suspended_calls(&mut self, vat: VatId) -> bool;

    fn make_room(&mut self, draft: &mut Draft, target: Handle, bytes: u64) -> Result<Room, Fault>;
    fn refuse_if_late(
        &mut self,
        draft: &mut Draft,
        target: Handle,
        span_ms: u64,
    ) -> Result<Option<Rejection>, Fault>;
}

impl VatStep<'_> {
    /// Runs a read whose answer means nothing if it has missed.
    #[inline]
    fn unless_missed(&mut self, read: impl FnOnce(&mut Self)) -> Result<(), Cold> {
        let misses = self.waits.misses().count();
        read(self);
        if self.waits.misses().count() > misses { Err(Cold) } else { Ok(()) }
    }

    fn has_left(&self, id: PairId) -> bool {
        let pair = &self.peers[id];
        pair.link.is_none() && !self.past.is_member(pair.row.peer)
    }

    fn is_by_name(&mut self, draft: &mut Draft, target: Handle) -> Result<bool, Fault> {
        Ok(match draft.entry(target)? {
            (_, Change::Granted(_)) => true,
            (_, Change::Result { .. }) => false,
            &mut (slot, _) => self.stored_grant(slot).is_some(),
        })
    }

    /// The bounded queue that a send to `target` would join.
    fn queue_for(&mut self, draft: &mut Draft, target: Handle) -> Result<Option<Queue>, Fault> {
        Ok(match draft.entry(target)? {
            (_, Change::Created { .. }) => Some(Queue::Vat(draft.vat)),
            (_, Change::Result { outbox }) => outbox.map(Queue::Outbox),
            (_, Change::Granted(granted)) => self.queue_of_grant(granted),
            (_, Change::Resolver(_) | Change::Batch | Change::Opened { .. } | Change::Refused(_)) => None,
            &mut (slot, _) => {
                self.unless_missed(|step| _ = step.graph.need_way(slot))?;
                match self.way_even_if_cold(slot) {
                    Way::Vat(vat, _) => Some(Queue::Vat(vat)),
                    Way::Peer(pair, ..) => Some(Queue::Outbox(pair)),
                    Way::Broken(_) => self.stored_grant(slot).and_then(|it| self.queue_of_grant(&it)),
                    Way::Behind(_) => None,
                }
            }
        })
    }

    fn is_for_client(&self, draft: &Draft) -> bool {
        draft.batch.is_some() || draft.new_result.is_some_and(|result| self.clients.awaits(result))
    }
}

impl Ground for VatStep<'_> {
    const IS_AHEAD: bool = false;

    fn limits(&self) -> &Limits {
        self.limits
    }

    fn clock(&self) -> &Clock {
        self.clock
    }

    fn identity(&self) -> &Identity {
        self.past.identity()
    }

    fn names(&self) -> &Names {
        self.past.names()
    }

    fn mark(&self) -> u64 {
        self.past.mark()
    }

    fn branch(&self) -> u32 {
        self.secrets.branch()
    }

    fn root(&self, vat: VatId) -> ObjectId {
        self.vats[vat].row.root
    }

    fn name(&self, vat: VatId) -> &str {
        &self.vats[vat].row.name
    }

    fn is_idle(&self) -> bool {
        self.clock.now.steady_us >= self.runner.asides.idle_from_us
    }

    fn dice(&mut self) -> &mut Dice {
        &mut self.secrets.dice
    }

    #[inline]
    fn draw_id(&mut self) -> u64 {
        self.ids.draw()
    }

    fn lasting_id(&mut self, id: u64) -> Result<u64, Cold> {
        Ok(id)
    }

    #[inline]
    fn afford(&mut self, _: usize) -> Result<(), Cold> {
        Ok(())
    }

    #[inline]
    fn leave_footprint(&self, message: &Message) {
        message.leave_footprint(self.log.footprints());
    }

    #[inline]
    fn kind(&mut self, id: ObjectId) -> Result<&Kind, Cold> {
        Ok(&self.graph.objects().read(&id)?.expect("what a crank has been given exists").kind)
    }

    fn origin(&mut self, id: ObjectId) -> Result<Option<Origin>, Fault> {
        match self.graph.objects().read(&id)?.and_then(Object::source) {
            Some(source) if source.is_withheld && !self.log.backing().is_upgraded() => super::host::fault(
                "this reference came before its home was known, so it has no fingerprint while a copy of this kernel \
                 may still run release 0.7: finish the upgrade, and try again",
            ),
            source => Ok(source.map(|source| source.origin)),
        }
    }

    #[inline]
    fn promise(&mut self, id: PromiseId) -> Result<Option<&PromiseState>, Cold> {
        Ok(self.graph.promises().read(&id)?.map(|promise| &promise.state))
    }

    #[inline]
    fn map_entry(&mut self, key: &MapKey) -> Result<Option<&Message>, Cold> {
        self.db.maps.read(key)
    }

    fn walk_map(&mut self, from: &MapKey, mut visit: impl FnMut(&MapKey) -> bool) -> Result<(), Cold> {
        self.unless_missed(|step| step.db.maps.scan_within(Scope::Family, from, |key, _| visit(key)))
    }

    fn walk_range(
        &mut self,
        range: Range<&MapKey>,
        visit: impl FnMut(&MapKey, &Message) -> bool,
    ) -> Result<(), Cold> {
        self.unless_missed(|step| step.db.maps.scan_range(range, visit))
    }

    fn expect_entries(&mut self, keys: &[MapKey]) {
        self.db.maps.expect(keys);
    }

    fn alarm_kinds(&mut self, vat: VatId) -> Result<Option<&Vec<AlarmKind>>, Cold> {
        self.db.alarm_kinds.read(&vat)
    }

    fn has_suspended_calls(&mut self, vat: VatId) -> bool {
        self.has_open_calls(vat)
    }

    fn make_room(&mut self, draft: &mut Draft, target: Handle, bytes: u64) -> Result<Room, Fault> {
        let Some(queue) = self.queue_for(draft, target)? else { return Ok(Ok(None)) };
        let place = *draft.queue_index.entry(queue).or_insert(draft.queued.len());
        if place == draft.queued.len() {
            draft.queued.push((queue, Load::default()));
        }
        let one = Load { entries: 1, bytes };
        let load = draft.queued[place].1 + one;
        let class = match draft.finishing {
            true => Class::Finishing(draft.vat),
            false if draft.is_upgrade => Class::Upgrade,
            false => Class::New,
        };
        let cost = Cost { load, in_outboxes: draft.queued_in_outboxes + one, overdrawn: load };
        let verdict = match queue {
            // It may return, so the error is one to repeat, and what has begun waits for it.
            Queue::Outbox(pair)
                if !draft.finishing && self.has_left(pair) && self.is_by_name(draft, target)? =>
            {
                let text = "the target's kernel has left the roster, so its outbox takes nothing new";
                Err(Rejection::new(Code::OutboxFull, Effect::DidNotRun, text))
            }
            Queue::Outbox(pair) if self.is_for_client(draft) && self.is_peer_swamped(pair) => {
                Err(undeliverable(Code::OutboxFull))
            }
            _ => self.policy().admit(class, queue, cost).map_err(undeliverable),
        };
        if let Err(error) = verdict {
            self.counters.sends_refused += 1;
            draft.refusal = Some(error.code);
            return Ok(Err(error));
        }
        draft.queued[place].1 = load;
        let Queue::Outbox(pair) = queue else { return Ok(Ok(None)) };
        draft.queued_in_outboxes = draft.queued_in_outboxes + one;
        Ok(Ok(Some(pair)))
    }

    fn refuse_if_late(
        &mut self,
        draft: &mut Draft,
        target: Handle,
        span_ms: u64,
    ) -> Result<Option<Rejection>, Fault> {
        let Some(Queue::Outbox(pair)) = self.queue_for(draft, target)? else { return Ok(None) };
        let is_crowded =
            self.clients.crowd_is_waiting() || self.vats.round.has_crowd && self.is_for_client(draft);
        Ok(self.policy().refuse_if_late(pair, span_ms, is_crowded).inspect(|_| {
            self.counters.sends_refused += 1;
            self.counters.sends_refused_as_late += 1;
        }))
    }
}
