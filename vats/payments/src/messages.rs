//! What banks and their hub say to each other.

use vatkeep_sdk::prelude::*;

/// An account at a ledger, as the escrow names that.
#[record(compact)]
#[derive(Clone, PartialEq, Eq, Debug)]
#[serde(deny_unknown_fields)]
pub struct Side {
    pub ledger: String,
    pub account: u64,
}

#[record]
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// It waits for its payer to accept it.
    Requested,
    Queued,
    /// It has left, and may be paid or not.
    Pending,
    Committed,
    Refunded,
    /// The escrow would not take it, so it has left the queue with its ID unused.
    Refused,
}

impl Outcome {
    /// Whether the paying account's ledger has it for good.
    pub(crate) fn is_final(self) -> bool {
        matches!(self, Self::Committed | Self::Refunded)
    }
}

/// A payment from one of the calling bank's accounts.
#[record]
#[derive(Clone)]
pub struct Transfer {
    pub id: String,
    pub account: u64,
    pub payee: Side,
    pub amount: i64,
    pub reference: Option<String>,
    /// From then on it is voided.
    pub deadline: Option<Time>,
    pub mode: Mode,
}

#[record]
#[derive(Clone, Copy, PartialEq)]
pub enum Mode {
    Pay,
    /// If funds are short, the ID stays unused.
    Offer,
    /// Uses the ID up, unless it has been paid.
    Void,
}

/// What has become of a transfer in a list.
#[record]
pub enum End {
    /// By this sending, and not by an earlier one.
    Paid,
    Ended(Status),
    Failed(Error),
    Later(Promise<Status>),
    /// Nothing was done. It is to be sent by itself.
    Alone,
}

/// The code of [`End::alone`]. No client gets it.
pub const ALONE: &str = "alone";

impl End {
    /// [`End::Alone`], as the answer to a sending.
    pub fn alone() -> Error {
        crate::for_now(ALONE, "this cannot be sent in a list")
    }
}

/// What a bank has said to a list of its aliases.
#[record]
pub enum Resolved {
    /// A packed list of what it has [`Found`], and how many milliseconds it took.
    Accounts(Bytes, u64),
    Failed(Error),
    /// Each is to be looked up by itself.
    Alone,
}

/// What a bank says of one alias in a list.
#[derive(serde::Serialize, serde::Deserialize)]
pub enum Found {
    /// Any name that was given matches.
    Account(u64),
    NoAlias,
    /// As in [`Checked`].
    Another(Likeness, Option<String>),
    /// It is to be looked up by itself.
    Unsaid,
}

impl Found {
    /// Another bank has packed it, so it may be anything. What is left out is unsaid.
    pub fn read(list: &[u8]) -> Vec<Self> {
        postcard::from_bytes(list).unwrap_or_default()
    }
}

/// A payment that has yet to end, as an escrow or a ledger lists it.
#[record]
#[derive(Clone)]
pub struct Unended {
    pub id: String,
    pub account: u64,
    pub payee: Side,
    pub amount: i64,
    pub reference: Option<String>,
}

/// The code of a refund by [`Mode::Void`].
pub const VOIDED: &str = "voided";
pub const DECLINED: &str = "request_declined";
pub const EXPIRED: &str = "expired";
pub const TIME_IS_UP: &str = "its time is up";
pub const LEDGER_UNAVAILABLE: &str = "ledger_unavailable";
pub const TOO_OLD: &str = "too_old";
pub const PAID_BEFORE: &str = "paid_before";
pub const REFUNDED_BEFORE: &str = "refunded_before";

/// As much of an escrow's status as a bank needs.
#[record]
#[derive(Clone)]
pub struct Status {
    pub outcome: Outcome,
    #[serde(default)]
    pub code: Option<String>,
    #[serde(default)]
    pub reason: Option<String>,
}

#[record]
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
#[serde(rename_all = "snake_case")]
pub enum Likeness {
    Match,
    CloseMatch,
    NoMatch,
    /// No name was given, or the payee's bank does not say.
    Unchecked,
}

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Checked {
    pub result: Likeness,
    /// The holder's, if the payee's bank reveals it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
}

/// As [`Checked`], from the hub.
#[record]
pub struct Relayed {
    pub result: Likeness,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// For the payee's bank.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub waited_ms: Option<u64>,
}

/// A request to pay, as the payer's bank gets it.
#[record]
#[derive(Clone)]
pub struct Demand {
    pub id: String,
    /// The payer's.
    pub alias: String,
    /// The payee's account and name.
    pub account: u64,
    pub name: Option<String>,
    pub amount: i64,
    pub reference: Option<String>,
    pub expires: Time,
    /// The address of the payee's bank, which the hub fills in.
    #[serde(default)]
    pub sender: Option<String>,
    /// The payee's bank has had an answer to it, for this same alias.
    #[serde(default, rename = "is_repeat")]
    pub is_repeat: bool,
    /// How the payer's bank has split its accounts, which the hub fills in too.
    #[serde(default, rename = "split")]
    pub split: Vec<Keeper>,
}

/// Where a member's accounts are, from `first` up to the next one's.
#[record]
#[derive(Clone)]
pub struct Keeper {
    pub first: u64,
    /// `None` for the member's own.
    pub ledger: Option<String>,
    pub has_bank: bool,
}

impl Demand {
    /// The ledger that keeps an account that was split off, and whether that has a bank.
    pub fn keeper_of(&self, account: u64) -> Option<(&str, bool)> {
        let keeper = self.split.iter().rfind(|it| it.first <= account)?;
        Some((keeper.ledger.as_deref()?, keeper.has_bank))
    }
}

/// The data of the error by which a bank passes a request on. To a hub that cannot do that, it is one to repeat.
#[record]
pub struct PassedOn {
    pub code: String,
    pub repeat: bool,
    pub split_off_account: u64,
}

/// All that a payee learns of its request.
#[record]
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
#[serde(rename_all = "snake_case")]
pub enum RequestState {
    Open,
    Paid,
    Declined,
    Expired,
    /// Its payer accepted it, but the payment was refunded.
    #[serde(rename = "failed")]
    Failed,
}
