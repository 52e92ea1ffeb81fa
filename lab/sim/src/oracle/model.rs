//! What the oracle knows. All of it comes from what vats and clients did, and none from a kernel's tables.

use std::fmt;

use serde::{Deserialize, Serialize};
use vatkeep_abi::{Code, Effect, Time, Until};

/// An object, a promise or a call, in the whole world. A call and its result share one. Later things are greater.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Id(pub(crate) u32);

impl Id {
    /// What a vat labels the one-way send with this ID.
    pub fn label(self) -> u64 {
        self.0.into()
    }
}

impl fmt::Debug for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "#{}", self.0)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub enum Kind {
    Object,
    Promise,
    Resolver,
}

/// What a reference should be. One travels in the body beside each reference.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Label {
    pub id: Id,
    pub kind: Kind,
    /// New each time that a promise is passed. Promises are relayed, so order holds only along one route.
    pub route: u32,
}

impl Label {
    pub fn new(id: Id, kind: Kind) -> Self {
        Self { id, kind, route: 0 }
    }
}

/// A vat, and the kernel that it is in.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Vat {
    pub kernel: usize,
    pub(crate) number: u32,
}

impl Vat {
    /// In a run that has slow vats.
    pub(crate) fn is_slow(self) -> bool {
        self.number % 3 == 2
    }
}

impl fmt::Debug for Vat {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "k{}.v{}", self.kernel, self.number)
    }
}

/// Where a fact stands in its kernel's journal.
#[derive(Clone, Copy, Debug)]
pub struct Stamp {
    pub kernel: usize,
    pub index: usize,
}

#[derive(Debug)]
pub enum Thing {
    Object(Object),
    Promise(Promise),
}

#[derive(Debug)]
pub struct Object {
    pub vat: Vat,
    pub revoked: bool,
}

#[derive(Debug)]
pub struct Promise {
    pub origin: Origin,
    pub decision: Option<(Stamp, Decision)>,
    /// Decisions that were durable on a disk that has since been lost.
    pub lost_decisions: Vec<Decision>,
    /// Each outcome that has been seen, oldest first, and how often. Only a loss makes it more than one.
    pub seen: Vec<(Seen, u32)>,
}

impl Promise {
    pub fn sightings(&self) -> impl Iterator<Item = Seen> {
        self.seen.iter().map(|(seen, _)| *seen)
    }
}

#[derive(Debug)]
pub enum Origin {
    Call(Box<Call>),
    Open { vat: Vat, deadline: Option<Due>, opened_us: u64, boot: u32 },
}

#[derive(Debug)]
pub struct Call {
    /// `None` is a client.
    pub sender: Option<Vat>,
    pub sent: Sent,
    /// Its place among all calls, in the order that their cranks committed.
    pub turn: u64,
    pub(super) past: Option<super::causes::Past>,
    pub target: Label,
    pub method: &'static str,
    pub one_way: bool,
    pub made_us: u64,
    pub expiry: Option<Due>,
    /// It has an expiry, and was rejected in the crank that made it.
    pub failed_at_once: bool,
    /// The client's call whose first crank made it.
    pub for_client: Option<Id>,
    /// It was made for a client, beside an outbox that was long enough to shed it or has yet to be measured.
    pub met_a_long_outbox: bool,
    /// When a kernel with a full disk threw it away after running it.
    pub declined: Option<Declined>,
    /// When one of its cranks last ran.
    pub last_crank_us: Option<u64>,
    /// A client's repeat has reached the kernel after the key may have expired.
    pub outlived_key: bool,
    pub delivery: Option<Delivered>,
    /// It committed on a disk that has since been lost.
    pub ran_in_lost_history: bool,
    pub waits: Vec<u32>,
}

#[derive(Clone, Copy, Debug)]
pub enum Sent {
    At(Stamp),
    /// By a client, or from a disk that has since been lost: it may arrive, but need not.
    Maybe,
    Undone,
}

#[derive(Clone, Copy, Debug)]
pub enum Declined {
    At(Stamp),
    InLostHistory,
}

#[derive(Clone, Copy, Debug)]
pub struct Delivered {
    pub stamp: Stamp,
    pub at_us: u64,
    pub object: Id,
    pub committed: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Decision {
    /// Fulfilled with the value that has this version.
    Value(u32),
    Object(Id),
    Follows(Id),
    Rejected(Code),
}

/// An outcome, as a vat or a client saw it.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Seen {
    Value(u32),
    /// Just one reference.
    Object,
    Rejected(Code, Effect),
}

/// A deadline: by its kernel's wall clock, or for a span, by the true time.
#[derive(Clone, Copy, Debug)]
pub enum Due {
    Wall(Time),
    TrueUs(u64),
}

/// One suspension of a call.
#[derive(Debug)]
pub struct Wait {
    pub call: Id,
    pub vat: Vat,
    pub promises: Vec<Id>,
    pub until: Until,
    pub deadline: Option<Due>,
    pub state: WaitState,
    /// It has trapped, and only an operator resumes it.
    pub is_kept: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum WaitState {
    Waiting,
    Over,
    Undone,
}

/// An object's record, or one entry of its maps.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug)]
pub struct Cell {
    pub owner: Id,
    pub place: Place,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug)]
pub enum Place {
    Record,
    Numbered(u32),
    Keyed(Id),
}

/// Calls that must run in the order sent.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
pub enum Lane {
    Peer { from: usize, to: Vat },
    Local { from: Vat, to: Vat },
    Promise { from: Vat, promise: Id, route: u32 },
}
