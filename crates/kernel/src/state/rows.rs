//! The stored rows. Field and variant order is the stored format: changing either needs a new [`super::FORMAT`].

use std::rc::Rc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use smol_str::SmolStr;
use vatkeep_abi::{Code, Deadline, Moment, NULL_BODY, REF_BODY, Rejection, Time, Until};
use vatkeep_wire::{Export, Incarnation, KernelId, Mark, Name, Question, Tag, Token, reconcile::Digest};

use super::{
    AlarmKey, CallId, CodeNo, Footprints, KeyHash, ObjectId, OutcomeKey, PairId, Print, PromiseId, Slot,
    TimerKey, VatId, key_via,
};
use crate::{ClientOutcome, MachineTime, admin::Mode};

/// In every record.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Meta {
    pub format: u32,
    /// How many records there have been.
    pub position: u64,
    pub epoch: u32,
    pub last_id: u64,
    /// How long the kernel has run, over all its boots.
    pub uptime_ms: u64,
    pub open_promises: u64,
    pub trapped_calls: u64,
    /// Each table's row count.
    pub rows: Vec<u64>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub id: KernelId,
    pub incarnation: Incarnation,
    /// The key of tags, marks and argument hashes.
    pub secret: [u8; 16],
    pub mode: Mode,
}

/// The steady clock as it stood at the last boot.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Anchor {
    pub machine: Option<MachineTime>,
    pub moment: Moment,
    pub downtime_ms: u64,
}

/// The history written by one boot: the records after position `start`, up to the next branch's.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Branch {
    pub id: u64,
    pub start: u64,
}

#[derive(Clone, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Message {
    pub body: super::Body,
    pub slots: SmallVec<[Slot; 1]>,
}

impl Message {
    pub fn null() -> Self {
        Self { body: NULL_BODY.into(), slots: SmallVec::new() }
    }

    /// The reference that this value is, if it is just one.
    pub fn as_reference(&self) -> Option<Slot> {
        match self.slots[..] {
            [slot] if *self.body == *REF_BODY => Some(slot),
            _ => None,
        }
    }

    /// For the parts that are outside its row.
    #[inline]
    pub fn leave_footprint(&self, footprints: &Footprints) {
        if self.body.is_spilled() {
            footprints.leave(Print::of(&self.body[..]));
        }
        if self.slots.spilled() {
            footprints.leave(Print::of(&self.slots[..]));
        }
    }

    /// What it counts for against limits in bytes.
    pub fn size_bytes(&self) -> u64 {
        (self.body.len() + 32 * self.slots.len()) as u64
    }
}

pub(crate) type Outcome = Result<Message, Rejection>;

#[derive(Clone, Copy, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Holds {
    pub all: u32,
    /// Those of them that come from roots. While there is one, this is on no garbage cycle.
    pub rooted: u32,
    /// It has a row among the suspects.
    pub suspect: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Object {
    pub holds: Holds,
    /// How many of its holds are exports.
    pub exports: u32,
    /// The index of the branch that made it, which goes into its tag.
    pub born: u32,
    pub watched: bool,
    pub kind: Kind,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Kind {
    Local(Local),
    Import(Import),
    Resolver { vat: VatId, promise: PromiseId },
    Broken(Code),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Local {
    pub vat: VatId,
    pub class: u32,
    /// A vat's root. Whatever its record and maps hold is rooted.
    pub root: bool,
    pub has_maps: bool,
    /// Its maps have held a reference.
    pub maps_hold: bool,
    pub state: Message,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Import {
    pub pair: PairId,
    pub export: Export,
    /// Its home has said that it takes no calls. It is also broken once its pair has ended.
    pub gone: Option<Code>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Stray {
    pub name: Name,
    /// Its home has shown that it names nothing, so there is no use in claiming it again.
    pub is_refuted: bool,
}

key_via!(Name, |name: Name| (name.home, name.incarnation.0, name.number, name.tag.0), |(
    home,
    incarnation,
    number,
    tag,
)| {
    Name { home, incarnation: Incarnation(incarnation), number, tag: Tag(tag) }
});

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Promise {
    pub holds: Holds,
    pub state: PromiseState,
    pub relay: Option<Box<Relay>>,
}

/// Where a promise that a peer passed came from.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Relay {
    pub origin: Name,
    pub hops: u8,
    /// Its row among the relays.
    pub key: Option<(PairId, Tag)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum PromiseState {
    /// It stays until it settles, held or not.
    Pending(Pending),
    Settled(Rc<Outcome>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Pending {
    pub decider: Decider,
    /// The kernel's uptime when it was made.
    pub since_s: u32,
    pub listener: Option<Listener>,
    pub more_listeners: u32,
    pub queued_calls: u32,
    pub queued_bytes: u32,
    /// It has a row among the waiters.
    pub waiter: bool,
    pub report: Option<Box<Report>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Decider {
    /// Its call is with this kernel's scheduler.
    Queued,
    /// Its call waits for that promise.
    Behind(PromiseId),
    Suspended(CallId),
    Open {
        vat: VatId,
        expiry: Expiry,
    },
    /// `entry` is the number of its call in our stream, or zero for a passed promise. `pipelined` means that calls
    /// have been sent to it.
    Peer {
        pair: PairId,
        question: Question,
        entry: u64,
        pipelined: bool,
    },
    Follows(PromiseId),
    /// It has resolved to this object, which it holds, and waits for earlier calls to drain from the old path.
    Embargo(ObjectId),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Expiry {
    Stated(Time),
    /// It also ends with the branch that opened it.
    Default {
        uptime_ms: u64,
        branch: u32,
    },
    Span(Moment),
}

impl Expiry {
    pub fn deadline(self) -> Option<Deadline> {
        match self {
            Self::Stated(time) => Some(Deadline::Wall(time)),
            Self::Span(moment) => Some(Deadline::Steady(moment)),
            Self::Default { .. } => None,
        }
    }
}

/// Stores an optional deadline so that the `Option<Time>` of formats 1 and 2 reads as one.
mod optional_deadline {
    use super::{Deadline, Deserialize, Moment, Serialize, Time};

    #[derive(Serialize, Deserialize)]
    enum Stored {
        None,
        Wall(Time),
        Steady(Moment),
    }

    pub fn serialize<S: serde::Serializer>(deadline: &Option<Deadline>, to: S) -> Result<S::Ok, S::Error> {
        let stored = match *deadline {
            None => Stored::None,
            Some(Deadline::Wall(time)) => Stored::Wall(time),
            Some(Deadline::Steady(moment)) => Stored::Steady(moment),
        };
        stored.serialize(to)
    }

    pub fn deserialize<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Option<Deadline>, D::Error> {
        Ok(match Stored::deserialize(from)? {
            Stored::None => None,
            Stored::Wall(time) => Some(Deadline::Wall(time)),
            Stored::Steady(moment) => Some(Deadline::Steady(moment)),
        })
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Debug, Serialize, Deserialize)]
pub(crate) enum Listener {
    Call(CallId),
    Follower(PromiseId),
    /// The promise whose embargo this flush ends.
    Embargo(PromiseId),
    Result(PairId, u64),
    Passed(PairId, u64),
}

impl Listener {
    pub const FIRST: Self = Self::Call(CallId(0));

    pub fn peer(pair: PairId, question: Question) -> Self {
        match question {
            Question::Result(number) => Self::Result(pair, number),
            Question::Passed(number) => Self::Passed(pair, number),
        }
    }
}

key_via!(
    Listener,
    |listener| match listener {
        Listener::Call(id) => (0u8, PairId(0), id.0),
        Listener::Follower(id) => (1, PairId(0), id.0),
        Listener::Embargo(id) => (2, PairId(0), id.0),
        Listener::Result(pair, number) => (3, pair, number),
        Listener::Passed(pair, number) => (4, pair, number),
    },
    |(kind, pair, number): (u8, PairId, u64)| match kind {
        0 => Listener::Call(CallId(number)),
        1 => Listener::Follower(PromiseId(number)),
        2 => Listener::Embargo(PromiseId(number)),
        3 => Listener::Result(pair, number),
        _ => Listener::Passed(pair, number),
    }
);

/// Where a result goes besides its listeners.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Report {
    Client(OutcomeKey),
    /// A one-way send to a promise has a result like any call, so that it can be forwarded like one.
    Sender {
        vat: VatId,
        label: u64,
        method: String,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub(crate) enum ReplyTo {
    Promise(PromiseId),
    /// A vat of this kernel, or with `pair` and its receipt's proof, of that peer.
    OneWay {
        pair: Option<(PairId, [u8; 8])>,
        vat: u32,
        label: u64,
    },
    /// Its result has been rejected already.
    Nobody,
    /// A peer, under its number for the result. Only a call that runs as it arrives has this, so it is never stored,
    /// and most such calls end without a promise having been made for them.
    Asker(PairId, u64),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Call {
    pub method: SmolStr,
    pub args: Message,
    pub reply: ReplyTo,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Task {
    Call { target: ObjectId, call: Call },
    Resume(CallId),
    SendFailed { label: u64, method: String, error: Rejection },
    Broken { watcher: ObjectId, target: ObjectId, code: Code },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Suspended {
    pub vat: VatId,
    pub code: CodeNo,
    pub label: SmolStr,
    pub reply: ReplyTo,
    pub state: Message,
    pub promises: SmallVec<[PromiseId; 2]>,
    pub until: Until,
    #[serde(with = "optional_deadline")]
    pub deadline: Option<Deadline>,
    pub stage: Stage,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub(crate) enum Stage {
    Waiting,
    Woken { timed_out: bool },
    Trapped { timed_out: bool, error: Box<str> },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Timer {
    Wake(CallId),
    Overdue(PromiseId),
    Lease(Token),
    Outcome(OutcomeKey),
    /// Lets go of a promise that was kept in case it came back.
    Release(PromiseId),
    Outcomes(Box<[OutcomeKey]>),
    Alarm(AlarmKey),
    Kept(Vec<Kept>),
}

/// The alarms of one vat that share a name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct AlarmKind {
    pub name: String,
    pub advice: String,
    pub raised: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum AlarmTimer {
    Deadline(TimerKey),
    Span(TimerKey),
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub(crate) struct VatRow {
    pub name: String,
    pub code: CodeNo,
    pub root: ObjectId,
    pub url: Token,
    pub terminated: bool,
    /// Its stored tasks are `first_task..next_task`.
    pub first_task: u64,
    pub next_task: u64,
    pub queued_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PeerRow {
    /// The latest incarnation that the peer itself has shown us.
    pub latest: Incarnation,
    pub retired: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub(crate) enum Standing {
    /// Only a third party has named this incarnation. It never existed if the live one acknowledges entry `ping`.
    Rumoured {
        ping: Option<u64>,
    },
    Live,
    Ended(Code),
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Load {
    pub entries: u64,
    pub bytes: u64,
}

impl Load {
    pub fn fits(self, entries: u64, bytes: u64) -> bool {
        self.entries <= entries && self.bytes <= bytes
    }
}

impl std::ops::Add for Load {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Self { entries: self.entries + other.entries, bytes: self.bytes + other.bytes }
    }
}

impl std::ops::Sub for Load {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        Self { entries: self.entries - other.entries, bytes: self.bytes - other.bytes }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PairRow {
    pub peer: KernelId,
    pub incarnation: Incarnation,
    pub standing: Standing,
    pub sent: u64,
    pub acknowledged: u64,
    /// The key of the outbox's first chunk.
    pub first_chunk: u64,
    pub outbox_bytes: u64,
    /// No later entry has left, unless `open`: then a connection is or was up, and any may have.
    pub left: u64,
    pub open: bool,
    pub received: u64,
    pub mark: Option<Mark>,
    /// No import has had a greater number, which saves looking up new ones.
    pub highest_import: u64,
    pub imports: Digest,
    pub exports: Digest,
    /// Pending promises that the peer decides.
    pub awaited: u64,
    /// Our claims that the peer has not answered.
    pub claims: u64,
    /// Answers, passed promises and pins, all of which only the peer or its end can let go.
    pub held: u64,
    /// What each vat has sent past the limit since the outbox last had room.
    pub overdrafts: Vec<(VatId, Load)>,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub(crate) struct ExportRow {
    /// The last entry that mentioned it; zero if only a claim made the row.
    pub mention: u64,
    /// As in the object's row, so that comparing tables reads no object.
    pub born: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub import: ObjectId,
    /// The giver and pin to release.
    pub giver: Option<(PairId, u64)>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Url {
    /// `None` once revoked.
    pub target: Option<Slot>,
    /// Its timer among the expiries; `None` if pinned.
    pub lease: Option<(u64, u64)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Recorded {
    /// A hash of the method and arguments.
    pub call: Tag,
    pub outcome: Result<ClientOutcome, PromiseId>,
}

/// What an idempotency key stands for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum KeyRow {
    Open {
        call: Tag,
        result: PromiseId,
    },
    /// The timer among the expiries that holds its outcome.
    Ended(TimerKey),
}

/// An outcome under its key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Kept {
    pub key: KeyHash,
    /// A hash of the method and arguments.
    pub call: Tag,
    pub outcome: ClientOutcome,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Job {
    pub work: Work,
    pub rows_done: u64,
}

/// What is left of a large job.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Work {
    /// Delete a dead object's maps.
    Maps {
        owner: ObjectId,
        rooted: bool,
    },
    /// Tell a settled promise's listeners. The job holds the promise.
    Listeners(PromiseId),
    /// Tell a broken object's watchers. The job holds the object.
    Watchers(ObjectId, Code),
    /// Reject the promises without a stated deadline that earlier boots left open, all of which are before this.
    Restarted(PromiseId),
    Terminate {
        vat: VatId,
        objects: bool,
        from: u64,
    },
    EndPair {
        pair: PairId,
        step: EndStep,
        from: u64,
    },
    /// Look for the objects of missing imports that were reported before `began`.
    Reindex {
        began: u64,
        from: Option<ObjectId>,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub(crate) enum EndStep {
    Promises,
    Outbox,
    Watches,
    Claims,
    Passed,
    Answers,
    Pins,
    Exports,
    Imports,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Missing {
    /// The entry that reported it, which was its last mention.
    pub entry: u64,
    pub reported: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Letter {
    pub at: Time,
    pub pair: PairId,
    pub number: u64,
    #[serde(with = "serde_bytes")]
    pub entry: Vec<u8>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum BreakKind {
    Import,
    Export,
    Promise,
}

/// One slice's worth of what broke when a pair ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Breaks {
    pub at: Time,
    pub pair: PairId,
    pub kind: BreakKind,
    pub locals: Vec<u64>,
}
