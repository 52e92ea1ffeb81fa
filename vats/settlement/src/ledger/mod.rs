//! The ledger vat.
//!
//! A hold ends once, and only on its escrow's word: never by a timeout, and never because that escrow has vanished.
//! Every change to a balance is one entry in the statement.

mod account;
mod batch;
mod connections;
mod controls;
mod dates;
mod deadlines;
mod door;
mod exchange;
mod forget;
mod holds;
mod inquiries;
mod keys;
mod life;
mod lines;
mod mandate;
mod members;
mod migrate;
mod names;
mod offers;
mod overdue;
mod packed;
mod records;
mod recount;
mod recovery;
mod room;
mod screening;
mod search;
mod share;
mod staged;
mod statement;
mod tries;

pub use account::Balance;
use account::{Account, AccountRows};
use connections::Connections;
use controls::Control;
pub use controls::{AccountControls, Controls, Freeze, Limits};
use dates::Dating;
use deadlines::Deadlines;
use door::{Connection, ConnectionNo};
pub use door::{Door, DoorCalls, Welcome};
pub use holds::OpenHold;
pub use inquiries::IdState;
use keys::Keys;
use lines::Lines;
use mandate::Mandates;
pub use mandate::{Mandate, MandateCalls, Position, Terms};
pub use members::Acceptance;
use migrate::{Caller, EarlierRows, LedgerV1, PutBack, Reserved, too_old};
pub use migrate::{Earlier, Hold, HoldCalls, HoldResolution, Recalled, Standing, Trace};
use names::EscrowNames;
use offers::Offers;
use overdue::HoldAlarms;
use records::{Tries, TryName};
use recount::Days;
pub(crate) use recovery::IS_CLOSED;
use recovery::{Act, Restoration};
pub use recovery::{LedgerAgent, LedgerAgentCalls};
use screening::Hook;
pub use screening::{Proposal, ProposedLeg, SCREEN_GRANT, Screening, Verdict};
use search::{Search, Sought};
use statement::Change;
pub use statement::{Entry, LedgerReader, LedgerReaderCalls};
use vatkeep_sdk::prelude::*;

use crate::{
    Cursor, Decision, Page, Pruned, check_name, check_note,
    feed::Feed,
    id::{Id, check_id},
    is_default,
    party::{self, Notes, Party, Recovery, Role, Tie, recorded},
    retention::Retention,
};

vat!(Ledger, Mandate, Hold, LedgerReader, Door, Party, LedgerAgent);

const MAX_OPENED_AT_ONCE: u64 = 5000;

/// What rows have in place of an escrow's name. Names are numbered from 1 as they come, and never forgotten.
type EscrowNo = u32;

/// The root, for the ledger's operator. Escrows need only a [`Mandate`], and back offices a [`LedgerReader`].
#[object(version = 2, from = LedgerV1, compact)]
#[derive(Default)]
pub struct Ledger {
    #[section]
    #[serde(skip)]
    accounts: AccountRows,
    #[section]
    #[serde(skip)]
    lines: Lines,
    resolutions: Map<u64, HoldResolution>,
    #[section]
    #[serde(skip)]
    mandates: Mandates,
    #[section]
    #[serde(skip)]
    keys: Keys,
    #[section]
    #[serde(skip)]
    tries: Tries,
    #[section]
    #[serde(skip)]
    offers: Offers,
    #[section]
    #[serde(skip)]
    deadlines: Deadlines,
    #[section]
    #[serde(skip)]
    escrow_names: EscrowNames,
    #[map(name = "clocks")]
    clocks: Map<u8, crate::retention::Lead>,
    /// One row. Every crank reads the root, and few need these.
    #[map(name = "helpers")]
    helpers: Map<u8, (Ref<Party>, Ref<LedgerAgent>)>,
    #[section]
    #[serde(skip)]
    hook: Hook,
    #[section]
    #[serde(skip)]
    days: Days,
    #[section]
    #[serde(skip)]
    dating: Dating,
    #[section]
    #[serde(skip)]
    put_back: PutBack,
    counts: Counts,
    feed: Feed,
    #[section]
    #[serde(rename = "group")]
    alarms: HoldAlarms,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    currency: Option<String>,
    /// It may have lost an escrow.
    #[serde(default, skip_serializing_if = "is_default")]
    wary: bool,
    #[section]
    #[serde(default, skip_serializing_if = "EarlierRows::has_none_unnamed", rename = "has_unnamed")]
    earlier: EarlierRows,
    /// Version 0.3 wrote the entries up to this one, and they have no marks yet.
    #[serde(default, skip_serializing_if = "is_default")]
    unmarked: u64,
    /// The holds after this one may need a mark or an alarm.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    unreviewed: Option<u64>,
    /// Version 0.6 or later has run it.
    #[serde(default)]
    keeps_keys: bool,
    #[section]
    #[serde(default, rename = "connected")]
    connections: Connections,
    /// If an earlier version has run it: how many entries that had pruned.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    unkeyed: Option<u64>,
    #[serde(default, skip_serializing_if = "is_default")]
    retention: Retention,
    /// The connections up to this one have nothing more to forget in the present pass.
    #[serde(default, skip_serializing_if = "is_default")]
    swept: ConnectionNo,
    #[section]
    #[serde(default, skip_serializing_if = "Restoration::is_idle", rename = "listens_in")]
    recovery: Restoration,
    /// While books lack a ledger's report, only their escrow knows which IDs that one may have. With several, it is no one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    only_debtor: Option<EscrowNo>,
    /// It has ever had a hook, an offer, a late currency or a doubtful payment. Until then, no try looks for their rows.
    #[serde(default, rename = "has_screened", skip_serializing_if = "is_default")]
    has_rare_rows: bool,
    // Open calls of version 0.6 could not read another field, so anything more needs a map.
}

/// Every crank reads and writes the root, so its numbers are packed.
#[record(packed)]
#[derive(Default)]
struct Counts {
    opened: u64,
    total: i128,
    reserved: u64,
    ended: u64,
    receipts: u64,
    named_escrows: EscrowNo,
    salt: u64,
    /// The history in which its balances are known to be up to date.
    open_in: u64,
}

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Summary {
    pub accounts: u64,
    pub total: i128,
    pub open_holds: u64,
    pub entries: u64,
    pub receipts: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub currency: Option<String>,
}

impl Ledger {
    /// For a vat that has a ledger inside it. No log has the account, so a restore does not give it back.
    pub fn open_unlogged(&mut self, account: u64, balance: i64) {
        self.open_range(account..account + 1, balance, false, None);
    }
}

impl Vat for Ledger {
    const TYPES_UNCHANGED_SINCE_SDK_3: bool = true;
    const TYPES_UNCHANGED_SINCE_SDK_4: bool = true;
    /// Every call from before version 0.6 is taken over. A test of `vats/payments` lists what those of 0.6 cannot read.
    const DESPITE_OPEN_CALLS: &[&str] = &["Ledger"];
    const DROPPED: &[&str] = &[
        "Ledger.maps.greeters",
        "Ledger.maps.strangers",
        "Ledger.maps.renamed",
        "Ledger.maps.unready",
        "Ledger.maps.reopened_in",
        "Ledger.maps.deployed",
        "Ledger.maps.counted_later",
    ];
    const TAKE_OVER: Option<TakeOver> = Some(Self::take_over);

    /// It starts closed wherever it may be taking the place of one that was lost.
    fn start(mut args: Args) -> Result<Ref<Self>> {
        let currency: Option<String> = args.take("currency")?;
        currency.as_deref().map_or(Ok(()), |currency| check_name(currency, "a currency's"))?;
        args.finish().map(|()| Self::open_in(currency, Self::first_open_in()))
    }

    fn upgrade(this: Ref<Self>, mut args: Args) -> Result<()> {
        let currency: Option<String> = args.take("currency")?;
        args.finish().and_then(|()| Self::upgraded(this, currency.as_deref()))
    }

    fn cancel(this: Ref<Self>, call: Cancelled) -> Result<Reply> {
        Self::cancelled(this, call)
    }

    fn send_failed(this: Ref<Self>, failure: SendFailure) -> Result<()> {
        warn!("one-way `{}` failed: {}", failure.method, failure.error);
        if failure.method == "upkeep" && failure.error.is_backpressure() {
            this.notify().upkeep()
        } else {
            Ok(())
        }
    }
}

#[methods]
impl Ledger {
    /// For a vat that has a ledger inside it, which takes no other's place.
    pub fn create(currency: Option<String>) -> Ref<Self> {
        Self::open_in(currency, incarnation())
    }

    fn open_in(currency: Option<String>, open_in: u64) -> Ref<Self> {
        let counts = Counts { salt: random() | 1, open_in, ..Counts::default() };
        let ledger = Self { counts, currency, keeps_keys: true, ..Self::default() };
        let this = Ref::new(ledger);
        this.update(|ledger| {
            ledger.become_party(this);
            ledger.open_log(Time(0));
            ledger.offers.begin_empty();
        });
        Door::grant(this);
        this
    }

    /// Where an escrow that is given this reference finds the ledger, through every restore.
    pub fn address(&self) -> String {
        vatkeep_sdk::address()
    }

    /// Returns how many of the accounts were new.
    pub async fn open_accounts(
        this: Ref<Self>,
        first: u64,
        count: u64,
        balance: i64,
        unlimited: Option<bool>,
    ) -> Result<u64> {
        party::await_log(this).await?;
        let opened = this.update(|ledger| ledger.open_and_log(first, count, balance, unlimited))?;
        recorded(this).await.map(|()| opened)
    }

    /// Opens each account that has a balance here, unless it is open. Returns those that now differ from their rows, each with its
    /// balance, or with none if it is not open.
    pub async fn open_listed(
        this: Ref<Self>,
        rows: Vec<(u64, Option<i64>)>,
    ) -> Result<Vec<(u64, Option<i64>)>> {
        party::await_log(this).await?;
        let others = this.update(|ledger| ledger.open_listed_and_log(&rows))?;
        tail!(Self::give_once_recorded(this, others))
    }

    async fn give_once_recorded(
        this: Ref<Self>,
        others: Vec<(u64, Option<i64>)>,
    ) -> Result<Vec<(u64, Option<i64>)>> {
        recorded(this).await.map(|()| others)
    }

    fn open_listed_and_log(&mut self, rows: &[(u64, Option<i64>)]) -> Result<Vec<(u64, Option<i64>)>> {
        ensure!(
            rows.len() as u64 <= MAX_OPENED_AT_ONCE,
            "open at most {MAX_OPENED_AT_ONCE} accounts in one call"
        );
        for (place, &(account, balance)) in rows.iter().enumerate() {
            ensure!(balance.unwrap_or(0) >= 0, "row {place}: an opening balance cannot be negative");
            ensure!(account < u64::MAX, "row {place}: account numbers must be below 2^64 - 1");
        }
        self.check_has_log()?;
        lines::declare_lines(rows.len() as u64);
        self.accounts.prefetch(rows.iter().map(|row| row.0));
        let (mut opened, mut others) = (Vec::new(), Vec::new());
        for &(account, given) in rows {
            match given {
                Some(balance) if self.open_range(account..account + 1, balance, false, None) > 0 => {
                    opened.push((account, balance))
                }
                _ => others.push((account, given)),
            }
        }
        if !opened.is_empty() {
            self.log(&Act::OpenListed(opened, self.line_time()));
        }
        let differing = others.into_iter().filter_map(|(account, given)| {
            let held = self.accounts.get(&account).map(|it| it.show(account).balance);
            (held.is_none() || given.is_some_and(|given| held != Some(given))).then_some((account, held))
        });
        Ok(differing.collect())
    }

    fn open_and_log(&mut self, first: u64, count: u64, balance: i64, unlimited: Option<bool>) -> Result<u64> {
        ensure!(count <= MAX_OPENED_AT_ONCE, "open at most {MAX_OPENED_AT_ONCE} accounts in one call");
        ensure!(balance >= 0, "an opening balance cannot be negative");
        self.check_has_log()?;
        let end = first.checked_add(count).ok_or("account numbers must be below 2^64 - 1")?;
        let opened = self.open_range(first..end, balance, unlimited == Some(true), None);
        if opened > 0 {
            self.log(&Act::OpenAt(first, count, balance, unlimited == Some(true), self.line_time()));
        }
        Ok(opened)
    }

    fn open_range(
        &mut self,
        accounts: std::ops::Range<u64>,
        balance: i64,
        unlimited: bool,
        dated: Option<Time>,
    ) -> u64 {
        let before = self.counts.opened;
        for account in accounts {
            if !self.accounts.contains(&account) {
                self.accounts.insert(&account, Account::open(balance, unlimited));
                self.enter(Change { account, amount: balance, balance, dated, ..Change::default() });
                self.counts.opened += 1;
            }
        }
        self.counts.opened - before
    }

    pub fn balance(&self, account: u64) -> Result<Balance> {
        Ok(self.account(account)?.show(account))
    }

    /// Declines the account's new legs: by default all.
    pub async fn freeze(this: Ref<Self>, account: u64, what: Option<Freeze>) -> Result<AccountControls> {
        controls::change(this, account, Control::Freeze(what.or(Some(Freeze::All)))).await
    }

    pub async fn unfreeze(this: Ref<Self>, account: u64) -> Result<AccountControls> {
        controls::change(this, account, Control::Freeze(None)).await
    }

    /// Closes an empty account for good.
    pub async fn close_account(this: Ref<Self>, account: u64) -> Result<AccountControls> {
        controls::change(this, account, Control::Close).await
    }

    /// These take the place of all its earlier limits.
    pub async fn limit_account(this: Ref<Self>, account: u64, limits: Limits) -> Result<AccountControls> {
        controls::change(this, account, Control::Limit(limits.payment, limits.day, limits.day_starts_ms))
            .await
    }

    pub fn controls(&self, account: u64) -> Result<AccountControls> {
        self.check_has_log()?;
        self.show_controls(account)
    }

    /// Has a hook agree to legs from now on.
    pub async fn screen(this: Ref<Self>, terms: Screening) -> Result<()> {
        screening::change(this, Some(terms)).await
    }

    pub async fn end_screening(this: Ref<Self>) -> Result<()> {
        screening::change(this, None).await
    }

    pub fn screening(&self) -> Result<Option<Screening>> {
        self.check_has_log().map(|()| self.hook.screening.get(&0))
    }

    pub fn balances(&self, after: Option<u64>, limit: Option<usize>) -> Page<Balance, u64> {
        Page::of(self.accounts.iter_after(after.as_ref()), limit, |&number, account| {
            Some(account.show(number))
        })
    }

    pub fn summary(&self) -> Summary {
        let Counts { opened: accounts, total, reserved, ended, receipts, .. } = self.counts;
        let (entries, currency) = (self.feed.last(), self.currency.clone());
        Summary { accounts, total, open_holds: reserved - ended, entries, receipts, currency }
    }

    pub fn statement(&self, after: Option<Cursor>, limit: Option<usize>) -> Result<Page<Entry, Cursor>> {
        self.list_entries(after.as_ref(), limit)
    }

    /// Deletes the oldest entries, up to the one that a page's `next` names. Their legs still cannot be applied again.
    pub fn prune(&mut self, through: Cursor) -> Result<Pruned> {
        self.check_marked()?;
        let (pruned, wanted) = (self.feed.pruned(), self.feed.start(&self.lines.reading(), Some(&through))?);
        if let Some(answer) = self.party().read(|party| party.put_off_pruning(pruned, wanted))? {
            return Ok(answer);
        }
        self.prune_lines(wanted);
        let (through, horizon) = (self.feed.pruned(), self.retention.horizon(&mut self.clocks));
        let is_forgotten = self.forget_slice() & self.prune_bars(horizon);
        Ok(Pruned { through, done: party::strike_slice(self, horizon)? && is_forgotten && through >= wanted })
    }

    /// Sets how long after a try's end `prune` keeps its terms, and its ID if that is dated.
    pub async fn keep_for(this: Ref<Self>, ms: u64) -> Result<()> {
        this.update(|ledger| ledger.retention.keep_ms = Some(ms));
        this.read(|ledger| ledger.log(&Act::KeepFor(ms)));
        recorded(this).await
    }

    pub fn reader(&self, this: Ref<Self>) -> Ref<LedgerReader> {
        party::give(self, LedgerReader { ledger: this }, party::Kind::LedgerReader)
    }

    /// Gives a counterparty a mandate, or changes the terms of the one that it has. Its position stays.
    pub async fn mandate(this: Ref<Self>, name: String, terms: Terms) -> Result<Ref<Mandate>> {
        party::await_log(this).await?;
        let name = this.read(|ledger| ledger.mandates.stored_name(&name))?;
        let mandate = this.update(|ledger| ledger.give_by_hand(this, name.clone(), terms.clone()))?;
        recorded(this).await.map(|()| mandate)
    }

    /// Lets the escrows at these addresses fetch a mandate for themselves, until it is revoked. They share its limit.
    pub async fn share_mandate(this: Ref<Self>, name: String, escrows: Vec<String>) -> Result<()> {
        party::await_log(this).await?;
        this.update(|ledger| ledger.share(&name, &escrows, false))?;
        recorded(this).await
    }

    /// As `share_mandate`, and no other escrow can use the mandate any more, even if it has connected. Open holds still end.
    pub async fn confine_mandate(this: Ref<Self>, name: String, escrows: Vec<String>) -> Result<()> {
        party::await_log(this).await?;
        this.update(|ledger| ledger.share(&name, &escrows, true))?;
        recorded(this).await
    }

    /// Gives each member that has no mandate, when it asks, one that may only credit. Those that it has given change with it,
    /// and with no limit they allow nothing.
    pub async fn accept_members(
        this: Ref<Self>,
        limit: Option<u64>,
        credit: Option<crate::Accounts>,
    ) -> Result<()> {
        credit.iter().try_for_each(crate::Accounts::check)?;
        this.read(Self::check_has_log)?;
        let acceptance = limit.map(|limit| Acceptance { limit, credit });
        let before = this.update(|ledger| ledger.change_acceptance(acceptance.as_ref()));
        tail!(Self::spread_acceptance(this, before, None))
    }

    /// Changes the mandates after this one that follow the acceptance.
    async fn spread_acceptance(
        this: Ref<Self>,
        before: Option<Acceptance>,
        after: Option<String>,
    ) -> Result<()> {
        let Some(last) = this.update(|ledger| ledger.spread_slice(after.as_ref(), before.clone()))? else {
            return recorded(this).await;
        };
        sleep(Duration::ZERO).await;
        tail!(Self::spread_acceptance(this, before, Some(last)))
    }

    pub fn acceptance(&self) -> Result<Option<Acceptance>> {
        self.check_has_log().map(|()| self.mandates.acceptance.get(&0))
    }

    /// Leaves a member's mandate with no account and no limit, until `mandate` gives it others.
    pub async fn refuse(this: Ref<Self>, member: String) -> Result<()> {
        party::await_log(this).await?;
        this.update(|ledger| ledger.refuse_member(this, &member))?;
        recorded(this).await
    }

    /// Breaks the mandate's reference, wherever it is. Its open holds can still be ended.
    pub async fn revoke_mandate(this: Ref<Self>, name: String) -> Result<Position> {
        party::await_log(this).await?;
        let name = this.read(|ledger| ledger.mandates.stored_name(&name))?;
        let position = this.update(|ledger| ledger.take_mandate(&name, false))?;
        recorded(this).await.map(|()| position)
    }

    /// For `vatkeep apply`: whether the mandate has other terms than these.
    pub fn drift_of_mandate(&self, _given: Ref, name: String, terms: Terms) -> Result<Option<crate::Drift>> {
        self.check_has_log()?;
        let name = self.mandates.stored_name(&name)?;
        self.mandates.drift(&name, &terms)
    }

    /// For `vatkeep apply`: revokes a reader or a mandate. `mandate` can give that name a new one.
    pub async fn revoke_given(this: Ref<Self>, given: Ref) -> Result<()> {
        party::await_log(this).await?;
        if !given.cast::<LedgerReader>().is_own() && !given.cast::<Mandate>().is_own() {
            crate::check_is_broken(given, "mandate or reader of this ledger").await?;
        }
        this.update(|ledger| {
            let reader = given.cast::<LedgerReader>();
            if reader.is_own() {
                ledger.mandates.revoked.insert(&given, &None);
                party::take_back(ledger, reader);
            }
            ledger.drop_mandate(given.cast())
        })?;
        recorded(this).await
    }

    /// For `vatkeep apply`: the mandate that is in force in the place of a reference that has been revoked.
    pub fn successor_of(&mut self, this: Ref<Self>, given: Ref) -> Result<Option<Ref<Mandate>>> {
        self.check_has_log()?;
        let unknown = "the ledger cannot tell whether a mandate was renewed in its place";
        let name = self.mandates.revoked.get(&given).ok_or(unknown)?;
        let in_force = name.and_then(|name| Some((self.mandates.terms_in_force(&name).ok()?, name)));
        in_force.map(|(terms, name)| self.give_mandate(this, name, terms)).transpose()
    }

    /// Takes back a revocation. The mandate has its old terms and a new reference.
    pub async fn renew_mandate(this: Ref<Self>, name: String) -> Result<Ref<Mandate>> {
        party::await_log(this).await?;
        let mandate = this.update(|ledger| ledger.renew_grant(this, ledger.mandates.stored_name(&name)?))?;
        recorded(this).await.map(|()| mandate)
    }

    /// Adds to a mandate's net position, as when its counterparty has settled up by other means. Each `id` adds once.
    pub async fn shift_position(
        this: Ref<Self>,
        name: String,
        amount: i64,
        id: Option<String>,
    ) -> Result<Position> {
        party::await_log(this).await?;
        let position = this.update(|ledger| ledger.shift_once(&name, amount, id.clone()))?;
        recorded(this).await.map(|()| position)
    }

    fn shift_once(&mut self, name: &str, amount: i64, id: Option<String>) -> Result<Position> {
        let name = self.mandates.stored_name(name)?;
        self.check_has_log()?;
        let grant = self.mandates.grant(&name)?;
        let id = id.ok_or("give the shift an ID after its amount, so that no repeat adds it twice")?;
        check_id(&id)?;
        match self.mandates.shifts.get(&id) {
            Some(earlier) => {
                ensure!(earlier == (name.clone(), amount), "the ID `{id}` was used for another shift")
            }
            None => {
                self.shift_net(&id, &name, amount);
                self.log(&Act::Shift(id, name.clone(), amount));
            }
        }
        Ok(self.mandates.show(&name, grant))
    }

    /// Has the directory at this address keep what a restore would lose. With a lost ledger's `key`, this one takes its place.
    pub async fn enrol(this: Ref<Self>, directory: String, key: Option<String>) -> Result<()> {
        party::enrol(this, &directory, key.as_deref()).await
    }

    /// The secret with which it can be rebuilt if it has no backup.
    pub fn recovery_key(&self) -> String {
        self.party().read(Party::recovery_key)
    }

    /// For the vat beside it. Keeps a note in the log, and answers once no restore can undo that.
    pub async fn note(this: Ref<Self>, id: u64, body: Bytes) -> Result<()> {
        party::note(this, id, &body).await
    }

    /// For the vat at `address`, which has the rows up to `read`. `prune` spares the later ones from now on.
    pub fn notes(&self, address: String, first: u64, read: u64) -> Result<Notes> {
        let state = (self.is_open(), self.feed.pruned());
        party::notes(self, &address, first, read, state)
    }

    /// For that vat. As `statement`, but [packed], and with `most` lines if it gives that.
    pub fn packed_statement(&self, after: Option<Cursor>, most: Option<u64>) -> Result<crate::Packed> {
        self.pack_entries(after.as_ref(), most.unwrap_or(u64::MAX).max(1))
    }

    /// For that vat, which needs these notes no more.
    pub fn drop_notes(&self, ids: Vec<u64>) -> Result<()> {
        party::drop_notes(self, &ids)
    }

    /// For that vat. It outlasts the ID's line.
    pub async fn id_state(this: Ref<Self>, account: u64, id: String) -> Result<IdState> {
        let state = this.read(|ledger| ledger.state_of_id(account, &id))?;
        inquiries::lasting(this, account, &id, state).await
    }

    /// For that vat: whether each account is this ledger's, and has yet to use the ID.
    pub fn are_unused(&self, ids: Vec<(u64, String)>) -> Result<Vec<bool>> {
        ensure!(ids.len() <= 1000, "name at most 1000 IDs in one call");
        vatkeep_sdk::declare_items(ids.len());
        let is_unused = |(account, id): &(u64, String)| {
            Ok(matches!(self.state_of_id(*account, id)?, IdState::Unused) && self.account(*account).is_ok())
        };
        ids.iter().map(is_unused).collect()
    }

    /// As `id_state`, for an order that may wait long. An unused ID stays usable however old it gets.
    pub async fn await_id(this: Ref<Self>, account: u64, id: String) -> Result<IdState> {
        let state = this.update(|ledger| ledger.keep_usable(account, &id))?;
        inquiries::lasting(this, account, &id, state).await
    }

    /// For that vat: whether a hold under this ID would credit the account. `None` if a restore has interrupted the search.
    pub async fn is_incoming(this: Ref<Self>, account: u64, id: String) -> Result<Option<bool>> {
        this.read(Self::check_open)?;
        if this.read(|ledger| ledger.accounts.get(&account).is_none_or(|it| it.show(account).incoming == 0)) {
            return Ok(Some(false));
        }
        tail!(Self::find_hold(this, Search::new([(id, Sought::CreditTo(account))].into_iter())))
    }

    async fn find_hold(this: Ref<Self>, search: Search) -> Result<Option<bool>> {
        let Ok(search) = this.read(|ledger| ledger.search_slice(search.clone())) else { return Ok(None) };
        if let Some(&[is_held]) = search.answer() {
            return Ok(Some(is_held));
        }
        sleep(Duration::ZERO).await;
        tail!(Self::find_hold(this, search))
    }

    async fn find_holds(this: Ref<Self>, search: Search) -> Result<Vec<bool>> {
        let search = this.read(|ledger| ledger.search_slice(search.clone()))?;
        if let Some(are_held) = search.answer() {
            return Ok(are_held.to_vec());
        }
        sleep(Duration::ZERO).await;
        tail!(Self::find_holds(this, search))
    }

    /// For that vat. An unused ID that is dated up to this time can no longer be paid, unless it is awaited.
    pub fn too_old_through(&self) -> Result<Time> {
        self.check_open().map(|()| self.retention.floor)
    }

    /// For that vat, which refuses these dated requests for good. Each is an account and an ID.
    pub async fn forget_requests(this: Ref<Self>, mut keys: Vec<(u64, String)>) -> Result<()> {
        ensure!(keys.len() <= 1000, "name at most 1000 requests in one call");
        keys.iter().try_for_each(|(_, id)| check_id(id))?;
        let done = this.update(|ledger| {
            let forget = |(account, id): &(u64, String)| ledger.forget_request(&Id::of(id), *account);
            keys.iter().sliced().map(forget).count()
        });
        if done == keys.len() {
            return Ok(());
        }
        sleep(Duration::ZERO).await;
        tail!(Self::forget_requests(this, keys.split_off(done)))
    }

    /// For that vat, which has no such order any more.
    pub fn end_await(&mut self, account: u64, id: String) -> Result<()> {
        self.check_has_log()?;
        let key = (account, check_id(&id).map(|()| Id::of(&id).to_string())?);
        if self.keys.awaited_ids.remove(&key).is_some() {
            self.log(&Act::EndAwait(account, key.1));
        }
        Ok(())
    }

    /// For that vat. An offer under this ID must leave the account so much. At `i64::MAX` it is not taken at all.
    pub fn keep_back(&mut self, account: u64, id: String, amount: i64) -> Result<()> {
        check_id(&id).map(|()| self.set_kept_back(account, &Id::of(&id), amount, None))
    }

    /// The same for several. If they are `in_order`, each is also turned back while the one before it has its ID unused.
    pub fn keep_back_all(&mut self, account: u64, offers: Vec<(String, i64)>, in_order: bool) -> Result<()> {
        ensure!(offers.len() <= 1000, "name at most 1000 offers in one call");
        let mut before = None;
        for (id, amount) in offers {
            check_id(&id)?;
            self.set_kept_back(account, &Id::of(&id), amount, before.take());
            before = in_order.then_some(id);
        }
        Ok(())
    }

    /// For that vat, which has said all that is to be kept back. After a restore, offers wait until it says so again.
    pub fn resume_offers(&mut self) {
        self.tries.offers_resumed_in.insert(&0, &incarnation());
    }

    /// For that vat. Whether version 0.6 has run the ledger, and how many escrows it has met.
    pub fn past(&self) -> Result<(bool, u32)> {
        self.check_has_log()
            .map(|()| (self.party().read(Party::upgraded).is_some(), self.counts.named_escrows))
    }

    /// For that vat. The payments from its accounts that are on hold, and were as it asked for the first page.
    pub fn unended(&mut self, after: Option<(u32, u64)>) -> Result<Page<crate::wire::Unended, (u32, u64)>> {
        self.check_open().map(|()| self.list_unended(after))
    }

    /// For that vat. The account's balance now. If `time` has passed, no later line is dated at or before it.
    pub async fn balance_after(this: Ref<Self>, account: u64, time: Time) -> Result<i64> {
        dates::balance_after(this, account, time).await
    }

    /// For that vat. Returns a time up to which every [deadline](deadlines) has passed for good.
    pub async fn pass_deadlines(this: Ref<Self>, account: u64) -> Result<Time> {
        deadlines::pass(this, account).await
    }

    /// For that vat. No payment with one of these IDs, its deadline and its key or its debited account gets a hold any
    /// more, whatever is restored. Returns whether each ID has one with that deadline already.
    pub async fn bar_payments(this: Ref<Self>, payments: Vec<(String, Time, u64)>) -> Result<Vec<bool>> {
        this.update(|ledger| ledger.bar(&payments))?;
        recorded(this).await.map_err(|error| crate::Cause::LedgerUnavailable.refusal(error.message()))?;
        let sought = payments.into_iter().map(|(id, deadline, _)| (id, Sought::Deadline(deadline)));
        tail!(Self::find_holds(this, Search::new(sought)))
    }

    /// For that vat, which passes no more deadlines. These payments are new, so none was called off by `pass_deadlines`. Returns
    /// the time up to which a deadline needs this.
    pub fn exempt_payments(&mut self, payments: Vec<(String, Time, u64)>) -> Result<Time> {
        self.exempt(&payments)
    }

    /// For that vat. Those of these lines whose balances, as version 0.7 showed them, may be false.
    pub fn false_balances(&self, numbers: Vec<u64>) -> Vec<u64> {
        self.may_have_put_back(numbers)
    }

    /// For that vat. Whether the account may be overdrawn.
    pub fn is_unlimited(&self, account: u64) -> Result<bool> {
        self.check_open().map(|()| self.accounts.get(&account).is_some_and(|it| it.unlimited))
    }

    /// For that vat. The address of the ledger that a line names, which only the line's escrow knows.
    pub async fn locate(this: Ref<Self>, name: String, escrow: Option<String>, line: u64) -> Result<String> {
        this.read(Self::check_open)?;
        inquiries::locate(this, &name, escrow.as_deref(), line).await
    }

    /// Forgets that vat, which is gone for good.
    pub fn unfollow(&mut self) {
        self.tries.offers_resumed_in.remove(&0);
        self.party().update(Party::unfollow);
    }

    pub fn recovery(&self) -> Recovery {
        self.show_recovery()
    }

    /// Stops waiting for an escrow, an escrow's ledger or the directory, which may yet come back.
    pub fn open_without(&mut self, party: String) -> Result<()> {
        self.excuse(&party)
    }

    /// Says that an escrow, or the directory, is gone for good.
    pub async fn gone(this: Ref<Self>, party: String) -> Result<()> {
        this.update(|it| it.give_up(&party))?;
        if this.read(Self::is_sure) { recorded(this).await } else { Ok(()) }
    }

    pub fn conflicts(&self, after: Option<String>, limit: Option<usize>) -> Page<String, String> {
        Page::of(self.recovery.conflicts_after(after.as_ref()), limit, |conflict, ()| Some(conflict.clone()))
    }

    pub fn dismiss(&mut self, conflict: String) {
        self.recovery.dismiss_conflict(&conflict);
        self.review();
    }

    pub fn mandates(&self, after: Option<String>, limit: Option<usize>) -> Page<Position, String> {
        self.mandates.list(after.as_ref(), limit)
    }

    /// Those that are connected under a mandate that is in force, and have not been given up.
    pub fn escrows(&self, after: Option<Tie>, limit: Option<usize>) -> Result<Page<mandate::User, Tie>> {
        self.check_has_log()?;
        Ok(Page::of(self.connections.after(after.as_ref()), limit, |(escrow, _), connection| {
            self.terms_of(&connection)?.ok()?;
            let (name, _) = connection.mandate.filter(|_| connection.lack != recovery::Lack::Escrow)?;
            Some(mandate::User { escrow: escrow.clone(), mandate: members::shown_name(&name) })
        }))
    }

    /// Whether a version before 0.6 has run it.
    fn predates_keys(&self) -> bool {
        self.unkeyed.is_some()
    }

    /// Version 0.5 put some reserves off by sending itself this. One that an upgrade finds would take no key.
    pub async fn reserve_after_roll_call(_this: Ref<Self>, _reserve: Option<Any>) -> Result<()> {
        Err(too_old())
    }

    /// The legs that it holds or has applied under the ID of an escrow before version 0.6. `terms` are the accounts and amounts that the
    /// caller expects, and no others are shown.
    pub fn recall(
        &self,
        this: Ref<Self>,
        id: String,
        escrow: String,
        terms: Vec<(u64, i64)>,
    ) -> Result<Recalled> {
        check_id(&id)?;
        let id = Id::of(&id);
        let legs = self.traces(&escrow, &id, &terms)?;
        Ok(Recalled { ledger: this.fingerprint(), legs, is_closed: !self.is_open() })
    }

    /// This and the next refuse an escrow of version 0.5. It would take any other failure for a reason to refund.
    #[expect(clippy::too_many_arguments, reason = "that version sends these")]
    pub fn reserve(
        &self,
        _id: Option<Any>,
        _leg: Option<Any>,
        _account: Option<Any>,
        _amount: Option<Any>,
        _witness: Option<Any>,
        _memo: Option<Any>,
        _escrow: Option<Any>,
        _currency: Option<Any>,
        _timeout_ms: Option<Any>,
        _legs: Option<Any>,
    ) -> Result<()> {
        Err(too_old())
    }

    pub fn greet(
        &self,
        _escrow: Option<Any>,
        _is_ready: Option<Any>,
        _has_met: Option<Any>,
        _is_vouched_for: Option<Any>,
        _witness: Option<Any>,
        _knows_as: Option<Any>,
    ) -> Result<()> {
        Err(too_old())
    }

    /// An escrow of version 0.5 has seen every leg of the settlement committed.
    pub fn receipt(&mut self, _id: String, _leg: u32, _note: Option<Bytes>) {
        self.counts.receipts += 1;
    }

    pub fn holds(&self, after: Option<Cursor>, limit: Option<usize>) -> Result<Page<OpenHold, Cursor>> {
        self.list_holds(after, limit)
    }

    /// The holds that a lost escrow made before version 0.6. Each stays frozen until it is resolved.
    pub fn in_doubt(&self, after: Option<u64>, limit: Option<usize>) -> Page<OpenHold, u64> {
        Page::of(self.earlier.holds.iter_after(after.as_ref()), limit, |&number, hold| {
            Some(self.show_hold(number, hold)).filter(|hold| hold.escrow_lost)
        })
    }

    /// Ends a hold by hand, if its escrow is gone or it is from before version 0.6.
    /// Find out first what became of the settlement's other legs.
    pub async fn resolve(
        this: Ref<Self>,
        hold: u64,
        decision: Decision,
        note: String,
    ) -> Result<HoldResolution> {
        check_note(&note)?;
        party::await_log(this).await?;
        this.read(Self::check_has_log)?;
        if !this.update(Self::index_orphans) {
            let began_in = incarnation();
            sleep(Duration::ZERO).await;
            party::check_history(began_in)?;
            tail!(Self::resolve(this, hold, decision, note));
        }
        let resolution = this.update(|ledger| {
            ledger.resolve_orphan(hold, decision, &note);
            if ledger.earlier.holds.contains(&hold) {
                ledger.log(&Act::ResolveEarlier(hold, decision, note.clone()));
            }
            ledger.resolve_earlier(hold, decision, note.clone())
        })?;
        recorded(this).await.map(|()| resolution)
    }

    fn resolve_earlier(&mut self, hold: u64, decision: Decision, note: String) -> Result<HoldResolution> {
        let Some(open) = self.earlier.holds.get(&hold) else {
            return self.resolved(hold, decision)?.ok_or_else(|| {
                format!("hold {hold} is not open, or is one that only its escrow can end").into()
            });
        };
        if decision == Decision::Commit {
            self.check_not_repeated(open.name(), (open.account, open.amount))?;
        }
        self.end_hold(hold, decision);
        let Reserved { id, leg, account, amount, .. } = open;
        let resolution =
            HoldResolution { hold, id: id.into(), leg, account, amount, decision, note, at: now() };
        self.resolutions.insert(&hold, &resolution);
        Ok(resolution)
    }

    pub fn resolutions(&self, after: Option<u64>, limit: Option<usize>) -> Page<HoldResolution, u64> {
        Page::of(self.resolutions.iter_after(after.as_ref()), limit, |_, resolution| Some(resolution))
    }

    /// The ledger calls this itself, after an upgrade or the loss of an escrow. Calling it again does no harm.
    pub async fn upkeep(this: Ref<Self>) -> Result<()> {
        if this.update(Ledger::upkeep_slice) {
            return Ok(());
        }
        sleep(Duration::ZERO).await;
        tail!(Self::upkeep(this))
    }

    #[on_broken]
    fn escrow_lost(&mut self, this: Ref<Self>, witness: Ref, error: Error) {
        if let Some(Caller { number, .. }) = self.earlier.escrows.remove(&witness) {
            self.earlier.lost_escrows.insert(&number, &now());
            self.wary = true;
            warn!("an escrow was lost ({error}); `in_doubt` lists any holds that it left");
            if self.unreviewed.replace(0).is_none()
                && let Err(refusal) = self.begin_upkeep(this)
            {
                error!("its holds have not all been looked at ({refusal}); call `upkeep`");
            }
        }
    }

    fn account(&self, number: u64) -> Result<Account> {
        let absent =
            || self.check_has_log().err().unwrap_or_else(|| format!("there is no account {number}").into());
        self.accounts.get(&number).ok_or_else(absent)
    }
}
