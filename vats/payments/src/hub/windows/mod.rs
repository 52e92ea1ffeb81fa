//! Settlement windows. Each committed settlement of the escrow is in exactly one, with all its legs, so positions sum to zero.
//!
//! A window ends at a *cut*: the escrow's last try, and the settlements that were pending then. A settlement is in the first window whose cut
//! is after its try, and does not list it. So closing waits for no payment, and no payment waits for it. An escrow that is
//! restored lists its outcomes in a new order, but with their old tries, so the same cuts sort them as before.
//! A closed window is shown only once the escrow's directory has it.

mod cuts;
mod payments;
pub(super) mod refiling;

use std::collections::BTreeMap;

use cuts::{Cut, MOST_PENDING, Sorting};
pub(super) use cuts::{Unfinished, list_pending};
pub(super) use payments::Decided;
use refiling::Refiling;
use vatkeep_sdk::prelude::*;

use super::{Hub, Note, current};
use crate::{
    Bell, MAX_ID_BYTES, PATIENCE, Page, SLICE_ROWS, check_text,
    companion::{self, Reading},
    for_now,
    messages::Side,
    refusal,
    shelf::Shelf,
};

/// It sorts after every outcome's number, and any client can hold it.
pub(super) const CARRIED: u64 = 1 << 52;
/// Nothing is read for this long at a time, while the directory has yet to answer.
const RECORDING: Duration = Duration::from_millis(500);
/// A recovered escrow lists a commit only once a ledger has confirmed it again. One that takes longer was undone by the loss.
const RECOUNTING: Duration = Duration::from_secs(300);

const MISSED: Alarm = Alarm::new(
    "missed_outcomes",
    "The escrow pruned outcomes that the hub had not read, so this window lacks them. Add them from the back office's copy.",
);

/// A settlement's ID, and as text the account whose own that is.
type Name = (String, String);

fn name(id: &str, payer: Option<&Side>) -> Name {
    (id.to_owned(), payer.map_or_else(String::new, |it| format!("{}/{}", it.account, it.ledger)))
}

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Position {
    pub ledger: String,
    /// Only a closed window has it.
    pub currency: Option<String>,
    /// What its accounts have received, less what they have paid. The other members owe it that.
    pub net: i128,
}

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Window {
    pub number: u64,
    /// `None` while it is open.
    pub closed: Option<Time>,
    pub positions: Vec<Position>,
}

/// What one settlement adds to a member's position.
#[record(compact)]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Netted {
    pub id: String,
    pub amount: i128,
    /// The account whose own ID that is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payer: Option<Side>,
}

#[record]
#[derive(Clone)]
pub(crate) struct Closed {
    window: Window,
    cut: Cut,
    origin: u64,
    settlements: u64,
}

/// A cut that goes by time sorts payments otherwise after a restore, if a clock was wrong. So the payments of each
/// such window are added up once.
#[record]
#[derive(Default)]
struct Audit {
    /// The last window that it has been through.
    done: u64,
    /// In the next, the last row that it has added, and each ledger's sum so far.
    after: (String, u64),
    sums: BTreeMap<String, i128>,
}

#[object]
#[derive(Default)]
pub struct Windows {
    /// By window and ledger, until that window takes no more.
    sums: Map<(u64, String), i128>,
    /// These two have the payments that are [apart](payments).
    netted: Map<(u64, String, u64), Netted>,
    placed: Map<Name, u64>,
    cuts: Map<u64, Cut>,
    #[map(name = "last_tries")]
    last_tries: Map<u64, u64>,
    closed: Map<u64, Window>,
    /// How many settlements have been counted in each window.
    counts: Map<u64, u64>,
    /// For each window that was fetched from the log: the origin of the hub that closed it, and how many it had.
    fetched: Map<u64, (u64, u64)>,
    /// When to stop waiting for those that such windows lack.
    gives_up: Option<Moment>,
    /// How many outcomes had been pruned before this hub read any.
    origin: u64,
    /// The first window that may take more settlements, and the last that the directory has.
    counting: u64,
    recorded: u64,
    /// The last that the operator has asked to close.
    wanted: u64,
    pruned: u64,
    /// While the next cut's settlements are being listed: the history, and how far that has come. No outcome is read meanwhile.
    listing: Option<(u64, Option<u64>)>,
    news: Bell,
    /// The windows whose positions are right, but whose payments are not known.
    #[map(name = "misfiled")]
    misfiled: Map<u64, ()>,
    #[serde(default, rename = "audit")]
    audit: Audit,
    #[serde(default, rename = "refiling")]
    refiling: Refiling,
    #[section]
    #[serde(default, rename = "shelf")]
    shelf: Shelf,
    #[section]
    #[serde(default, rename = "sorting")]
    sorting: Sorting,
}

#[methods]
impl Windows {
    pub(super) fn create() -> Ref<Self> {
        Ref::new(Self { counting: 1, ..Self::default() })
    }
}

impl Windows {
    pub(super) fn note_upgrade(&mut self) {
        self.shelf.note_upgrade();
    }

    pub(super) fn has_shelved_payments(&self) -> bool {
        self.shelf.has_ever_had_rows()
    }

    pub(super) fn last_closed(&self) -> u64 {
        self.recorded
    }

    pub(super) fn last_pruned(&self) -> u64 {
        self.pruned
    }

    fn count_of(&self, window: u64) -> u64 {
        self.counts.get(&window).unwrap_or(0)
    }

    /// Whether a window that was fetched from the log has yet to get its settlements back, or there are too many to tell.
    pub(super) fn is_recounting(&self) -> bool {
        self.fetched.iter().any(|(window, _)| self.lacks_some(window) || is_spent())
    }

    fn lacks_some(&self, window: u64) -> bool {
        self.fetched
            .get(&window)
            .is_some_and(|(origin, count)| origin == self.origin && self.count_of(window) < count)
    }

    fn add(&mut self, key: &(u64, String), amount: i128) {
        self.sums.insert(key, &(self.sums.get(key).unwrap_or(0) + amount));
    }

    fn sums_of(&self, window: u64) -> Vec<Position> {
        let sums = self.sums.iter_from(&(window, String::new())).take_while(|((its, _), _)| *its == window);
        sums.map(|((_, ledger), net)| Position { ledger, currency: None, net }).collect()
    }

    pub(super) fn begin_after(&mut self, pruned: u64, has_members: bool) {
        if has_members || self.recorded > 0 || self.has_payments() {
            MISSED.raise(self.recorded + 1);
        }
        self.origin = pruned;
    }

    /// Takes a window from the log, unless it was closed in this history.
    pub(super) fn recover(
        &mut self,
        Closed { window, cut, origin, settlements }: &Closed,
        last_try: Option<u64>,
    ) {
        if !self.closed.contains(&window.number) {
            self.drop_cut(window.number);
            self.cuts.insert(&window.number, cut);
            last_try.inspect(|last| self.last_tries.insert(&window.number, last));
            self.closed.insert(&window.number, window);
            self.fetched.insert(&window.number, &(*origin, *settlements));
            self.gives_up = None;
            self.recorded = window.number;
        }
    }

    /// Ends the count of a closed window. If a loss has undone one of its settlements, the next window makes up for that.
    fn finish_count(&mut self) {
        let window = self.counting;
        let mut rest = BTreeMap::<_, i128>::new();
        for Position { ledger, net, .. } in self.sums_of(window) {
            self.sums.remove(&(window, ledger.clone()));
            rest.insert(ledger, net);
        }
        for Position { ledger, net, .. } in self.closed.get(&window).expect("it is closed").positions {
            *rest.entry(ledger).or_default() -= net;
        }
        self.counting += 1;
        if self.fetched.remove(&window).is_some_and(|(origin, _)| origin == self.origin) {
            rest.into_iter().filter(|it| it.1 != 0).for_each(|(ledger, net)| self.carry(window, ledger, net));
        }
    }

    /// Both windows list what is carried, so that each position is still the sum of its rows. That would hide a misfiling.
    fn carry(&mut self, window: u64, ledger: String, net: i128) {
        if self.last_tries.contains(&window) {
            let row = |amount| Netted { id: format!("carried~{window}"), amount, payer: None };
            self.netted.insert(&(window, ledger.clone(), CARRIED + 1), &row(-net));
            self.netted.insert(&(window + 1, ledger.clone(), CARRIED), &row(net));
        }
        self.add(&(window + 1, ledger), net);
    }

    pub(super) fn is_refiled(&self) -> bool {
        self.refiling.is_done
    }

    /// The next window that was cut by time, and has yet to be audited.
    fn unaudited(&self) -> Option<u64> {
        let window = self.audit.done.max(self.pruned) + 1;
        (window <= self.recorded && !self.last_tries.contains(&window)).then_some(window)
    }

    fn audit_slice(&mut self, window: u64) {
        if window != self.audit.done + 1 {
            self.audit = Audit { done: window - 1, ..Audit::default() };
        }
        let mut audit = std::mem::take(&mut self.audit);
        if self.add_up(&mut audit) == Some(false) {
            // The next has what this one lacks, or lacks what it has.
            self.misfiled.insert(&window, &());
            self.misfiled.insert(&(window + 1), &());
        }
        self.audit = audit;
    }

    /// Adds a slice of the audit's next window. After the last, returns whether its rows make its positions.
    fn add_up(&self, audit: &mut Audit) -> Option<bool> {
        let (window, (ledger, number)) = (audit.done + 1, audit.after.clone());
        let rows = self.netted.iter_after(Some(&(window, ledger, number)));
        let rows = Vec::from_iter(rows.take_while(|(key, _)| key.0 == window).take(SLICE_ROWS));
        let is_last = rows.len() < SLICE_ROWS;
        for ((_, ledger, number), row) in rows {
            *audit.sums.entry(ledger.clone()).or_default() += row.amount;
            audit.after = (ledger, number);
        }
        if !is_last {
            return None;
        }
        let Audit { mut sums, .. } = std::mem::replace(audit, Audit { done: window, ..Audit::default() });
        for Position { ledger, net, .. } in self.closed.get(&window).expect("it is closed").positions {
            *sums.entry(ledger).or_default() -= net;
        }
        Some(sums.values().all(|it| *it == 0))
    }

    fn check_filed(&self, number: u64) -> Result<u64> {
        self.check_settled(number)?;
        if self.unaudited().is_some_and(|next| next <= number) {
            return Err(for_now("unavailable", "the hub is checking the windows that version 0.6 closed"));
        }
        let why = || {
            format!(
                "a restore has left it unknown which payments window {number} has; its positions are right"
            )
        };
        if self.misfiled.contains(&number) { Err(refusal("not_known", why())) } else { Ok(number) }
    }

    fn check_number(&self, number: u64) -> Result<()> {
        let open = self.recorded + 1;
        ensure!((1..=open).contains(&number), "there is no window {number}; the open one is {open}");
        Ok(())
    }

    /// What to wait for, if the open window has been cut.
    pub(super) fn closing(&mut self) -> Option<Promise<()>> {
        self.cuts.contains(&(self.recorded + 1)).then(|| self.news.listen())
    }

    /// Until the directory has a cut, a restore could undo it, so nothing is said of either side.
    fn check_settled(&self, number: u64) -> Result<u64> {
        let open = self.recorded + 1;
        if number >= open && self.cuts.contains(&open) {
            return Err(unrecorded(open));
        }
        self.check_number(number).map(|()| number)
    }

    pub(super) fn show(&self, number: Option<u64>) -> Result<Window> {
        let number = number.unwrap_or(self.recorded + 1);
        self.check_settled(number)?;
        let open = || Window { number, closed: None, positions: self.sums_of(number) };
        let mut window = self.closed.get(&number).unwrap_or_else(open);
        window.closed.take_if(|_| number > self.recorded);
        Ok(window)
    }

    pub(super) fn find(&self, id: &str, payer: Option<&Side>) -> Result<Option<u64>> {
        check_text("an ID", id, MAX_ID_BYTES)?;
        payer.map(|it| check_text("a ledger's name", &it.ledger, 64)).transpose()?;
        let window =
            if payer.is_some() { self.window_named(id, payer) } else { self.window_of_any_payer(id)? };
        window.map(|it| self.check_filed(it)).transpose()
    }

    pub(super) fn payments(
        &self,
        number: u64,
        names: &[String],
        after: Option<u64>,
        limit: Option<usize>,
    ) -> Result<Page<Netted, u64>> {
        self.check_filed(number)?;
        ensure!(number > self.pruned, "the payments of window {number} have been pruned");
        Ok(Page::of(self.netted_after(number, names, after.unwrap_or(0)), limit))
    }

    pub(super) fn prune(&mut self, through: u64) -> Result<bool> {
        ensure!(through <= self.recorded, "window {through} is not closed");
        self.pruned = self.pruned.max(through);
        let old = Vec::from_iter(self.netted.iter().take_while(|(key, _)| key.0 <= through).take(SLICE_ROWS));
        for (key, Netted { id, payer, .. }) in &old {
            self.netted.remove(key);
            self.placed.remove(&name(id, payer.as_ref()));
        }
        Ok(self.prune_shelved(through) && old.len() < SLICE_ROWS)
    }

    /// For a hub that has just read every outcome of an escrow that lacks none.
    fn next_step(&mut self) -> Option<Step> {
        let window = self.counting;
        if !self.is_refiled() {
            Some(Step::Wait)
        } else if window <= self.recorded {
            if self.lacks_some(window)
                && Moment::now() < *self.gives_up.get_or_insert(Moment::now() + RECOUNTING)
            {
                return Some(Step::Wait);
            }
            loop {
                self.drop_cut(self.counting);
                self.finish_count();
                if self.counting > self.recorded || self.lacks_some(self.counting) || is_spent() {
                    break;
                }
            }
            Some(Step::Again)
        } else if window > self.recorded + 1 {
            Some(Step::Record)
        } else if self.cuts.contains(&window) {
            Some(Step::Seal)
        } else if window <= self.wanted {
            self.begin_cut();
            Some(Step::Cut)
        } else {
            self.audit_slice(self.unaudited()?);
            Some(Step::Again)
        }
    }

    fn seal(&mut self, currencies: &[Option<String>]) {
        let (number, mut positions) = (self.counting, self.sums_of(self.counting));
        positions.iter_mut().zip(currencies).for_each(|(it, currency)| it.currency.clone_from(currency));
        self.closed.insert(
            &number,
            &Window { number, closed: self.cuts.get(&number).map(|cut| cut.before), positions },
        );
        self.finish_count();
    }

    fn unrecorded(&self) -> Option<Closed> {
        let number = self.recorded + 1;
        Some(Closed {
            window: self.closed.get(&number)?,
            cut: self.cuts.get(&number)?,
            origin: self.origin,
            settlements: self.count_of(number),
        })
    }
}

#[record]
enum Step {
    Again,
    Wait,
    Cut,
    Seal,
    Record,
}

/// Takes the next step in closing a window, if there is one. Returns how to rest after it.
pub(super) async fn go_on(hub: Ref<Hub>, round: u64) -> Option<Reading> {
    let (escrow, windows) = hub.read(|hub| (hub.place.party, hub.windows));
    match windows.update(Windows::next_step)? {
        Step::Again => {}
        Step::Wait => return Some(Reading::Unsure),
        // What is submitted in the cut's own millisecond must be listed too.
        Step::Cut => sleep(Duration::from_millis(2)).await,
        Step::Seal => {
            let ledgers =
                windows.read(|it| Vec::from_iter(it.sums_of(it.counting).into_iter().map(|it| it.ledger)));
            let Ok(currencies) = escrow.call::<Vec<Option<String>>>("currencies", (ledgers,)).await else {
                return Some(Reading::Unsure);
            };
            if companion::is_latest(hub, round) {
                windows.update(|windows| windows.seal(&currencies));
            }
        }
        Step::Record => {
            let closed = windows.read(Windows::unrecorded).expect("it has been sealed");
            let number = closed.window.number;
            let note = Note::ClosedAfter(closed, windows.read(|windows| windows.last_tries.get(&number)));
            if timeout(RECORDING, companion::write(escrow, number, &note)).await != Ok(Ok(()))
                || !companion::is_latest(hub, round)
            {
                return Some(Reading::Unsure);
            }
            windows.update(|windows| {
                windows.recorded = number;
                windows.drop_cut(number);
                windows.news.ring();
                MISSED.clear(number - 1);
            });
        }
    }
    Some(Reading::Behind)
}

fn unrecorded(number: u64) -> Error {
    for_now("under_way", format_args!("window {number} closes once the escrow's directory has it"))
}

pub(super) async fn close(hub: Ref<Hub>, number: u64) -> Result<Window> {
    let (windows, until) = (current(hub).await?, Moment::now() + PATIENCE);
    windows.update(|windows| {
        windows.check_number(number).map(|()| windows.wanted = windows.wanted.max(number))
    })?;
    hub.update(|hub| hub.place.bell.ring());
    while windows.read(|windows| windows.recorded < number) {
        if windows.read(|windows| windows.wanted < number) {
            return Err(for_now("busy", format_args!("over {MOST_PENDING} settlements are pending")));
        }
        if timeout_at(until, windows.update(|windows| windows.news.listen())).await.is_err() {
            return Err(unrecorded(number));
        }
    }
    windows.read(|windows| windows.show(Some(number)))
}
