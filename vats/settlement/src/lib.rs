//! Two vats that move money between kernels. A [`Ledger`] keeps accounts. An [`Escrow`] reserves every leg of a
//! [`Settlement`] in its ledger, decides once, and then commits all the holds or releases them all. A [`Directory`] lets
//! either recover from a lost disk.

mod cause;
pub mod directory;
pub mod escrow;
mod feed;
mod id;
mod layout;
pub mod ledger;
mod packing;
mod party;
pub mod resync;
mod retention;
mod runs;
mod scope;
mod sketch;
pub mod wire;
mod words;

pub use cause::{Cause, Refusal};
pub use directory::{Directory, DirectoryCalls};
pub use escrow::{
    Connection, Decided, Desk, DeskCalls, Doubt, Escrow, EscrowCalls, EscrowReader, EscrowReaderCalls,
    FileStatus, Filter, ItemOutcome, Label, Leg, LegResolution, Outcome, Payer, Payment, PaymentFile,
    Posting, Settlement, Status, Teller, Unconnected, Witness,
};
pub use feed::{Cursor, Packed, Parted, Pruned, Source};
pub use id::{deal_id, deal_name, earlier_deal_name};
#[doc(hidden)]
pub use layout::Layout;
pub use ledger::{
    Acceptance, AccountControls, Balance, Controls, Entry, Freeze, Hold, HoldCalls, HoldResolution, Ledger,
    LedgerCalls, LedgerReader, LedgerReaderCalls, Limits, Mandate, MandateCalls, OpenHold, Position,
    Proposal, ProposedLeg, Recalled, SCREEN_GRANT, Screening, Summary, Terms, Trace, Verdict,
};
pub use party::{Awaited, Notes, Party, Recovery};
pub use scope::Accounts;
pub use sketch::Sketch;
use vatkeep_sdk::prelude::*;
pub use wire::Side;

/// How a hold ends.
#[record]
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
#[serde(rename_all = "snake_case")]
pub enum Decision {
    Commit,
    Release,
}

impl Decision {
    fn past_tense(self) -> &'static str {
        match self {
            Self::Commit => "committed",
            Self::Release => "released",
        }
    }
}

/// Part of a listing. Pass `next` back as `after` for the rest.
#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Page<Row, Cursor> {
    pub rows: Vec<Row>,
    pub next: Option<Cursor>,
    /// Whether there are rows after `next` already. Only a statement and outcomes say, since their `next` never ends.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub more: Option<bool>,
}

fn page_rows(limit: Option<usize>) -> usize {
    const MOST: usize = 1000;
    limit.unwrap_or(MOST).clamp(1, MOST)
}

impl<Row, Cursor> Page<Row, Cursor> {
    /// Looks at `limit` entries at most, so a page from which `row` keeps few is short rather than slow.
    fn of<V>(
        entries: impl Iterator<Item = (Cursor, V)>,
        limit: Option<usize>,
        row: impl Fn(&Cursor, V) -> Option<Row>,
    ) -> Self {
        Self::within(entries, limit, |_| true, row)
    }

    /// Also ends after the entry that leaves no room. Any page ends once its crank is spent.
    fn within<V>(
        entries: impl Iterator<Item = (Cursor, V)>,
        limit: Option<usize>,
        mut leaves_room: impl FnMut(&V) -> bool,
        row: impl Fn(&Cursor, V) -> Option<Row>,
    ) -> Self {
        let mut entries = entries.peekable();
        let mut page = Self { rows: Vec::new(), next: None, more: None };
        for (cursor, value) in entries.by_ref().take(page_rows(limit)) {
            let has_room = leaves_room(&value);
            page.rows.extend(row(&cursor, value));
            page.next = Some(cursor);
            if !has_room || is_spent() {
                break;
            }
        }
        page.next.take_if(|_| entries.peek().is_none());
        page
    }
}

/// Leaving out a field that has its default keeps records and answers short.
fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// Many libraries write a field that was left out as `null`.
fn or_default<'de, T: Default + serde::Deserialize<'de>, D: serde::Deserializer<'de>>(
    from: D,
) -> Result<T, D::Error> {
    <Option<T> as serde::Deserialize>::deserialize(from).map(Option::unwrap_or_default)
}

/// How many rows a job in the background, one `prune` or a page of outcomes deals with in a crank. A settlement needs
/// its escrow three times, and each time it may wait for such a crank, so they are kept to about a millisecond.
const SLICE_ROWS: usize = 100;

/// How long to wait for a vat whose silence is an answer too.
const PATIENCE: Duration = Duration::from_secs(10);
const DEFAULT_TIMEOUT_MS: u64 = 60_000;
const MAX_NAME_BYTES: usize = 64;
const MAX_NOTE_BYTES: usize = 1024;

fn check_name(name: &str, of: &str) -> Result<()> {
    ensure!((1..=MAX_NAME_BYTES).contains(&name.len()), "{of} name must be 1 to {MAX_NAME_BYTES} bytes");
    Ok(())
}

/// An operator who moves money by hand says why.
fn check_note(note: &str) -> Result<()> {
    ensure!(
        (1..=MAX_NOTE_BYTES).contains(&note.len()),
        "give a note of 1 to {MAX_NOTE_BYTES} bytes for the record"
    );
    Ok(())
}

/// For the revocation of a reference that is no live `what`. That is a repeat only if nothing answers to it any more.
async fn check_is_broken(given: Ref, what: &str) -> Result<()> {
    let answer = timeout(PATIENCE, given.call::<()>("is_revoked", ())).await;
    let code = answer.ok().and_then(|answer| answer.err()?.code());
    ensure!(
        matches!(code, Some(Code::Revoked | Code::NoSuchObject | Code::VatTerminated)),
        "that is no {what}, so nothing was revoked"
    );
    Ok(())
}

/// How a reference differs from the call that gave it, as `vatkeep apply` asks.
#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
#[serde(rename_all = "snake_case")]
pub enum Drift {
    /// By an operator's choice, which to call again would undo.
    Changed(String),
    /// By a restore, after which the call is to be repeated.
    Lapsed(String),
    /// To call again would not help.
    Blocked(String),
}
