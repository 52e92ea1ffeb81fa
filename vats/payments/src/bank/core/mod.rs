//! Payments with details, for a bank whose accounts are in its own *core*, and whose ledger has one settlement account.
//!
//! The payer's bank *offers* each to the payee's, whose core accepts or declines it. The payer's bank then settles it, or voids
//! its ID. The settlement's reference has the details' hash and the deadline, so a line says which offer it paid.
//!
//! A payment is committed only by its line, or by the word that its very own transfer has paid it. It is released only once its ID is refunded, or its own ledger has
//! passed its deadline with neither a line nor a hold. So no lost letter, restore or change of hub can give it two ends.

mod barring;
mod details;
mod entries;
mod feed;
mod gifts;
mod identity;
mod letters;
mod lines;
mod looking_up;
mod parcels;
mod paying;
mod receiving;
mod settling;
mod sweep;

pub(super) use details::check_reference;
pub use details::{Details, Party};
pub use feed::{CorePage, CorePayment, CoreRow, Direction, Event, State};
pub(crate) use gifts::Gift;
pub(super) use gifts::give;
pub use gifts::{Core, CoreCalls, CoreTerms, Payer, PayerCalls};
pub use identity::Terms;
use identity::{Name, direction};
pub(super) use letters::receive;
pub(super) use lines::Booked;
pub(super) use looking_up::{look_up, without_details};
use parcels::Spot;
pub(super) use paying::{
    cancel, check_is_plain, check_return, is_offered, may_have_details, pay, pay_return, show,
};
pub use receiving::Verdict;
use vatkeep_sdk::{Answers, prelude::*};

use super::{Bank, Note, Payment, orders::SETTLING};
use crate::{
    Bell,
    companion::{self, catch_up},
    messages::End,
    parts::{Parts, pack, unpack},
};

/// How far ahead a deadline may be.
const LONGEST: Duration = Duration::from_secs(3600);

/// A code, and a reason for people.
type Why = (String, Option<String>);

/// For what is packed with a later addition after it, which older code neither writes nor reads.
fn unpack_extended<'a, T: serde::Deserialize<'a>, U: serde::Deserialize<'a> + Default>(
    bytes: &'a [u8],
) -> (T, U) {
    let (first, rest) = postcard::take_from_bytes(bytes).expect("this vat packed it");
    (first, if rest.is_empty() { U::default() } else { unpack(rest) })
}

#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
struct Entry {
    /// The other one. It is empty, and the terms have only a deadline, if a restore lost the offer that a core has answered.
    bank: String,
    terms: Terms,
    state: State,
    why: Option<Why>,
    details: Option<Spot>,
    /// The other bank lacks its details too, or it never had any.
    is_given_up: bool,
    /// The rest is for one that this bank pays. The account that a return is for, or else the payee's settlement account, once it is known.
    payee: u64,
    /// How many transfers may have paid it.
    sendings: u32,
    /// That of the latest.
    flight: u64,
    /// The batch of the call that waits for it, and its place there.
    seat: Option<(u64, u8)>,
    /// It has a row in `waiting`.
    is_awaited: bool,
    /// Its `why` is the payee's core's own. This and the next two are stored after the rest.
    #[serde(skip)]
    is_by_core: bool,
    #[serde(skip)]
    claim: Option<lines::Claim>,
    /// The other bank of its offer, if its line names another.
    #[serde(skip)]
    offer_bank: Option<String>,
}

impl Entry {
    fn awaits_details(&self) -> bool {
        self.state == State::Committed && self.details.is_none() && !self.is_given_up
    }
}

/// A bank's payments with details. Only its own vat has this.
#[object(name = "Clearing")]
pub struct Clearing {
    bank: Ref<Bank>,
    /// The settlement account, if the bank has a core.
    account: Option<u64>,
    #[section]
    #[serde(skip)]
    entries: entries::Entries,
    #[section]
    #[serde(skip)]
    counts: lines::Counts,
    /// By their latest deadline.
    parcels: Map<(Time, u64), Bytes>,
    /// Each is under the number of its last row.
    chunks: Map<u64, Bytes>,
    /// The last row of each history that has written or shown any.
    histories: Map<u64, u64>,
    /// Those that may be open or lack details, by when to look.
    due: Map<(Time, u64), sweep::Watched>,
    flights: Map<u64, settling::Flight>,
    /// With how many of its calls are open.
    batches: Map<u64, (Answers<Payment>, u32)>,
    waiting: Map<Name, (Promise<Payment>, Resolver<Payment>)>,
    /// Those whose details both banks have lost.
    lost: Map<Name, ()>,
    /// The time of the line of each commit whose whole row waits for its details.
    #[map(name = "withheld")]
    withheld: Map<Name, Time>,
    serial: u64,
    last_row: u64,
    pruned_rows: u64,
    /// One with a deadline up to this may have been forgotten.
    forgotten: Time,
    /// One with a deadline up to this may have had a line that the bank never read.
    unsure: Time,
    /// Of the last plain credit and the last plain debit: what their settlements' lines share, and how many those have had.
    plain: ((u64, u32), (u64, u32)),
    /// The history in `histories` that rows are written for.
    history: u64,
    /// When that was entered, if a restore began it.
    restored: Option<Time>,
    /// When this vat took the place of one that had other payments.
    #[serde(default, rename = "replaced")]
    replaced: Option<Time>,
    /// What the hub called this bank, with the latest letter.
    #[serde(default, rename = "name")]
    name: Option<String>,
    /// The last serial from before this history.
    #[serde(default, rename = "inherited")]
    inherited: u64,
    /// The latest history in which the bank is known to have had every line.
    #[serde(default, rename = "whole_in")]
    whole_in: u64,
    /// The last parcel that pruning has passed, while it goes through them.
    #[serde(default, rename = "passed")]
    passed: Option<(Time, u64)>,
    /// The ledger takes no deadline up to this unless its payment is [exempt](barring). `None` until it has said.
    #[serde(default, rename = "shut_until")]
    shut_until: Option<Time>,
    /// See [`Core::upgraded`]. Earlier workers ignore it, so it is set when a later one first asks.
    #[serde(default, rename = "upgraded")]
    upgraded: Option<Time>,
    /// The bank reads a note before its directory has it. It is known to have this one.
    #[serde(default, rename = "has_fixed_upgraded")]
    has_fixed_upgraded: bool,
    /// No offer with a later deadline was taken before the last upgrade.
    #[serde(default, rename = "latest_bare")]
    latest_bare: Time,
    identity: u64,
    news: Bell,
    /// The latest round of sweeping, and by when the next begins unless that one has failed.
    round: u64,
    sweeps_by: Moment,
}

#[methods]
impl Clearing {
    /// Waits for the answers to a list of transfers.
    pub async fn hear(this: Ref<Self>, flight: u64, parts: Parts) {
        tail!(Self::hearing(this, flight, parts, Moment::now() + SETTLING))
    }

    async fn hearing(this: Ref<Self>, flight: u64, parts: Parts, until: Moment) {
        _ = timeout_at(until, parts.next).await;
        if let Some((parts, until)) = this.update(|it| it.take_part(this, flight, parts)) {
            tail!(Self::hearing(this, flight, parts, until))
        }
    }

    /// Offers them again.
    pub async fn remind(this: Ref<Self>, bank: String, names: Vec<Name>) {
        paying::remind(this, bank, names);
    }

    /// The same, after a restore.
    pub async fn vet(this: Ref<Self>, bank: String, names: Vec<Name>) -> Result<Promise<Bytes>> {
        paying::vet(this, &bank, &names).await
    }

    pub async fn vet_alone(this: Ref<Self>, bank: String, name: Name) -> Result<()> {
        paying::vet_alone(this, &bank, &name).await
    }

    /// A call of its own, which saves no copy of the details.
    pub async fn hear_reply(this: Ref<Self>, names: Vec<Name>, sent: Promise<Bytes>) {
        paying::hear_reply(this, &names, sent).await
    }

    /// Ends offers whose deadlines have passed.
    pub async fn expire(this: Ref<Self>, names: Vec<Name>) -> Result<()> {
        receiving::expire(this, &names).await
    }

    /// Asks the other bank for details that a restore has lost.
    pub async fn fetch(this: Ref<Self>, bank: String, names: Vec<Name>) -> Result<()> {
        parcels::fetch(this, &bank, &names).await
    }

    pub async fn inquire(
        this: Ref<Self>,
        sent: settling::Sent,
        end: End,
        is_first: Option<bool>,
    ) -> Result<()> {
        settling::inquire(this, &sent, end, is_first == Some(true)).await
    }

    /// Waits for the ledger's answer to an exemption.
    pub async fn hear_floor(this: Ref<Self>, until: Promise<Time>) {
        if let Ok(until) = until.await {
            this.update(|it| it.shut_until = Some(until));
        }
    }

    /// Adds those of `names` that are known to `shown`, with their details.
    pub async fn list(
        this: Ref<Self>,
        mut names: Vec<Name>,
        mut shown: Vec<CorePayment>,
    ) -> Vec<CorePayment> {
        let (count, more) = this.update(|it| it.show_some(&names));
        names.drain(..count);
        shown.extend(more);
        if names.is_empty() {
            return shown;
        }
        sleep(Duration::ZERO).await;
        tail!(Self::list(this, names, shown))
    }

    pub async fn await_page(
        this: Ref<Self>,
        core: u64,
        news: Option<Promise<()>>,
        asked: gifts::Asked,
    ) -> Result<Promise<CorePage>> {
        gifts::await_page(this, core, news, asked).await
    }

    pub fn page(&mut self, asked: gifts::Asked) -> Result<CorePage> {
        let (after, limit, is_whole) = asked;
        self.read_page(after.as_deref(), limit, is_whole)
    }

    /// Each round is a new call, so an upgrade's code takes over at the next.
    #[on_group_end]
    async fn sweep(this: Ref<Self>) {
        sweep::round(this).await
    }

    /// Whether a payment with this deadline may be from before a restore, or from the vat that this one has replaced.
    fn may_have_lost(&mut self, deadline: Time) -> bool {
        self.enter_history();
        self.is_within_loss(deadline)
    }

    /// The same, once the history has been entered.
    fn is_within_loss(&self, deadline: Time) -> bool {
        self.restored.max(self.replaced).is_some_and(|it| deadline <= it + LONGEST + receiving::SKEW)
    }

    fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    /// Has `change` see each payment that is known, with its place, and stores those for which it returns true. No name may come twice.
    fn revise(
        &mut self,
        names: &[Name],
        mut change: impl FnMut(usize, &Name, &mut Entry, &mut Ends) -> bool,
    ) {
        vatkeep_sdk::declare_items(names.len());
        let mut ends = Ends::default();
        for (place, (name, entry)) in names.iter().zip(self.entries.get_many(names)).enumerate() {
            if let Some(mut entry) = entry
                && change(place, name, &mut entry, &mut ends)
            {
                self.entries.insert(name, &entry);
            }
        }
        self.publish(ends);
    }

    fn publish(&mut self, Ends { mut rows, answers }: Ends) {
        rows.retain(|(name, ..)| self.is_the_cores(name));
        self.append(&rows, &[]);
        self.answer_callers(answers);
    }

    fn is_the_cores(&self, name: &Name) -> bool {
        direction(name) == Direction::In || Some(name.2) == self.account
    }
}

/// What one crank has to tell the core, and those who have called `pay`.
#[derive(Default)]
struct Ends {
    rows: Vec<feed::Happening>,
    answers: Vec<paying::Reply>,
}

impl Ends {
    /// Gives a payment its one end. A commit's row comes with its line.
    fn add(&mut self, name: &Name, entry: &mut Entry, state: State, why: Option<Why>) {
        entry.is_by_core &= entry.why == why;
        (entry.state, entry.why) = (state, why);
        self.answer(name, entry, |entry| Ok(entry.payment(name)));
        self.rows.extend((state == State::Released).then(|| (name.clone(), entry.clone(), None)));
    }
}

impl Clearing {
    /// Unless the bank has one.
    pub(super) fn add_to(bank: Ref<Bank>) {
        if let Some(this) = bank.read(|it| it.clearing) {
            return this.update(|it| {
                it.latest_bare = now() + LONGEST + receiving::SKEW;
                if it.serial > 0 || it.account.is_some() {
                    it.ask_to_exempt(this, &[]);
                    this.wake_at_group_end();
                }
            });
        }
        let this = Ref::new(Clearing {
            bank,
            account: None,
            entries: Default::default(),
            counts: Default::default(),
            parcels: Map::new(),
            chunks: Map::new(),
            histories: Map::new(),
            due: Map::new(),
            flights: Map::new(),
            batches: Map::new(),
            waiting: Map::new(),
            lost: Map::new(),
            withheld: Map::new(),
            serial: 0,
            last_row: 0,
            pruned_rows: 0,
            forgotten: Time(0),
            unsure: Time(0),
            plain: Default::default(),
            history: 0,
            restored: None,
            replaced: None,
            name: None,
            inherited: 0,
            whole_in: 0,
            passed: None,
            shut_until: None,
            upgraded: None,
            has_fixed_upgraded: false,
            latest_bare: Time(0),
            identity: random(),
            news: Bell::default(),
            round: 0,
            sweeps_by: Moment(0),
        });
        bank.update(|it| it.clearing = Some(this));
    }

    pub(super) fn dismiss(&mut self, key: &str) -> Result<()> {
        identity::parse_key(key).map(|(name, _)| self.unlist(&name))
    }
}

impl Bank {
    pub(super) fn clearing(&self) -> Ref<Clearing> {
        self.clearing.expect("a start or an upgrade has made it")
    }

    /// The first stands.
    pub(super) fn take_core(&self, account: u64) {
        self.clearing().update(|it| it.account = it.account.or(Some(account)));
    }

    /// The first stands.
    pub(super) fn take_upgraded(&self, time: Time) {
        self.clearing().update(|it| _ = it.upgraded.get_or_insert(time));
    }

    pub(super) fn note_predecessor(&self) {
        self.clearing().update(|it| it.replaced = Some(now()));
    }

    fn settlement_account(&self) -> Option<u64> {
        self.clearing().read(|it| it.account)
    }
}

fn clearing(bank: Ref<Bank>) -> Ref<Clearing> {
    bank.read(Bank::clearing)
}

/// Returns the time that stands, once no restore can change it.
async fn fix_upgraded(bank: Ref<Bank>, time: impl FnOnce() -> Time) -> Result<Time> {
    let (this, history) = (clearing(bank), incarnation());
    let known = || this.read(|it| it.upgraded);
    if !this.read(|it| it.has_fixed_upgraded) {
        catch_up(bank).await?;
        companion::note(bank, &Note::Upgraded(known().unwrap_or_else(time).0)).await?;
        this.update(|it| it.has_fixed_upgraded |= history == incarnation() && it.upgraded.is_some());
    }
    let fixed = known().filter(|_| this.read(|it| it.has_fixed_upgraded));
    fixed.ok_or_else(|| crate::for_now("unavailable", "the kernel was restored"))
}

pub(super) async fn adopt(bank: Ref<Bank>, account: u64) -> Result<()> {
    catch_up(bank).await?;
    barring::check_ledger(bank, account).await?;
    if bank.read(Bank::settlement_account).is_none() {
        fix_upgraded(bank, Time::default).await?;
    }
    if bank.read(Bank::settlement_account).is_none_or(|it| it == account) {
        companion::note(bank, &Note::Core(account)).await?;
    }
    match bank.read(Bank::settlement_account) {
        Some(other) if other != account => bail!("the core's settlement account is {other}, for good"),
        _ => Ok(()),
    }
}
