//! A *roll* is a list of a payroll's rows. They share one look-up, one note, one [lot](super::lots) and one message to the hub.
//!
//! It takes only rows that are plainly new, and only pays them. Any other is spilled, and then has just the rows that
//! [`pay_row`](super::payrolls) would have stored. So that can take over any row at any step, and has all the rules for the rest.
//!
//! Two banks' accounts often have one number. Such rows are plainly apart if both are in lots, their ledgers' names have meant
//! the same for every roll of the payroll, and those ledgers keep none of each other's accounts.

use std::collections::{BTreeMap, BTreeSet};

use vatkeep_sdk::{declare_items, granted, prelude::*};

use super::{
    Bank, Kept, Note, Order, Payee, Payment, RELAYED, aliases,
    clerk::{self, Forwarding, take_ends},
    hubs::{await_hub, relayed},
    log::State,
    lots::{Lot, Progress, Slip, Stage, Terms},
    orders::{SETTLING, check_terms},
    payrolls::{Claim, know_all_rows, payroll_of},
    requests, returns,
    survey::surveyed_hub,
    waits::if_slow,
};
use crate::{
    MAX_ID_BYTES, MAX_TEXT_BYTES, PATIENCE,
    companion::{ask_for_reading, catch_up_by, write},
    for_now,
    hub::{self, Switch, SwitchCalls},
    messages::{self, End, Mode, Resolved, Side, Status, Transfer},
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
    fn of(slip: &Slip<'_>, payee: u64, payroll: &str) -> Self {
        let texts = [slip.reference, slip.name, slip.alias].map(|it| it.map(str::to_owned));
        let (tail, payee) = (slip.id[payroll.len()..].to_owned(), (slip.ledger.to_owned(), payee));
        Self { tail, payee, amount: slip.amount, texts }
    }

    pub(super) fn pending(self, payroll: &str, account: u64) -> Option<Kept> {
        let ([reference, name, alias], payee) =
            (self.texts, Side { ledger: self.payee.0, account: self.payee.1 });
        let payment = Payment::new((account, payroll.to_owned() + &self.tail), payee, self.amount, reference);
        Some(Kept { alias, ..Payment { name, ..payment.ok()? }.into() })
    }
}

/// What a hub has said for a list: each name's address and those of the ledgers that keep its accounts, and each row's payee.
struct Found {
    hub: String,
    homes: BTreeMap<String, Vec<String>>,
    payees: Vec<Option<u64>>,
}

/// Its lot, and the answer to its note.
#[record]
pub(super) struct Roll {
    pub lot: u64,
    receipt: Promise<()>,
}

/// The answer to a roll's message, and the place in its lot of each row that this has yet to end.
#[record]
#[derive(Clone)]
struct Flight {
    parts: Parts,
    open: Vec<(u8, u8)>,
    since: Moment,
}

/// What one crank has done with a roll.
#[record]
#[derive(Default)]
struct Step {
    /// By their places in the call.
    paid: Bytes,
    /// With the answers to their sendings.
    spilled: Vec<(Kept, Promise<Status>)>,
    flight: Option<Flight>,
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

fn slip_of(seat: u8, order: &Order) -> Option<Slip<'_>> {
    let Order { id, account, to, amount, reference, name, deadline: None, details: None, .. } = order else {
        return None;
    };
    let alias = if let Payee::Alias(alias) = to { Some(alias.as_str()) } else { None };
    let (account, amount, reference, name) = (*account, *amount, reference.as_deref(), name.as_deref());
    check_terms(amount, reference).ok().filter(|()| name.map_or(0, str::len) <= MAX_TEXT_BYTES)?;
    Some(Slip {
        seat,
        id,
        account,
        alias,
        ledger: ledger_of(order)?,
        amount,
        reference,
        name,
        may_wait: true,
        deadline: None,
    })
}

impl Bank {
    fn ledgers_listed(&self, payroll: &str) -> Vec<(String, Option<String>)> {
        let all = self.listed_ledgers.iter_from(&(payroll.to_owned(), String::new())).take(MOST_LEDGERS);
        all.map_while(|((its, ledger), address)| (its == payroll).then_some((ledger, address))).collect()
    }

    /// The address of a pending row's ledger, if nothing but its roll has sent it. A lost history may have done so too.
    pub(super) fn rolled_to(&self, row: &Payment) -> Option<String> {
        let key = &row.key();
        self.only_rolled.get(key).or_else(|| self.lots.history_of(key)).filter(|it| *it == incarnation())?;
        self.listed_ledgers.get(&(payroll_of(&row.id)?.to_owned(), row.payee.ledger.clone()))?
    }

    /// For a row that is sent by itself, or is no longer pending.
    pub(super) fn unroll(&mut self, key: &super::OrderKey) {
        payroll_of(&key.1).inspect(|_| _ = self.only_rolled.remove(key));
    }

    /// The homes of those names that mean what they did for the payroll's earlier rolls.
    fn steady_homes<'a>(&mut self, payroll: &str, found: &'a Found) -> BTreeMap<&'a str, &'a [String]> {
        let mut steady = BTreeMap::new();
        for (name, earlier) in self.ledgers_listed(payroll) {
            let Some((name, homes)) = found.homes.get_key_value(&name) else { continue };
            if homes.is_empty() {
                // Each later list would ask about it again.
                earlier.is_none().then(|| self.listed_ledgers.remove(&(payroll.to_owned(), name.clone())));
                continue;
            }
            if earlier.is_none() {
                self.listed_ledgers.insert(&(payroll.to_owned(), name.clone()), &Some(homes[0].clone()));
            }
            steady
                .extend(earlier.is_none_or(|it| it == homes[0]).then_some((name.as_str(), homes.as_slice())));
        }
        steady
    }

    /// Takes the row's payee if that is plainly free: unknown to the payroll, but from a sending of this row that did nothing.
    fn take_payee(
        &mut self,
        payroll: &str,
        row: &Slip<'_>,
        payee: u64,
        homes: &BTreeMap<&str, &[String]>,
    ) -> bool {
        let (key, own) = (row.key(), homes[row.ledger]);
        let is_apart =
            |name: &str| homes.get(name).is_some_and(|others| own.iter().all(|it| !others.contains(it)));
        let is_harmless = |((.., name), holder): (Claim, _)| match name == row.ledger {
            true => holder == key,
            false => is_apart(&name) && self.lots.has(&holder),
        };
        let claims = self.claims.iter_from(&(payroll.to_owned(), payee, String::new()));
        let is_free = claims.take_while(|(it, _)| it.0 == payroll && it.1 == payee).all(is_harmless);
        is_free
            .then(|| self.claims.insert(&(payroll.to_owned(), payee, row.ledger.to_owned()), &key))
            .is_some()
    }

    fn begin_roll(&mut self, payroll: &str, orders: &[Order], found: &Found) -> Option<Roll> {
        let account = orders[0].account;
        if self.hub.as_ref() != Some(&found.hub) || self.payers_of(payroll).iter().any(|it| *it != account) {
            return None;
        }
        declare_items(orders.len());
        let (keys, homes) =
            (Vec::from_iter(orders.iter().map(Order::key)), self.steady_homes(payroll, found));
        let are_new = self.are_new(&keys).into_iter().zip(self.paid_rows_of(&keys));
        let rows = (0..).zip(orders).zip(&found.payees).zip(are_new).filter_map(
            |(((seat, order), payee), (is_new, paid))| {
                let slip = slip_of(seat, order)
                    .filter(|it| is_new && paid.is_none() && homes.contains_key(it.ledger))?;
                Some((slip, Progress { payee: (*payee)?, ..Progress::default() }))
            },
        );
        let (slips, progress) = rows.unzip();
        let terms =
            Terms { hub: &found.hub, history: incarnation(), until: (Moment::now() + RELAYED).0, slips };
        let (mut lot, mut noted) = (Lot { number: self.next_serial(), terms, progress }, Vec::new());
        self.lots.claim(&mut lot);
        for nth in 0..lot.progress.len() {
            let (slip, progress) = (&lot.terms.slips[nth], &mut lot.progress[nth]);
            if progress.is_open() && !is_spent() && self.take_payee(payroll, slip, progress.payee, &homes) {
                // It is in doubt from now on, so its payee is not free.
                progress.stage = Stage::Sent;
                noted.push(Row::of(slip, progress.payee, payroll));
            } else if progress.is_open() {
                self.lots.forget(&mut lot, nth);
            }
        }
        self.lots.keep(&lot);
        let state = (!noted.is_empty()).then(|| State::Rows(payroll.to_owned(), account, noted))?;
        self.payroll_payers.insert(&(payroll.to_owned(), account), &());
        Some(Roll {
            lot: lot.number,
            receipt: write(self.place.party, random(), &Note::State(self.author(), state)),
        })
    }

    /// Sends the rows that no other call has taken over, if the directory has them.
    fn send_roll(&mut self, roll: &Roll) -> Step {
        let terms = self.lots.terms(roll.lot);
        let (mut lot, mut step) = (self.lots.open(roll.lot, &terms), Step::default());
        declare_items(lot.progress.len());
        let is_restored = incarnation() != lot.terms.history;
        let may_leave = roll.receipt.settled() == Some(Ok(())) && self.hub.as_deref() == Some(lot.terms.hub);
        let (mut transfers, mut open) = (Vec::new(), Vec::new());
        for nth in 0..lot.progress.len() {
            match &lot.progress[nth] {
                progress if !progress.is_open() => {}
                // The lost history may have sent it.
                _ if is_restored => {
                    _ = self
                        .let_go(&mut lot, nth, &mut step)
                        .reject(for_now("unavailable", "the kernel was restored"))
                }
                progress if may_leave && !progress.is_spilled => {
                    let Payment { id, account, payee, amount, reference, .. } =
                        lot.terms.slips[nth].payment(progress);
                    transfers.push(Transfer {
                        id,
                        account,
                        payee,
                        amount,
                        reference,
                        deadline: None,
                        mode: Mode::Offer,
                    });
                    open.push((open.len() as u8, nth as u8));
                }
                _ => clerk::resolve(self.let_go(&mut lot, nth, &mut step), End::Alone),
            }
        }
        self.lots.keep(&lot);
        let hub = granted::<Switch>(lot.terms.hub, hub::GRANT).with_expiry(PATIENCE);
        let parts = (!open.is_empty()).then(|| Parts::of(hub.transfer_list(pack(&transfers))));
        Step { flight: parts.map(|parts| Flight { parts, open, since: Moment::now() }), ..step }
    }

    fn hear_roll(&mut self, this: Ref<Self>, roll: &Roll, flight: &Flight) -> Step {
        let (terms, Flight { mut parts, mut open, since }) = (self.lots.terms(roll.lot), flight.clone());
        let (mut lot, mut step, mut paid) = (self.lots.open(roll.lot, &terms), Step::default(), Vec::new());
        declare_items(open.len());
        for (nth, end) in take_ends(&mut parts, &mut open) {
            let progress = &mut lot.progress[usize::from(nth)];
            if matches!(end, End::Paid) && !progress.is_spilled {
                (progress.stage, progress.waits_ms[2]) = (Stage::Paid, if_slow(ms_since(since)));
                paid.push(nth);
            } else {
                clerk::resolve(self.let_go(&mut lot, nth.into(), &mut step), end);
            }
        }
        if !open.is_empty() && (Moment::now() >= since + SETTLING || self.has_given_up(since)) {
            // No one waits for these.
            let let_go =
                |(place, nth): (u8, u8)| (place, self.let_go(&mut lot, nth.into(), &mut Step::default()));
            clerk::forward(this, Forwarding { parts, open: open.drain(..).map(let_go).collect() });
        }
        step.paid = Vec::from_iter(paid.iter().map(|nth| lot.terms.slips[usize::from(*nth)].seat)).into();
        if !paid.is_empty() {
            let serial = self.next_serial();
            self.lots.note_ends(serial, roll.lot, paid);
        }
        self.lots.keep(&lot);
        Step { flight: (!open.is_empty()).then_some(Flight { parts, open, since }), ..step }
    }

    /// Returns what is to be told of its sending.
    fn let_go(&mut self, lot: &mut Lot<'_>, nth: usize, step: &mut Step) -> Resolver<Status> {
        self.spill_from(lot, nth);
        let (answer, resolver) = self.lots.take_sending(lot, nth);
        let row = lot.terms.slips[nth].kept(&lot.progress[nth]);
        lot.progress[nth].stage = Stage::Gone;
        self.end_arrival(&row.payment.key(), false);
        step.spilled.push((row, answer));
        resolver
    }

    fn end_spilled(&mut self, row: &Kept, answer: Promise<Status>, history: u64) {
        let key = row.payment.key();
        if let Some(Ok(status)) = answer.settled() {
            self.end_order(row, status);
        } else if history == incarnation() && self.order(&key).is_none() {
            self.forget_order(&key);
            self.note_no_row(key);
        }
    }
}

/// Returns the places in the call of the rows that it has paid.
pub(super) async fn pay(bank: Ref<Bank>, roll: &Roll) -> Vec<u8> {
    let (history, mut paid, mut spilled) = (incarnation(), Vec::new(), Vec::new());
    _ = timeout(PATIENCE, roll.receipt).await;
    let (until, mut step) = (Moment::now() + SETTLING, bank.update(|it| it.send_roll(roll)));
    loop {
        paid.extend_from_slice(&step.paid);
        spilled.extend(step.spilled);
        let Some(flight) = step.flight else { break };
        await_hub(bank, &[flight.parts.next], flight.since, flight.since + SETTLING).await;
        step = bank.update(|it| it.hear_roll(bank, roll, &flight));
    }
    if !spilled.is_empty() {
        _ = timeout_at(until, join_all(&Vec::from_iter(spilled.iter().map(|it| it.1)))).await;
        bank.update(|bank| spilled.iter().for_each(|(row, answer)| bank.end_spilled(row, *answer, history)));
    }
    paid
}

/// Claims and notes those of the rows that are plainly new, if any are.
pub(super) async fn begin(bank: Ref<Bank>, orders: &[Order]) -> Result<Option<Roll>> {
    ensure!(orders.len() <= MOST_LISTED, "give at most {MOST_LISTED} rows in one call");
    let Some(first) = orders.first() else { return Ok(None) };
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
    let (key, history) = (&arrival_of(first.account, payroll), incarnation());
    bank.update(|bank| {
        bank.arrive(key, Moment::now() + 5 * RELAYED);
        let ledgers = BTreeSet::from_iter(orders.iter().filter_map(ledger_of));
        bank.listed_ledgers
            .claim_many(ledgers.into_iter().map(|it| ((payroll.to_owned(), it.to_owned()), None)));
    });
    let found = find(bank, payroll, orders).await;
    bank.update(|bank| bank.end_arrival(key, false));
    if found.is_err() {
        // An error takes back its own crank.
        sleep(Duration::ZERO).await;
    }
    let found = found?;
    Ok((history == incarnation())
        .then(|| bank.update(|bank| bank.begin_roll(payroll, orders, &found)))
        .flatten())
}

async fn find(bank: Ref<Bank>, payroll: &str, orders: &[Order]) -> Result<Found> {
    if !bank.read(|bank| bank.has_indexed && bank.place.is_informed()) {
        know_all_rows(bank).await?;
    }
    // A row that came by `pay` has its claim only once its line is read. That goes on while the hub is asked.
    let reading = ask_for_reading(bank);
    let hub = surveyed_hub(bank, RELAYED).await?;
    let names = bank.read(|bank| Vec::from_iter(bank.ledgers_listed(payroll).into_iter().map(|it| it.0)));
    let asked = granted::<Switch>(&hub, hub::GRANT).with_expiry(PATIENCE).homes_of(&names);
    let payees = resolve(bank, &hub, orders).await;
    // A hub or an escrow of version 0.7 does not say, so no row is plain.
    let homes = relayed(bank, asked).await.unwrap_or_default();
    catch_up_by(bank, reading).await?;
    Ok(Found { hub, homes: names.into_iter().zip(homes).collect(), payees })
}

/// Each row's payee, unless its bank has not named one whose name matches.
async fn resolve(bank: Ref<Bank>, hub: &str, orders: &[Order]) -> Vec<Option<u64>> {
    let (mut payees, mut lists) = (vec![None; orders.len()], BTreeMap::<_, (Vec<_>, Vec<_>)>::new());
    for (place, order) in orders.iter().enumerate() {
        match &order.to {
            Payee::Account { account, .. } => payees[place] = Some(*account),
            Payee::Alias(to) => {
                if let Ok((alias, ledger)) = aliases::split(to) {
                    lists.entry(ledger).or_default().extend([(place, (alias, order.name.as_deref()))]);
                }
            }
        }
    }
    let (lists, since) = (Vec::from_iter(lists), Moment::now());
    let mut parts = (!lists.is_empty()).then(|| {
        bank.read(|_| {
            let lists =
                Vec::from_iter(lists.iter().map(|(ledger, (_, list))| (ledger.to_string(), pack(list))));
            Parts::of(granted::<Switch>(hub, hub::GRANT).with_expiry(PATIENCE).find_all(lists))
        })
    });
    while let Some(mut rest) = parts {
        await_hub(bank, &[rest.next], since, since + RELAYED).await;
        let has_come = rest.next.settled().is_some();
        let (ends, end) = rest.take::<Resolved>();
        for (nth, end) in ends {
            if let (Some((_, (places, _))), Resolved::Accounts(accounts, _)) =
                (lists.get(usize::from(nth)), end)
            {
                for (place, found) in places.iter().zip(messages::Found::read(&accounts)) {
                    payees[*place] = if let messages::Found::Account(it) = found { Some(it) } else { None };
                }
            }
        }
        parts = (has_come && end.is_none()).then_some(rest);
    }
    payees
}
