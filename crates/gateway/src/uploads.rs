//! Room for large requests while they are read.
//!
//! A request is charged for what has come of it, from a pool of which one address may take half. Past that it waits for
//! a place, which is good for a whole request, so that some always finish. While a request waits, those that hold what
//! it needs must keep up, or are ended.
//!
//! An address's requests may share a slow link, where all would run out of time together. So one is not read while enough
//! earlier ones make progress.

use std::{
    collections::{BTreeMap, HashMap},
    net::IpAddr,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep, timeout},
};
use vatkeep_api::MAX_REQUEST_BYTES;

use crate::{BoxFuture, patience::PATIENCE};

/// Requests are charged in parts of this size, after the first.
pub(crate) const PART_BYTES: usize = 64 << 10;
/// How long a client may take over a part, while another request waits.
const PART_PATIENCE: Duration = Duration::from_secs(2);
/// A client is waited for this long at a time. A wait that takes longer was the kernel's own pause, and counts as no more.
const TICK: Duration = Duration::from_millis(200);
/// How many of an address's requests are read at once, or as many as there are places if that is more.
const LEAST_TURNS: usize = 8;
/// A request keeps its turn by sending this much within [`PART_PATIENCE`], as it can while many share its link.
const PROGRESS_BYTES: usize = 8 << 10;

struct Supply {
    permits: Arc<Semaphore>,
    waiters: AtomicUsize,
}

struct Waiter<'a>(&'a Supply);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.waiters.fetch_sub(1, Relaxed);
    }
}

impl Supply {
    fn new(permits: usize) -> Self {
        let permits = Semaphore::new(permits.min(Semaphore::MAX_PERMITS)).into();
        Self { permits, waiters: AtomicUsize::new(0) }
    }

    async fn take(&self) -> OwnedSemaphorePermit {
        if let Ok(permit) = self.permits.clone().try_acquire_owned() {
            return permit;
        }
        self.waiters.fetch_add(1, Relaxed);
        let _waiter = Waiter(self);
        self.permits.clone().acquire_owned().await.expect("it is never closed")
    }

    fn is_wanted(&self) -> bool {
        self.waiters.load(Relaxed) > 0
    }
}

/// What one address's requests have.
struct Share {
    parts: Supply,
    /// By the order in which they began, when each last made progress.
    progress: Mutex<BTreeMap<usize, Instant>>,
    one_ended: Notify,
}

impl Share {
    /// Waits until fewer than `turns` of the requests before this one are making progress.
    async fn wait_for_turn(&self, number: usize, turns: usize) {
        let is_moving = |(_, at): &(&usize, &Instant)| at.elapsed() < PART_PATIENCE;
        loop {
            let one_ended = self.one_ended.notified();
            if self.progress.lock().range(..number).filter(is_moving).take(turns).count() < turns {
                return;
            }
            _ = timeout(TICK, one_ended).await;
        }
    }
}

pub(crate) struct Room {
    places: Supply,
    pool: Supply,
    share_parts: usize,
    shares: Mutex<HashMap<IpAddr, Weak<Share>>>,
    turns: usize,
    begun: AtomicUsize,
}

impl Room {
    pub fn new(places: usize) -> Arc<Self> {
        let share_parts = places.div_ceil(2).saturating_mul(MAX_REQUEST_BYTES / PART_BYTES);
        Arc::new(Self {
            places: Supply::new(places),
            pool: Supply::new(share_parts.saturating_mul(2)),
            share_parts,
            shares: Mutex::default(),
            turns: places.max(LEAST_TURNS),
            begun: AtomicUsize::new(0),
        })
    }

    pub fn begin(self: &Arc<Self>, source: IpAddr) -> Upload {
        let mut shares = self.shares.lock();
        let share = shares.get(&source).and_then(Weak::upgrade).unwrap_or_else(|| {
            shares.retain(|_, share| share.strong_count() > 0);
            let (progress, one_ended) = Default::default();
            let share = Arc::new(Share { parts: Supply::new(self.share_parts), progress, one_ended });
            shares.insert(source, Arc::downgrade(&share));
            share
        });
        let (waited, part_began) = Default::default();
        let (parts, place, asked) = Default::default();
        Upload {
            room: self.clone(),
            share,
            number: self.begun.fetch_add(1, Relaxed),
            covered_bytes: PART_BYTES,
            noted_bytes: None,
            parts,
            place,
            asked,
            waited,
            part_began,
        }
    }
}

enum Grant {
    /// From the address's share, and from the pool.
    Part([OwnedSemaphorePermit; 2]),
    Place(OwnedSemaphorePermit),
}

async fn grant(room: Arc<Room>, share: Arc<Share>) -> Grant {
    tokio::select! {
        biased;
        part = async { [share.parts.take().await, room.pool.take().await] } => Grant::Part(part),
        place = room.places.take() => Grant::Place(place),
    }
}

/// One large request's room, given back on drop.
pub(crate) struct Upload {
    room: Arc<Room>,
    share: Arc<Share>,
    number: usize,
    covered_bytes: usize,
    /// How much had come when it began, or last made progress.
    noted_bytes: Option<usize>,
    parts: Vec<[OwnedSemaphorePermit; 2]>,
    place: Option<OwnedSemaphorePermit>,
    /// Kept here, so that a wait which is cancelled and begun again keeps its turn.
    asked: Option<BoxFuture<Grant>>,
    /// How long its client has been waited for, and what that was when the last part began.
    waited: Duration,
    part_began: Duration,
}

impl Upload {
    /// Waits for room for this much of the request. Safe to cancel.
    pub async fn cover(&mut self, bytes: usize) {
        if bytes >= *self.noted_bytes.get_or_insert(bytes) + PROGRESS_BYTES {
            self.noted_bytes = Some(bytes);
            self.share.progress.lock().insert(self.number, Instant::now());
        }
        while self.covered_bytes < bytes {
            if self.place.is_none() {
                let ask = || Box::pin(grant(self.room.clone(), self.share.clone())) as _;
                match self.asked.get_or_insert_with(ask).await {
                    Grant::Part(part) => self.parts.push(part),
                    Grant::Place(place) => (self.place, self.parts) = (Some(place), Vec::new()),
                }
                self.asked = None;
            }
            (self.covered_bytes, self.part_began) = (self.covered_bytes + PART_BYTES, self.waited);
        }
    }

    /// Whether another request waits for what this one holds.
    pub fn is_wanted(&self) -> bool {
        match self.place {
            Some(_) => self.room.places.is_wanted(),
            None => self.share.parts.is_wanted() || self.room.pool.is_wanted(),
        }
    }

    fn is_too_slow(&self) -> bool {
        self.waited >= PATIENCE || self.waited - self.part_began >= PART_PATIENCE && self.is_wanted()
    }

    /// Waits for its turn, and then for the client, unless that is too slow. Safe to cancel.
    pub async fn attend<T>(&mut self, read: impl Future<Output = T>) -> Option<T> {
        if self.place.is_none() {
            self.share.wait_for_turn(self.number, self.room.turns).await;
        }
        let mut read = std::pin::pin!(read);
        loop {
            let is_too_slow = self.is_too_slow();
            let _wait = Wait(&mut self.waited, Instant::now());
            tokio::select! {
                biased;
                read = &mut read => return Some(read),
                () = async {}, if is_too_slow => return None,
                () = sleep(TICK) => {}
            }
        }
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        if self.share.progress.lock().remove(&self.number).is_some() {
            self.share.one_ended.notify_waiters();
        }
    }
}

struct Wait<'a>(&'a mut Duration, Instant);

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        *self.0 += self.1.elapsed().min(TICK);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn is_covered(upload: &mut Upload, bytes: usize) -> bool {
        timeout(Duration::from_millis(1), upload.cover(bytes)).await.is_ok()
    }

    #[tokio::test(start_paused = true)]
    async fn a_wait_that_is_interrupted_keeps_its_turn() {
        let room = Room::new(1);
        let [mut in_pool, mut in_place, mut first, mut second] =
            [(); 4].map(|()| room.begin([127, 0, 0, 1].into()));
        assert!(is_covered(&mut in_pool, MAX_REQUEST_BYTES).await);
        assert!(is_covered(&mut in_place, MAX_REQUEST_BYTES).await);
        assert!(!is_covered(&mut first, MAX_REQUEST_BYTES).await);

        drop(in_place);
        assert!(!is_covered(&mut second, MAX_REQUEST_BYTES).await);
        assert!(is_covered(&mut first, MAX_REQUEST_BYTES).await);
    }

    /// One that holds the only place, and those of this address that hold its share and wait.
    async fn contest(address: [u8; 4]) -> (Upload, [Upload; 3]) {
        let room = Room::new(1);
        let mut uploads =
            [[127, 0, 0, 1], [127, 0, 0, 1], address, address].map(|address| room.begin(address.into()));
        for upload in &mut uploads {
            is_covered(upload, MAX_REQUEST_BYTES).await;
        }
        let [in_pool, in_place, third, fourth] = uploads;
        (in_place, [in_pool, third, fourth])
    }

    #[tokio::test(start_paused = true)]
    async fn a_stalled_upload_gives_up_its_place_to_another_address() {
        let (mut stalled, _others) = contest([127, 0, 0, 2]).await;
        assert_eq!(timeout(PART_PATIENCE * 2, stalled.attend(std::future::pending::<()>())).await, Ok(None));
    }

    #[tokio::test(start_paused = true)]
    async fn a_pause_of_the_kernel_is_not_the_client_s_slowness() {
        let (mut prompt, _others) = contest([127, 0, 0, 1]).await;
        let read = async {
            tokio::time::advance(PART_PATIENCE * 2).await;
            sleep(Duration::from_millis(10)).await;
        };
        assert_eq!(prompt.attend(read).await, Some(()));
        assert_eq!(prompt.attend(sleep(PART_PATIENCE / 2)).await, Some(()));
    }

    #[tokio::test(start_paused = true)]
    async fn uploads_that_share_a_slow_link_finish_in_turn() {
        const BYTES: usize = 1_000_000;
        const PACKET_BYTES: usize = 10_000;
        let (room, link) = (Room::new(8), Arc::new(tokio::sync::Mutex::new(())));
        let mut uploads = tokio::task::JoinSet::new();
        for _ in 0..40 {
            let (mut upload, link) = (room.begin([127, 0, 0, 1].into()), link.clone());
            uploads.spawn(timeout(PATIENCE, async move {
                for bytes in (PART_BYTES..BYTES).step_by(PACKET_BYTES) {
                    // It carries 4 Mbit/s, so all of them would take 75 s.
                    let packet = async {
                        let _busy = link.lock().await;
                        sleep(Duration::from_millis(20)).await;
                    };
                    upload.attend(packet).await?;
                    upload.cover(bytes + PACKET_BYTES).await;
                }
                Some(())
            }));
        }
        let whole = uploads.join_all().await.into_iter().filter(|end| *end == Ok(Some(()))).count();
        assert!(whole >= 8, "only {whole} were read whole");
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_waits_for_no_other_address_and_not_for_those_that_have_stalled() {
        let (room, mut earlier) = (Room::new(8), Vec::new());
        for _ in 0..50 {
            let mut upload = room.begin([127, 0, 0, 1].into());
            upload.cover(2 * PART_BYTES).await;
            upload.cover(3 * PART_BYTES).await;
            earlier.push(upload);
        }
        for (address, most) in [([127, 0, 0, 2], Duration::ZERO), ([127, 0, 0, 1], PART_PATIENCE + TICK)] {
            assert_eq!(timeout(most, room.begin(address.into()).attend(async {})).await, Ok(Some(())));
        }
    }
}
