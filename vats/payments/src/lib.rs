//! Ordinary payments, as vats beside the settlement example's. A [`Bank`] runs beside each ledger, and a [`Hub`] beside
//! their escrow. A [`Screen`] is a ledger's hook.
//!
//! None of them decides whether money has moved. Each act that must happen once is a settlement's ID, which the paying
//! account's ledger keeps through every restore. They call that ledger and escrow by name, so they build without them.

pub mod bank;
mod companion;
pub mod hub;
mod messages;
mod parts;
pub mod screen;
mod shelf;
mod spacing;

pub use bank::{
    Alias, Bank, BankCalls, BankReader, BankReaderCalls, Hubs, Line, Notice, NoticePage, Order, Payee,
    Payment, Period, Queueing, Request, RequestStatus, Return, Reveal, Statement,
};
pub use bank::{
    Core, CoreCalls, CorePage, CorePayment, CoreRow, CoreTerms, Details, Direction, Event, Party, Payer,
    PayerCalls, State, Verdict,
};
pub use hub::{Hub, HubCalls, HubReader, HubReaderCalls, Netted, Position, Window};
pub use messages::{Checked, Likeness, Outcome, RequestState, Side};
pub use screen::{Agreed, Screen, ScreenCalls};
use vatkeep_sdk::{prelude::*, serde::de::DeserializeOwned};

/// Part of a listing. Pass `next` back as `after` for the rest.
#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Page<Row, Cursor> {
    pub rows: Vec<Row>,
    pub next: Option<Cursor>,
    /// Whether there are rows after `next` already.
    #[serde(default)]
    pub more: bool,
}

impl<Row, Cursor> Page<Row, Cursor> {
    /// For entries that are read as they are taken. It is cut short once the crank is spent.
    fn of(entries: impl Iterator<Item = (Cursor, Row)>, limit: Option<usize>) -> Self {
        Self::of_first(entries, (0..page_rows(limit)).sliced())
    }

    /// For those that have been read.
    fn of_found(entries: impl Iterator<Item = (Cursor, Row)>, limit: Option<usize>) -> Self {
        Self::of_first(entries, 0..page_rows(limit))
    }

    fn of_first(entries: impl Iterator<Item = (Cursor, Row)>, places: impl Iterator) -> Self {
        let mut entries = entries.peekable();
        let (mut cursors, rows): (Vec<_>, _) = places.map_while(|_| entries.next()).unzip();
        let more = entries.peek().is_some();
        Self { rows, next: cursors.pop().filter(|_| more), more }
    }
}

fn page_rows(limit: Option<usize>) -> usize {
    limit.unwrap_or(SLICE_ROWS).clamp(1, 1000)
}

/// The data of an error that a program can act on, as an escrow gives it.
#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Refusal {
    pub code: String,
    /// Whether the same call should be made again later.
    pub repeat: bool,
}

/// How many rows one crank deals with. Payments may wait for it.
const SLICE_ROWS: usize = 100;
const PATIENCE: Duration = Duration::from_secs(20);
const MAX_ID_BYTES: usize = 128;
const MAX_TEXT_BYTES: usize = 140;

/// A crank that goes through many rows is no hog's, and need not be run again on another thread.
fn declare_rows(count: usize) {
    const ROWS_PER_ITEM: usize = 16;
    if count >= ROWS_PER_ITEM {
        vatkeep_sdk::declare_items(count / ROWS_PER_ITEM);
    }
}

fn refusal(code: &str, message: impl Into<String>) -> Error {
    Error::new(message).with_data(&Refusal { code: code.to_owned(), repeat: false })
}

fn for_now(code: &str, message: impl std::fmt::Display) -> Error {
    Error::new(format!("{message}; repeat this later"))
        .with_data(&Refusal { code: code.to_owned(), repeat: true })
}

fn under_way(id: &str) -> Error {
    for_now("under_way", format_args!("`{id}` has yet to end"))
}

/// What the call had sent may yet take effect.
fn cancelled(method: &str) -> Error {
    for_now("unavailable", format_args!("an operator cancelled `{method}`"))
}

fn has_code(error: &Error, codes: &[&str]) -> bool {
    error.data::<Refusal>().is_some_and(|it| codes.contains(&&it.code[..]))
}

/// Whether a repeat would fare no better.
fn is_lasting(error: &Error) -> bool {
    error.data::<Refusal>().is_none_or(|it| !it.repeat)
}

/// Another vat's answer. Unless that vat itself has refused, the call may or may not have run, and is to be repeated.
async fn answer<T: DeserializeOwned>(whom: &str, within: Duration, call: Promise<T>) -> Result<T> {
    heard(whom, timeout(within, call).await.ok())
}

/// The same, for one that has been waited for.
fn heard<T>(whom: &str, answer: Option<Result<T>>) -> Result<T> {
    match answer {
        None => Err(silent(whom)),
        Some(Err(error)) if error.code() != Some(Code::Threw) => Err(no_answer(whom, &error)),
        Some(answer) => answer,
    }
}

fn silent(whom: &str) -> Error {
    for_now("unavailable", format_args!("{whom} has not answered"))
}

fn no_answer(whom: &str, error: &Error) -> Error {
    for_now("unavailable", format_args!("{whom} gave no answer ({error})"))
}

/// As [`answer`], but `None` from a vat of version 0.7 that lacks the method.
async fn answer_if_served<T: DeserializeOwned>(
    whom: &str,
    within: Duration,
    call: Promise<T>,
) -> Result<Option<T>> {
    let answer = answer(whom, within, call).await;
    match call.settled() {
        Some(Err(error)) if error.code() == Some(Code::NoSuchMethod) => Ok(None),
        _ => answer.map(Some),
    }
}

fn ms_since(began: Moment) -> u64 {
    Moment::now().0.saturating_sub(began.0)
}

fn check_text(what: &str, text: &str, most: usize) -> Result<()> {
    ensure!((1..=most).contains(&text.len()), "{what} must be 1 to {most} bytes");
    Ok(())
}

fn check_address(address: &str) -> Result<()> {
    let is_kernel = |id: &str| u64::from_str_radix(id, 16).is_ok_and(|number| format!("{number:016x}") == id);
    ensure!(
        address.split_once('/').is_some_and(|(id, vat)| is_kernel(id) && (1..=100).contains(&vat.len())),
        "give a kernel's ID and a vat's name, as that vat's `address` does"
    );
    Ok(())
}

/// IDs and logs keep these, so it may never change.
fn digest(text: &str) -> u64 {
    siphasher::sip::SipHasher24::new().hash(text.as_bytes())
}

/// One promise for all who wait for the same thing.
#[record]
#[derive(Default)]
struct Bell(Option<(Promise<()>, Resolver<()>)>);

impl Bell {
    fn listen(&mut self) -> Promise<()> {
        self.0.take_if(|(promise, _)| promise.settled().is_some());
        self.0.get_or_insert_with(|| Promise::open_for(PATIENCE)).0
    }

    fn ring(&mut self) {
        self.0.take().inspect(|(_, resolver)| _ = resolver.fulfil(()));
    }
}
