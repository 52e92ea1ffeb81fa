//! Places for connections to the client port, and which is evicted when a new one needs a place.
//!
//! A connection is a stranger until it names a live URL. Anyone may have a free place. With none free, strangers give one
//! up if they have a quarter, and clients otherwise. Among those, the address that holds most does. The newest
//! strangers, up to that quarter, are spared whatever their addresses.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, Ipv6Addr},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{sync::Semaphore, time::Instant};
use vatkeep_wire::Token;

use crate::{
    Limits,
    session::Context,
    unfinished::{self, Unfinished},
    uploads::{Room, Upload},
};

const STRANGERS_SHARE: usize = 4;
/// A client that is evicted while it is active connects again, and evicts another. With more of them than places, that would take
/// all of the kernel's time. So the port rests after every so many, and newcomers wait in the [lobby](crate::lobby).
const INTERRUPTED_PER_REST: u32 = 16;
pub(crate) const REST: Duration = Duration::from_millis(32);
/// An overloaded kernel gains nothing by serving one client in place of another.
const OVERLOADED_REST: Duration = Duration::from_millis(320);
/// A client is active while it waits for an answer, and for this long afterwards.
const ACTIVE_MS: u64 = 500;

pub(crate) struct Places {
    limit: usize,
    table: Mutex<Table>,
    /// Counts uses, to order them.
    clock: AtomicU64,
    unfinished: Mutex<Unfinished<Arc<Seat>>>,
    large_requests: Arc<Room>,
    /// A stranger's large request may be the repeat of a call whose URL's lease has ended, so it is still read.
    strangers_large_requests: Arc<Room>,
    pub evictions: AtomicU64,
    began: Instant,
}

#[derive(Default)]
struct Table {
    strangers: Group,
    clients: Group,
    /// Active clients that were evicted since the port last rested.
    interrupted: u32,
    rests_until: Option<Instant>,
}

/// Each address's are in order of arrival.
type Seats = BTreeMap<u64, Arc<Seat>>;

#[derive(Default)]
struct Group {
    by_source: BTreeMap<IpAddr, Seats>,
    numbers: BTreeSet<u64>,
}

struct Seat {
    is_client: AtomicBool,
    is_waiting: AtomicBool,
    used_at: AtomicU64,
    /// Since the port began.
    used_at_ms: AtomicU64,
    /// When its unfinished request last grew, or 0 if it has none that counts.
    grown_at: AtomicU64,
    /// Has no permits, and is closed to evict the connection.
    tenancy: Semaphore,
}

/// One connection's place, given back on drop.
pub(crate) struct Place {
    pub context: Context,
    source: IpAddr,
    number: u64,
    seat: Arc<Seat>,
}

impl Places {
    pub fn new(limits: &Limits) -> Self {
        Self {
            limit: limits.connections,
            unfinished: Mutex::new(Unfinished::new(limits.unfinished_bytes)),
            table: Mutex::default(),
            clock: AtomicU64::new(0),
            large_requests: Room::new(limits.large_requests),
            strangers_large_requests: Room::new(1),
            evictions: AtomicU64::new(0),
            began: Instant::now(),
        }
    }

    /// Whether a new connection may have a place now.
    pub fn are_offered(&self) -> bool {
        self.table.lock().rests_until.is_none_or(|until| until <= Instant::now()) || self.taken() < self.limit
    }

    fn now_ms(&self) -> u64 {
        self.began.elapsed().as_millis() as u64
    }

    pub fn taken(&self) -> usize {
        let table = self.table.lock();
        table.strangers.numbers.len() + table.clients.numbers.len()
    }
}

impl Group {
    fn insert(&mut self, source: IpAddr, number: u64, seat: Arc<Seat>) {
        self.by_source.entry(source).or_default().insert(number, seat);
        self.numbers.insert(number);
    }

    fn remove(&mut self, source: IpAddr, number: u64) -> Option<Arc<Seat>> {
        let seats = self.by_source.get_mut(&source)?;
        let seat = seats.remove(&number)?;
        if seats.is_empty() {
            self.by_source.remove(&source);
        }
        self.numbers.remove(&number);
        Some(seat)
    }

    /// `weakest` gives an address's least claim to a place, and the number of the connection that has it, unless all
    /// of its connections are spared.
    fn evict<C: Ord>(&mut self, weakest: impl Fn(&Seats) -> Option<(C, u64)>) -> Option<Arc<Seat>> {
        let claims = self
            .by_source
            .iter()
            .filter_map(|(source, seats)| Some((Reverse(seats.len()), weakest(seats)?, *source)));
        let (_, (_, number), source) = claims.min()?;
        self.remove(source, number)
    }
}

impl Table {
    /// The oldest stranger goes first. Among clients, an idle one goes before one that waits for an answer.
    fn make_room(&mut self, limit: usize) -> Option<Arc<Seat>> {
        if self.strangers.numbers.len() + self.clients.numbers.len() < limit {
            return None;
        }
        if let Some(&newest) = self.strangers.numbers.iter().nth_back(limit.div_ceil(STRANGERS_SHARE) - 1) {
            return self.strangers.evict(|seats| Some(((), *seats.range(..=newest).next()?.0)));
        }
        let claim = |seat: &Seat| (seat.is_waiting.load(Relaxed), seat.used_at.load(Relaxed));
        self.clients.evict(|seats| seats.iter().map(|(number, seat)| (claim(seat), *number)).min())
    }
}

impl Place {
    pub fn take(context: Context, address: IpAddr) -> Self {
        let source = match address.to_canonical() {
            // One machine may have every address in its network.
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        };
        let places = &context.shared.places;
        let number = places.clock.fetch_add(1, Relaxed);
        let seat = Arc::new(Seat {
            is_client: false.into(),
            is_waiting: false.into(),
            used_at: number.into(),
            used_at_ms: 0.into(),
            grown_at: 0.into(),
            tenancy: Semaphore::new(0),
        });
        let mut table = places.table.lock();
        if let Some(evicted) = table.make_room(places.limit) {
            evicted.tenancy.close();
            places.evictions.fetch_add(1, Relaxed);
            let is_active = evicted.is_waiting.load(Relaxed)
                || places.now_ms() < evicted.used_at_ms.load(Relaxed) + ACTIVE_MS;
            table.interrupted += u32::from(is_active && evicted.is_client.load(Relaxed));
            if table.interrupted == INTERRUPTED_PER_REST {
                let rest = if context.shared.admission.is_overloaded() { OVERLOADED_REST } else { REST };
                (table.interrupted, table.rests_until) = (0, Some(Instant::now() + rest));
            }
        }
        table.strangers.insert(source, number, seat.clone());
        drop(table);
        Self { context, source, number, seat }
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
            if let Some(seat) = table.strangers.remove(self.source, self.number) {
                table.clients.insert(self.source, self.number, seat);
            }
        }
    }

    pub fn note_use(&self, is_waiting: bool) {
        self.seat.is_waiting.store(is_waiting, Relaxed);
        let places = &self.context.shared.places;
        self.seat.used_at.store(places.clock.fetch_add(1, Relaxed), Relaxed);
        self.seat.used_at_ms.store(places.now_ms(), Relaxed);
    }

    /// So much has come of a request that has yet to end. It may evict others, or this one.
    pub fn note_unfinished(&self, bytes: usize) {
        let (places, cost) = (&self.context.shared.places, unfinished::cost(bytes));
        if cost == 0 && self.seat.grown_at.load(Relaxed) == 0 {
            return;
        }
        let mut unfinished = places.unfinished.lock();
        let at = if cost > 0 { places.clock.fetch_add(1, Relaxed) } else { 0 };
        unfinished.remove(self.seat.grown_at.swap(at, Relaxed));
        if cost > 0 {
            unfinished.insert(at, cost, self.seat.clone());
        }
        while let Some(evicted) = unfinished.take_excess() {
            evicted.tenancy.close();
            places.evictions.fetch_add(1, Relaxed);
        }
    }

    /// The request that is being read has turned out large. It is to `target`, if that is known yet.
    pub async fn begin_upload(&self, target: Option<Token>) -> Upload {
        self.show(target.as_slice()).await;
        let places = &self.context.shared.places;
        let room = if self.is_stranger() { &places.strangers_large_requests } else { &places.large_requests };
        room.begin(self.source)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.note_unfinished(0);
        let mut table = self.context.shared.places.table.lock();
        table.strangers.remove(self.source, self.number);
        table.clients.remove(self.source, self.number);
    }
}
