//! Shards that are away from the kernel's thread.
//!
//! The kernel leaves *orders* for such a shard, and does not wait. Any thread may carry them out, in order, and whoever next needs the
//! shard first finishes what is left. The kernel hears the results only when it needs them, so nothing depends on who was quicker.

use std::{
    array, mem,
    ops::Range,
    sync::{Arc, Mutex, MutexGuard},
};

use vatkeep_wire::record;

use super::{Maps, SHARDS, Shards, lent::Write};
use crate::state::{
    MapKey, Message, Table,
    frozen::Frozen,
    lent::{Lent, Lesson, Terms},
    set_bits,
    table::Books,
};

/// Orders take microseconds, which is less than a sleep would.
const SPINS: usize = 4000;
const TERMS: Terms = Terms { last_stored_id: u64::MAX };

pub(super) enum Order {
    Learn(Lesson<MapKey, Message>),
    Write(Vec<Write>),
    Log,
    Evict { places: Range<usize>, checkpointed: u32, allowance: (bool, usize) },
}

#[derive(Default)]
#[repr(align(128))]
pub(super) struct Away {
    /// Each with the epoch in which it was given.
    orders: Mutex<Vec<(u32, Order)>>,
    /// `None` while it is at home, or being read.
    pub shard: Mutex<Option<Box<Abroad>>>,
}

/// A shard, and what its orders have come to.
pub(super) struct Abroad {
    /// It is taken out while it changes.
    pub table: Option<Lent<MapKey, Message>>,
    pub record: record::Writer,
    /// As the last eviction found them.
    places: Option<usize>,
    pinned_bytes: isize,
    kept_bytes: usize,
    rows_logged: u64,
}

/// Work that another thread can spare the kernel's. It may be dropped, or done late.
pub struct Chore(Arc<[Away; SHARDS]>, usize);

impl Chore {
    pub fn run(self) {
        self.0[self.1].help();
    }
}

pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    let spun = (0..SPINS).find_map(|_| mutex.try_lock().inspect_err(|_| std::hint::spin_loop()).ok());
    spun.unwrap_or_else(|| mutex.lock().expect("no thread has failed in a shard"))
}

impl Away {
    /// Carries out its orders, unless another thread is at that.
    fn help(&self) {
        if let Ok(mut shard) = self.shard.try_lock() {
            shard.iter_mut().for_each(|shard| self.carry_out(shard));
        }
    }

    pub fn up_to_date(&self) -> MutexGuard<'_, Option<Box<Abroad>>> {
        let mut shard = lock(&self.shard);
        self.carry_out(shard.as_mut().expect("it is away"));
        shard
    }

    fn carry_out(&self, shard: &mut Abroad) {
        /// It counts from the middle, since rows may be unpinned too.
        const UNPINNED: usize = usize::MAX / 2;
        let next = || Some(mem::take(&mut *lock(&self.orders))).filter(|orders| !orders.is_empty());
        while let Some(orders) = next() {
            let books = Books { pinned_bytes: UNPINNED.into(), ..Books::default() };
            let mut table = shard.table.take().expect("it was put back").kept_by(&books);
            for (epoch, order) in orders {
                books.epoch.set(epoch);
                match order {
                    Order::Learn(lesson) => table.take_lesson(lesson),
                    Order::Write(writes) => writes.into_iter().for_each(|write| write_to(&mut table, write)),
                    Order::Log => table.log_rows(&mut shard.record),
                    Order::Evict { places, checkpointed, allowance } => {
                        books.checkpointed.set(checkpointed);
                        books.budget.allow(allowance);
                        shard.places = Some(table.evict_rows(places.start, places.len(), false));
                    }
                }
            }
            shard.table = Some(table.kept_by(TERMS));
            shard.pinned_bytes += books.pinned_bytes.get().wrapping_sub(UNPINNED) as isize;
            shard.kept_bytes += books.budget.kept_bytes();
            shard.rows_logged += books.rows_logged.get();
        }
    }
}

#[inline]
fn write_to(table: &mut Table<MapKey, Message, &Books>, Write { key, value, replaces }: Write) {
    match (replaces.then(|| table.cache.find(&key).expect("what a stint has found stays in memory")), value) {
        (Some(place), Some(value)) => *table.change(place) = value,
        (Some(place), None) => _ = table.remove_at(place, &key),
        (None, Some(value)) => table.create_absent(key, value),
        (None, None) => {}
    }
}

impl Maps {
    pub(super) fn all_away(&mut self) -> &Arc<[Away; SHARDS]> {
        self.away.get_or_insert_with(|| Arc::new(array::from_fn(|_| Away::default())))
    }

    pub(super) fn send_away(&mut self, shards: Shards) {
        for nth in set_bits(shards & !self.are_away) {
            let table = self.home[nth].take().map_or_else(|| self.new_shard(), |shard| *shard);
            let (table, record) = (Some(table.kept_by(TERMS)), record::Writer::with_capacity(0));
            let abroad =
                Abroad { table, record, places: None, pinned_bytes: 0, kept_bytes: 0, rows_logged: 0 };
            *lock(&self.all_away()[nth].shard) = Some(Box::new(abroad));
        }
        self.are_away |= shards;
    }

    #[cold]
    pub(super) fn bring_home(&mut self, nth: usize) {
        let mut table = None;
        if self.are_away >> nth & 1 == 1 {
            self.collect(1 << nth, |abroad| table = abroad.table.take());
            *lock(&self.all_away()[nth].shard) = None;
        }
        self.are_away &= !(1 << nth);
        let shard = table.map_or_else(|| self.new_shard(), |table| table.kept_by(self.backing.clone()));
        self.home[nth] = Some(Box::new(shard));
    }

    pub(super) fn order(&mut self, nth: usize, order: Order, rows: usize) {
        self.send_away(1 << nth);
        let epoch = self.backing.epoch.get();
        lock(&self.all_away()[nth].orders).push((epoch, order));
        self.unoffered = (self.unoffered.0 | 1 << nth, self.unoffered.1 + rows);
    }

    #[inline]
    pub fn unoffered_rows(&self) -> usize {
        self.unoffered.1
    }

    pub fn take_chores(&mut self) -> Vec<Chore> {
        let (shards, _) = mem::take(&mut self.unoffered);
        set_bits(shards).map(|nth| Chore(self.all_away().clone(), nth)).collect()
    }

    /// Finishes the orders of these shards, which must be away, and counts what those came to.
    pub(super) fn collect(&mut self, shards: Shards, mut take: impl FnMut(&mut Abroad)) {
        let away = self.all_away().clone();
        // Other threads begin with the first.
        (0..SHARDS).rev().filter(|nth| shards >> nth & 1 == 1).for_each(|nth| away[nth].help());
        for nth in set_bits(shards) {
            let mut shard = away[nth].up_to_date();
            let (shard, books) = (shard.as_mut().expect("it is away"), &self.backing);
            books
                .pinned_bytes
                .update(|pinned| pinned.saturating_add_signed(mem::take(&mut shard.pinned_bytes)));
            books.budget.note_kept(mem::take(&mut shard.kept_bytes));
            books.rows_logged.update(|rows| rows + mem::take(&mut shard.rows_logged));
            if let Some((frozen, table)) = self.frozen.as_mut().zip(shard.table.as_mut()) {
                table
                    .frozen
                    .replace(Frozen::at(frozen.cursor.clone()))
                    .into_iter()
                    .for_each(|it| frozen.absorb(it));
            }
            if shard.places.take().is_some_and(|places| self.evicted_places[nth] >= places) {
                self.unevicted &= !(1 << nth);
            }
            take(shard);
        }
        self.unoffered.0 &= !shards;
        if self.unoffered.0 == 0 {
            self.unoffered.1 = 0;
        }
    }
}
