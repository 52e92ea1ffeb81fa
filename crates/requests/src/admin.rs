//! Operators' commands and their answers. Listings come in pages and never hold a token, tag or message body.

use serde::{Deserialize, Serialize};
use vatkeep_abi::{Code, Rejection, Time};
use vatkeep_wire::{Incarnation, KernelId, Name, Token};

pub use crate::record::{
    Action, CLOSED, CLOSED_LOST, ENDED, ENDED_SOURCES, Head, KEPT, LOWERED, REOPENED, RESTORED, SETTLED,
    SHARED, SHARED_LOST, SHOWN, UNLISTED, UrlId, UrlInfo,
};
pub use crate::waits::{WAIT_BOUNDS_US, WaitHistogram, Waits};
use crate::{ClientValue, Want};

/// Where a page starts. A page may be short, or even empty, and still have a `next`.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Paging {
    pub from: u64,
    pub limit: u32,
}

#[derive(Clone, PartialEq, Debug, Serialize, Deserialize)]
pub struct Page<T> {
    pub rows: Vec<T>,
    pub next: Option<u64>,
}

pub const SEND_THE_MODULE: &str = "the kernel does not have that module at hand; send it";

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Command {
    /// [`Answer::Status`].
    Status,
    /// [`Answer::Url`] of the new vat's root, pinned. Repeating a deploy of the same module under the same name
    /// changes nothing and gives the same URL.
    Deploy {
        vat: String,
        #[serde(with = "serde_bytes")]
        module: Vec<u8>,
        args: ClientValue,
    },
    /// As `Deploy`, if the module that the kernel was last given has this hash. Otherwise it fails with [`SEND_THE_MODULE`].
    DeployAgain { vat: String, code: [u8; 32], args: ClientValue },
    /// [`Answer::Done`]. An upgrade to the module that the vat already runs changes nothing.
    Upgrade {
        vat: String,
        #[serde(with = "serde_bytes")]
        module: Vec<u8>,
        args: ClientValue,
    },
    /// [`Answer::Done`]. The name is free again at once.
    Terminate { vat: String },
    /// [`Answer::Url`]: the pinned URL of a vat's root; a new one if that was revoked.
    Root {
        vat: String,
        /// A key belongs to one URL, so give the revoked one for as long as a key may have been used there.
        #[serde(default)]
        for_key: bool,
        /// Give its [`UrlId::stand_in`], so that whoever asks learns no secret.
        #[serde(default)]
        stand_in: bool,
    },
    /// [`Answer::Vats`].
    Vats,
    /// [`Answer::Calls`]: suspended calls, oldest first. `stuck` keeps those that trapped or are on old code.
    Calls { vat: Option<String>, stuck: bool, paging: Paging },
    /// [`Answer::Done`]: runs a trapped call's last crank again.
    RetryCall { id: u64 },
    /// [`Answer::Done`]: hands a suspended call to the cancel handler of the vat's current code.
    CancelCall { id: u64 },
    /// [`Answer::Name`] of the object behind a URL, which is pinned so that the name stays good.
    Share { url: Token },
    /// [`Answer::Url`], pinned, for an object named by its home's operator. The same name gives the same URL.
    Import { name: Name },
    /// [`Answer::Origin`]: what is recorded of a network file's reference, for comparison with the `call` that it is to
    /// come from.
    Origin { reference: String, vat: String, call: ClientValue },
    /// [`Answer::Done`]: takes these for the arguments that a vat was deployed with, if none are recorded.
    AdoptArguments { vat: String, args: ClientValue },
    /// [`Answer::Done`].
    SetOrigin { reference: String, origin: Origin },
    /// [`Answer::Recorded`]: what `SetOrigin` last stored.
    Recorded { reference: String },
    /// [`Answer::Given`]: what `SetGiven` last stored.
    Given,
    /// [`Answer::Done`]: stores `apply`'s list of what it has given. The kernel does not read inside it.
    SetGiven { text: String },
    /// [`Answer::Object`], unless the URL has been revoked or is not an object's.
    Identify { url: Token },
    /// [`Answer::UrlOf`]: a pinned URL, unless the object has gone.
    UrlOf { object: u64 },
    /// [`Answer::Peers`].
    Peers,
    /// [`Answer::Done`]: parts with a peer for good.
    RetirePeer { peer: KernelId },
    /// [`Answer::Outbox`]; `paging.from` is a stream number.
    Outbox { peer: KernelId, paging: Paging },
    /// [`Answer::Promises`]: unsettled ones, oldest first.
    Promises { paging: Paging },
    /// [`Answer::Promises`]: this promise, then those that it waits on in this kernel, nearest first.
    Promise { id: u64 },
    /// [`Answer::Promises`]: the results of open calls that have this idempotency key, or are suspended and were given
    /// this text.
    Find { text: String, paging: Paging },
    /// [`Answer::Calls`]: the suspended calls that were given this text and owe no result, which `Find` cannot show.
    FindUnawaited { text: String, paging: Paging },
    /// [`Answer::Waits`].
    Waits,
    /// [`Answer::DeadLetters`]. Only with `export` do they carry their arguments.
    DeadLetters { export: bool, paging: Paging },
    /// [`Answer::Done`]: begins a job that deletes the dead letters up to the one with this ID, which must exist.
    DeleteDeadLetters { through: u64 },
    /// [`Answer::Breaks`]: references and promises that broke when an incarnation ended or a peer was retired.
    Breaks { paging: Paging },
    /// [`Answer::Actions`]: the record of actions.
    Actions { paging: Paging },
    /// [`Answer::Head`] of that record.
    Head,
    /// [`Answer::Done`]: adds to that record something that its sender did outside the kernel.
    Note { what: String },
    /// [`Answer::Urls`].
    Urls { paging: Paging },
    /// [`Answer::Done`].
    RevokeUrl { id: UrlId },
    /// [`Answer::Audit`], once it has finished: compares this kernel's tables with one peer's or every peer's,
    /// entry by entry and both ways. With `recount` it also recounts local references. It waits for peers that
    /// are away; [`Status::jobs`] shows progress.
    Audit { peer: Option<KernelId>, recount: bool },
    /// [`Answer::Path`]: what keeps an object alive, from a root down to the object.
    Why { object: u64 },
    /// [`Answer::KeyedUrls`]: those whose keys may still give something, though they have lapsed, unless they are revoked.
    KeyedUrls { paging: Paging },
    /// [`Answer::Sources`]: each URL that clients' requests led to from one that an operator was shown, and the one that gave it.
    Sources { paging: Paging },
    /// [`Answer::Done`]. The name of a closed object works only for the members that hold it, or are sent it from here.
    SetClosed { object: u64, is_closed: bool },
    /// [`Answer::Done`]: ends the reservation that a copy of this store made at a peer, on the word that the copy has gone.
    ReleasePeer { peer: KernelId },
    /// [`Answer::Done`].
    PinUrl { id: UrlId },
    /// [`Answer::Done`]: ends the suspension of URLs that follows a restore with no whole list of revocations.
    KeepUrls,
    /// [`Answer::Holders`]: the members that hold this object of ours.
    Holders { object: u64 },
    /// [`Answer::LostUrls`]: the pinned URLs that a restore is known to have lost.
    LostUrls { paging: Paging },
    /// [`Answer::Done`]: ends those for good, unless there are not as many as were `seen`.
    DismissLostUrls { seen: u64 },
}

#[derive(Clone, PartialEq, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    Done,
    Url(Token),
    Name(Name),
    Origin(Box<OriginInfo>),
    Recorded(Box<Origin>),
    Given(String),
    Object(Option<ObjectInfo>),
    UrlOf(Option<Token>),
    Status(Box<Status>),
    Vats(Vec<VatInfo>),
    Calls(Page<CallInfo>),
    Peers(Vec<PeerInfo>),
    Outbox(Page<OutboxEntry>),
    Promises(Page<PromiseInfo>),
    DeadLetters(Page<DeadLetter>),
    Breaks(Page<Break>),
    Actions(Page<Action>),
    Head(Head),
    Urls(Page<UrlInfo>),
    Audit(AuditReport),
    Path(Vec<String>),
    Waits(Vec<WaitHistogram>),
    KeyedUrls(Page<UrlId>),
    Sources(Page<(UrlId, UrlId)>),
    Holders(Vec<KernelId>),
    LostUrls(Page<UrlId>),
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize, thiserror::Error)]
#[error("{0}")]
pub struct AdminError(pub String);

#[derive(Clone, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    #[default]
    Running,
    /// The store is a copy, and these peers have not confirmed it.
    Unconfirmed { waiting_for: Vec<KernelId> },
    /// This peer has seen history that the store lacks.
    Fenced { by: KernelId },
}

#[derive(Clone, PartialEq, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    pub id: KernelId,
    pub incarnation: Incarnation,
    /// Another incarnation came before this one.
    #[serde(default)]
    pub is_reincarnated: bool,
    pub mode: Mode,
    pub vats: u64,
    pub rows: RowCounts,
    /// Deliveries waiting for a vat.
    pub queued: u64,
    pub outbox_entries: u64,
    pub outbox_bytes: u64,
    /// How full all outboxes together are, with waiting calls counted at their cost.
    #[serde(default)]
    pub outbox_percent: Option<u64>,
    /// Entries that connected peers say they still have for this kernel.
    pub inbound_entries: u64,
    /// How long the backlog to and from connected peers will take at the present rate, if there is one.
    pub drain_s: Option<f64>,
    pub jobs: Vec<JobInfo>,
    pub counters: Counters,
    #[serde(default)]
    pub alarms: Vec<VatAlarm>,
    #[serde(default)]
    pub time: TimeSpent,
    /// A backlog has most of the thread, so that its promises settle in time.
    #[serde(default)]
    pub late: bool,
    /// The first few things that have work and cannot go on.
    #[serde(default)]
    pub blocked: Vec<Blocked>,
    /// The vats whose modules carry an SDK with known bugs.
    #[serde(default)]
    pub to_rebuild: Vec<String>,
    /// Clients are refused until [`Command::KeepUrls`].
    #[serde(default)]
    pub are_urls_suspended: bool,
    /// A member that says, with no proof, that it knows a later incarnation of this kernel.
    #[serde(default)]
    pub disputed_by: Option<KernelId>,
    /// Over the last five seconds or more. A kernel that has just booted has none.
    #[serde(default)]
    pub thread: Option<ThreadLoad>,
    /// Clients' requests are being refused, because more come than the kernel can run.
    #[serde(default)]
    pub is_overloaded: bool,
    #[serde(default)]
    pub lost_urls: LostUrls,
}

/// The pinned URLs that restores have lost, since the last [`Command::DismissLostUrls`].
#[derive(Clone, Copy, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
pub struct LostUrls {
    /// Those that [`Command::LostUrls`] names.
    pub count: u64,
    /// A restore had no whole list of the pins.
    pub may_be_more: bool,
}

/// Where the time of the kernel's thread went.
#[derive(Clone, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
pub struct ThreadLoad {
    pub running_percent: u64,
    /// It had work, and waited for a core.
    pub starved_percent: u64,
    pub busiest_vat: Option<BusiestVat>,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct BusiestVat {
    pub name: String,
    /// Of one core, which is all that a vat can use.
    pub percent: u64,
}

impl ThreadLoad {
    pub fn full_percent(&self) -> u64 {
        (self.running_percent + self.starved_percent).min(100)
    }
}

impl std::fmt::Display for ThreadLoad {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}% full", self.full_percent())?;
        if self.starved_percent > 0 {
            write!(f, ", with {}% spent waiting for a core", self.starved_percent)?;
        }
        match &self.busiest_vat {
            Some(BusiestVat { name, percent }) => write!(f, "; the busiest vat is {name}, at {percent}%"),
            None => Ok(()),
        }
    }
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Blocked {
    pub what: String,
    pub waits_for: String,
}

/// Identifies a call by its target, method and arguments. A reference counts by its object, whatever URL named it.
pub type CallHash = [u8; 32];

/// Where a network file's reference came from. It is a row of the store, so it fails over and goes back with the vat.
#[derive(Clone, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
pub struct Origin {
    /// Pinned.
    pub url: Option<Token>,
    /// The call that returned it, unless a later one may have run.
    pub made_by: Option<CallHash>,
    /// A call whose outcome has not been seen, the URL that it was made at, and its idempotency key there.
    pub calling: Option<(CallHash, Token, String)>,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct OriginInfo {
    pub origin: Origin,
    /// Of the call that was asked about.
    pub call: CallHash,
    /// The object behind the URL: its name in this incarnation, or how it broke.
    pub object: Option<Result<Name, Code>>,
    /// An earlier release deployed the vat, and may have made the call without a record.
    pub is_vat_older: bool,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct ObjectInfo {
    pub id: u64,
    pub is_broken: bool,
    /// `None` if it is broken, or another kernel's.
    pub vat: Option<String>,
}

/// The time spent in each kind of turn since boot. A crank counts for the source that caused it.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct TimeSpent {
    pub peers_ns: u64,
    pub vats_ns: u64,
    pub clients_ns: u64,
    pub timers_ns: u64,
    /// Stored jobs, and freeing what has been let go.
    pub jobs_ns: u64,
    pub collector_ns: u64,
    pub audit_ns: u64,
    /// Evicting rows from memory.
    pub eviction_ns: u64,
}

/// A vat that this machine cannot run. Its deliveries wait, and the first is tried again every 2 s or sooner.
#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct HostFailure {
    pub vat: String,
    pub why: String,
    pub queued: u64,
}

impl std::fmt::Display for HostFailure {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { vat, why, queued } = self;
        write!(f, "this machine cannot run vat {vat}, and {queued} deliveries wait for it: {why}")
    }
}

/// The alarms of one name that a vat has raised and not cleared.
#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct VatAlarm {
    pub vat: String,
    pub name: String,
    pub advice: String,
    pub count: u64,
    /// The first few, in the order of their text.
    pub subjects: Vec<String>,
}

impl std::fmt::Display for VatAlarm {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "vat {} has raised {} for {}", self.vat, self.name, self.subjects.join(", "))?;
        if let Some(more @ 1..) = self.count.checked_sub(self.subjects.len() as u64) {
            write!(f, " and {more} more")?;
        }
        write!(f, ": {}", self.advice)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
pub struct RowCounts {
    /// Local objects, imports and resolvers.
    pub objects: u64,
    /// Settled ones included, while something holds them.
    pub promises: u64,
    pub open_promises: u64,
    pub suspended_calls: u64,
    pub trapped_calls: u64,
    pub imports: u64,
    pub exports: u64,
    /// Promise IDs, handoff pins and unanswered claims in the peer tables. Zero once traffic has stopped.
    pub in_flight: u64,
    pub map_entries: u64,
    pub timers: u64,
    pub urls: u64,
    pub outcomes: u64,
    pub dead_letters: u64,
    pub suspects: u64,
}

/// Events since boot.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    pub cranks: u64,
    pub cranks_rolled_back: u64,
    /// Those of them that trapped or passed a limit. Only the test kit asks.
    #[serde(skip)]
    pub cranks_trapped: u64,
    /// Cranks that the machine could not run, and that were put off.
    #[serde(default)]
    pub host_failures: u64,
    /// Steps and cranks that waited for a cold row or a module while others ran.
    #[serde(default)]
    pub steps_put_off: u64,
    /// Calls that were run ahead of their turn and dropped, to fetch their rows.
    #[serde(default)]
    pub cranks_rehearsed: u64,
    /// Cranks that ran on another thread, since their methods had lately been long.
    #[serde(default)]
    pub cranks_run_aside: u64,
    /// How often several vats have run side by side, how many cranks have run so, and how many were meant to and did not.
    #[serde(default)]
    pub crank_rounds: u64,
    #[serde(default)]
    pub cranks_run_ahead: u64,
    #[serde(default)]
    pub cranks_left_by_stints: u64,
    pub records: u64,
    pub record_bytes: u64,
    /// Rows that records have put or deleted.
    #[serde(default)]
    pub rows_logged: u64,
    /// Searches of a table for one row, found or not.
    #[serde(default)]
    pub row_look_ups: u64,
    pub calls_sent: u64,
    pub resolutions_sent: u64,
    pub drops_sent: u64,
    pub entries_received: u64,
    pub sends_refused: u64,
    /// Those of them that had an expiry which their outbox was too far behind to meet.
    #[serde(default)]
    pub sends_refused_as_late: u64,
    /// Calls that were sent as expired, without their bodies.
    #[serde(default)]
    pub calls_expired: u64,
    pub requests_refused: u64,
    pub objects_collected: u64,
    pub handoffs: u64,
    /// Drops ignored because they crossed a new mention.
    pub stale_drops: u64,
    /// Claims that made an export: the home had never sent the object to that peer, or had seen it dropped.
    pub claims_making_exports: u64,
    /// Claims queued while the same kernel's drop of that object may still have been in its outbox.
    pub claims_crossing_drops: u64,
    pub claims_refused: u64,
    /// Resolutions held back until pipelined calls had drained from the old path.
    pub embargoes: u64,
    pub incarnations_ended: u64,
    pub tables_confirmed: u64,
    pub table_differences: u64,
    pub cycle_objects_collected: u64,
    pub cycle_traces_cancelled: u64,
    pub promise_cycles: u64,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct JobInfo {
    pub what: String,
    pub rows_done: u64,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct VatInfo {
    pub name: String,
    /// The BLAKE3 hash of its module, in hex.
    pub code: String,
    pub root: u64,
    pub queued: u64,
    /// Since boot.
    pub cranks: u64,
    pub rolled_back: u64,
    /// Its cranks keep running long, so its calls queue apart.
    pub slow: bool,
    /// Its code is too old to be safe, so it runs nothing until its upgrade.
    #[serde(default)]
    pub stopped: bool,
    /// Its module lists [`EVIDENCE`] among its reads.
    #[serde(default)]
    pub has_evidence: bool,
}

/// The method that describes a settlement, given its ID. It is the only one whose answer a kernel signs.
pub const EVIDENCE: &str = "evidence";

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct CallInfo {
    pub id: u64,
    pub vat: String,
    pub label: String,
    pub old_code: bool,
    pub waits_on: Vec<u64>,
    pub deadline: Option<Time>,
    pub trapped: Option<String>,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct PeerInfo {
    pub id: KernelId,
    pub incarnation: Incarnation,
    pub connected: bool,
    pub retired: bool,
    /// What is outstanding with it, whether or not it is on the roster.
    pub want: Want,
    pub sent: u64,
    pub acknowledged: u64,
    pub received: u64,
    pub outbox_entries: u64,
    pub outbox_bytes: u64,
    /// How full its outbox is: 100 or more while it refuses sends, though it may be some bytes short of its limit.
    #[serde(default)]
    pub outbox_percent: u64,
    /// The limits in force: the settings, or what the pair has shown that it can drain in time.
    #[serde(default)]
    pub outbox_limit_entries: Option<u64>,
    #[serde(default)]
    pub outbox_limit_bytes: Option<u64>,
    /// How long the oldest unacknowledged entry has waited.
    #[serde(default)]
    pub oldest_entry_ms: Option<u64>,
    pub imports: u64,
    pub exports: u64,
    /// Digests of the two tables. When nothing is in flight, each equals the peer's opposite one.
    pub import_digest: String,
    pub export_digest: String,
    /// Promises that the peer decides and we wait for.
    pub awaited: u64,
    /// Our exports have been found equal to the peer's imports since this connection began.
    pub reconciled: bool,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct OutboxEntry {
    pub number: u64,
    pub kind: String,
    pub method: Option<String>,
    pub bytes: u64,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct PromiseInfo {
    pub id: u64,
    pub age_s: u64,
    /// In words: who decides it, and what that is waiting for.
    pub waits_for: String,
    pub vat: Option<String>,
    pub peer: Option<KernelId>,
    pub deadline: Option<Time>,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct DeadLetter {
    pub id: u64,
    pub at: Time,
    pub peer: KernelId,
    pub incarnation: Incarnation,
    pub entry: OutboxEntry,
    pub error: Rejection,
    /// The CBOR of a call's arguments or a resolution's value, in hex.
    pub body: Option<String>,
    /// With the body: what a call was sent to, and what `{"$ref": INDEX}` stands for, each in words.
    #[serde(default)]
    pub target: Option<String>,
    #[serde(default)]
    pub refs: Vec<String>,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Break {
    pub id: u64,
    pub at: Time,
    pub peer: KernelId,
    pub incarnation: Incarnation,
    /// `import`, `export` or `promise`.
    pub kind: String,
    /// The local ID of the object or promise.
    pub local: u64,
}

#[derive(Clone, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
pub struct AuditReport {
    /// Those whose tables were compared to the end.
    pub peers: u64,
    pub entries_compared: u64,
    pub rows_recounted: u64,
    pub difference_count: u64,
    /// The first thousand, each in words, with what was done about it.
    pub differences: Vec<String>,
    /// Each part that was given up, in words. The audit has passed only if there is none.
    #[serde(default)]
    pub unfinished: Vec<String>,
}
