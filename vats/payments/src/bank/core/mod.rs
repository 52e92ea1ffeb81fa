//! Payments with details, for a bank whose accounts are in its own *core*, and whose ledger has one settlement account.
//!
//! The payer's bank *offers* each to the payee's, whose core accepts or declines it. The payer's bank then settles it, or voids
//! its ID. The settlement's reference has the details' hash and the deadline, so a line says which offer it paid.
//!
//! A payment is committed only by its line, or by the word that its very own transfer has paid it. It is released only once its ID is refunded, or its own ledger has
//! passed its deadline with neither a line nor a hold. So no lost letter, restore or change of hub can give it two ends.

mod details;
mod entries;
mod feed;
mod gifts;
mod letters;
mod lines;
mod parcels;
mod paying;
mod receiving;
mod settling;
mod sweep;

use details::Hash;
pub(super) use details::check_reference;
pub use details::{Details, Party};
pub use feed::{CorePage, CorePayment, CoreRow, Direction, Event, State};
pub(crate) use gifts::Gift;
pub(super) use gifts::give;
pub use gifts::{Core, CoreCalls, CoreTerms, Payer, PayerCalls};
pub(super) use letters::receive;
pub(super) use lines::Booked;
use parcels::Spot;
pub(super) use paying::{cancel, check_is_plain, check_return, is_offered, pay, pay_return, show};
pub use receiving::Verdict;
use vatkeep_sdk::{Answers, prelude::*};

use super::{Bank, Note, Payment, THE_LEDGER, orders::SETTLING};
use crate::{
    Bell, MAX_ID_BYTES, PATIENCE, Page, answer, answer_if_served, check_text,
    companion::{self, catch_up},
    messages::End,
    parts::{Parts, pack, unpack},
};

/// How far ahead a deadline may be.
const LONGEST: Duration = Duration::from_secs(3600);

/// A payment's ID, and then zero and the paying account if this bank pays it, or else a hash of its terms.
type Name = (String, u64, u64);

/// A code, and a reason for people.
type Why = (String, Option<String>);

/// What both banks know of a payment, and its lines show.
#[record(compact)]
#[derive(Clone, Copy, PartialEq, Default)]
pub struct Terms {
    /// The paying one.
    account: u64,
    amount: i64,
    hash: Hash,
    deadline: Time,
}

impl Terms {
    fn name(&self, id: &str, direction: Direction) -> Name {
        if direction == Direction::Out {
            return (id.to_owned(), 0, self.account);
        }
        let numbers = [self.account, self.amount.cast_unsigned(), self.hash.0, self.hash.1, self.deadline.0];
        let (high, low) = details::hash_of(numbers.map(u64::to_le_bytes).as_flattened());
        (id.to_owned(), high | 1, low)
    }
}

fn direction(name: &Name) -> Direction {
    if name.1 == 0 { Direction::Out } else { Direction::In }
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
    /// The rest is for one that this bank pays. The payee's settlement account, once it is known.
    payee: u64,
    /// How many transfers may have paid it.
    sendings: u32,
    /// That of the latest.
    flight: u64,
    /// The batch of the call that waits for it, and its place there.
    seat: Option<(u64, u8)>,
    /// It has a row in `waiting`.
    is_awaited: bool,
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
        paying::remind(this, &bank, &names).await
    }

    /// Ends offers whose deadlines have passed.
    pub async fn expire(this: Ref<Self>, names: Vec<Name>) -> Result<()> {
        receiving::expire(this, &names).await
    }

    /// Asks the other bank for details that a restore has lost.
    pub async fn fetch(this: Ref<Self>, bank: String, names: Vec<Name>) -> Result<()> {
        parcels::fetch(this, &bank, &names).await
    }

    pub async fn inquire(this: Ref<Self>, sent: settling::Sent, end: End) -> Result<()> {
        settling::inquire(this, &sent, end).await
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
        rows.retain(|(name, ..)| direction(name) == Direction::In || Some(name.2) == self.account);
        self.append(&rows);
        self.answer_callers(answers);
    }
}

/// What one crank has to tell the core, and those who have called `pay`.
#[derive(Default)]
struct Ends {
    rows: Vec<feed::Happening>,
    answers: Vec<paying::Reply>,
}

impl Ends {
    /// Gives a payment its one end.
    fn add(&mut self, name: &Name, entry: &mut Entry, state: State, why: Option<Why>) {
        (entry.state, entry.why) = (state, why);
        self.answer(name, entry, |entry| Ok(entry.payment(name)));
        self.rows.push((name.clone(), entry.clone(), None));
    }
}

impl Clearing {
    /// Unless the bank has one.
    pub(super) fn add_to(bank: Ref<Bank>) {
        if bank.read(|it| it.clearing.is_some()) {
            return;
        }
        let this = Ref::new(Clearing {
            bank,
            account: None,
            entries: Default::default(),
            parcels: Map::new(),
            chunks: Map::new(),
            histories: Map::new(),
            due: Map::new(),
            flights: Map::new(),
            batches: Map::new(),
            waiting: Map::new(),
            lost: Map::new(),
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
            identity: random(),
            news: Bell::default(),
            round: 0,
            sweeps_by: Moment(0),
        });
        bank.update(|it| it.clearing = Some(this));
    }

    pub(super) fn dismiss(&mut self, key: &str) -> Result<()> {
        feed::parse_key(key).map(|(name, _)| self.unlist(&name))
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

pub(super) async fn adopt(bank: Ref<Bank>, account: u64) -> Result<()> {
    catch_up(bank).await?;
    let passing = bank.read(|it| it.place.party).call::<Time>("pass_deadlines", (account,));
    answer_if_served(THE_LEDGER, PATIENCE, passing).await?.ok_or("upgrade the ledger first")?;
    if bank.read(Bank::settlement_account).is_none_or(|it| it == account) {
        companion::note(bank, &Note::Core(account)).await?;
    }
    match bank.read(Bank::settlement_account) {
        Some(other) if other != account => bail!("the core's settlement account is {other}, for good"),
        _ => Ok(()),
    }
}

/// Returns a time up to which no deadline can be met any more, and the IDs that are still on hold. The bank has every line by then.
async fn pass_deadlines(bank: Ref<Bank>, account: u64) -> Result<(Time, Vec<String>)> {
    #[record]
    struct Hold {
        id: String,
    }
    let (ledger, history) = (bank.read(|it| it.place.party), incarnation());
    catch_up(bank).await?;
    let passed = answer(THE_LEDGER, PATIENCE, ledger.call("pass_deadlines", (account,))).await?;
    let (mut held, mut after) = (Vec::new(), None);
    loop {
        let listing = ledger.call::<Page<Hold, String>>("holds", (after, 1000));
        let page = answer(THE_LEDGER, PATIENCE, listing).await?;
        held.extend(page.rows.into_iter().map(|it| it.id));
        after = page.next;
        if after.is_none() {
            break;
        }
    }
    catch_up(bank).await?;
    ensure!(history == incarnation(), "the bank was restored meanwhile");
    held.sort();
    Ok((passed, held))
}

/// Every payment in or out under an ID.
pub(super) async fn look_up(bank: Ref<Bank>, id: &str) -> Result<Vec<CorePayment>> {
    check_text("an ID", id, MAX_ID_BYTES)?;
    catch_up(bank).await?;
    Ok(clearing(bank).read(|it| it.list(it.entries.named(id).take(crate::SLICE_ROWS))))
}

async fn returns_of(bank: Ref<Bank>, account: u64, id: &str) -> Result<feed::CoreReturns> {
    check_text("an ID", id, MAX_ID_BYTES)?;
    catch_up(bank).await?;
    let stem = super::returns::stem(id);
    Ok(clearing(bank).update(|it| {
        it.enter_history();
        let named = it.entries.beginning_with(&stem);
        let parts = it.list(named.filter(|((_, high, own), _)| (*high, *own) == (0, account)));
        feed::CoreReturns { parts, restored: it.restored }
    }))
}

pub(super) async fn without_details(
    bank: Ref<Bank>,
    after: Option<&str>,
    limit: Option<usize>,
) -> Result<Page<CorePayment, String>> {
    catch_up(bank).await?;
    let after = after.map(feed::parse_key).transpose()?.map(|it| it.0);
    Ok(clearing(bank).read(|it| {
        let lost = it.lost.iter_after(after.as_ref()).filter_map(|(name, ())| {
            let payment = it.entries.get(&name)?.show(&name, None);
            Some((payment.key.clone(), payment))
        });
        Page::of(lost, limit)
    }))
}
