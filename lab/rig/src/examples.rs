//! The example escrow and ledger, as a client sees them.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::Value;
use tokio::time::{Instant, sleep};
use vatkeep_client::{Bytes, Client, Code, Error, Json, Ref, Request};

use crate::waits::{PATIENCE, POLL, pieces};

const ACCOUNTS_AT_ONCE: u64 = 1000;

#[derive(Serialize)]
pub struct Settlement<'a> {
    pub id: &'a str,
    pub legs: Vec<Leg>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timeout_ms: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub note: Option<&'a Bytes>,
}

#[derive(Serialize)]
pub struct Leg {
    pub ledger: Ref,
    pub account: u64,
    pub amount: i64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub memo: Option<Bytes>,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Decision {
    Pending,
    Committed,
    Refunded,
}

/// What an escrow says of a settlement.
#[derive(Debug, Deserialize)]
pub struct Status {
    pub id: String,
    pub outcome: Decision,
    pub applied: bool,
    #[serde(default)]
    pub funded: bool,
    pub reason: Option<String>,
    #[serde(default)]
    pub in_doubt: Vec<usize>,
}

impl Status {
    /// Whether every ledger has applied this outcome.
    pub fn ended_as(&self, outcome: Decision) -> bool {
        self.outcome == outcome && self.applied
    }
}

/// A row of a ledger's `balances`.
#[derive(Debug, Deserialize)]
pub struct Balance {
    pub account: usize,
    pub balance: i64,
    pub held: i64,
    pub incoming: i64,
}

/// A ledger's `summary`.
#[derive(Debug, Deserialize)]
pub struct Summary {
    pub total: i128,
    pub open_holds: u64,
    pub receipts: u64,
}

/// The data of an error after which a settlement has moved nothing.
#[derive(Debug, Deserialize)]
pub struct Refusal {
    pub code: String,
    pub repeat: bool,
}

/// An escrow's or a ledger's `recovery`.
#[derive(Debug, Deserialize)]
pub struct Recovery {
    pub open: bool,
    pub fetched: u64,
    pub waits_for: Vec<Awaited>,
}

#[derive(Debug, Deserialize)]
pub struct Awaited {
    pub party: String,
    pub why: String,
}

impl Recovery {
    pub async fn of(client: &Client, party: Ref) -> Result<Self> {
        read(client, party, "recovery", &()).await
    }

    pub fn is_over(&self) -> bool {
        self.open && self.waits_for.is_empty()
    }

    /// Whether its operator may open accounts and make connections.
    pub fn has_its_log(&self) -> bool {
        self.waits_for.iter().all(|it| it.party != "directory")
    }
}

/// Opens accounts `0..count`. Those that are open already stay as they are.
pub async fn open_accounts(client: &Client, ledger: Ref, count: u64, balance: i64) -> Result<(), Error> {
    for (first, count) in pieces(count, ACCOUNTS_AT_ONCE) {
        client.call::<u64>(ledger, "open_accounts", &(first, count, balance)).await?;
    }
    Ok(())
}

/// Whether an error that a vat passed on as text was backpressure.
pub fn is_backpressure(text: &str) -> bool {
    text.contains("OutboxFull") || text.contains("QueueFull")
}

/// Connects each ledger under its name, so that legs may name it through the escrow's root. Only backpressure is waited out, so
/// a ledger that has not answered within the escrow's own limit fails the run.
pub async fn connect_all(client: &Client, escrow: Ref, ledgers: &[(String, Ref)]) -> Result<(), Error> {
    #[derive(Deserialize)]
    struct Unconnected {
        ledger: String,
        error: String,
    }
    let mut left = ledgers.to_vec();
    loop {
        let failures: Vec<Unconnected> = match client.call(escrow, "connect_all", &(&left,)).await {
            // The module of an earlier release, with which this one is being compared, needs none.
            Err(Error { code: Code::NoSuchMethod, .. }) => return Ok(()),
            answer => answer?,
        };
        if let Some(Unconnected { ledger, error }) = failures.iter().find(|it| !is_backpressure(&it.error)) {
            return Err(Error::refused(Code::Threw, format!("cannot connect `{ledger}`: {error}")));
        }
        left.retain(|(name, _)| failures.iter().any(|it| it.ledger == *name));
        if left.is_empty() {
            return Ok(());
        }
        sleep(POLL).await;
    }
}

/// A call that may be repeated freely. It has no key, so the kernel does not keep its answer.
pub async fn read<R: DeserializeOwned>(
    client: &Client,
    target: Ref,
    method: &str,
    args: &impl Serialize,
) -> Result<R> {
    let args = Json::of(args)?;
    let args = if args.as_str() == "null" { "[]".parse()? } else { args };
    let (request, began) = (Request::call(target, method, args, None), Instant::now());
    loop {
        match client.attempt(&request).await.and_then(|reply| reply.decode()) {
            Err(Error { retry: true, .. }) if began.elapsed() < PATIENCE => sleep(POLL).await,
            result => return result.with_context(|| format!("`{method}` failed")),
        }
    }
}

/// Gives `visit` every row of a listing from `after` on, which for most of them is null. Returns how many there were.
pub async fn for_each_row<Row: DeserializeOwned>(
    client: &Client,
    target: Ref,
    method: &str,
    mut after: Value,
    mut visit: impl FnMut(Row) -> Result<()>,
) -> Result<u64> {
    #[derive(Deserialize)]
    struct Page<Row> {
        rows: Vec<Row>,
        next: Value,
    }
    let mut count = 0;
    loop {
        let page: Page<Row> = read(client, target, method, &(&after,)).await?;
        count += page.rows.len() as u64;
        page.rows.into_iter().try_for_each(&mut visit)?;
        if page.next.is_null() || page.next == after {
            return Ok(count);
        }
        after = page.next;
    }
}
