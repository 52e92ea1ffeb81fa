//! A list of a payroll's rows shares one look-up, one note and one message to the hub.
//!
//! It takes only rows that are plainly new, and stores just what [`pay_row`](super::payrolls) would. So that can take over any
//! row at any step, and has all the rules for the rest.
//!
//! Two banks' accounts often have one number. Such rows are plainly apart if each went to a ledger whose name still means the
//! same, and the two keep none of each other's accounts. So a listed row's `serial` is the *stamp* of its ledger's address.

use std::collections::{BTreeMap, BTreeSet};

use vatkeep_sdk::{granted, prelude::*};

use super::{
    Bank, Kept, Note, Order, Payee, Payment, RELAYED, THE_HUB, aliases,
    log::{self, State},
    orders::SETTLING,
    payrolls::{know_all_rows, payroll_of},
    requests, returns,
    survey::surveyed_hub,
    waits,
};
use crate::{
    MAX_ID_BYTES, PATIENCE, answer,
    companion::write,
    digest,
    hub::{self, Switch, SwitchCalls},
    messages::{Mode, Outcome, Resolved, Side, Status},
    ms_since,
    parts::{MOST_LISTED, Parts, pack},
};

const MOST_LEDGERS: usize = 1000;
const MAX_LEDGER_BYTES: usize = 64;

/// The log keeps these by position, so it may never change.
#[derive(serde::Serialize, serde::Deserialize)]
pub(crate) struct Row {
    /// What follows the payroll's name in its ID.
    tail: String,
    payee: (String, u64),
    amount: i64,
    texts: [Option<String>; 3],
}

impl Row {
    fn of(Kept { payment, alias, .. }: &Kept, payroll: &str) -> Self {
        let Payment { id, payee, amount, reference, name, .. } = payment.clone();
        let (tail, texts) = (id[payroll.len()..].to_owned(), [reference, name, alias.clone()]);
        Self { tail, payee: (payee.ledger, payee.account), amount, texts }
    }

    pub(super) fn pending(self, payroll: &str, account: u64) -> Option<Kept> {
        let ([reference, name, alias], payee) =
            (self.texts, Side { ledger: self.payee.0, account: self.payee.1 });
        let payment = Payment::new((account, payroll.to_owned() + &self.tail), payee, self.amount, reference);
        Some(Kept { alias, ..Payment { name, ..payment.ok()? }.into() })
    }
}

/// What the hub has said of each name: its address, and those of the ledgers that keep its accounts.
struct Homes(BTreeMap<String, Vec<String>>);

impl Homes {
    fn stamp(&self, name: &str) -> Option<u64> {
        self.0.get(name)?.first().map(|address| digest(address) | 1)
    }

    fn are_apart(&self, name: &str, other: &Kept) -> bool {
        let others = &other.payment.payee.ledger;
        !other.payment.is_open()
            && self.stamp(others) == Some(other.serial)
            && self.0[name].iter().all(|it| !self.0[others].contains(it))
    }
}

/// Stands for all the rows of the lists that have yet to be stored.
pub(super) fn arrival_of(account: u64, payroll: &str) -> super::OrderKey {
    (account, format!("{payroll}/"))
}

fn ledger_of(order: &Order) -> Option<&str> {
    let name = match &order.to {
        Payee::Alias(to) => aliases::split(to).ok()?.1,
        Payee::Account { ledger, .. } => Some(ledger).filter(|_| order.name.is_none())?,
    };
    Some(name).filter(|it| it.len() <= MAX_LEDGER_BYTES)
}

fn draft(order: &Order, payee: Side, homes: &Homes) -> Option<Kept> {
    let serial = homes.stamp(&payee.ledger)?;
    let payment = Payment::new(order.key(), payee, order.amount, order.reference.clone()).ok()?;
    let alias = if let Payee::Alias(alias) = &order.to { Some(alias.clone()) } else { None };
    Some(Kept { alias, serial, ..Payment { name: order.name.clone(), ..payment }.into() })
}

fn chosen<T>(all: impl IntoIterator<Item = T>, choices: &[bool]) -> Vec<T> {
    all.into_iter().zip(choices).filter_map(|(it, is_chosen)| is_chosen.then_some(it)).collect()
}

impl Bank {
    fn ledgers_listed(&self, payroll: &str) -> Vec<String> {
        let all = self.listed_ledgers.iter_from(&(payroll.to_owned(), String::new())).take(MOST_LEDGERS);
        all.map_while(|((its, ledger), ())| (its == payroll).then_some(ledger)).collect()
    }

    /// Whether neither its ID nor its payee is known, but from a sending of the same row that did nothing.
    fn is_plainly_new(&self, payroll: &str, row: &Payment, homes: &Homes) -> bool {
        let (key, Side { ledger, account }) = (row.key(), &row.payee);
        let claims = self.claims.iter_from(&(payroll.to_owned(), *account, String::new()));
        let is_harmless = |((.., name), holder): (super::payrolls::Claim, _)| match name == *ledger {
            true => holder == key,
            false => self
                .orders
                .get(&holder)
                .is_some_and(|it| it.payment.payee.ledger == name && homes.are_apart(ledger, &it)),
        };
        !self.orders.contains(&key)
            && !self.paid_rows.contains(&key)
            && claims.take_while(|(it, _)| it.0 == payroll && it.1 == *account).all(is_harmless)
    }

    /// Says which it has claimed, and gives the answer to their note.
    fn claim_all(
        &mut self,
        payroll: &str,
        rows: &[(usize, Kept)],
        homes: &Homes,
    ) -> Option<(Vec<bool>, Promise<()>)> {
        let account = rows.first()?.1.payment.account;
        if self.payers_of(payroll).iter().any(|it| *it != account) {
            return None;
        }
        vatkeep_sdk::declare_items(rows.len());
        let claim = |(_, row @ Kept { payment, .. }): &(usize, Kept)| {
            let is_new = self.is_plainly_new(payroll, payment, homes);
            if is_new {
                let claim = (payroll.to_owned(), payment.payee.account, payment.payee.ledger.clone());
                self.claims.insert(&claim, &payment.key());
                self.presume_sent(row);
            }
            is_new
        };
        let claimed = Vec::from_iter(rows.iter().map(claim));
        let rows = chosen(rows, &claimed);
        let noted = Vec::from_iter(rows.iter().map(|(_, row)| Row::of(row, payroll)));
        let state = (!noted.is_empty()).then(|| State::Rows(payroll.to_owned(), account, noted))?;
        self.payroll_payers.insert(&(payroll.to_owned(), account), &());
        let receipt = write(self.place.party, random(), &Note::State(self.author(), state));
        self.unrecorded
            .set_many(rows.iter().map(|(_, it)| (log::of_order(&it.payment.key()), Some(receipt))));
        Some((claimed, receipt))
    }

    /// Whether no other call has taken the row over, or freed its payee, since this note of it.
    fn take_recorded(&mut self, row: &Kept, receipt: Promise<()>) -> bool {
        let (key, subject) = (&row.payment.key(), &log::of_order(&row.payment.key()));
        self.unrecorded.get(subject) == Some(receipt)
            && self.unrecorded.remove(subject).is_some()
            && self.order(key).is_some_and(|it| it.serial == row.serial && it.payment == row.payment)
    }

    /// Returns whether the hub has paid it.
    fn end_row(&mut self, row: &Kept, answer: Promise<Status>, history: u64) -> bool {
        if let Some(Ok(status)) = answer.settled() {
            return status.outcome == self.end_order(row, status.clone()).outcome
                && status.outcome == Outcome::Committed;
        }
        let key = row.payment.key();
        if history == incarnation() && self.order(&key).is_none() {
            self.forget_order(&key);
            self.note_no_row(key);
        }
        false
    }
}

/// Says of each row whether this call has paid it.
pub(super) async fn pay(bank: Ref<Bank>, orders: &[Order]) -> Result<Vec<bool>> {
    ensure!(orders.len() <= MOST_LISTED, "give at most {MOST_LISTED} rows in one call");
    let Some(first) = orders.first() else { return Ok(Vec::new()) };
    let payroll = payroll_of(&first.id).filter(|_| first.id.len() <= MAX_ID_BYTES);
    let payroll =
        payroll.filter(|it| ![requests::PREFIX, returns::PREFIX].iter().any(|prefix| it.starts_with(prefix)));
    let payroll = payroll.ok_or("a row's ID is its payroll's name, a slash and 16 hexadecimal digits")?;
    let is_alike = |it: &Order| {
        (it.account, payroll_of(&it.id)) == (first.account, Some(payroll))
            && it.may_wait
            && it.queue.is_none()
    };
    ensure!(
        orders.iter().all(is_alike),
        "the rows must be of one payroll and one account, with `may_wait` and no `queue`"
    );
    // No other call says meanwhile that there is no such row.
    let key = &arrival_of(first.account, payroll);
    bank.update(|bank| bank.arrive(key, Moment::now() + 4 * RELAYED));
    let history = incarnation();
    let drafted = draft_all(bank, payroll, orders).await;
    bank.update(|bank| bank.end_arrival(key, false));
    if drafted.is_err() {
        // An error takes back its own crank.
        sleep(Duration::ZERO).await;
    }
    let ((rows, homes, hub), mut paid) = (drafted?, vec![false; orders.len()]);
    let is_unchanged = || history == incarnation() && bank.read(|bank| bank.hub.as_ref() == Some(&hub));
    let claimed = is_unchanged().then(|| bank.update(|bank| bank.claim_all(payroll, &rows, &homes)));
    let (Some((claimed, receipt)), began) = (claimed.flatten(), Moment::now()) else { return Ok(paid) };
    if timeout(PATIENCE, receipt).await != Ok(Ok(())) || !is_unchanged() {
        return Ok(paid);
    }
    let rows = chosen(rows, &claimed);
    let kept =
        bank.update(|bank| Vec::from_iter(rows.iter().map(|(_, row)| bank.take_recorded(row, receipt))));
    let (places, rows): (Vec<_>, Vec<_>) = chosen(rows, &kept).into_iter().unzip();
    let note_wait =
        |whom, what, ms| rows.iter().for_each(|it| waits::note(bank, &it.payment.key(), whom, what, ms));
    note_wait("the directory", "record it", ms_since(began));

    let (answers, began) = (bank.update(|it| it.dispatch_all(bank, &rows, Mode::Offer)), Moment::now());
    let answers = Vec::from_iter(answers.into_iter().map(|it| it.unwrap_or_else(Promise::rejected)));
    _ = timeout(SETTLING, join_all(&answers)).await;
    note_wait(THE_HUB, waits::SETTLE, ms_since(began));
    let ends = bank.update(|bank| {
        vatkeep_sdk::declare_items(rows.len());
        Vec::from_iter(rows.iter().zip(&answers).map(|(row, answer)| bank.end_row(row, *answer, history)))
    });
    chosen(places, &ends).into_iter().for_each(|place| paid[place] = true);
    Ok(paid)
}

/// The rows whose payees it has found, with their places, and the hub that has said what their ledgers' names mean.
async fn draft_all(
    bank: Ref<Bank>,
    payroll: &str,
    orders: &[Order],
) -> Result<(Vec<(usize, Kept)>, Homes, String)> {
    bank.update(|bank| {
        let ledgers = BTreeSet::from_iter(orders.iter().filter_map(ledger_of));
        bank.listed_ledgers
            .claim_many(ledgers.into_iter().map(|it| ((payroll.to_owned(), it.to_owned()), ())));
    });
    know_all_rows(bank).await?;
    let hub = surveyed_hub(bank, RELAYED).await?;
    let names = bank.read(|bank| bank.ledgers_listed(payroll));
    let asked = granted::<Switch>(&hub, hub::GRANT).with_expiry(PATIENCE).homes_of(&names);
    let payees = resolve(bank, &hub, orders).await;
    // A hub or an escrow of version 0.7 does not say, so no row is plain.
    let homes = answer(THE_HUB, RELAYED, asked).await.unwrap_or_default();
    let homes = Homes(names.into_iter().zip(homes).collect());
    let rows = orders.iter().zip(payees).enumerate().filter(|(_, (order, _))| ledger_of(order).is_some());
    let rows = rows.filter_map(|(place, (order, payee))| Some((place, draft(order, payee?, &homes)?)));
    Ok((rows.collect(), homes, hub))
}

/// Each row's payee, unless its bank has not named one whose name matches.
async fn resolve(bank: Ref<Bank>, hub: &str, orders: &[Order]) -> Vec<Option<Side>> {
    let (mut payees, mut lists) = (vec![None; orders.len()], BTreeMap::<_, (Vec<_>, Vec<_>)>::new());
    for (place, order) in orders.iter().enumerate() {
        match &order.to {
            Payee::Account { ledger, account } => {
                payees[place] = Some(Side { ledger: ledger.clone(), account: *account })
            }
            Payee::Alias(to) => {
                if let Ok((alias, ledger)) = aliases::split(to) {
                    lists.entry(ledger).or_default().extend([(place, (alias, order.name.as_deref()))]);
                }
            }
        }
    }
    let (lists, until) = (Vec::from_iter(lists), Moment::now() + RELAYED);
    let mut parts = (!lists.is_empty()).then(|| {
        bank.read(|_| {
            let lists =
                Vec::from_iter(lists.iter().map(|(ledger, (_, list))| (ledger.to_string(), pack(list))));
            Parts::of(granted::<Switch>(hub, hub::GRANT).with_expiry(PATIENCE).resolve_all(lists))
        })
    });
    while let Some(mut rest) = parts
        && timeout_at(until, rest.next).await.is_ok()
    {
        let (ends, end) = rest.take::<Resolved>();
        for (nth, end) in ends {
            if let (Some((ledger, (places, _))), Resolved::Accounts(accounts, _)) =
                (lists.get(usize::from(nth)), end)
            {
                for (place, account) in places.iter().zip(accounts) {
                    payees[*place] = account.map(|account| Side { ledger: ledger.to_string(), account });
                }
            }
        }
        parts = end.is_none().then_some(rest);
    }
    payees
}
