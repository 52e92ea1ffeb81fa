//! Two vats that move money between kernels. A [`Ledger`] keeps accounts. An [`Escrow`] reserves every leg of a
//! [`Settlement`] in its ledger, decides once, and then commits all the holds or releases them all.

pub mod escrow;
pub mod ledger;

pub use escrow::{
    Desk, DeskCalls, Doubt, Escrow, EscrowCalls, Leg, LegResolution, Outcome, Settlement, Status, Witness,
};
pub use ledger::{
    Balance, Entry, Hold, HoldCalls, HoldResolution, Ledger, LedgerCalls, OpenHold, Summary, Teller,
    TellerCalls,
};
use vatkeep_sdk::prelude::*;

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
}

const PAGE_ROWS: usize = 1000;

impl<Row, Cursor> Page<Row, Cursor> {
    /// Looks at `limit` entries at most, so a page from which `row` keeps few is short rather than slow.
    fn of<V>(
        entries: impl Iterator<Item = (Cursor, V)>,
        limit: Option<usize>,
        row: impl Fn(&Cursor, V) -> Option<Row>,
    ) -> Self {
        let mut entries = entries.peekable();
        let mut page = Self { rows: Vec::new(), next: None };
        for (cursor, value) in entries.by_ref().take(limit.unwrap_or(PAGE_ROWS).clamp(1, PAGE_ROWS)) {
            page.rows.extend(row(&cursor, value));
            page.next = Some(cursor);
        }
        page.next.take_if(|_| entries.peek().is_none());
        page
    }
}

/// Leaving out a field that has its default keeps records and answers short.
fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

const MAX_ID_BYTES: usize = 128;
const MAX_NOTE_BYTES: usize = 1024;

fn check_id(id: &str) -> Result<()> {
    ensure!((1..=MAX_ID_BYTES).contains(&id.len()), "a settlement's ID must be 1 to {MAX_ID_BYTES} bytes");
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
