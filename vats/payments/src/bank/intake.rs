//! Taking an order from one of the bank's own applications.

use vatkeep_sdk::prelude::*;

use super::{
    Bank, Kept, Order, OrderKey, Payee, Payment, Queueing, aliases, funds_if_any, log,
    orders::{self, Attempt, SETTLING, other_terms, paid_and_pruned, paid_before, refunded_before, send},
    requests, returns,
    sendings::{IdState, await_id, id_state, prospect},
    turns,
};
use crate::{
    MAX_ID_BYTES, Refusal, check_text,
    companion::{be_informed, catch_up},
    has_code,
    messages::{ALONE, Checked, Likeness, Mode, Outcome, PAID_BEFORE, REFUNDED_BEFORE, Side, Status},
    refusal, under_way,
};

/// An order that has not been stored this long after it came is given up.
pub(super) const ARRIVAL: Duration = Duration::from_secs(120);

impl Bank {
    /// Whether a call may be about to store an order under this key.
    pub(super) fn is_arriving(&self, key: &OrderKey) -> bool {
        let has = |key: &OrderKey| self.arriving.get(key).is_some_and(|(_, until)| Moment::now() < until);
        let list = super::payrolls::payroll_of(&key.1).map(|it| super::rolls::arrival_of(key.0, it));
        has(key) || self.lots.is_arriving(key) || list.is_some_and(|it| has(&it))
    }

    pub(super) fn arrive(&mut self, key: &OrderKey, until: Moment) {
        self.arriving.insert(key, &(self.arriving.get(key).map_or(1, |it| it.0 + 1), until));
    }

    /// A repeat may overtake the first order, so that one's deadline is kept while any call is taking it.
    pub(super) fn arrive_with(&mut self, key: &OrderKey, amount: i64, deadline: Option<Time>, until: Moment) {
        if let Some(deadline) = deadline
            && self.arriving.get(key).is_none_or(|it| it.1 <= Moment::now())
        {
            self.arriving_deadlines.insert(key, &(amount, deadline, until));
        }
        self.arrive(key, until);
    }

    /// The first order's payee may be unknown yet, so this may be no repeat, and gets no later deadline than its own.
    fn deadline_for(&self, order: &Order) -> Option<Time> {
        let first = self.arriving_deadlines.get(&order.key());
        let first = first.filter(|(amount, _, until)| *amount == order.amount && Moment::now() < *until);
        first.map(|it| it.1).into_iter().chain(order.deadline).min()
    }

    pub(super) fn end_arrival(&mut self, key: &OrderKey, has_failed: bool) {
        if let Some((calls @ 2.., until)) = self.arriving.remove(key) {
            return self.arriving.insert(key, &(calls - 1, until));
        }
        self.arriving_deadlines.remove(key);
        if has_failed && !self.orders.contains(key) {
            self.waits.remove(key);
        }
    }

    /// An order that was refused may be given anew. One that is pending is sent again, as is one that is [paid already](Self::is_paid_unseen).
    pub(super) fn repeat_of(&self, order: &Order) -> Option<Result<Payment>> {
        if let Some(conflict) = self.conflict_with_details(&order.key()) {
            return Some(Err(conflict));
        }
        let kept = self
            .stored(&order.key())
            .filter(|it| it.payment.is_open() || it.payment.outcome.is_final())
            .filter(|it| !self.is_paid_unseen(&it.payment))?;
        Some(match kept.payment.code.as_deref() {
            _ if order.repeats(&kept) => Ok(kept.payment),
            // The stored terms may be only a repeat's, and these the first.
            Some(REFUNDED_BEFORE) => Err(refunded_before(&order.id)),
            _ => Err(other_terms(&order.id)),
        })
    }
}

impl Order {
    pub(super) fn key(&self) -> OrderKey {
        (self.account, self.id.clone())
    }

    pub(super) fn check(&self) -> Result<()> {
        let may_wait = self.may_wait || self.queue.is_some();
        ensure!(
            self.deadline.is_none() || !may_wait,
            "a payment with a `deadline` has no `queue` or `may_wait`"
        );
        check_id(&self.id)
    }

    pub(super) fn mode(&self) -> Mode {
        if self.may_wait { Mode::Offer } else { Mode::Pay }
    }

    /// An escrow compares no references, so it calls an order paid though another's was.
    fn check_is(&self, payment: Payment) -> Result<Payment> {
        let is_another = payment.outcome == Outcome::Committed && payment.reference != self.reference;
        if is_another { Err(paid_before(&payment)) } else { Ok(payment) }
    }

    fn repeats(&self, Kept { payment, alias, .. }: &Kept) -> bool {
        let is_same_payee = match &self.to {
            Payee::Alias(given) => alias.as_ref().is_some_and(|alias| aliases::are_same(alias, given)),
            Payee::Account { ledger, account } => {
                (ledger, *account) == (&payment.payee.ledger, payment.payee.account)
            }
        };
        is_same_payee && (payment.amount, &payment.reference) == (self.amount, &self.reference)
    }
}

async fn resolve(bank: Ref<Bank>, order @ Order { to, name, .. }: &Order) -> Result<Side> {
    let to = match to {
        Payee::Alias(to) => to,
        Payee::Account { ledger, account } => {
            ensure!(name.is_none(), "only an alias has a name that can be checked");
            return Ok(Side { ledger: ledger.clone(), account: *account });
        }
    };
    let (payee, checked) = aliases::look_up(bank, to, name.as_deref(), Some(&order.key())).await?;
    let Some(name) = name.as_ref().filter(|_| checked.result != Likeness::Match) else { return Ok(payee) };
    Err(wrong_name(to, name, checked))
}

pub(super) fn wrong_name(to: &str, name: &str, checked: Checked) -> Error {
    match (checked.result, checked.name) {
        (Likeness::Unchecked, _) => {
            refusal("name_unchecked", format!("the bank of `{to}` does not check its name"))
        }
        (_, Some(held)) => {
            refusal("name_mismatch", format!("`{to}` is in the name of `{held}`, not `{name}`"))
        }
        (_, None) => refusal("name_mismatch", format!("`{to}` is not in the name of `{name}`")),
    }
}

/// The payment that an order asks for. A repeat of a pending one keeps its deadline, and its payee, though the alias may have moved.
pub(super) async fn draft(this: Ref<Bank>, order: &Order) -> Result<Kept> {
    let pending =
        || this.read(|bank| bank.order(&order.key()).filter(|it| it.payment.outcome == Outcome::Pending));
    if let Some(kept) = pending().filter(|it| it.payment.name == order.name && order.repeats(it)) {
        return Ok(kept);
    }
    let payment =
        Payment::new(order.key(), resolve(this, order).await?, order.amount, order.reference.clone())?;
    check_ledger(&payment.payee.ledger)?;
    let alias = if let Payee::Alias(alias) = &order.to { Some(alias.clone()) } else { None };
    let first =
        pending().filter(|it| (&it.payment.payee, it.payment.amount) == (&payment.payee, payment.amount));
    let deadline = first.map_or_else(|| this.read(|bank| bank.deadline_for(order)), |it| it.payment.deadline);
    Ok(Kept { alias, ..Payment { name: order.name.clone(), deadline, ..payment }.into() })
}

pub(super) fn check_ledger(name: &str) -> Result<()> {
    check_text("a ledger's name", name, 64)
}

fn check_id(id: &str) -> Result<()> {
    check_text("an ID", id, MAX_ID_BYTES)?;
    for prefix in [requests::PREFIX, returns::PREFIX] {
        ensure!(!id.starts_with(prefix), "an ID cannot begin with `{prefix}`");
    }
    Ok(())
}

/// The span and the history in which a call may still act. A backup may have one that has since failed, and told its client so.
#[record]
#[derive(Clone, Copy)]
pub struct Arrival {
    until: Moment,
    history: u64,
}

impl Arrival {
    pub fn until(until: Moment) -> Self {
        Self { until, history: incarnation() }
    }

    /// For the crank that stores or sends the order.
    pub fn check(self) -> Result<()> {
        let late = || crate::for_now("unavailable", "the bank was held up, or restored");
        (Moment::now() < self.until && self.history == incarnation()).then_some(()).ok_or_else(late)
    }
}

/// No other call says that there is no such payment while `take` runs, and no lasting error hides that it may be paid.
pub(super) async fn receive(
    this: Ref<Bank>,
    order: &Order,
    take: impl AsyncFnOnce(Arrival) -> Result<Payment>,
) -> Result<Payment> {
    order.check()?;
    ensure!(order.details.is_none(), "a payroll's row has no `details`");
    let (key, until) = (&order.key(), Moment::now() + ARRIVAL);
    this.update(|bank| {
        // Orders that need no look-up leave in the order in which they came.
        if matches!(order.to, Payee::Account { .. }) {
            bank.release_lots(this);
        }
        bank.spill(key);
        bank.arrive_with(key, order.amount, order.deadline, until);
    });
    // None with details can take the ID from now on.
    let take = async |arrival| match this.read(|bank| bank.conflict_with_details(key)) {
        Some(conflict) => Err(conflict),
        None => take(arrival).await,
    };
    see_through(this, order, until, take).await
}

/// The same, once it counts as arriving.
pub(super) async fn see_through(
    this: Ref<Bank>,
    order: &Order,
    until: Moment,
    take: impl AsyncFnOnce(Arrival) -> Result<Payment>,
) -> Result<Payment> {
    let (key, answer) = (&order.key(), take(Arrival::until(until)).await);
    let has_failed = answer.is_err();
    this.update(|bank| bank.end_arrival(key, has_failed));
    let error = match answer {
        Ok(paid @ Payment { outcome: Outcome::Committed, .. }) => {
            return super::core::check_is_plain(this, key).await.map(|()| paid);
        }
        Ok(payment) => {
            turns::secure(this, key).await?;
            log::recorded(this, &[log::of_order(key)]).await?;
            // If it was paid meanwhile, the directory may never get it, and a restore would then give no notice.
            let paid = Payment { outcome: Outcome::Committed, ..payment.clone() };
            let is_paid = this.read(|bank| bank.orders.get(key).is_some_and(|it| it.payment == paid));
            return if is_paid { Ok(paid) } else { orders::with_known_terms(payment).await };
        }
        Err(error) => error,
    };
    // An error takes back its own crank.
    sleep(Duration::ZERO).await;
    if error.data::<Refusal>().is_none_or(|it| it.repeat || it.code == PAID_BEFORE) {
        return Err(error);
    }
    // This may repeat a payment whose record was lost, and whose alias has changed since.
    let state = prospect(this, key).await?;
    Err(match (this.read(|bank| bank.known_outcome(key)), state) {
        (Some(paid @ Payment { outcome: Outcome::Committed, .. }), _) => paid_before(&paid),
        (_, IdState::Paid) => paid_and_pruned(&order.id),
        (_, IdState::Held) if !has_code(&error, &["id_used"]) => under_way(&order.id),
        _ => error,
    })
}

pub(super) async fn pay(this: Ref<Bank>, order: &Order, arrival: Arrival) -> Result<Payment> {
    let key = &order.key();
    be_informed(this).await?;
    if order.queue.is_some() || this.read(|bank| bank.orders.get(key).is_some_and(|it| it.payment.is_open()))
    {
        catch_up(this).await?;
    }
    if let Some(repeat) = this.read(|bank| bank.repeat_of(order)) {
        return repeat;
    }
    order.check_is(pay_as(this, order, draft(this, order).await?, arrival).await?)
}

/// Goes on with an order that left in its lot's list.
pub(super) async fn follow(
    this: Ref<Bank>,
    order: &Order,
    kept: Kept,
    (sending, since): (Promise<Status>, Moment),
    arrival: Arrival,
) -> Result<Payment> {
    super::hubs::await_hub(this, &[sending.cast()], since, since + SETTLING).await;
    // A lot reads no line, so this may be one that came meanwhile, or that of an earlier payment under the ID.
    let ended = this.update(|bank| bank.known_outcome(&order.key()).inspect(|it| bank.see_paid(it)));
    ended.map(|it| order.check_is(it)).transpose()?;
    order.check_is(match orders::read_answer(this, &kept, sending, since).await {
        Err(error) if has_code(&error, &[ALONE, "busy"]) => pay_as(this, order, kept, arrival).await?,
        answer => answer?.0,
    })
}

async fn pay_as(this: Ref<Bank>, order: &Order, mut kept: Kept, arrival: Arrival) -> Result<Payment> {
    let key = &order.key();
    order.queue.map(|it| super::queue::check_deadline(it.deadline)).transpose()?;
    // For an account that the ledger lacks, the hub says at once what is wrong.
    let may_queue = order.queue.is_some()
        && matches!(await_id(this, key).await?, IdState::Unused | IdState::Held)
        && funds_if_any(this, order.account).await?.is_some();
    // Past its deadline it would be called expired, whatever had refunded its ID before.
    let is_unknown = || this.read(|bank| bank.order(key).is_none() && bank.repeat_of(order).is_none());
    if order.deadline.or(kept.payment.deadline).is_some()
        && is_unknown()
        && id_state(this, key).await? == IdState::Refunded
        && is_unknown()
    {
        return Err(refunded_before(&order.id));
    }
    arrival.check()?;
    let (repeat, ended, is_voided) =
        this.read(|bank| (bank.repeat_of(order), bank.known_outcome(key), bank.voided.contains(key)));
    match (repeat, ended, order.queue) {
        (Some(repeat), ..) => repeat,
        // An escrow compares no references.
        (_, Some(paid), _) if paid.reference != order.reference => Err(paid_before(&paid)),
        (.., None) => Attempt::Send(Box::new(kept), order.mode(), arrival).outwait(this).await,
        (_, None, Some(Queueing { deadline, priority })) if may_queue && !is_voided => {
            let (deadline, priority) = (kept.payment.deadline.or(Some(deadline)), Some(priority));
            kept.payment = Payment { outcome: Outcome::Queued, deadline, priority, ..kept.payment };
            this.update(|bank| bank.open_order(this, kept.clone()))
        }
        _ => send(this, &kept, Mode::Offer).await,
    }
}
