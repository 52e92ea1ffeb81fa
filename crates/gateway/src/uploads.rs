//! Room for large requests while they are read.
//!
//! A request is charged for what has come of it, from a pool of which one address may take half. Past that it waits for
//! a place, which is good for a whole request, so that some always finish. While a request waits, those that hold what
//! it needs must keep up, or are ended.

use std::{
    collections::HashMap,
    net::IpAddr,
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, watch},
    time::{Instant, sleep},
};
use vatkeep_api::MAX_REQUEST_BYTES;

use crate::patience::PATIENCE;

/// Requests are charged in parts of this size, after the first.
pub(crate) const PART_BYTES: usize = 64 << 10;
/// How long a client may take over a part, while another request waits.
const PART_PATIENCE: Duration = Duration::from_secs(2);

struct Supply {
    permits: Arc<Semaphore>,
    waiters: watch::Sender<usize>,
}

struct Waiter<'a>(&'a Supply);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.waiters.send_modify(|count| *count -= 1);
    }
}

impl Supply {
    fn new(permits: usize) -> Self {
        let permits = Semaphore::new(permits.min(Semaphore::MAX_PERMITS)).into();
        Self { permits, waiters: watch::Sender::new(0) }
    }

    async fn take(&self) -> OwnedSemaphorePermit {
        if let Ok(permit) = self.permits.clone().try_acquire_owned() {
            return permit;
        }
        self.waiters.send_modify(|count| *count += 1);
        let _waiter = Waiter(self);
        self.permits.clone().acquire_owned().await.expect("it is never closed")
    }

    async fn wanted(&self) {
        drop(self.waiters.subscribe().wait_for(|count| *count > 0).await);
    }
}

pub(crate) struct Room {
    places: Arc<Semaphore>,
    pool: Supply,
    share_parts: usize,
    shares: Mutex<HashMap<IpAddr, Weak<Supply>>>,
}

impl Room {
    pub fn new(places: usize) -> Arc<Self> {
        let share_parts = places.div_ceil(2).saturating_mul(MAX_REQUEST_BYTES / PART_BYTES);
        Arc::new(Self {
            places: Semaphore::new(places).into(),
            pool: Supply::new(share_parts.saturating_mul(2)),
            share_parts,
            shares: Mutex::default(),
        })
    }

    pub fn begin(self: &Arc<Self>, source: IpAddr) -> Upload {
        let mut shares = self.shares.lock();
        let share = shares.get(&source).and_then(Weak::upgrade).unwrap_or_else(|| {
            shares.retain(|_, share| share.strong_count() > 0);
            let share = Arc::new(Supply::new(self.share_parts));
            shares.insert(source, Arc::downgrade(&share));
            share
        });
        let (waited, part_began) = Default::default();
        Upload { room: self.clone(), share, parts: 1, held: Held::Parts(Vec::new()), waited, part_began }
    }
}

#[expect(dead_code, reason = "permits are held for their drop")]
enum Held {
    Parts(Vec<[OwnedSemaphorePermit; 2]>),
    Place(OwnedSemaphorePermit),
}

/// One large request's room, given back on drop.
pub(crate) struct Upload {
    room: Arc<Room>,
    share: Arc<Supply>,
    parts: usize,
    held: Held,
    /// How long its client has been waited for, and what that was when the last part began.
    waited: Duration,
    part_began: Duration,
}

impl Upload {
    /// Waits for room for this much of the request. Safe to cancel.
    pub async fn cover(&mut self, bytes: usize) {
        while self.parts * PART_BYTES < bytes {
            if let Held::Parts(parts) = &mut self.held {
                tokio::select! {
                    biased;
                    part = async { [self.share.take().await, self.room.pool.take().await] } => parts.push(part),
                    Ok(place) = self.room.places.clone().acquire_owned() => self.held = Held::Place(place),
                }
            }
            (self.parts, self.part_began) = (self.parts + 1, self.waited);
        }
    }

    /// Whether another request waits for what this one holds.
    pub fn is_wanted(&self) -> bool {
        [&*self.share, &self.room.pool].iter().any(|supply| *supply.waiters.borrow() > 0)
    }

    /// Waits for the client, unless it is too slow. Safe to cancel.
    pub async fn attend<T>(&mut self, read: impl Future<Output = T>) -> Option<T> {
        let left = PATIENCE.saturating_sub(self.waited);
        let left_for_part = PART_PATIENCE.saturating_sub(self.waited - self.part_began);
        let wait = Wait(self, Instant::now());
        let lags = async |supply: &Supply| {
            sleep(left_for_part).await;
            supply.wanted().await;
        };
        tokio::select! {
            biased;
            read = read => Some(read),
            () = sleep(left) => None,
            () = lags(&wait.0.share) => None,
            () = lags(&wait.0.room.pool) => None,
        }
    }
}

struct Wait<'a>(&'a mut Upload, Instant);

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        self.0.waited += self.1.elapsed();
    }
}
