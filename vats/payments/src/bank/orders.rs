//! A payment from one of the bank's accounts. Its outcome is only ever the escrow's or the statement's word, so a record that
//! a restore has lost or left open is put right by sending the payment again. It is stored before it leaves.

use vatkeep_sdk::{granted, prelude::*};

use super::{
    Bank, Line, NO_HUB, THE_BANK, THE_HUB,
    clerk::{self, ClerkCalls, Forwarding},
    intake::Arrival,
    log,
    sendings::{IdState, id_state, prospect},
    state::{Record, look_up},
    waits,
};
use crate::{
    MAX_TEXT_BYTES, PATIENCE, Refusal,
    companion::be_informed,
    for_now, has_code, heard,
    hub::{self, Switch, SwitchCalls},
    is_lasting,
    messages::{
        ALONE, DECLINED, EXPIRED, Mode, Outcome, PAID_BEFORE, REFUNDED_BEFORE, Side, Status, TIME_IS_UP,
        TOO_OLD, Transfer, VOIDED,
    },
    ms_since,
    parts::{MOST_LISTED, Parts},
    refusal, under_way,
};

/// Longer than the hub gives a settlement.
pub(super) const SETTLING: Duration = Duration::from_secs(70);
/// How often an [`Attempt`] is made again.
const MOST_RETRIES: u32 = 10;

/// The paying account, and the ID.
pub(super) type OrderKey = (u64, String);

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
#[serde(untagged, deny_unknown_fields, expecting = "\"ALIAS@BANK\", or a ledger and an account")]
pub enum Payee {
    Alias(String),
    Account { ledger: String, account: u64 },
}

#[record]
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
#[serde(deny_unknown_fields)]
pub struct Queueing {
    pub deadline: Time,
    /// A higher one is paid first.
    #[serde(default)]
    pub priority: u8,
}

#[record]
#[derive(Clone, Debug)]
#[serde(deny_unknown_fields)]
pub struct Order {
    pub id: String,
    pub account: u64,
    pub to: Payee,
    pub amount: i64,
    #[serde(default)]
    pub reference: Option<String>,
    /// Pay only if the payee's bank says that the alias is this name's.
    #[serde(default)]
    pub name: Option<String>,
    /// Wait for funds, behind the account's other queued payments.
    #[serde(default)]
    pub queue: Option<Queueing>,
    /// If funds are short, fail and leave the ID unused.
    #[serde(default)]
    pub may_wait: bool,
    /// No commit is decided after it, by the escrow's clock.
    #[serde(default, skip_serializing_if = "Option::is_none", rename = "deadline")]
    pub deadline: Option<Time>,
    /// With these it is first offered to the payee's core.
    #[serde(default, skip_serializing_if = "Option::is_none", rename = "details")]
    pub details: Option<super::Details>,
}

#[record(compact)]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Payment {
    pub id: String,
    pub outcome: Outcome,
    pub account: u64,
    pub payee: Side,
    pub amount: i64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reference: Option<String>,
    /// The payee's, as it was checked, or as a request states it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deadline: Option<Time>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub priority: Option<u8>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub code: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
}

impl Payment {
    pub(super) fn new(
        (account, id): OrderKey,
        payee: Side,
        amount: i64,
        reference: Option<String>,
    ) -> Result<Self> {
        check_terms(amount, reference.as_deref())?;
        let (name, deadline, priority, code, reason) = Default::default();
        Ok(Self {
            id,
            outcome: Outcome::Pending,
            account,
            payee,
            amount,
            reference,
            name,
            deadline,
            priority,
            code,
            reason,
        })
    }

    pub(super) fn key(&self) -> OrderKey {
        (self.account, self.id.clone())
    }

    pub(super) fn is_open(&self) -> bool {
        matches!(self.outcome, Outcome::Queued | Outcome::Requested)
    }
}

#[record(compact)]
#[derive(Clone)]
pub struct Kept {
    pub payment: Payment,
    /// As the order named its payee. An alias may have moved since.
    pub alias: Option<String>,
    /// Its place among open orders.
    pub serial: u64,
}

impl From<Payment> for Kept {
    fn from(payment: Payment) -> Self {
        Self { payment, alias: None, serial: 0 }
    }
}

pub(super) fn check_terms(amount: i64, reference: Option<&str>) -> Result<()> {
    ensure!(amount > 0, "an amount must be above zero");
    ensure!(reference.map_or(0, str::len) <= MAX_TEXT_BYTES, "a reference is at most {MAX_TEXT_BYTES} bytes");
    super::core::check_reference(reference)
}

pub(super) fn other_terms(id: &str) -> Error {
    refusal("id_used", format!("the ID `{id}` was used with other terms"))
}

pub(super) fn refunded_before(id: &str) -> Error {
    refusal(REFUNDED_BEFORE, format!("`{id}` was refunded, and its terms are not kept"))
}

pub(super) fn paid_and_pruned(id: &str) -> Error {
    refusal(
        PAID_BEFORE,
        format!("`{id}` has been paid, on terms that have been pruned, or that another bank has"),
    )
}

/// What is stored of an order that found its ID refunded may be only a repeat's terms, unless it was open before.
pub(super) async fn with_known_terms(payment: Payment) -> Result<Payment> {
    let was_open = payment.priority.is_some() || payment.id.starts_with(super::requests::PREFIX);
    let is_guess =
        payment.code.as_deref() == Some(REFUNDED_BEFORE) && !(was_open && payment.deadline.is_some());
    if !is_guess {
        return Ok(payment);
    }
    // An error takes back its own crank.
    sleep(Duration::ZERO).await;
    Err(refunded_before(&payment.id))
}

impl Bank {
    /// Records what has become of a payment. The first final outcome stands.
    pub(super) fn end_order(&mut self, sent: &Kept, status: Status) -> Payment {
        self.end_as(sent, status, false)
    }

    /// If `sent` is as its line has it, no search is needed. One crank reads thousands of lines.
    fn end_as(
        &mut self,
        sent: &Kept,
        Status { outcome, mut code, mut reason }: Status,
        is_line: bool,
    ) -> Payment {
        let (key, terms) = (sent.payment.key(), |it: &Kept| (it.payment.payee.clone(), it.payment.amount));
        let earlier = self.take_up(&key).filter(|it| it.payment.is_open() || it.payment.outcome.is_final());
        self.sendings.remove(&key);
        self.unroll(&key);
        // Another order under this ID learns its own fate from the escrow.
        let is_another = earlier.as_ref().is_some_and(|it| terms(it) != terms(sent));
        if let Some(first) = earlier.as_ref().filter(|_| is_another && outcome == Outcome::Refunded) {
            // All voids of an ID look alike, so this one may have found it refunded, or be the first order's too.
            let is_firsts = first.due().1 <= now() && matches!(code.as_deref(), Some(VOIDED | EXPIRED));
            if first.payment.is_open() {
                self.end_order(first, refund(if is_firsts { VOIDED } else { REFUNDED_BEFORE }));
            }
            if is_firsts || !first.payment.is_open() {
                (code, reason) = (Some(REFUNDED_BEFORE.to_owned()), None);
            }
        }
        let mut kept = earlier.filter(|_| !is_another).unwrap_or_else(|| sent.clone());
        if kept.payment.outcome.is_final() {
            return kept.payment;
        }
        let is_cancelled = self.cancelling.remove(&key).is_some();
        // No ledger keeps why an ID was voided, so only the record of the order that asked for that says.
        if code.as_deref() == Some(VOIDED)
            || code.as_deref() == Some(REFUNDED_BEFORE)
                && kept.payment.is_open()
                // Past its deadline, it may have been cancelled or have expired.
                && now() < kept.due().1
                && self.voided.contains(&key)
        {
            let (its, why) = match &kept.payment {
                Payment { deadline: Some(deadline), .. } if *deadline <= now() => (EXPIRED, TIME_IS_UP),
                Payment { outcome: Outcome::Requested, .. } => (DECLINED, "its payer declined it"),
                payment if payment.is_open() || is_cancelled => ("cancelled", "it was cancelled"),
                _ => (REFUNDED_BEFORE, "its ID has been refunded"),
            };
            (code, reason) = (Some(its.to_owned()), Some(why.to_owned()));
        }
        let is_contested = !is_another && self.contested.remove(&key).is_some();
        if is_line {
            kept.payment.reference.clone_from(&sent.payment.reference);
        } else if outcome == Outcome::Committed && (is_contested || !kept.payment.is_open()) {
            self.known_outcome(&key).inspect(|paid| kept.payment.reference.clone_from(&paid.reference));
        }
        let was_open = kept.payment.is_open();
        kept.payment = Payment { outcome, code, reason, ..kept.payment };
        if !is_another {
            self.keep_end(&kept, was_open);
        }
        if was_open && !is_another {
            self.dequeue(&kept);
            self.prompt_payee(&kept.payment);
            // The ledger has a final outcome, and of a commit the terms too.
            let subject = &log::of_order(&key);
            if outcome == Outcome::Committed || outcome.is_final() && self.is_recorded(subject) {
                self.unrecorded.remove(subject);
                _ = self.mention(subject);
            } else {
                self.record(subject);
            }
        } else if outcome == Outcome::Refunded && self.has_claim(&kept.payment) {
            _ = self.mention(&log::of_order(&key));
        }
        kept.payment
    }

    pub(super) fn keep_end(&mut self, kept: &Kept, was_open: bool) {
        self.orders.insert(&kept.payment.key(), kept);
        self.note_end(Some(kept.payment.account), &kept.payment.id);
        if was_open {
            self.notices.update(|notices| notices.add(Some(&kept.payment), None));
        }
    }

    /// Ends an order whose answer was lost, as in a restore.
    pub(super) fn see_order_paid(&mut self, line: &Line) {
        if let (Some(id), Some(payee)) = (&line.id, &line.payee) {
            self.see_debit(&(line.account, id.clone()), payee, line.amount.saturating_neg(), &line.reference);
        }
    }

    pub(super) fn see_paid(&mut self, paid: &Payment) {
        if paid.outcome == Outcome::Committed {
            self.see_debit(&paid.key(), &paid.payee, paid.amount, &paid.reference);
        }
    }

    fn see_debit(&mut self, key: &OrderKey, payee: &Side, amount: i64, reference: &Option<String>) {
        if let Some(kept) = self.orders.get(key)
            && !kept.payment.outcome.is_final()
            && (&kept.payment.payee, kept.payment.amount) == (payee, amount)
        {
            // A repeat with another reference may be the one that was paid.
            let kept = Kept { payment: Payment { reference: reference.clone(), ..kept.payment }, ..kept };
            self.end_as(&kept, Status { outcome: Outcome::Committed, code: None, reason: None }, true);
        }
    }

    /// Whether an order is still open, though a line has paid its ID. That may name the same payee otherwise, or be of other
    /// terms, and only the escrow can tell.
    pub(super) fn is_paid_unseen(&self, order: &Payment) -> bool {
        order.is_open() && self.known_outcome(&order.key()).is_some()
    }

    pub(super) fn forget_order(&mut self, key: &OrderKey) {
        if self.orders.get(key).is_some_and(|kept| !kept.payment.is_open()) && !self.is_in_doubt(key) {
            self.orders.remove(key);
            self.contested.remove(key);
            self.cancelling.remove(key);
            self.unrecorded.remove(&log::of_order(key));
            self.sendings.remove(key);
            self.unroll(key);
            self.waits.remove(key);
        }
    }

    /// Only [`Self::state_of`] says whether it speaks for its ID. A pending one is forgotten once each of its sendings is known to have done nothing.
    pub(super) fn order(&self, key: &OrderKey) -> Option<Kept> {
        self.stored(key).filter(|it| it.payment.outcome != Outcome::Pending || self.is_in_doubt(key))
    }

    pub(super) fn stored(&self, key: &OrderKey) -> Option<Kept> {
        self.orders.get(key).or_else(|| self.lots.order(key))
    }

    /// The same, for one that is about to be changed.
    fn take_up(&mut self, key: &OrderKey) -> Option<Kept> {
        self.orders.get(key).or_else(|| {
            self.spill(key);
            self.stored(key)
        })
    }

    fn dispatch(&mut self, kept: &Kept, mode: Mode) -> Result<Promise<Status>> {
        let hub = self.hub.clone().ok_or(NO_HUB)?;
        let answer =
            granted::<Switch>(&hub, hub::GRANT).with_expiry(PATIENCE).transfer(self.let_leave(kept, mode)?);
        self.note_sending(&kept.payment.key(), hub, answer);
        Ok(answer)
    }

    /// Sends orders in as few messages as it can, and in this order. Any answer but a status is for [`hear`].
    pub(super) fn dispatch_all(
        &mut self,
        this: Ref<Self>,
        orders: &[Kept],
        mode: Mode,
    ) -> Vec<Result<Promise<Status>>> {
        let Some(hub) = self.hub.clone() else { return vec![Err(NO_HUB.into()); orders.len()] };
        let mut answers = Vec::with_capacity(orders.len());
        for orders in orders.chunks(MOST_LISTED) {
            let (mut transfers, mut open) = (Vec::new(), Vec::new());
            answers.extend(orders.iter().map(|kept| {
                transfers.push(self.let_leave(kept, mode)?);
                let (answer, resolver) = Promise::open_until(Time::NEVER);
                open.push((open.len() as u8, resolver));
                self.note_sending(&kept.payment.key(), hub.clone(), answer);
                Ok(answer)
            }));
            if !open.is_empty() {
                let call = granted::<Switch>(&hub, hub::GRANT)
                    .with_expiry(PATIENCE)
                    .transfer_list(crate::parts::pack(&transfers));
                clerk::forward(this, Forwarding { parts: Parts::of(call), open });
            }
        }
        answers
    }

    /// For an order that leaves or is queued while another under its ID may be paid.
    pub(super) fn contest(&mut self, order: &Payment, stored: Option<&Kept>) {
        if stored.is_some_and(|it| !it.payment.outcome.is_final() && it.payment.reference != order.reference)
        {
            self.contested.insert(&order.key(), &());
        }
    }

    /// Whether the hub's word is not enough to end an order. One that was never open may repeat a payment whose record is gone.
    pub(super) fn needs_line(&self, order: &Payment, status: &Status) -> bool {
        let may_lack_record =
            || vatkeep_sdk::kernel_may_have_lost_state() || self.history.read(|it| !it.is_whole());
        let key = &order.key();
        status.outcome == Outcome::Committed
            && (self.contested.contains(key) || !order.is_open() && may_lack_record())
            && self.known_outcome(key).is_none()
    }

    /// Stores an order that is new, and returns what the hub is to get.
    fn let_leave(&mut self, kept: &Kept, mode: Mode) -> Result<Transfer> {
        let Payment { id, account, payee, amount, reference, deadline, outcome, .. } = kept.payment.clone();
        let key = kept.payment.key();
        self.spill(&key);
        self.unroll(&key);
        let stored = self.order(&key).filter(|it| it.payment.outcome != Outcome::Refused);
        self.contest(&kept.payment, stored.as_ref());
        let has_ended = kept.payment.is_open()
            && stored.as_ref().is_some_and(|it| it.payment.outcome == Outcome::Refunded);
        let is_over =
            has_ended || self.voided.contains(&key) || deadline.is_some_and(|deadline| deadline <= now());
        let mode = if is_over { Mode::Void } else { mode };
        if outcome == Outcome::Pending && stored.is_none() {
            self.orders.insert(&key, kept);
            self.unrecorded.remove(&log::of_order(&key));
            if mode == Mode::Offer {
                self.claim_if_free(&kept.payment);
            }
        } else if kept.payment.is_open() && stored.is_none_or(|it| it.serial != kept.serial) {
            // It has been refused since it was read.
            return Err(under_way(&id));
        }
        Ok(Transfer { id, account, payee, amount, reference, deadline, mode })
    }
}

/// Returns only a final outcome. A lasting error means that the payment can no longer be made, unless it is sent again.
pub(super) async fn send(bank: Ref<Bank>, kept: &Kept, mode: Mode) -> Result<Payment> {
    send_and_ask(bank, kept, mode).await.map(|(payment, _)| payment)
}

/// Also says whether the outcome is the hub's own word, and so is true of its names for ledgers.
pub(super) async fn send_and_ask(bank: Ref<Bank>, kept: &Kept, mode: Mode) -> Result<(Payment, bool)> {
    be_informed(bank).await?;
    read_answer(bank, kept, bank.update(|bank| bank.dispatch(kept, mode))?, Moment::now()).await
}

/// Pays it in a list of its own, which shares the hub's round. A transfer that comes alone ends that round, and has its own messages to ledgers.
/// Its payee has the present hub's name for it, so it goes to no other.
pub(super) async fn send_listed(bank: Ref<Bank>, kept: &Kept) -> Result<Payment> {
    be_informed(bank).await?;
    let (arrival, hub) = (Arrival::until(Moment(u64::MAX)), bank.read(|it| it.hub.clone()));
    let sending = bank.update(|it| it.dispatch_all(bank, std::slice::from_ref(kept), Mode::Pay).remove(0))?;
    match read_answer(bank, kept, sending, Moment::now()).await {
        Err(error) if has_code(&error, &[ALONE]) => {
            arrival.check()?;
            if bank.read(|it| it.hub != hub) {
                return Err(for_now("unavailable", "the bank has moved to another hub"));
            }
            send(bank, kept, Mode::Pay).await
        }
        answer => answer.map(|(payment, _)| payment),
    }
}

/// As [`send_and_ask`], for an open order that has left in a list.
pub(super) async fn hear(
    bank: Ref<Bank>,
    kept: &Kept,
    mode: Mode,
    sending: Promise<Status>,
) -> Result<(Payment, bool)> {
    match read_answer(bank, kept, sending, Moment::now()).await {
        Err(error) if has_code(&error, &[ALONE]) => send_and_ask(bank, kept, mode).await,
        answer => answer,
    }
}

pub(super) async fn read_answer(
    bank: Ref<Bank>,
    kept: &Kept,
    sending: Promise<Status>,
    since: Moment,
) -> Result<(Payment, bool)> {
    let key = &kept.payment.key();
    super::hubs::await_hub(bank, &[sending.cast()], since, since + SETTLING).await;
    let answer = heard(THE_HUB, sending.settled());
    waits::note(bank, key, THE_HUB, waits::SETTLE, ms_since(since));
    let is_hubs_word = answer.is_ok();
    let status = match answer {
        Ok(status) => status,
        Err(error) => {
            if kept.payment.outcome == Outcome::Pending {
                bank.update(|bank| {
                    if bank.order(key).is_none() {
                        bank.forget_order(key);
                    }
                });
                // An error takes back its own crank.
                sleep(Duration::ZERO).await;
            }
            if !is_lasting(&error) {
                return Err(error);
            }
            match prospect(bank, key).await? {
                IdState::Unused if !has_code(&error, &[PAID_BEFORE]) => return Err(error),
                IdState::TooOld => return Err(error),
                IdState::Unused | IdState::Held => return Err(under_way(&key.1)),
                IdState::Refunded if !kept.payment.is_open() && has_code(&error, &["id_used"]) => {
                    return Err(error);
                }
                IdState::Refunded
                    if has_code(&error, &["no_bank"]) && bank.read(|bank| bank.order(key).is_none()) =>
                {
                    return Err(refunded_before(&key.1));
                }
                IdState::Refunded => refund(REFUNDED_BEFORE),
                IdState::Paid => {
                    let paid =
                        bank.read(|bank| bank.known_outcome(key)).ok_or_else(|| paid_and_pruned(&key.1))?;
                    if (&paid.payee, paid.amount) != (&kept.payment.payee, kept.payment.amount) {
                        return Err(paid_before(&paid));
                    }
                    Status { outcome: paid.outcome, code: None, reason: None }
                }
            }
        }
    };
    if bank.read(|bank| bank.needs_line(&kept.payment, &status)) {
        await_line(bank, &kept.payment).await?;
    }
    Ok((bank.update(|bank| bank.end_order(kept, status.clone())), is_hubs_word))
}

/// For an order that the hub has called paid.
async fn await_line(bank: Ref<Bank>, order: &Payment) -> Result<()> {
    let key = &order.key();
    let state = id_state(bank, key).await?;
    match state {
        _ if bank.read(|bank| bank.known_outcome(key).is_some()) => Ok(()),
        IdState::Unused | IdState::Held => Err(under_way(&key.1)),
        // What version 0.6 paid from a split-off account never had a line here.
        _ if order.is_open() || super::funds_if_any(bank, order.account).await?.is_none() => Ok(()),
        _ => {
            bank.update(|bank| {
                bank.sendings.remove(key);
                bank.forget_order(key);
            });
            // An error takes back its own crank.
            sleep(Duration::ZERO).await;
            Err(paid_and_pruned(&key.1))
        }
    }
}

pub(super) fn refund(code: &str) -> Status {
    Status { outcome: Outcome::Refunded, code: Some(code.to_owned()), reason: None }
}

pub(super) fn paid_before(Payment { id, amount, payee: Side { ledger, account }, .. }: &Payment) -> Error {
    refusal(PAID_BEFORE, format!("`{id}` has already paid {amount} to account {account} at {ledger}"))
}

/// Ends an open order after a lasting error of `send`.
pub(super) fn refuse(bank: Ref<Bank>, kept: &Kept, error: &Error) {
    let (code, reason) = (error.data::<Refusal>().map(|it| it.code), Some(error.message().to_owned()));
    let status = Status { outcome: Outcome::Refused, code, reason };
    bank.update(|bank| {
        // It may have been refused, and given anew.
        if bank
            .orders
            .get(&kept.payment.key())
            .is_some_and(|it| it.serial == kept.serial && it.payment.is_open())
        {
            bank.end_order(kept, status.clone());
        }
    });
}

/// What an account's errand may be in the way of for a moment, since it is offering an order.
#[record]
#[derive(Clone)]
pub enum Attempt {
    Conclude(OrderKey, Mode, Arrival),
    Send(Box<Kept>, Mode, Arrival),
}

impl Attempt {
    /// Tries for a few seconds.
    pub(super) async fn outwait(self, bank: Ref<Bank>) -> Result<Payment> {
        match self.make(bank, 0).await {
            Some(answer) => answer,
            None => heard(THE_BANK, Some(clerk::of(bank).retry(self, 1).await)),
        }
    }

    /// `None`, after a pause, if it is to be made again.
    pub(super) async fn make(&self, bank: Ref<Bank>, retries: u32) -> Option<Result<Payment>> {
        let (answer, code) = match self {
            Self::Conclude(key, mode, arrival) => {
                (try_to_conclude(bank, key, *mode, *arrival).await, "under_way")
            }
            Self::Send(kept, mode, arrival) => match arrival.check() {
                Ok(()) => (send(bank, kept, *mode).await, "busy"),
                Err(error) => return Some(Err(error)),
            },
        };
        if retries == MOST_RETRIES || !answer.as_ref().is_err_and(|error| has_code(error, &[code])) {
            return Some(answer);
        }
        sleep(Duration::from_millis(5 << retries)).await;
        None
    }
}

/// Pays or voids an order, out of its turn. Returns only a final outcome.
pub(super) async fn conclude(bank: Ref<Bank>, key: &OrderKey, mode: Mode) -> Result<Payment> {
    Attempt::Conclude(key.clone(), mode, Arrival::until(Moment(u64::MAX))).outwait(bank).await
}

async fn try_to_conclude(
    bank: Ref<Bank>,
    key @ (account, id): &OrderKey,
    mode: Mode,
    arrival: Arrival,
) -> Result<Payment> {
    let (record, state) = look_up(bank, key).await?;
    if let Some(payment) = record.payment().filter(|it| it.outcome.is_final()) {
        return Ok(payment.clone());
    }
    let unknown = || refusal("no_payment", format!("account {account} has no payment or request `{id}`"));
    let kept = match record {
        Record::Plain(kept) => kept,
        Record::Details(_) => return Err(under_way(id)),
        _ => return Err(unknown()),
    };
    arrival.check()?;
    let mark = |bank: &mut Bank| {
        // If the ID had been refunded, this order may be only a repeat.
        if mode == Mode::Void && !kept.payment.is_open() && state != IdState::Refunded {
            bank.cancelling.insert(key, &());
        }
    };
    bank.update(mark);
    match send(bank, &kept, mode).await {
        Err(error) if mode == Mode::Void && has_code(&error, &["id_used", REFUNDED_BEFORE]) => {
            Err(refunded_before(id))
        }
        // No hub takes it, so it ends here.
        Err(error)
            if mode == Mode::Void && is_lasting(&error) && !has_code(&error, &[PAID_BEFORE, TOO_OLD]) =>
        {
            Ok(bank.update(|bank| {
                mark(bank);
                let payment = bank.end_order(&kept, refund(VOIDED));
                bank.record(&log::of_order(key));
                payment
            }))
        }
        answer => answer,
    }
}
