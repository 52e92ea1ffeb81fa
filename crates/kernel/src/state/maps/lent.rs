//! Lending the maps to stints, and taking their writes.

use std::{
    array, mem,
    sync::{Arc, OnceLock},
};

use foldhash::fast::FixedState;
use smallvec::SmallVec;

use super::{
    ALL, MAPS_TAG, Maps, SHARDS,
    away::{Abroad, Away, Order, lock},
    shard_of,
};
use crate::{
    Storage,
    state::{Cold, Lent, MapKey, Message, Reads, table::CHANGE_BYTES},
};

pub(crate) struct LentMaps {
    away: Arc<[Away; SHARDS]>,
    /// A shard's first reader brings it up to date.
    taken: [OnceLock<Box<Abroad>>; SHARDS],
    hasher: FixedState,
}

/// What one reader has read of each shard. Those past `used` are kept only for their memory.
#[derive(Default)]
pub(crate) struct MapReads {
    shards: Vec<(usize, Reads<MapKey, Message>)>,
    used: usize,
}

/// Writes to entries that have been read from the lent maps.
#[derive(Default)]
pub(crate) struct Writes {
    by_shard: SmallVec<[(usize, Vec<Write>); 2]>,
    added_rows: i64,
}

pub(super) struct Write {
    pub key: MapKey,
    pub value: Option<Message>,
    pub replaces: bool,
}

impl Writes {
    /// So many more are `expected`.
    pub fn push(&mut self, key: MapKey, value: Option<Message>, replaces: bool, expected: usize) {
        self.added_rows += i64::from(value.is_some()) - i64::from(replaces);
        let shard = shard_of(key.0);
        let place = self.by_shard.iter().position(|(nth, _)| *nth == shard).unwrap_or_else(|| {
            self.by_shard
                .push((shard, Vec::with_capacity(if self.by_shard.is_empty() { expected } else { 0 })));
            self.by_shard.len() - 1
        });
        self.by_shard[place].1.push(Write { key, value, replaces });
    }

    pub fn len(&self) -> usize {
        self.by_shard.iter().map(|(_, writes)| writes.len()).sum()
    }

    pub fn renumber(&mut self, renumber: impl Fn(&mut MapKey, &mut Option<Message>)) {
        let mut moved = Vec::new();
        for (nth, writes) in &mut self.by_shard {
            moved.extend(writes.extract_if(.., |Write { key, value, .. }| {
                renumber(key, value);
                shard_of(key.0) != *nth
            }));
        }
        let added_rows = self.added_rows;
        moved.into_iter().for_each(|Write { key, value, replaces }| self.push(key, value, replaces, 0));
        self.added_rows = added_rows;
    }
}

impl Maps {
    /// They must not be used until [`Self::take_back`].
    pub fn lend(&mut self) -> LentMaps {
        self.send_away(ALL);
        let (away, hasher) = (self.all_away().clone(), self.backing.hasher.clone());
        LentMaps { away, taken: array::from_fn(|_| OnceLock::new()), hasher }
    }

    pub fn take_back(&mut self, LentMaps { away, taken, .. }: LentMaps) {
        for (away, taken) in away.iter().zip(taken) {
            if let Some(shard) = taken.into_inner() {
                *lock(&away.shard) = Some(shard);
            }
        }
    }

    /// Nothing may have changed since they were lent.
    pub fn learn(&mut self, reads: &mut MapReads) {
        for (nth, reads) in &mut reads.shards[..mem::take(&mut reads.used)] {
            if let Some(lesson) = reads.lesson(&self.backing, MAPS_TAG) {
                self.order(*nth, Order::Learn(lesson), 1);
            }
        }
    }

    /// No row may have been evicted since their reader's lesson.
    pub fn write(&mut self, writes: &mut Writes) {
        self.rows = self.rows.strict_add_signed(mem::take(&mut writes.added_rows));
        for (nth, writes) in writes.by_shard.drain(..) {
            let rows = writes.len();
            self.backing.note_change(MAPS_TAG);
            self.backing.count_written(CHANGE_BYTES * rows as u64);
            (self.unlogged, self.ordered_rows) = (self.unlogged | 1 << nth, self.ordered_rows + rows);
            self.order(nth, Order::Write(writes), rows);
        }
    }
}

impl MapReads {
    pub fn stored_bytes(&self) -> usize {
        self.shards[..self.used].iter().map(|(_, reads)| reads.stored_bytes).sum()
    }
}

/// The methods are those of [`Lent`].
impl LentMaps {
    #[inline]
    fn shard<'a>(
        &self,
        key: &MapKey,
        reads: &'a mut MapReads,
    ) -> (&Lent<MapKey, Message>, &'a mut Reads<MapKey, Message>) {
        let (nth, MapReads { shards, used }) = (shard_of(key.0), reads);
        let place = shards[..*used].iter().position(|(other, _)| *other == nth).unwrap_or_else(|| {
            shards.resize_with(shards.len().max(*used + 1), || (0, Reads::new(&self.hasher)));
            shards[*used].0 = nth;
            shards[*used].1.begin();
            mem::replace(used, *used + 1)
        });
        let shard = self.taken[nth].get_or_init(|| self.away[nth].up_to_date().take().expect("it is away"));
        (shard.table.as_ref().expect("it was put back"), &mut shards[place].1)
    }

    #[inline]
    pub fn read_for<'a>(
        &'a self,
        key: &MapKey,
        reads: &'a mut MapReads,
        storage: &mut dyn Storage,
    ) -> Result<Option<&'a Message>, Cold> {
        let (shard, reads) = self.shard(key, reads);
        shard.read_for(key, reads, storage)
    }

    pub fn walk(
        &self,
        from: &MapKey,
        reads: &mut MapReads,
        storage: &mut dyn Storage,
        visit: impl FnMut(&MapKey) -> bool,
    ) -> Result<(), Cold> {
        let (shard, reads) = self.shard(from, reads);
        shard.walk(from, reads, storage, visit)
    }
}
