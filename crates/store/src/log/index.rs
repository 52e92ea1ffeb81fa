//! Where each entry of the log is. Entries are in memory until they are synced, and on disk after.

use std::{collections::VecDeque, sync::Arc};

use bytes::{Bytes, BytesMut};
use vatkeep_wire::record;

use super::{
    Cursor, Entry, Kind, Position, digest,
    frame::{HEADER_BYTES, Header, frame_bytes},
    segment::Segment,
};
use crate::Result;

const READ_BYTES: u64 = 128 << 10;

#[derive(Clone)]
pub(super) enum Place {
    Memory(Bytes),
    /// A segment is not recycled while anything points to it.
    Disk(Arc<Segment>, u64),
}

#[derive(Clone)]
pub(super) struct Slot {
    pub term: u64,
    pub number: u64,
    pub data_bytes: u32,
    /// Of the log up to here. Until the slot is pushed, it is this entry's share.
    pub digest: u64,
    pub kind: Kind,
    pub ends_epoch: bool,
    pub place: Place,
}

pub(super) struct Index {
    /// The entry before the first slot.
    pub base: Position,
    base_digest: u64,
    /// No earlier entry's digest is known.
    digests_from: u64,
    pub slots: VecDeque<Slot>,
    /// The indexes of the records that end an epoch, after the checkpoint.
    pub epoch_ends: VecDeque<u64>,
    /// Every frame with a lower number is durable.
    pub synced_number: u64,
    pub held_bytes: u64,
}

impl Slot {
    pub fn on_disk(header: &Header, data: &[u8], segment: &Arc<Segment>, offset: u64) -> Self {
        Self {
            term: header.position.term,
            number: header.number,
            data_bytes: data.len() as u32,
            ends_epoch: header.kind == Kind::Record && record::ends_epoch(data),
            digest: digest::share(header.position, header.data_sum),
            kind: header.kind,
            place: Place::Disk(segment.clone(), offset),
        }
    }

    pub fn frame_bytes(&self) -> u64 {
        frame_bytes(self.data_bytes as usize) as u64
    }

    /// Where the next frame starts, once this one is on disk.
    pub fn end(&self) -> Option<Cursor> {
        let Place::Disk(segment, offset) = &self.place else { return None };
        Some(Cursor { serial: segment.serial, offset: offset + self.frame_bytes(), number: self.number + 1 })
    }
}

impl Index {
    pub fn after((base, base_digest): (Position, u64), synced_number: u64) -> Self {
        let (slots, epoch_ends) = Default::default();
        Self { base, base_digest, digests_from: 0, slots, epoch_ends, synced_number, held_bytes: 0 }
    }

    pub fn digest_at(&self, index: u64) -> Option<u64> {
        let digest = if index == self.base.index { self.base_digest } else { self.slot(index)?.digest };
        (index >= self.digests_from).then_some(digest)
    }

    fn last_digest(&self) -> u64 {
        self.slots.back().map_or(self.base_digest, |slot| slot.digest)
    }

    /// `earlier` ends at this one's base, and its own base may have any digest.
    pub fn put_in_front(&mut self, mut earlier: Self) {
        let error = self.base_digest.wrapping_sub(earlier.last_digest());
        match earlier.slots.iter().position(|slot| slot.kind == Kind::Members) {
            Some(nth) => self.digests_from = earlier.base.index + 1 + nth as u64,
            None => earlier.slots.iter_mut().for_each(|slot| slot.digest = slot.digest.wrapping_add(error)),
        }
        earlier.slots.append(&mut self.slots);
        (self.base, self.base_digest) = (earlier.base, earlier.base_digest.wrapping_add(error));
        self.slots = earlier.slots;
        self.held_bytes += earlier.held_bytes;
    }

    pub fn last(&self) -> Position {
        let index = self.base.index + self.slots.len() as u64;
        Position { index, term: self.slots.back().map_or(self.base.term, |slot| slot.term) }
    }

    pub fn durable(&self) -> u64 {
        let unsynced = self.slots.iter().rev().take_while(|slot| slot.number >= self.synced_number);
        self.last().index - unsynced.count() as u64
    }

    pub fn slot(&self, index: u64) -> Option<&Slot> {
        self.slots.get(index.checked_sub(self.base.index + 1)? as usize)
    }

    pub fn slot_mut(&mut self, index: u64) -> Option<&mut Slot> {
        self.slots.get_mut(index.checked_sub(self.base.index + 1)? as usize)
    }

    pub fn can_take(&self, index: u64) -> bool {
        index > self.base.index && index <= self.last().index + 1
    }

    /// Replaces the entry at `index`, and drops those after it.
    pub fn push(&mut self, index: u64, mut slot: Slot) {
        assert!(self.can_take(index), "entry {index} leaves a gap in the log");
        for replaced in self.slots.drain((index - self.base.index - 1) as usize..) {
            self.held_bytes -= replaced.frame_bytes();
        }
        while self.epoch_ends.pop_back_if(|end| *end >= index).is_some() {}
        if slot.ends_epoch {
            self.epoch_ends.push_back(index);
        }
        self.held_bytes += slot.frame_bytes();
        slot.digest = digest::next(self.last_digest(), slot.kind, slot.digest);
        self.slots.push_back(slot);
    }

    pub fn pop_front(&mut self) {
        let slot = self.slots.pop_front().expect("only entries in the log are dropped");
        self.base = Position { index: self.base.index + 1, term: slot.term };
        self.base_digest = slot.digest;
        self.held_bytes -= slot.frame_bytes();
    }

    /// The entries from `first` to `last`, stopping once they pass `most_bytes`.
    pub fn entries(&self, first: u64, last: u64, most_bytes: u64) -> Option<Entries> {
        let mut bytes = 0;
        let slots = (self.slots.iter().skip(first.checked_sub(self.base.index + 1)? as usize))
            .take((last + 1).saturating_sub(first) as usize)
            .take_while(|slot| {
                bytes += slot.frame_bytes();
                bytes - slot.frame_bytes() <= most_bytes
            });
        Some(Entries { next_index: first, slots: slots.cloned().collect(), buffer: BytesMut::new() })
    }
}

/// A stretch of the log, read as it is asked for. Later appends and checkpoints do not change it.
pub struct Entries {
    next_index: u64,
    slots: VecDeque<Slot>,
    /// The frames of the first slots, if they have been read.
    buffer: BytesMut,
}

impl Entries {
    /// Read in pieces, as they are asked for.
    pub(crate) fn newest_first(mut self) -> impl Iterator<Item = Result<Entry>> {
        let pieces = std::iter::from_fn(move || {
            let (mut first, mut bytes) = (self.slots.len().checked_sub(1)?, 0);
            while first > 0 && bytes + self.slots[first].frame_bytes() < READ_BYTES {
                bytes += self.slots[first].frame_bytes();
                first -= 1;
            }
            let (next_index, slots) = (self.next_index + first as u64, self.slots.split_off(first));
            Some(Self { next_index, slots, buffer: BytesMut::new() }.collect::<Vec<_>>())
        });
        pieces.flat_map(|piece| piece.into_iter().rev())
    }

    fn read(&mut self, slot: &Slot) -> Result<Bytes> {
        let (segment, offset) = match &slot.place {
            Place::Memory(data) => return Ok(data.clone()),
            Place::Disk(segment, offset) => (segment, *offset),
        };
        if self.buffer.is_empty() {
            let mut end = offset + slot.frame_bytes();
            for next in &self.slots {
                let adjoins =
                    matches!(&next.place, Place::Disk(its, at) if Arc::ptr_eq(its, segment) && *at == end);
                if !adjoins || end - offset >= READ_BYTES {
                    break;
                }
                end += next.frame_bytes();
            }
            self.buffer = Bytes::from(segment.read(offset..end)?).into();
        }
        let mut frame = self.buffer.split_to(slot.frame_bytes() as usize);
        match Header::decode(&frame, segment.seed(offset)).and_then(|header| header.unmask(&mut frame)) {
            Some(_) => Ok(frame.freeze().slice(HEADER_BYTES..HEADER_BYTES + slot.data_bytes as usize)),
            None => Err(segment.damaged(offset, "has an entry that fails its checksum")),
        }
    }
}

impl Iterator for Entries {
    type Item = Result<Entry>;

    fn next(&mut self) -> Option<Self::Item> {
        let slot = self.slots.pop_front()?;
        let position = Position { index: self.next_index, term: slot.term };
        self.next_index += 1;
        Some(self.read(&slot).map(|data| Entry { position, kind: slot.kind, data }))
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.slots.len(), Some(self.slots.len()))
    }
}

impl ExactSizeIterator for Entries {}

/// The records after a checkpoint, in order. Empty ones are left out.
pub struct Tail(pub(crate) Entries);

impl Iterator for Tail {
    type Item = Result<Bytes>;

    fn next(&mut self) -> Option<Self::Item> {
        self.0.find_map(|entry| match entry {
            Ok(entry) => (entry.kind == Kind::Record && !entry.data.is_empty()).then_some(Ok(entry.data)),
            Err(error) => Some(Err(error)),
        })
    }
}
