//! What has become of an ID. Every method that answers about one asks here.
//!
//! An order, a lot, a payment with details and a line may each have the ID, and need not agree: the later of two may be only a
//! repeat on other terms. [`Bank::state_of`] weighs them. That is the last word only if it is final, since records are pruned and
//! lost, and the ledger keeps each ID for longer. So [`look_up`] gives a payment, `None` if the ID is unused, or an error.

use vatkeep_sdk::prelude::*;

use super::{
    Bank, Kept, OrderKey, Payment,
    clerk::{self, ClerkCalls},
    core,
    history::Kind,
    orders::{other_terms, paid_and_pruned, paid_before, refunded_before, send},
    requests,
    sendings::{IdState, id_state},
};
use crate::{
    MAX_ID_BYTES, PATIENCE, check_text,
    companion::{await_reading, catch_up},
    messages::{Mode, Outcome, REFUNDED_BEFORE, TOO_OLD},
    refusal, under_way,
};

/// Each notice wakes all who wait for a payment.
const WAKE_GAP: Duration = Duration::from_millis(200);

/// The record that speaks for an ID.
#[record]
pub(super) enum Record {
    None,
    /// A call may be about to store an order.
    Arriving,
    /// It was refunded, and only a note of that is left.
    Voided,
    Plain(Kept),
    Details(Payment),
    /// It was paid, and no order says so.
    Line(Payment),
}

impl Record {
    pub fn payment(&self) -> Option<&Payment> {
        match self {
            Self::Plain(Kept { payment, .. }) | Self::Details(payment) | Self::Line(payment) => Some(payment),
            Self::None | Self::Arriving | Self::Voided => None,
        }
    }

    fn outcome(&self) -> Option<Outcome> {
        self.payment().map(|it| it.outcome)
    }

    fn is_final(&self) -> bool {
        self.outcome().is_some_and(Outcome::is_final)
    }

    fn weight(&self) -> u8 {
        let found_id_used = |it: &Payment| matches!(it.code.as_deref(), Some(REFUNDED_BEFORE | "id_used"));
        match (self, self.outcome()) {
            (_, Some(Outcome::Committed)) => 8,
            (_, Some(Outcome::Refunded)) if !self.payment().is_some_and(found_id_used) => 7,
            (_, Some(Outcome::Refunded)) => 6,
            (_, Some(Outcome::Queued | Outcome::Requested)) => 5,
            (Self::Voided, _) => 4,
            (_, Some(Outcome::Pending)) => 3,
            (Self::Arriving, _) => 2,
            (_, Some(Outcome::Refused)) => 1,
            (_, None) => 0,
        }
    }
}

impl Bank {
    /// It may search the shelf, so a loop that calls it must be [sliced](Sliced).
    pub(super) fn state_of(&self, key: &OrderKey) -> Record {
        self.weigh(key, self.payment_with_details(key))
    }

    /// An escrow compares no references, so it may call a plain order paid or refunded for the sake of one with details. At equal
    /// weights, that one counts.
    fn weigh(&self, key: &OrderKey, with_details: Option<Payment>) -> Record {
        let best = |all: [Option<Record>; 3]| all.into_iter().flatten().max_by_key(Record::weight);
        let own =
            best([Some(Record::None), self.order(key).map(Record::Plain), with_details.map(Record::Details)]);
        if let Some(line) = own.as_ref().filter(|it| !it.is_final()).and_then(|_| self.paid_by_lines(key)) {
            return Record::Line(line);
        }
        let (arriving, voided) = (self.is_arriving(key), self.voided.contains(key));
        best([own, arriving.then_some(Record::Arriving), voided.then_some(Record::Voided)])
            .unwrap_or(Record::None)
    }

    fn paid_by_lines(&self, key: &OrderKey) -> Option<Payment> {
        let mut debits = self.history.read(|history| history.lines_of(&key.1, key.0, Kind::Debits));
        let amount = debits.iter().try_fold(0_i64, |sum, line| sum.checked_sub(line.amount))?;
        debits.pop()?.into_payment(amount)
    }

    /// A payment that has ended for good.
    pub(super) fn known_outcome(&self, key: &OrderKey) -> Option<Payment> {
        self.state_of(key).payment().filter(|it| it.outcome.is_final()).cloned()
    }

    /// For a batch, which reads no line: whether each has rows of its own as a plain order.
    fn have_rows(&self, keys: &[OrderKey]) -> impl Iterator<Item = bool> {
        let (orders, arriving) = (self.orders.get_many(keys), self.arriving.get_many(keys));
        let voided = self.voided.iter().next().map(|_| self.voided.get_many(keys));
        let is_voided = move |it: usize| voided.as_ref().is_some_and(|all| all[it].is_some());
        (0..keys.len()).map(move |it| orders[it].is_some() || arriving[it].is_some() || is_voided(it))
    }

    /// For plain orders. Their lot finds those that another has.
    pub(super) fn are_new(&self, keys: &[OrderKey]) -> Vec<bool> {
        self.have_rows(keys).zip(self.have_details(keys)).map(|it| !it.0 && !it.1).collect()
    }

    /// For orders with details.
    pub(super) fn may_be_plain(&self, keys: &[OrderKey]) -> Vec<bool> {
        self.have_rows(keys).zip(self.lots.have(keys)).map(|it| it.0 || it.1).collect()
    }

    /// For a plain order. An ID is the first order's that has it, of either kind.
    pub(super) fn conflict_with_details(&self, key: &OrderKey) -> Option<Error> {
        match self.weigh(key, Some(self.payment_with_details(key)?)) {
            Record::Details(first) => conflict_with(&first),
            _ => None,
        }
    }

    /// For an order with details, whose ID no other such has.
    pub(super) fn conflict_with_plain(&self, key: &OrderKey) -> Option<Error> {
        match self.weigh(key, None) {
            Record::Arriving => Some(under_way(&key.1)),
            Record::Voided => Some(refunded_before(&key.1)),
            // One that found its ID refunded may have been only a repeat of this.
            first => first
                .payment()
                .filter(|it| it.code.as_deref() != Some(REFUNDED_BEFORE))
                .and_then(conflict_with),
        }
    }

    /// Whether `payment` is to wait before it answers.
    fn is_awaited(&self, key: &OrderKey, may_wait: bool) -> bool {
        match self.order(key).map(|it| it.payment.outcome) {
            None | Some(Outcome::Refused) => self.is_arriving(key),
            Some(outcome) => may_wait && !outcome.is_final(),
        }
    }
}

fn conflict_with(first: &Payment) -> Option<Error> {
    match first.outcome {
        Outcome::Refused => None,
        Outcome::Pending => Some(under_way(&first.id)),
        Outcome::Committed => Some(paid_before(first)),
        Outcome::Requested | Outcome::Queued | Outcome::Refunded => Some(other_terms(&first.id)),
    }
}

/// The ledger is asked only if the bank has no record that is open or final. Nothing but an end is given while the bank recovers.
pub(super) async fn look_up(bank: Ref<Bank>, key: &OrderKey) -> Result<(Record, IdState)> {
    check_text("an ID", &key.1, MAX_ID_BYTES)?;
    let find = || bank.read(|bank| bank.state_of(key));
    let (mut record, mut state) = (find(), IdState::Unused);
    if !record.is_final() {
        catch_up(bank).await?;
        record = find();
    }
    if matches!(record.outcome(), None | Some(Outcome::Pending | Outcome::Refused)) {
        state = id_state(bank, key).await?;
        if record.outcome().is_none() && state == IdState::Unused && vatkeep_sdk::kernel_may_have_lost_state()
        {
            // Version 0.6 also paid from split-off accounts, of which this ledger gets nothing back.
            super::funds(bank, key.0).await?;
        }
        record = find();
    }
    match (&record, record.outcome(), state) {
        (Record::Arriving, ..) | (_, None | Some(Outcome::Refused), IdState::Held) => Err(under_way(&key.1)),
        (_, None | Some(Outcome::Refused | Outcome::Pending), IdState::Paid) => Err(paid_and_pruned(&key.1)),
        // One that was refused has been given again, perhaps on other terms.
        (Record::Voided, ..) | (_, None | Some(Outcome::Refused), IdState::Refunded) => {
            Err(refunded_before(&key.1))
        }
        (_, None, IdState::TooOld) => Err(refusal(
            TOO_OLD,
            format!("`{}` is among the IDs that were forgotten, so it may have been paid", key.1),
        )),
        (_, None, IdState::Unused) if let Some((_, own)) = requests::parts(&key.1) => {
            bank.read(|bank| bank.check_not_lapsed(own)).map(|()| (record, state))
        }
        _ => Ok((record, state)),
    }
}

pub(super) async fn show(bank: Ref<Bank>, key: &OrderKey, may_wait: bool) -> Result<Option<Payment>> {
    match bank.read(|bank| bank.state_of(key)) {
        Record::Line(_) => return with_all_lines(bank, key).await,
        record if record.is_final() => return Ok(record.payment().cloned()),
        Record::Details(_) => _ = core::show(bank, key, may_wait).await?,
        _ if bank.read(|bank| bank.is_awaited(key, may_wait)) => {
            _ = clerk::of(bank).await_order(key, may_wait, Moment::now() + PATIENCE).await
        }
        _ => {}
    }
    let (record, state) = look_up(bank, key).await?;
    let has_ended = matches!(state, IdState::Refunded | IdState::TooOld);
    match record {
        // The ID has ended, so it is not pending, and to ask on which terms cannot pay it.
        Record::Plain(kept) if has_ended && kept.payment.outcome == Outcome::Pending => {
            send(bank, &kept, Mode::Offer).await.map(Some)
        }
        Record::Details(Payment { outcome: Outcome::Pending, .. }) if has_ended => {
            core::show(bank, key, true).await?;
            bank.read(|bank| bank.known_outcome(key)).map(Some).ok_or_else(|| under_way(&key.1))
        }
        Record::Line(_) => with_all_lines(bank, key).await,
        record => Ok(record.payment().cloned()),
    }
}

/// One settlement may debit an account in several lines, and a page or a slice may end between those.
async fn with_all_lines(bank: Ref<Bank>, key: &OrderKey) -> Result<Option<Payment>> {
    await_reading(bank).await?;
    bank.read(|bank| bank.known_outcome(key)).map(Some).ok_or_else(|| paid_and_pruned(&key.1))
}

/// Waits for a plain order a little. Returns whether to go on.
pub(super) async fn await_order(bank: Ref<Bank>, key: &OrderKey, may_wait: bool, until: Moment) -> bool {
    let must_wait = || Moment::now() < until && bank.read(|bank| bank.is_awaited(key, may_wait));
    if bank.read(|bank| bank.orders.get(key).is_some_and(|it| it.payment.is_open())) && must_wait() {
        _ = timeout_at(until, bank.read(|bank| bank.notices).update(|notices| notices.listen())).await;
    }
    if must_wait() {
        sleep(WAKE_GAP).await;
    }
    must_wait()
}
