//! A payment from one of the bank's accounts. Its outcome is only ever the escrow's or the statement's word, so a record that
//! a restore has lost or left open is put right by sending the payment again.

use vatkeep_sdk::prelude::*;

use super::{Bank, Line, THE_HUB, aliases, requests, returns, switch};
use crate::{
    MAX_ID_BYTES, MAX_TEXT_BYTES, PATIENCE, Refusal, answer, check_text,
    companion::catch_up,
    hub::SwitchCalls,
    messages::{Likeness, Mode, Outcome, Side, Status, Transfer, VOIDED},
    refusal,
};

/// Longer than the hub gives a settlement.
const SETTLING: Duration = Duration::from_secs(70);
/// A call may await only so often, and each notice wakes one that waits for a payment.
const WAKE_GAP: Duration = Duration::from_millis(200);

/// The paying account, and the ID.
pub(super) type OrderKey = (u64, String);

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
#[serde(untagged, expecting = "\"ALIAS@BANK\", or a ledger and an account")]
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
pub(super) struct Kept {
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
    Ok(())
}

pub(super) fn other_terms(id: &str) -> Error {
    refusal("id_used", format!("the ID `{id}` was used with other terms"))
}

impl Bank {
    /// An order that was refused may be given anew.
    fn repeat_of(&self, order: &Order) -> Option<Result<Payment>> {
        let Kept { payment, alias, .. } = self.orders.get(&(order.account, order.id.clone()))?;
        let is_same = match &order.to {
            Payee::Alias(given) => alias.is_some_and(|alias| aliases::are_same(&alias, given)),
            Payee::Account { ledger, account } => {
                (ledger, *account) == (&payment.payee.ledger, payment.payee.account)
            }
        };
        (payment.outcome != Outcome::Refused).then(|| {
            if is_same && payment.amount == order.amount { Ok(payment) } else { Err(other_terms(&order.id)) }
        })
    }

    /// Records what has become of a payment. The first final outcome stands.
    pub(super) fn end_order(
        &mut self,
        sent: &Kept,
        Status { outcome, mut code, mut reason }: Status,
    ) -> Payment {
        let (key, terms) = (sent.payment.key(), |it: &Kept| (it.payment.payee.clone(), it.payment.amount));
        let earlier = self.orders.get(&key).filter(|it| it.payment.outcome != Outcome::Refused);
        // Another order under this ID learns its own fate from the escrow.
        let is_another = earlier.as_ref().is_some_and(|it| terms(it) != terms(sent));
        let mut kept = earlier.filter(|_| !is_another).unwrap_or_else(|| sent.clone());
        if kept.payment.outcome.is_final() {
            return kept.payment;
        }
        if code.as_deref() == Some(VOIDED) {
            let (its, why) = match &kept.payment {
                Payment { deadline: Some(deadline), .. } if *deadline <= now() => {
                    (requests::EXPIRED, "its time is up")
                }
                Payment { outcome: Outcome::Requested, .. } => ("request_declined", "its payer declined it"),
                _ => ("cancelled", "it was cancelled"),
            };
            (code, reason) = (Some(its.to_owned()), Some(why.to_owned()));
        }
        let was_open = kept.payment.is_open();
        kept.payment = Payment { outcome, code, reason, ..kept.payment };
        if !is_another {
            self.orders.insert(&key, &kept);
            self.note_end(Some(key.0), &key.1);
        }
        if was_open && !is_another {
            self.dequeue(&kept);
            self.notices.update(|notices| notices.add(Some(&kept.payment), None));
            self.prompt_payee(&kept.payment);
        }
        kept.payment
    }

    /// Ends an open order whose answer was lost, as in a restore.
    pub(super) fn see_order_paid(&mut self, line: &Line) {
        if let Some(kept) = line.id.clone().and_then(|id| self.orders.get(&(line.account, id)))
            && (Some(&kept.payment.payee), -kept.payment.amount) == (line.payee.as_ref(), line.amount)
        {
            self.end_order(&kept, Status { outcome: Outcome::Committed, code: None, reason: None });
        }
    }

    pub(super) fn forget_order(&mut self, key: &OrderKey) {
        if self.orders.get(key).is_some_and(|kept| !kept.payment.is_open()) {
            self.orders.remove(key);
        }
    }
}

/// Returns only a final outcome.
pub(super) async fn send(bank: Ref<Bank>, kept: &Kept, mode: Mode) -> Result<Payment> {
    let Payment { id, account, payee, amount, reference, deadline, .. } = kept.payment.clone();
    let hub = switch(bank).await?.with_expiry(PATIENCE);
    let is_cancelled = bank.read(|bank| bank.voided.contains(&kept.payment.key()));
    let mode =
        if is_cancelled || deadline.is_some_and(|deadline| deadline <= now()) { Mode::Void } else { mode };
    let transfer = Transfer { id, account, payee, amount, reference, deadline, mode };
    let status = answer(THE_HUB, SETTLING, hub.transfer(transfer)).await?;
    Ok(bank.update(|bank| bank.end_order(kept, status.clone())))
}

async fn resolve(bank: Ref<Bank>, Order { to, name, .. }: &Order) -> Result<Side> {
    let to = match to {
        Payee::Alias(to) => to,
        Payee::Account { ledger, account } => {
            ensure!(name.is_none(), "only an alias has a name that can be checked");
            return Ok(Side { ledger: ledger.clone(), account: *account });
        }
    };
    let (payee, checked) = aliases::look_up(bank, to, name.as_deref()).await?;
    let Some(name) = name.as_ref().filter(|_| checked.result != Likeness::Match) else { return Ok(payee) };
    Err(match (checked.result, checked.name) {
        (Likeness::Unchecked, _) => {
            refusal("name_unchecked", format!("the bank of `{to}` does not check its name"))
        }
        (_, Some(held)) => {
            refusal("name_mismatch", format!("`{to}` is in the name of `{held}`, not `{name}`"))
        }
        (_, None) => refusal("name_mismatch", format!("`{to}` is not in the name of `{name}`")),
    })
}

pub(super) async fn pay(this: Ref<Bank>, order: Order) -> Result<Payment> {
    check_text("an ID", &order.id, MAX_ID_BYTES)?;
    for prefix in [requests::PREFIX, returns::PREFIX] {
        ensure!(!order.id.starts_with(prefix), "an ID cannot begin with `{prefix}`");
    }
    let key = (order.account, order.id.clone());
    if order.queue.is_some() || this.read(|bank| bank.orders.get(&key).is_some_and(|it| it.payment.is_open()))
    {
        catch_up(this).await?;
    }
    let answer = match this.read(|bank| bank.repeat_of(&order)) {
        Some(repeat) => repeat,
        None => take(this, &order).await,
    };
    let is_refused = answer.as_ref().is_err_and(|error| error.data::<Refusal>().is_some_and(|it| !it.repeat));
    if is_refused {
        // This may repeat a payment whose record was lost, and whose alias has changed since.
        catch_up(this).await?;
        if let Some(Payment { outcome: Outcome::Committed, id, amount, payee, .. }) =
            this.read(|bank| bank.known_outcome(&key))
        {
            let Side { ledger, account } = payee;
            return Err(refusal(
                "paid_before",
                format!("`{id}` has already paid {amount} to account {account} at {ledger}"),
            ));
        }
    }
    answer
}

async fn take(this: Ref<Bank>, order: &Order) -> Result<Payment> {
    let payee = resolve(this, order).await?;
    let payment =
        Payment::new((order.account, order.id.clone()), payee, order.amount, order.reference.clone())?;
    let alias = if let Payee::Alias(alias) = &order.to { Some(alias.clone()) } else { None };
    let mut kept = Kept { alias, ..Payment { name: order.name.clone(), ..payment }.into() };
    let Some(Queueing { deadline, priority }) = order.queue else {
        return send(this, &kept, if order.may_wait { Mode::Offer } else { Mode::Pay }).await;
    };
    super::queue::check_deadline(deadline)?;
    if this.read(|bank| bank.known_outcome(&kept.payment.key()).is_some()) {
        return send(this, &kept, Mode::Offer).await;
    }
    kept.payment = Payment {
        outcome: Outcome::Queued,
        deadline: Some(deadline),
        priority: Some(priority),
        ..kept.payment
    };
    this.update(|bank| bank.repeat_of(order).unwrap_or_else(|| Ok(bank.open_order(this, kept.clone()))))
}

/// Pays or voids an open order, out of its turn.
pub(super) async fn conclude(bank: Ref<Bank>, key: &OrderKey, mode: Mode) -> Result<Payment> {
    check_text("an ID", &key.1, MAX_ID_BYTES)?;
    let unknown =
        || refusal("no_payment", format!("account {} has no payment or request `{}`", key.0, key.1));
    let Some(kept) = bank.read(|bank| bank.orders.get(key)) else {
        return show(bank, key, false).await?.ok_or_else(unknown);
    };
    if kept.payment.outcome.is_final() {
        return Ok(kept.payment);
    }
    // The account's errand may be offering it just now.
    for tries in 0..10 {
        match send(bank, &kept, mode).await {
            Err(error) if error.data::<Refusal>().is_some_and(|it| it.code == "under_way") => {
                sleep(Duration::from_millis(5 << tries)).await
            }
            answer => return answer,
        }
    }
    send(bank, &kept, mode).await
}

pub(super) async fn show(bank: Ref<Bank>, key: &OrderKey, may_wait: bool) -> Result<Option<Payment>> {
    check_text("an ID", &key.1, MAX_ID_BYTES)?;
    let (find, until) =
        (|| bank.read(|bank| bank.orders.get(key).map(|kept| kept.payment)), Moment::now() + PATIENCE);
    let must_wait = || may_wait && Moment::now() < until && find().is_some_and(|it| it.is_open());
    while must_wait() {
        _ = timeout_at(until, bank.read(|bank| bank.notices).update(|notices| notices.listen())).await;
        if must_wait() {
            sleep(WAKE_GAP).await;
        }
    }
    if let Some(payment) = find().filter(|it| it.outcome.is_final()) {
        return Ok(Some(payment));
    }
    catch_up(bank).await?;
    Ok(bank.read(|bank| bank.known_outcome(key)).or_else(find))
}

impl Bank {
    /// A payment that has ended for good, by this vat's record or by the statement.
    pub(super) fn known_outcome(&self, key: &OrderKey) -> Option<Payment> {
        self.orders.get(key).map(|kept| kept.payment).filter(|it| it.outcome.is_final()).or_else(|| {
            let mut debits = self.history.read(|history| history.lines_of(&key.1, Some(key.0)));
            debits.retain(|line| line.amount < 0);
            let amount = debits.iter().try_fold(0_i64, |sum, line| sum.checked_sub(line.amount))?;
            let line = debits.pop()?;
            let payment = Payment::new(key.clone(), line.payee?, amount, line.reference).ok()?;
            Some(Payment { outcome: Outcome::Committed, ..payment })
        })
    }
}
