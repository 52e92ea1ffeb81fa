//! What a disk that is short of [room](crate::room) can still take.

use super::Policy;
use crate::{
    limits::{
        CROWDED_OUTBOX_BYTES, DRAINING_BYTES, DRAINING_PEERS, FINISHING_BYTES, FLOOR_BYTES, GRACE_BYTES,
        LAST_LONG_BYTES, LITTLE_BYTES, SHORT_BYTES, STALL_BYTES,
    },
    room::Room,
    schedule::Source,
    state::{Loan, Outcome, PairId, PromiseId},
    waits::Reason,
};

impl Policy<'_> {
    /// The store is living on its reserve, which is for finishing what has begun.
    #[inline]
    pub fn is_space_low(&self) -> bool {
        self.log.room.is_on_reserve || self.is_out_of_room()
    }

    #[inline]
    pub fn is_short_of_room(&self) -> bool {
        self.log.room.is_last() || self.is_space_low()
    }

    /// References and errors are not lent, and nothing may overtake a resolution that has them. So the kernel stalls if those outgrow the room.
    /// Other long entries were judged as they were made, and stall it only if the room runs out all the same.
    #[inline]
    pub fn must_drain(&self) -> bool {
        let Room { bytes, growth, .. } = &self.log.room;
        growth.outbox_bytes >= STALL_BYTES && (growth.copied_bytes >= STALL_BYTES || *bytes < FLOOR_BYTES / 2)
    }

    /// Whether a crank may still store a little that does not fit, or send it to a peer with no room for long messages.
    pub fn has_room_to_finish(&self) -> bool {
        self.log.room.grown_bytes() < FINISHING_BYTES
    }

    /// Whether the store can take so many bytes more.
    #[inline]
    pub fn has_room_to_store(&self, bytes: u64) -> bool {
        self.has_room_above(FLOOR_BYTES, bytes)
    }

    #[inline]
    fn has_room_above(&self, floor_bytes: u64, bytes: u64) -> bool {
        let room = &self.log.room;
        // The store may have measured its room before any of what it has yet to checkpoint was logged.
        room.grown_bytes() < GRACE_BYTES && bytes <= room.bytes.max(GRACE_BYTES)
            || room.bytes >= floor_bytes + self.log.unsettled_bytes() + bytes
    }

    /// Whether a peer's answer of this size can be taken now.
    pub fn has_room_for_answer(&self, bytes: u64, onward: Option<PairId>) -> bool {
        let may_go_on = || self.has_room_to_finish() || onward.is_none_or(|it| self.has_room_for_long(it));
        // A large one leaves room for the crank that will use it up.
        match bytes {
            ..=LITTLE_BYTES => self.has_room_to_store(bytes),
            _ => self.has_room_above(2 * FLOOR_BYTES, bytes) && may_go_on(),
        }
    }

    /// Whether work that has begun waits for the last room, or has had its share. If so the disk counts as full.
    #[inline]
    fn is_out_of_room(&self) -> bool {
        let room = &self.log.room;
        room.is_last() && (self.waits.any_for_room() || self.vats.withholds_for_store || self.is_crammed())
    }

    /// Whether long messages have had their share of the last room.
    #[inline]
    pub fn is_crammed(&self) -> bool {
        self.log.room.is_last() && self.long_bytes() >= LAST_LONG_BYTES
    }

    fn long_bytes(&self) -> u64 {
        self.peers.pairs.iter().filter(|pair| !pair.has_ended()).map(|pair| pair.long_bytes).sum()
    }

    pub fn has_room_for_long(&self, id: PairId) -> bool {
        let (pair, pairs) = (&self.peers[id], &self.peers.pairs);
        let draining = pairs.iter().filter(|it| it.link.is_some() && it.long_bytes >= DRAINING_BYTES);
        let may_drain =
            || pair.link.is_some() && pair.long_bytes < DRAINING_BYTES && draining.count() < DRAINING_PEERS;
        pair.has_ended() || !self.owes_too_many_answers(id) && (!self.is_crammed() || may_drain())
    }

    pub fn lacks_room(&self, pair: PairId, entry_bytes: u64) -> bool {
        entry_bytes > SHORT_BYTES && !self.has_room_for_long(pair)
    }

    /// The loan to make of the value that `owner` has, if it should not be copied behind `queued_bytes` of others.
    #[inline]
    pub fn loan_of(&self, owner: PromiseId, outcome: &Outcome, queued_bytes: u64) -> Option<Loan> {
        let bytes = outcome.as_ref().ok()?.body.len() as u64;
        let is_crowded = || bytes > LITTLE_BYTES && queued_bytes > CROWDED_OUTBOX_BYTES;
        (bytes > SHORT_BYTES && self.is_short_of_room() || is_crowded()).then_some(Loan { owner, bytes })
    }

    /// Whether checkpoints set the kernel's speed. What they can take is then for finishing calls, and not for queueing more.
    pub fn is_held_up_by_checkpoints(&self) -> bool {
        self.log.checkpoints_are_behind() || self.log.has_stalled_lately(self.clock.now.steady_us)
    }

    /// Whether a source that waits for room may go on.
    pub fn has_room_for(&self, source: Source, reason: Reason) -> bool {
        match (source, reason) {
            (Source::Peer(pair), _) if self.peers[pair].has_ended() => true,
            (_, Reason::RoomForAnswer { bytes, onward }) => self.has_room_for_answer(bytes, onward),
            (_, Reason::Room { bytes }) => !self.log.room.is_last() || self.has_room_to_store(bytes),
            _ => true,
        }
    }
}
