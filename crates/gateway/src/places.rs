//! Places for connections to the client port, and which is evicted when a new one needs a place.
//!
//! A connection is a stranger until it names a live URL. Strangers have a quarter of the places, and beyond those only
//! displace each other, so no number of them shuts out a client or a health check.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use vatkeep_wire::Token;

use crate::session::Context;

const STRANGERS_SHARE: usize = 4;

pub(crate) struct Places {
    limit: usize,
    table: Mutex<Table>,
    /// Counts uses, to order them.
    clock: AtomicU64,
    large_requests: Arc<Semaphore>,
    /// A stranger's large request may be the repeat of a call whose URL's lease has ended, so it is still read.
    strangers_large_request: Arc<Semaphore>,
    pub evictions: AtomicU64,
}

/// Each is in order of arrival.
#[derive(Default)]
struct Table {
    strangers: BTreeMap<u64, Arc<Seat>>,
    clients: BTreeMap<u64, Arc<Seat>>,
}

struct Seat {
    is_client: AtomicBool,
    is_waiting: AtomicBool,
    used_at: AtomicU64,
    /// Has no permits, and is closed to evict the connection.
    tenancy: Semaphore,
}

/// One connection's place, given back on drop.
pub(crate) struct Place {
    pub context: Context,
    number: u64,
    seat: Arc<Seat>,
}

impl Places {
    pub fn new(limit: usize, large_requests: usize) -> Self {
        Self {
            limit,
            table: Mutex::default(),
            clock: AtomicU64::new(0),
            large_requests: Semaphore::new(large_requests).into(),
            strangers_large_request: Semaphore::new(1).into(),
            evictions: AtomicU64::new(0),
        }
    }

    pub fn taken(&self) -> usize {
        let table = self.table.lock();
        table.strangers.len() + table.clients.len()
    }
}

impl Table {
    /// Among clients, an idle one goes before one that waits for an answer.
    fn make_room(&mut self, limit: usize) -> Option<Arc<Seat>> {
        if self.strangers.len() >= limit.div_ceil(STRANGERS_SHARE) {
            return self.strangers.pop_first().map(|(_, seat)| seat);
        }
        if self.strangers.len() + self.clients.len() < limit {
            return None;
        }
        let claim = |seat: &Seat| (seat.is_waiting.load(Relaxed), seat.used_at.load(Relaxed));
        let (&number, _) = self.clients.iter().min_by_key(|(_, seat)| claim(seat))?;
        self.clients.remove(&number)
    }
}

impl Place {
    pub fn take(context: Context) -> Self {
        let places = &context.shared.places;
        let number = places.clock.fetch_add(1, Relaxed);
        let seat = Arc::new(Seat {
            is_client: false.into(),
            is_waiting: false.into(),
            used_at: number.into(),
            tenancy: Semaphore::new(0),
        });
        let mut table = places.table.lock();
        if let Some(evicted) = table.make_room(places.limit) {
            evicted.tenancy.close();
            places.evictions.fetch_add(1, Relaxed);
        }
        table.strangers.insert(number, seat.clone());
        drop(table);
        Self { context, number, seat }
    }

    /// Serves the connection until it ends or is evicted.
    pub async fn hold(&self, connection: impl Future<Output = ()>) {
        tokio::select! {
            biased;
            () = connection => {}
            _ = self.seat.tenancy.acquire() => {}
        }
    }

    pub fn is_stranger(&self) -> bool {
        !self.seat.is_client.load(Relaxed)
    }

    /// The connection has named these URLs.
    pub async fn show(&self, tokens: &[Token]) {
        if self.is_stranger() && !tokens.is_empty() && self.context.backend.knows_any(tokens.to_vec()).await {
            self.seat.is_client.store(true, Relaxed);
            let mut table = self.context.shared.places.table.lock();
            if let Some(seat) = table.strangers.remove(&self.number) {
                table.clients.insert(self.number, seat);
            }
        }
    }

    pub fn note_use(&self, is_waiting: bool) {
        self.seat.is_waiting.store(is_waiting, Relaxed);
        self.seat.used_at.store(self.context.shared.places.clock.fetch_add(1, Relaxed), Relaxed);
    }

    /// Waits for leave to read a large request, to `target` if that is known yet.
    pub async fn room_for_large(&self, target: Option<Token>) -> OwnedSemaphorePermit {
        self.show(target.as_slice()).await;
        let places = &self.context.shared.places;
        let room = if self.is_stranger() { &places.strangers_large_request } else { &places.large_requests };
        room.clone().acquire_owned().await.expect("it is never closed")
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut table = self.context.shared.places.table.lock();
        table.strangers.remove(&self.number);
        table.clients.remove(&self.number);
    }
}
