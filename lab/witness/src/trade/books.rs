//! All that a trade's clients were told, what was lost meanwhile, and what the vats had at the end.

use std::{collections::BTreeMap, ops::RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::{
    lateness::Succession,
    record::{Answer, Balance, Decided, Entry, Hold, Leg, Position, Status},
};

/// In wall-clock milliseconds.
pub type Span = RangeInclusive<u64>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Books {
    /// Queues are so short that a sound settlement may be turned away.
    pub is_tight: bool,
    /// By the ID, or by a deal's name.
    pub payments: BTreeMap<String, Payment>,
    /// A kernel, and the part of its history that a restore gave up.
    pub losses: Vec<(usize, Span)>,
    /// From a loss or a move until every party served again.
    pub outages: Vec<Span>,
    /// A kernel, and when one of its copies began to lead.
    #[serde(default)]
    pub takeovers: Vec<(usize, u64)>,
    /// A kernel, and a time in which copies of it were stopped, cut off or told to hand over.
    #[serde(default)]
    pub faults: Vec<(usize, Span, Succession)>,
    /// By kernel, as are the escrows.
    pub ledgers: Vec<Ledger>,
    pub escrows: Vec<Escrow>,
    /// What `check` called critical, and what audits found.
    pub alarms: Vec<String>,
    pub complaints: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Payment {
    pub escrow: usize,
    pub legs: Vec<Leg>,
    pub began_ms: u64,
    /// That of its first try.
    pub timeout_ms: Option<u64>,
    /// Its escrow raised `lost_when` for it.
    #[serde(default)]
    pub lost_when: bool,
    /// The kernel that has the question which it waits for.
    pub asked_at: Option<usize>,
    /// Each reply to that question that counted, and whether it agreed.
    pub replies: Vec<(Span, bool)>,
    /// One for each key.
    pub tries: Vec<(Span, Answer)>,
    /// What a key gave, and then gave to a look-up.
    pub look_ups: Vec<(Span, Answer, Answer)>,
    /// The outcome of each ruling on a deal that succeeded.
    pub rulings: Vec<(Span, String)>,
    /// Its arbiter had opened the deal, and then did not know it.
    pub denial: Option<Span>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Ledger {
    /// The back office's copy, which has what was pruned too.
    pub followed: Vec<Entry>,
    pub statement: Vec<Entry>,
    pub balances: Vec<Balance>,
    pub holds: Vec<Hold>,
    pub mandates: Vec<Position>,
    pub conflicts: Vec<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Escrow {
    pub followed: Vec<Decided>,
    pub outcomes: Vec<Decided>,
    pub settlements: Vec<Status>,
}

/// A settlement's ID, less what an arbiter adds to a deal's name.
pub fn name(id: &str) -> &str {
    id.split_once("~deal~").map_or(id, |(name, _)| name)
}
