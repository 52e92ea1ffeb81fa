//! Everything that a storm's clients and operator did and saw. Times are wall-clock milliseconds on one machine.

use std::time::{SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use serde_json::Value;
use vatkeep_abi::Effect;
use vatkeep_kernel::admin::{PeerInfo, RowCounts};
pub use vatkeep_witness_vat::{Deed, End, Errand, Failure, Line, Outcome, Plan};

pub const VERSION: u32 = 6;
/// Kernel `n` has the accounts from `n` times this.
pub const ACCOUNTS: u64 = 10;
pub const OPENING_BALANCE: i64 = 2000;

pub fn now_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).expect("it is after 1970").as_millis() as u64
}

/// As a UUID of version 4 is: in no order.
pub fn random_id(dice: &mut fastrand::Rng) -> String {
    format!("{:032x}", dice.u128(..))
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Record {
    pub version: u32,
    pub kernels: usize,
    pub copies: usize,
    pub open_promise_ms: u64,
    pub faults: Vec<Fault>,
    /// Each time that a copy began to lead, with its kernel.
    pub takeovers: Vec<(usize, u64)>,
    /// When the last fault had ended.
    pub calm_ms: u64,
    pub requests: Vec<Request>,
    pub lives: Vec<Life>,
    /// Each kernel's own account of its tables, once it had gone quiet or had had its time to.
    pub tables: Vec<Tables>,
    /// What any audit found.
    pub differences: Vec<String>,
    /// The lines of any log that tell of a panic, a fence, a violation or a repair.
    pub complaints: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub kind: FaultKind,
    pub kernel: usize,
    pub from_ms: u64,
    /// A moment at which no copy of the kernel was alive.
    pub dead_ms: Option<u64>,
    pub until_ms: u64,
    /// When its escrow and ledger served again after a wipe, or a start on a backup or a copy.
    #[serde(default)]
    pub put_right_ms: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub enum FaultKind {
    Kill,
    /// Kills, each while the process is still recovering from the last.
    Stutter,
    Stop,
    Pause,
    PowerLoss,
    FullDisk,
    HungDisk,
    Cut,
    OneWayCut,
    /// It can send, and hears nothing.
    Deaf,
    Isolate,
    Reset,
    /// The actor gets a module with another hash, while its calls are suspended.
    Upgrade,
    /// Not a fault: its tables are compared with every peer's while traffic runs.
    Audit,
    /// The kernel is killed, and its store is replaced by a copy.
    Move,
    /// The same, by way of a backup.
    Restore,
    /// The kernel's only disk is lost, and it begins a new incarnation.
    Wipe,
    EmptyCopy,
    OldCopy,
    /// All three copies lose power.
    Blackout,
    BlackoutAndOldCopy,
    Churn,
    /// A copy is killed, and bits of its store are flipped.
    Damage,
    /// One copy is dead while the other two are stopped and started, one at a time.
    TwoRestarts,
    /// Each copy is restarted with a later program.
    NewProgram,
    Compound(Compound),
}

/// A fault that takes several steps, or several copies.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub enum Compound {
    HandOver,
    Two(Harm),
    /// Half of the copies, rounded down, are cut from the rest, and the leader is among them.
    Split,
    /// Two copies alone have the last records. One comes to harm while the other is paused.
    InMajority(Harm),
    /// While an emptied copy is refilled, it or the leader or every copy is killed.
    KillInRefill,
    SlowDisks,
    FullDisks,
    /// With four copies. The other three must serve before the dead one returns.
    BesideTheDead(Harm),
}

/// What befalls a copy before it starts again.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub enum Harm {
    Crash,
    EmptyDisk,
    OldDisk,
    FlippedBits,
}

/// What a client wanted, under one idempotency key, and each line that it sent about that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    pub life: usize,
    pub ask: Ask,
    pub tries: Vec<Try>,
    /// What a settlement got at the end, under a new key.
    pub repeat: Option<Answer>,
    /// What an onlooker asked about it, meanwhile and just afterwards.
    pub glances: Vec<Try>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Ask {
    Act(Plan),
    Settle {
        id: String,
        legs: Vec<Leg>,
        /// It asks to be answered at the decision.
        early: bool,
        timeout_ms: u64,
    },
    /// Reads the diary's last line, with no key.
    Peek,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Leg {
    pub account: u64,
    pub amount: i64,
}

impl Leg {
    pub fn kernel(&self) -> usize {
        (self.account / ACCOUNTS) as usize
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Try {
    pub form: Form,
    pub sent_ms: u64,
    pub answered_ms: u64,
    /// The connection, and the line's number in it.
    pub line: Option<(u64, u64)>,
    pub answer: Answer,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub enum Form {
    Call,
    LookUp,
    /// The same key with other arguments.
    Reuse,
    /// Of the settlement.
    Status,
    /// Of its first leg's account.
    Balance,
    /// Of its first leg's ledger.
    Summary,
}

#[derive(Clone, PartialEq, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    Result(Value),
    Error(Error),
    Pending(bool),
    Done(bool),
    /// The line was written, and no answer came in time.
    Silence,
    /// No connection took the line.
    Unsent,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Error {
    pub code: String,
    pub effect: Effect,
    pub message: String,
    pub retry: bool,
    pub state_lost: Option<bool>,
    pub data: Option<Value>,
}

impl Answer {
    /// Whether it is the call's final outcome, as `docs/reference/clients.md` divides the codes.
    pub fn is_outcome(&self) -> bool {
        const ABOUT_THE_REQUEST: [&str; 8] = [
            "BadRequest",
            "TooDeep",
            "UnknownUrl",
            "UnknownKey",
            "NoSuchRoute",
            "KeyReused",
            "UrlRevoked",
            "TooLarge",
        ];
        match self {
            Self::Result(_) => true,
            Self::Error(error) => !error.retry && !ABOUT_THE_REQUEST.contains(&error.code.as_str()),
            _ => false,
        }
    }

    /// Whether the client has been assured that this try changed nothing.
    pub fn is_refusal(&self) -> bool {
        match self {
            Self::Error(error) => !self.is_outcome() && error.effect == Effect::DidNotRun,
            other => *other == Self::Unsent,
        }
    }

    /// Whether an escrow asks for a repeat, since a takeover may have made this try late.
    pub fn is_dropped_as_late(&self) -> bool {
        matches!(self, Self::Error(it) if it.message.contains("could not measure an outage")
            && it.data.as_ref().is_some_and(|data| data["code"] == "busy" && data["repeat"] == true))
    }

    /// Whether a kernel has refused it.
    pub fn is_denial(&self) -> bool {
        self.is_refusal() && *self != Self::Unsent
    }

    /// Whether no kernel has said anything about the request, so that it is worth repeating.
    pub fn is_passing(&self) -> bool {
        matches!(self, Self::Silence | Self::Unsent | Self::Error(Error { retry: true, .. }))
    }

    pub fn result(&self) -> Option<&Value> {
        if let Self::Result(value) = self { Some(value) } else { None }
    }

    pub fn code(&self) -> Option<&str> {
        if let Self::Error(error) = self { Some(&error.code) } else { None }
    }
}

impl Request {
    /// The first try that got the outcome.
    pub fn outcome(&self) -> Option<&Try> {
        self.tries.iter().filter(|it| it.answer.is_outcome()).min_by_key(|it| it.answered_ms)
    }

    pub fn calls(&self) -> impl Iterator<Item = &Try> {
        self.tries.iter().filter(|it| it.form == Form::Call)
    }

    pub fn was_refused(&self) -> bool {
        self.calls().all(|it| it.answer.is_refusal())
    }

    pub fn began_ms(&self) -> u64 {
        self.tries.iter().map(|it| it.sent_ms).min().unwrap_or(0)
    }
}

/// One incarnation's vats' own records. A life that was lost was cut off first, and then read.
#[derive(Clone, Serialize, Deserialize)]
pub struct Life {
    pub kernel: usize,
    pub lost: bool,
    pub diary: Vec<Line>,
    pub settlements: Vec<Status>,
    pub statement: Vec<Entry>,
    pub balances: Vec<Balance>,
    pub holds: Vec<Hold>,
    pub conflicts: Vec<String>,
    /// By the kernel that it was given to.
    pub mandates: Vec<Position>,
    /// The plans among its dead letters, and what each letter says became of the call.
    pub dead_letters: Vec<(u64, Effect)>,
    /// What its back office copied while the faults struck.
    pub followed: Option<(Vec<Entry>, Vec<Decided>)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Position {
    pub name: String,
    pub net: i64,
    pub held: i64,
    pub incoming: i64,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Status {
    pub id: String,
    pub outcome: String,
    pub applied: bool,
    pub reason: Option<String>,
    #[serde(default)]
    pub in_doubt: Vec<usize>,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub number: u64,
    pub at: Option<u64>,
    pub id: Option<String>,
    pub leg: Option<usize>,
    pub account: u64,
    pub amount: i64,
    /// `None` for a line that a recovery wrote.
    pub balance: Option<i64>,
}

/// A row of an escrow's `outcomes`.
#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Decided {
    pub number: u64,
    pub at: u64,
    pub id: String,
    pub outcome: String,
    pub reason: Option<String>,
    pub legs: Vec<Posting>,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Posting {
    pub leg: usize,
    pub account: u64,
    pub amount: i64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Balance {
    pub account: u64,
    pub balance: i64,
    pub held: i64,
    pub incoming: i64,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Hold {
    pub id: String,
    pub leg: usize,
    pub account: u64,
    pub amount: i64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tables {
    pub rows: RowCounts,
    /// By the peer's place in the network.
    pub peers: Vec<Option<PeerInfo>>,
    pub differences_found: u64,
    /// How many objects its vats keep for good.
    pub standing_objects: u64,
    pub standing_imports: u64,
    pub standing_exports: u64,
}

impl Tables {
    /// Once shelves are cleared.
    pub fn is_tidy(&self, after_losses: bool) -> bool {
        let rows = &self.rows;
        let open = rows.open_promises + rows.suspended_calls + rows.trapped_calls + rows.in_flight;
        // Broken references stay while URLs hold them.
        let nothing_else =
            after_losses || (rows.objects <= self.standing_objects + rows.imports && rows.promises == 0);
        open == 0
            && rows.imports <= self.standing_imports
            && rows.exports <= self.standing_exports
            && nothing_else
    }
}
