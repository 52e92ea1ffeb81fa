//! A payroll pays each account once, however its rows spell that, and whichever account pays.
//!
//! A row's ID is its payroll's name, a slash and 16 hexadecimal digits. So the lines say whom each payroll has paid, also after
//! a restore. That is kept for ever, as the ledger keeps those IDs. A row that has no line yet is a note, and leaves only
//! once the directory has that. A line counts only if its account has sent the payroll: see [`super::provenance`].

use std::{cell::Cell, collections::BTreeSet};

use vatkeep_sdk::{granted, prelude::*};

use super::{
    Bank, Kept, Line, NO_HUB, Note, Order, OrderKey, Payee, Payment, RELAYED, THE_HUB,
    history::Kind,
    intake::{self, Arrival, draft},
    log::{self, State},
    meanings::{MOVED, addresses_of, check_paid, vouch_for},
    orders::send_and_ask,
    sendings::{IdState, id_state, prospect},
    survey::surveyed_hub,
    waits,
};
use crate::{
    MAX_ID_BYTES, PATIENCE, answer, check_text,
    companion::{be_informed, catch_up, write},
    for_now,
    hub::{self, Switch, SwitchCalls},
    messages::{Outcome, REFUNDED_BEFORE, Side, Unended},
    ms_since,
    parts::{pack, unpack},
    refusal,
};

const MOST_AT_ONCE: usize = 1000;
const MOST_PAYERS: usize = 100;
/// Of the rows that a call finds in its way. A repeat goes on with the rest.
const MOST_PROBED: usize = 3;
/// If the hub takes longer, the row is still pending for now.
const PROBING: Duration = Duration::from_secs(2);

/// A payroll's name, and its payee's account and ledger. A ledger may have several names.
pub(super) type Claim = (String, u64, String);

pub(super) fn payroll_of(id: &str) -> Option<&str> {
    let (name, row) = id.rsplit_once('/')?;
    let is_row = row.len() == 16 && row.bytes().all(|it| it.is_ascii_hexdigit());
    is_row.then_some(name)
}

fn claim_of(Payment { id, payee, .. }: &Payment) -> Option<Claim> {
    Some((payroll_of(id)?.to_owned(), payee.account, payee.ledger.clone()))
}

fn terms(row: &Payment) -> (&Side, i64, &Option<String>) {
    (&row.payee, row.amount, &row.reference)
}

/// The ID under which the `payroll` command of version 0.6 sends a row to the bank at this address. That can no longer change.
pub fn row_id_of_0_6(bank: &str, payroll: &str, payer: u64, payee: &Payee) -> String {
    let kernel = bank.split('/').next().unwrap_or_default();
    let payee = match payee {
        Payee::Account { ledger, account } => format!("{ledger} {account}"),
        Payee::Alias(to) => String::from_iter(to.to_lowercase().split_whitespace()),
    };
    let digest = blake3::hash(format!("{kernel} {payer} {payee}").as_bytes()).to_hex();
    format!("{payroll}/{}", &digest[..16])
}

/// By `pay`, nothing would keep it from paying a payee twice. An earlier try may have paid, so this is no final answer.
pub(super) fn refuse_row_of_0_6(order: &Order) -> Result<()> {
    let is_its =
        |payroll| order.id == row_id_of_0_6(&vatkeep_sdk::address(), payroll, order.account, &order.to);
    match order.may_wait && order.queue.is_none() && payroll_of(&order.id).is_some_and(is_its) {
        true => Err(for_now(
            "unavailable",
            "this is a payroll's row; send it with the `payroll` command of 0.7 or later",
        )),
        false => Ok(()),
    }
}

/// Its payee, amount and reference, and a digest of the escrow that paid it, if its line said.
pub(super) type PaidRow<'a> = (&'a str, u64, i64, Option<&'a str>, Option<u32>);

fn mark_of(escrow: &str) -> u32 {
    crate::digest(escrow) as u32
}

impl Bank {
    /// For lines, each with its escrow. A spare hub may give a payee's ledger's name to another, so that is located now.
    pub(super) fn see_rows_paid<'a>(&mut self, lines: impl Iterator<Item = (&'a Line, Option<&'a str>)>) {
        let rows = Vec::from_iter(lines.filter_map(|(line, escrow)| {
            let (id, payee) = line.id.as_ref().zip(line.payee.as_ref()).filter(|_| line.amount < 0)?;
            let name = payroll_of(id)
                .filter(|name| self.may_lack_note_of(line) || self.has_sent(name, line.account))?;
            let claim = (name.to_owned(), payee.account, payee.ledger.clone());
            Some((claim, (line.account, id.clone()), line, escrow))
        }));
        let (holders, mut seen) = (self.claims.get_many(rows.iter().map(|it| &it.0)), BTreeSet::new());
        for ((claim @ (name, account, ledger), key, line, escrow), holder) in rows.iter().zip(holders) {
            if holder.as_ref() != Some(key) {
                self.claims.insert(claim, key);
            }
            let row: PaidRow<'_> = (
                ledger,
                *account,
                line.amount.saturating_neg(),
                line.reference.as_deref(),
                escrow.map(mark_of),
            );
            self.packed_rows.insert(key, &pack(&row));
            if seen.insert((name, key.0, ledger, escrow)) {
                self.payroll_payers.insert(&(name.clone(), key.0), &());
                if let Some(escrow) = escrow.map(str::to_owned) {
                    let address = self.locate(ledger, Some(&escrow), line.number);
                    self.payroll_ledgers.insert(&(name.clone(), ledger.clone(), escrow), &address);
                }
            }
        }
    }

    pub(super) fn paid_rows_of(&self, keys: &[OrderKey]) -> Vec<Option<Payment>> {
        let unpacked = |key: &OrderKey, packed: Bytes| {
            let (ledger, account, amount, reference, _): PaidRow<'_> = unpack(&packed);
            let row =
                Payment::new(key.clone(), Side { ledger: ledger.to_owned(), account }, amount, None).ok()?;
            Some(Payment { outcome: Outcome::Committed, reference: reference.map(str::to_owned), ..row })
        };
        let all = keys.iter().zip(self.packed_rows.get_many(keys)).zip(self.paid_rows.get_many(keys));
        all.map(|((key, packed), earlier)| packed.and_then(|it| unpacked(key, it)).or(earlier)).collect()
    }

    pub(super) fn paid_by_line(&self, key: &OrderKey) -> Option<Payment> {
        self.paid_rows_of(std::slice::from_ref(key)).remove(0)
    }

    /// Looks through a slice of the lines that version 0.6 read. Returns whether it has seen them all.
    pub(super) fn index_rows(&mut self) -> bool {
        if !self.has_indexed {
            let lines = self.history.read(|history| history.slice_after(self.indexed));
            self.see_rows_paid(lines.iter().map(|line| (line, None)));
            (self.indexed, self.has_indexed) = lines.last().map_or((0, true), |line| (line.number, false));
        }
        self.has_indexed
    }

    fn has_sent(&self, payroll: &str, account: u64) -> bool {
        self.payroll_payers.shared(&(payroll.to_owned(), account)).is_some()
    }

    pub(super) fn payers_of(&self, name: &str) -> Vec<u64> {
        let payers = self.payroll_payers.iter_from(&(name.to_owned(), 0));
        payers.map_while(|((its, account), ())| (its == name).then_some(account)).collect()
    }

    /// The other ledgers' names under which the payroll has had this row's account number.
    fn namesakes(&self, row: &Payment) -> Vec<String> {
        let Some((name, account, ledger)) = claim_of(row) else { return Vec::new() };
        let claims = self.claims.iter_from(&(name.clone(), account, String::new()));
        let names = claims.map_while(|(it, _)| (it.0 == name && it.1 == account).then_some(it.2));
        names.filter(|it| *it != ledger).collect()
    }

    /// Each address that the ledger of a paid row may have.
    pub(super) fn locate_paid(&mut self, row: &Payment) -> Vec<Promise<String>> {
        let (name, ledger) = (payroll_of(&row.id).unwrap_or_default().to_owned(), &row.payee.ledger);
        let known = self.payroll_ledgers.iter_from(&(name.clone(), ledger.clone(), String::new()));
        let known = Vec::from_iter(known.take_while(|(it, _)| it.0 == name && it.1 == *ledger));
        if let Some(mark) = self.packed_rows.get(&row.key()).and_then(|it| unpack::<PaidRow<'_>>(&it).4) {
            let escrows = known.into_iter().map(|((.., escrow), _)| escrow).filter(|it| mark_of(it) == mark);
            return escrows.map(|escrow| self.locate(ledger, Some(&escrow), 0)).collect();
        }
        let lines = self.history.read(|history| history.lines_of(&row.id, row.account, Kind::Debits));
        // Version 0.6 did not keep a line's escrow, but the ledger may have it still.
        let is_unplaced = |line: &Line| known.is_empty() || self.history.read(|it| it.is_from_0_6(line));
        if let Some(line) = lines.iter().find(|it| is_unplaced(it)) {
            return vec![self.locate(ledger, None, line.number)];
        }
        if lines.is_empty() && (known.is_empty() || self.is_from_0_6()) {
            return vec![self.locate(ledger, None, 0)];
        }
        let retry = |((_, _, escrow), address): ((String, String, String), Promise<String>)| match address
            .settled()
        {
            Some(Err(_)) => self.locate(ledger, Some(&escrow), 0),
            _ => address,
        };
        known.into_iter().map(retry).collect()
    }

    /// The paid and pending rows that have this one's account number, under other ledgers' names.
    fn namesake_rows(&self, row: &Payment) -> Vec<Payment> {
        let holder = |ledger: String| self.other_holder(&under(row, &ledger));
        self.namesakes(row).into_iter().filter_map(holder).map(|it| it.payment).collect()
    }

    /// Another row that was last sent to this one's payee.
    fn rival_of(&self, row: &Payment) -> Option<OrderKey> {
        let has_payee = |key: &OrderKey| self.stored(key).is_none_or(|it| it.payment.payee == row.payee);
        self.claims.get(&claim_of(row)?).filter(|key| *key != row.key() && has_payee(key))
    }

    fn paid_row(&self, key: &OrderKey) -> Option<Payment> {
        self.paid_by_line(key)
            .or_else(|| self.known_outcome(key).filter(|it| it.outcome == Outcome::Committed))
    }

    /// Another row to this one's payee, which is paid or pending.
    fn other_holder(&self, row: &Payment) -> Option<Kept> {
        let key = &self.claims.get(&claim_of(row)?).filter(|key| *key != row.key())?;
        let pending = || self.order(key).filter(|it| it.payment.outcome == Outcome::Pending);
        self.paid_row(key).map(Kept::from).or_else(pending).filter(|it| it.payment.payee == row.payee)
    }

    /// For a row that did not come by `pay_row`. Returns whether it has its payee.
    pub(super) fn claim_if_free(&mut self, row: &Payment) -> bool {
        // Only a row's refund is ever noted.
        let is_noted = row.outcome == Outcome::Refunded;
        let may_be_row =
            |(name, ..): &Claim| is_noted || self.may_lack_notes() || self.has_sent(name, row.account);
        let claim = claim_of(row)
            .filter(|it| row.deadline.is_none() && may_be_row(it) && self.other_holder(row).is_none());
        claim.map(|claim| self.keep_claim(claim, &row.key())).is_some()
    }

    pub(super) fn has_claim(&self, row: &Payment) -> bool {
        claim_of(row).is_some_and(|claim| self.claims.get(&claim) == Some(row.key()))
    }

    /// Takes in a payment that is under way, if it is a row of which the bank has no record.
    pub(super) fn adopt_row(&mut self, found: &Unended) {
        let Unended { id, account, payee, amount, reference } = found.clone();
        if payroll_of(&id).is_some()
            && let Ok(row) = Payment::new((account, id), payee, amount, reference)
            && self.order(&row.key()).is_none()
            && self.paid_row(&row.key()).is_none()
        {
            self.claim_if_free(&row);
            self.presume_sent(&row.into());
        }
    }

    /// Returns the payment that has this row's payee, which is the row's own unless another is paid or pending.
    fn claim(&mut self, row: &Kept, spellings: &[Payment]) -> Result<Kept> {
        let claim = claim_of(&row.payment).ok_or("a row's ID ends in a slash and 16 hexadecimal digits")?;
        // What is stored, claimed and noted is what may have left.
        let own = self.order(&row.payment.key()).filter(|it| it.payment.outcome != Outcome::Refused);
        if own.as_ref().is_some_and(|it| terms(&it.payment) != terms(&row.payment)) {
            return Err(crate::under_way(&row.payment.id));
        }
        if let Some(other) = spellings.iter().find_map(|it| self.other_holder(it)) {
            return Ok(other);
        }
        ensure!(self.hub.is_some(), "{NO_HUB}");
        let key = row.payment.key();
        let is_new = own.is_none();
        if is_new {
            self.presume_sent(row);
        }
        if is_new || self.claims.get(&claim).as_ref() != Some(&key) {
            self.keep_claim(claim, &key);
            self.record(&log::of_order(&key));
        }
        Ok(row.clone())
    }

    pub(super) fn note_no_row(&self, key: OrderKey) {
        _ = write(self.place.party, random(), &Note::State(self.author(), State::NoRow(key)));
    }

    fn keep_claim(&mut self, claim: Claim, key: &OrderKey) {
        self.claims.insert(&claim, key);
        self.payroll_payers.insert(&(claim.0, key.0), &());
    }

    /// Takes in a row that a lost history may have sent.
    pub(super) fn recover_row(&mut self, row: &Kept) {
        let key = &row.payment.key();
        let is_known = self.paid_by_line(key).is_some()
            || self.stored(key).is_some_and(|it| it.payment.is_open() || it.payment.outcome.is_final());
        if let Some(claim) = claim_of(&row.payment).filter(|_| !is_known && row.payment.deadline.is_none()) {
            self.keep_claim(claim, key);
            self.unrecorded.remove(&log::of_order(key));
            self.presume_sent(row);
        }
    }
}

pub(super) async fn know_all_rows(bank: Ref<Bank>) -> Result<()> {
    catch_up(bank).await?;
    let behind = || for_now("unavailable", "the bank is still reading its earlier payrolls");
    bank.read(|bank| bank.has_indexed).then_some(()).ok_or_else(behind)
}

/// It leaves out a row that may have gone to another ledger of that name, since `pay` says why.
pub(super) async fn paid(bank: Ref<Bank>, account: u64, ids: &[String]) -> Result<Vec<Option<Payment>>> {
    ensure!(ids.len() <= MOST_AT_ONCE, "ask for at most {MOST_AT_ONCE} rows in one call");
    ids.iter().try_for_each(|id| check_text("an ID", id, MAX_ID_BYTES))?;
    know_all_rows(bank).await?;
    let rows =
        bank.read(|bank| bank.paid_rows_of(&Vec::from_iter(ids.iter().map(|id| (account, id.clone())))));
    let mut checks = check_paid(bank, &Vec::from_iter(rows.iter().flatten())).await?.into_iter();
    let mut stands = |_: &Payment| checks.next().is_some_and(|check| check.is_ok());
    Ok(rows.into_iter().map(|row| row.filter(&mut stands)).collect())
}

fn under(row: &Payment, ledger: &str) -> Payment {
    Payment { payee: Side { ledger: ledger.to_owned(), ..row.payee }, ..row.clone() }
}

pub(super) fn may_be_paid(Side { ledger, account }: &Side, why: impl std::fmt::Display) -> String {
    format!(
        "this payroll has paid account {account} at `{ledger}`, which may be this one: {why}. If it is not, pay it under another payroll's name"
    )
}

/// Fails if a pending row was sent to another hub, where its ledger's name may have any meaning.
async fn check_sent_here(bank: Ref<Bank>, pending: &[OrderKey]) -> Result<()> {
    let (ledger, elsewhere, unanswered) = bank.read(|bank| {
        let elsewhere = pending.iter().find(|key| bank.is_at_another_hub(key)).cloned();
        let unanswered = Vec::from_iter(pending.iter().filter(|key| !bank.awaits_answer(key)).cloned());
        (bank.place.party, elsewhere, unanswered)
    });
    // A restored bank has only the ledger's word for a row that it sent to an earlier hub.
    let asked = Vec::from_iter(
        unanswered.iter().map(|(account, id)| ledger.call::<IdState>("id_state", (account, id))),
    );
    let states = join_all(&asked).await;
    let is_unseen = |(key, state): &(OrderKey, Result<IdState>)| {
        !matches!(state, Ok(IdState::Unused | IdState::Refunded))
            && !bank.read(|bank| bank.awaits_answer(key))
    };
    let unseen = unanswered.into_iter().zip(states).find(is_unseen);
    elsewhere.or(unseen.map(|it| it.0)).map_or(Ok(()), |key| Err(may_be_paying(&key)))
}

/// Each ledger's name under which the payroll has had this row's account number, and each address at which it has paid that
/// or a roll may yet.
async fn meanings(bank: Ref<Bank>, row: &Payment) -> Result<Vec<(String, Option<String>)>> {
    let is_pending = |it: &Payment| it.outcome == Outcome::Pending;
    let pending = |bank: &Bank| {
        let is_unplaced = |it: &Payment| is_pending(it) && bank.rolled_to(it).is_none();
        Vec::from_iter(bank.namesake_rows(row).into_iter().filter(is_unplaced).map(|it| it.key()))
    };
    let elsewhere = bank.read(|bank| {
        Vec::from_iter(pending(bank).into_iter().filter(|key| bank.is_at_another_hub(key)).take(MOST_PROBED))
    });
    for key in &elsewhere {
        probe(bank, key).await;
    }
    let rolled = bank.read(|bank| {
        let placed = |it: Payment| Some((it.payee.ledger.clone(), Some(bank.rolled_to(&it)?)));
        Vec::from_iter(bank.namesake_rows(row).into_iter().filter(is_pending).filter_map(placed))
    });
    check_sent_here(bank, &bank.read(pending)).await?;
    // A paid row's ledger is located as its line is read.
    catch_up(bank).await?;
    let (names, paid) = bank.update(|bank| {
        let paid = bank.namesake_rows(row).into_iter().filter(|it| !is_pending(it));
        let paid = Vec::from_iter(paid.map(|it| (bank.locate_paid(&it), it.payee)));
        (bank.namesakes(row), paid)
    });
    let all = Vec::from_iter(paid.iter().flat_map(|(addresses, _)| addresses.iter().copied()));
    join_all(&all).await;
    let mut meanings = Vec::from_iter(names.into_iter().map(|name| (name, None)).chain(rolled));
    for (located, payee) in &paid {
        let addresses = addresses_of(payee, located)?;
        meanings.extend(addresses.into_iter().map(|address| (payee.ledger.clone(), Some(address))));
    }
    Ok(meanings)
}

/// The row under each name that leads to its payee's account.
async fn spellings_of(bank: Ref<Bank>, hub: &str, row: &Payment) -> Result<Vec<Payment>> {
    let meanings = meanings(bank, row).await?;
    let asked = granted::<Switch>(hub, hub::GRANT).with_expiry(PATIENCE).names_of(&row.payee, meanings);
    let [names, unknown] = answer(THE_HUB, RELAYED, asked).await?;
    if let Some(other) = unknown.iter().find_map(|it| bank.read(|bank| bank.other_holder(&under(row, it)))) {
        if other.payment.outcome == Outcome::Pending {
            probe(bank, &other.payment.key()).await;
            return Err(may_be_paying(&other.payment.key()));
        }
        return Err(refusal("no_bank", may_be_paid(&other.payment.payee, MOVED)));
    }
    let others = names.iter().filter(|it| **it != row.payee.ledger);
    Ok([row.clone()].into_iter().chain(others.map(|it| under(row, it))).collect())
}

/// The outcome that stands for a row, if it or any other for its payee has one.
async fn standing_outcome(
    bank: Ref<Bank>,
    spellings: &[Payment],
    others: &[OrderKey],
) -> Result<Option<Payment>> {
    let rivals = bank.read(|bank| {
        let own = bank
            .order(&spellings[0].key())
            .filter(|it| terms(&it.payment) != terms(&spellings[0]))
            .map(|it| it.payment.key());
        Vec::from_iter(spellings.iter().filter_map(|it| bank.rival_of(it)).chain(own))
    });
    for key in others.iter().chain(&rivals) {
        probe(bank, key).await;
        match prospect(bank, key).await? {
            // Its payee may since have been paid under another name.
            IdState::Refunded => {
                let (outcome, code) = (Outcome::Refunded, Some(REFUNDED_BEFORE.to_owned()));
                let known = bank.read(|bank| bank.known_outcome(key));
                return Ok(known.or(Some(Payment { outcome, code, ..spellings[0].clone() })));
            }
            IdState::Held | IdState::Paid if others.contains(key) => {
                return first_paid(bank, others).map(Some).ok_or_else(|| may_be_paying(key));
            }
            _ => {}
        }
    }
    Ok(None)
}

fn first_paid(bank: Ref<Bank>, keys: &[OrderKey]) -> Option<Payment> {
    bank.read(|bank| keys.iter().find_map(|key| bank.paid_row(key)))
}

fn may_be_paying((account, id): &OrderKey) -> Error {
    for_now("under_way", format_args!("account {account} may be paying this payee, under the ID `{id}`"))
}

/// Frees the ID of a pending order that has done nothing, and a row's payee. The hub's answer counts as that of a sending.
pub(super) async fn probe(bank: Ref<Bank>, key @ (account, id): &OrderKey) {
    let is_surveyed = async || payroll_of(id).is_none() || surveyed_hub(bank, PROBING).await.is_ok();
    if be_informed(bank).await.is_ok()
        && bank.read(|bank| !bank.stranded_at(key).is_empty())
        && is_surveyed().await
        && id_state(bank, key).await == Ok(IdState::Unused)
    {
        let answers = bank.update(|bank| {
            let ask = |hub: String| {
                let answer = granted::<Switch>(&hub, hub::GRANT).with_expiry(PATIENCE).probe(*account, id);
                (hub, answer)
            };
            let asked = Vec::from_iter(bank.stranded_at(key).into_iter().map(ask));
            asked.iter().for_each(|(hub, answer)| bank.note_sending(key, hub.clone(), *answer));
            Vec::from_iter(asked.into_iter().map(|it| it.1))
        });
        _ = timeout(PROBING, join_all(&answers)).await;
    }
}

pub(super) async fn receive(bank: Ref<Bank>, order: &Order, others: &[OrderKey]) -> Result<Payment> {
    let is_hubs_word = &Cell::new(false);
    let take = async |arrival| pay(bank, order, others, arrival, is_hubs_word).await;
    let payment = intake::receive(bank, order, take).await?;
    if is_hubs_word.get() { Ok(payment) } else { vouch_for(bank, payment).await }
}

async fn pay(
    bank: Ref<Bank>,
    order: &Order,
    others: &[OrderKey],
    arrival: Arrival,
    is_hubs_word: &Cell<bool>,
) -> Result<Payment> {
    ensure!(others.len() < MOST_PAYERS, "at most {MOST_PAYERS} accounts may pay one payroll");
    others.iter().try_for_each(|(_, id)| check_text("an ID", id, MAX_ID_BYTES))?;
    ensure!(order.queue.is_none(), "a payroll's row cannot be queued");
    let history = incarnation();
    know_all_rows(bank).await?;
    if let Some(ended) =
        bank.read(|bank| bank.paid_row(&order.key()).or_else(|| bank.known_outcome(&order.key())))
    {
        return Ok(ended);
    }
    if let Some(paid) = first_paid(bank, others) {
        return Ok(paid);
    }
    let hub = surveyed_hub(bank, RELAYED).await?;
    probe(bank, &order.key()).await;
    let row = draft(bank, order).await?;
    let (mut spellings, mut has_asked) = (vec![row.payment.clone()], false);
    if let Some(ended) = standing_outcome(bank, &spellings, others).await? {
        return Ok(ended);
    }
    // The claim may pass to another row during any wait.
    let holder = loop {
        if !has_asked && bank.read(|bank| !bank.namesakes(&row.payment).is_empty()) {
            (spellings, has_asked) = (spellings_of(bank, &hub, &row.payment).await?, true);
            if let Some(ended) = standing_outcome(bank, &spellings, &[]).await? {
                return Ok(ended);
            }
        }
        if history != incarnation() {
            return Err(for_now("unavailable", "the kernel was restored"));
        }
        arrival.check()?;
        let holder = bank.update(|bank| bank.claim(&row, &spellings))?;
        let Payment { account, amount, reference, outcome, .. } = &holder.payment;
        if *outcome == Outcome::Committed {
            return Ok(holder.payment);
        }
        if (*account, *amount, reference) != (order.account, order.amount, &order.reference) {
            return Err(may_be_paying(&holder.payment.key()));
        }
        let subject = log::of_order(&holder.payment.key());
        bank.update(|bank| bank.spill(&holder.payment.key()));
        if bank.read(|bank| bank.is_recorded(&subject)) {
            break holder;
        }
        let began = Moment::now();
        log::recorded(bank, &[subject]).await?;
        waits::note(bank, &holder.payment.key(), "the directory", "record it", ms_since(began));
    };
    let (answer, key) = (send_and_ask(bank, &holder, order.mode()).await, holder.payment.key());
    bank.read(|bank| {
        if answer.is_err() && history == incarnation() && bank.order(&key).is_none() {
            bank.note_no_row(key.clone());
        }
    });
    answer.map(|(payment, is_so)| {
        is_hubs_word.set(is_so);
        payment
    })
}
