//! The table of open requests, and the limits on what the gateway holds.
//!
//! A request enters the table only while the role is serving, and both change under one lock. So each one leaves by
//! its reply, by a cancel, or as in doubt when the role changes: none is stranded.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, VecDeque},
    hash::{BuildHasher, RandomState},
    mem,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::{Notify, watch},
    time::timeout,
};
use vatkeep_api::{Code, Error, stream::STANDBY};
use vatkeep_kernel::{Refusal, Reply, RequestId, load};
use vatkeep_wire::KernelId;

use crate::{
    Limits, Role, admission::Admission, health::Scrapes, places::Places, roaming::Roaming, throttle::Throttle,
};

/// A reply this small is bounded by its request's place among the open ones, and is never turned away.
const SMALL_REPLY_BYTES: usize = 512;
/// A turn that took longer was probably held up.
const LONGEST_READING: Duration = Duration::from_millis(20);

pub(crate) fn no_room_for_result() -> Box<Error> {
    Error::interrupted("too many results are waiting to be read; ask again by key").into()
}

/// How much of something is in use.
#[derive(Default)]
pub(crate) struct Meter(Arc<Level>);

#[derive(Default)]
struct Level {
    used: AtomicUsize,
    is_awaited: AtomicBool,
    fallen: Notify,
}

/// A share of a [`Meter`], given back on drop.
pub(crate) struct Charge(Arc<Level>, usize);

impl Meter {
    pub fn used(&self) -> usize {
        self.0.used.load(SeqCst)
    }

    pub fn charge(&self, amount: usize) -> Charge {
        self.0.used.fetch_add(amount, SeqCst);
        Charge(self.0.clone(), amount)
    }

    /// Waits until less than `limit` is in use.
    pub async fn has_room(&self, limit: usize) {
        while self.used() >= limit {
            let fallen = self.0.fallen.notified();
            self.0.is_awaited.store(true, SeqCst);
            if self.used() >= limit {
                fallen.await;
            }
        }
    }
}

impl Charge {
    pub fn add(&mut self, amount: usize) {
        self.0.used.fetch_add(amount, SeqCst);
        self.1 += amount;
    }

    pub fn set(&mut self, amount: usize) {
        match amount.cmp(&self.1) {
            Ordering::Greater => self.add(amount - self.1),
            Ordering::Less => drop(Self(self.0.clone(), mem::replace(&mut self.1, amount) - amount)),
            Ordering::Equal => {}
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.0.used.fetch_sub(self.1, SeqCst);
        if self.0.is_awaited.load(SeqCst) && self.0.is_awaited.swap(false, SeqCst) {
            self.0.fallen.notify_waiters();
        }
    }
}

pub(crate) struct Delivery {
    pub tag: u64,
    pub id: RequestId,
    pub reply: Result<Reply, Box<Error>>,
    /// Held until the reply has been written.
    pub charge: Option<Charge>,
}

#[derive(Default)]
pub(crate) struct Mailbox {
    pub deliveries: Mutex<VecDeque<Delivery>>,
    pub filled: Notify,
}

struct Waiter {
    mailbox: Arc<Mailbox>,
    tag: u64,
}

impl Waiter {
    fn deliver(self, id: RequestId, reply: Result<Reply, Box<Error>>, charge: Option<Charge>) {
        let mut deliveries = self.mailbox.deliveries.lock();
        deliveries.push_back(Delivery { tag: self.tag, id, reply, charge });
        if deliveries.len() == 1 {
            self.mailbox.filled.notify_one();
        }
    }
}

struct Table {
    role: Role,
    term: u64,
    /// Why the kernel, though it takes requests, refuses all of its clients'.
    refusal: Option<Error>,
    last_id: u64,
    waiters: HashMap<RequestId, Waiter>,
}

pub(crate) struct Shared {
    table: Mutex<Table>,
    pub limits: Limits,
    /// Marked as changed each time this copy stops serving.
    pub stops: watch::Sender<()>,
    /// The term in which this copy serves, while it does.
    serving: watch::Sender<Option<u64>>,
    /// The kernel's ID, and then its copies' addresses.
    pub copies: Mutex<Vec<String>>,
    pub start: u64,
    pub open_requests: Meter,
    pub untaken_bytes: Meter,
    pub reply_bytes: Meter,
    pub admission: Admission,
    read_until: Mutex<Instant>,
    pub places: Places,
    pub roaming: Arc<Roaming>,
    pub scrapes: Scrapes,
    pub throttle: Throttle,
    pub restored: crate::restored::LastRestore,
    /// How many have been opened.
    pub streams: AtomicU64,
    pub answered: AtomicU64,
    pub refused_busy: AtomicU64,
    pub refusals: Mutex<BTreeMap<&'static str, u64>>,
}

/// The node's handle on its gateway. It may be used from any thread, and never blocks for long.
#[derive(Clone)]
pub struct Port(pub(crate) Arc<Shared>);

impl Port {
    pub(crate) fn new(limits: Limits) -> Self {
        let role = Role::Unavailable("the kernel is starting".into());
        Self(Arc::new(Shared {
            table: Mutex::new(Table {
                role,
                term: 0,
                refusal: None,
                last_id: 0,
                waiters: HashMap::default(),
            }),
            limits,
            stops: watch::Sender::new(()),
            serving: watch::Sender::new(None),
            copies: Mutex::default(),
            start: RandomState::new().hash_one(()),
            open_requests: Meter::default(),
            untaken_bytes: Meter::default(),
            reply_bytes: Meter::default(),
            admission: Admission::default(),
            read_until: Mutex::new(Instant::now()),
            places: Places::new(&limits),
            roaming: Arc::default(),
            scrapes: Scrapes::default(),
            throttle: Throttle::default(),
            restored: Default::default(),
            streams: AtomicU64::new(0),
            answered: AtomicU64::new(0),
            refused_busy: AtomicU64::new(0),
            refusals: Mutex::default(),
        }))
    }

    /// Sends replies to their clients, so they must be durable. Those that no one waits for are dropped.
    pub fn reply(&self, replies: impl IntoIterator<Item = (RequestId, Reply)>) {
        let shared = &self.0;
        let mut table = shared.table.lock();
        for (id, reply) in replies {
            let Some(waiter) = table.waiters.remove(&id) else { continue };
            let bytes = match &reply {
                Reply::Outcome(Ok(value)) => value.body.len() + size_of_val(&value.refs[..]),
                Reply::Outcome(Err(rejection)) => rejection.message.len() + rejection.data.len(),
                _ => 0,
            };
            if bytes <= SMALL_REPLY_BYTES {
                waiter.deliver(id, Ok(reply), None);
            } else if shared.reply_bytes.used() < shared.limits.reply_bytes {
                waiter.deliver(id, Ok(reply), Some(shared.reply_bytes.charge(bytes)));
            } else {
                waiter.deliver(id, Err(no_room_for_result()), None);
            }
        }
    }

    /// While the kernel's door has a level, requests past it are refused here. Returns whether any has been since the
    /// last call. Call it after each turn.
    pub fn set_level(&self, level: Option<load::Level>) -> bool {
        self.0.admission.set_level(level)
    }

    /// The kernel has ended a turn that took this long, and streams that are behind may now be read for as long. With less,
    /// an overload's queue would stand in their sockets, where nothing times it or sheds it.
    pub fn note_turn(&self, took: Duration) {
        *self.0.read_until.lock() = Instant::now() + took.min(LONGEST_READING);
    }

    /// A gateway starts as [`Role::Unavailable`]. Leaving [`Role::Serving`] fails every open request as in doubt and
    /// closes every stream, so do it whenever a kernel is dropped, even if another follows at once.
    pub fn set_role(&self, role: Role) {
        let mut table = self.0.table.lock();
        let why = match &role {
            Role::Serving => None,
            Role::Follower { .. } => Some("this copy no longer leads"),
            Role::Unavailable(why) => Some(why.as_str()),
        };
        if let Some(why) = why.filter(|_| table.role == Role::Serving) {
            let error = Box::new(Error::interrupted(format!("{why}; repeat the request under the same key")));
            for (id, waiter) in mem::take(&mut table.waiters) {
                waiter.deliver(id, Err(error.clone()), None);
            }
            self.0.stops.send_replace(());
            self.set_level(None);
        }
        table.role = role;
        self.0.serving.send_replace(table.serving_term().ok());
    }

    /// While the kernel refuses every client, as when it is fenced, it has no streams and does not claim to lead. Otherwise
    /// it would keep clients from a process that can serve them.
    pub fn set_refusal(&self, refusal: Option<Refusal>) {
        let mut table = self.0.table.lock();
        table.refusal = refusal.map(Error::from);
        if table.refusal.is_some() {
            self.0.stops.send_replace(());
        }
        self.0.serving.send_replace(table.serving_term().ok());
    }

    /// `addresses` are where clients reach the kernel's copies, if it has any.
    pub fn set_copies(&self, kernel: KernelId, addresses: Vec<String>) {
        *self.0.copies.lock() = [vec![kernel.to_string()], addresses].concat();
    }

    /// Has these runtimes serve clients' connections, or with none, the gateway's own. They must outlast the gateway.
    pub fn spread_over(&self, runtimes: Vec<Handle>) {
        self.0.roaming.spread_over(runtimes);
    }

    /// The copies' term in which this one is about to serve. Clients tell the later of two leaders by it.
    pub fn set_term(&self, term: u64) {
        self.0.table.lock().term = term;
    }
}

impl Table {
    fn serving_term(&self) -> Result<u64, Error> {
        self.check_serving().and(self.refusal.clone().map_or(Ok(self.term), Err))
    }

    fn check_serving(&self) -> Result<(), Error> {
        match &self.role {
            Role::Serving => Ok(()),
            Role::Follower { leader: Some(leader) } => Err(Error {
                leader: Some(leader.clone()),
                ..Error::refused(Code::NotLeader, format!("this copy follows the one at {leader}"))
            }),
            Role::Follower { leader: None } => {
                Err(Error::refused(Code::Unavailable, "this copy knows of no leader at the moment"))
            }
            Role::Unavailable(why) => Err(Error::refused(Code::Unavailable, why.clone())),
        }
    }
}

impl Shared {
    pub fn check_serving(&self) -> Result<(), Error> {
        self.table.lock().check_serving()
    }

    /// The term in which this copy serves. With `after`, first waits a while for it to serve in a later one.
    pub async fn serving_term(&self, after: Option<u64>) -> Result<u64, Error> {
        if after.is_some() {
            drop(timeout(STANDBY, self.serving.subscribe().wait_for(|term| *term > after)).await);
        }
        self.table.lock().serving_term()
    }

    /// Whether a stream that has more to read should let the kernel run first.
    pub fn has_read_enough(&self) -> bool {
        *self.read_until.lock() <= Instant::now()
    }

    /// Strangers give way at half the limit, so that they never bring the port to it.
    pub fn has_too_many_unread(&self, for_stranger: bool) -> bool {
        let limit = self.limits.open_requests / if for_stranger { 2 } else { 1 };
        self.open_requests.used() > self.table.lock().waiters.len().saturating_add(limit)
    }

    pub fn open(&self, mailbox: &Arc<Mailbox>, tag: u64) -> Result<RequestId, Error> {
        let mut table = self.table.lock();
        table.check_serving()?;
        table.last_id += 1;
        let id = RequestId(table.last_id);
        table.waiters.insert(id, Waiter { mailbox: mailbox.clone(), tag });
        Ok(id)
    }

    /// So many requests have been refused for the kernel.
    pub fn count_refused(&self, count: u32) {
        self.answered.fetch_add(count.into(), SeqCst);
        self.refused_busy.fetch_add(count.into(), SeqCst);
        *self.refusals.lock().entry(crate::admission::CAUSE).or_default() += u64::from(count);
    }

    /// Whether the request was still waiting for its reply.
    pub fn forget(&self, id: RequestId) -> bool {
        self.table.lock().waiters.remove(&id).is_some()
    }
}
