//! The payer's side: taking orders, offering them, and answering those who wait for their ends.

use std::collections::BTreeMap;

use vatkeep_sdk::{Answers, Eventual, Replies, prelude::*};

use super::{
    Clearing, ClearingCalls, Details, Direction, Ends, Entry, LONGEST, Name, State, Terms, Why, clearing,
    details::{hash_of, own_origin, parse_reference, split_origin},
    letters::{self, Letter, Offer, Post, why},
    settling::end_if_refunded,
    sweep::{FIRST_PAUSE, Watched},
};
use crate::{
    PATIENCE, Refusal, answer, answer_if_served,
    bank::{
        Bank, IdState, NO_HUB, Order, OrderKey, Payee, Payment, Return, THE_LEDGER,
        orders::{check_terms, other_terms},
        returns,
        sendings::id_state,
        trips::{Client, Trip},
    },
    check_text,
    companion::{Companion, be_informed},
    for_now, is_lasting,
    messages::{Outcome, PAID_BEFORE, Side},
    refusal, under_way,
};

/// An order that has been checked.
pub(super) struct Draft {
    name: Name,
    bank: String,
    terms: Terms,
    details: Bytes,
    /// For a return, the account that made the first payment.
    payee: u64,
}

impl Draft {
    fn new(
        key: &OrderKey,
        bank: &str,
        amount: i64,
        deadline: Option<Time>,
        details: &Details,
    ) -> Result<Self> {
        check_text("a bank's name", bank, 64)?;
        ensure!(!key.1.contains('\0'), "with details, an ID cannot have a zero byte");
        check_terms(amount, None)?;
        let deadline = deadline.ok_or("a payment with details needs a `deadline`")?;
        let details = with_own_origin(details)?;
        let terms = Terms { account: key.0, amount, hash: hash_of(&details), deadline };
        Ok(Self { name: terms.name(&key.1, Direction::Out), bank: bank.to_owned(), terms, details, payee: 0 })
    }

    fn is_too_far(&self) -> bool {
        self.terms.deadline > now() + LONGEST
    }

    fn key(&self) -> OrderKey {
        (self.name.2, self.name.0.clone())
    }

    fn of(order @ Order { to, amount, reference, name, deadline, .. }: &Order) -> Result<Self> {
        order.check()?;
        let details = order.details.as_ref().ok_or("this payment needs `details`")?;
        ensure!(details.return_of.is_none(), "only `return_payment` sets `return_of`");
        ensure!(reference.is_none() && name.is_none(), "a payment with details has no `reference` or `name`");
        let bank = if let Payee::Alias(to) = to { to.strip_prefix('@') } else { None };
        let bank = bank.ok_or("a payment with details goes `to` \"@BANK\"")?;
        Self::new(&order.key(), bank, *amount, *deadline, details)
    }
}

fn with_own_origin(details: &Details) -> Result<Bytes> {
    Ok([&details.pack()?[..], &own_origin()].concat().into())
}

pub(super) fn paid_otherwise((id, ..): &Name) -> Error {
    refusal(PAID_BEFORE, format!("`{id}` has been paid, on other terms or on terms that have been pruned"))
}

pub(super) fn overdue((id, ..): &Name) -> Error {
    for_now("unavailable", format_args!("the hub or a ledger has yet to say how `{id}` ended"))
}

impl Entry {
    /// A repeat's deadline changes nothing.
    pub(super) fn is_for(&self, bank: &str, amount: i64) -> bool {
        (&self.bank[..], self.terms.amount) == (bank, amount)
    }

    fn offer<'a>(&self, (id, ..): &'a Name, details: &'a [u8]) -> Offer<'a> {
        let (Terms { account, amount, deadline, .. }, (details, origin)) =
            (self.terms, split_origin(details));
        Offer {
            origin,
            id,
            account,
            amount,
            deadline,
            details,
            payee: id.starts_with(returns::PREFIX).then_some(self.payee),
        }
    }

    fn refuse_other(&self, name: &Name) -> Error {
        if self.state == State::Committed { paid_otherwise(name) } else { other_terms(&name.0) }
    }

    pub(super) fn payment(&self, name: &Name) -> Payment {
        let (outcome, why) = match self.state {
            State::Committed => (Outcome::Committed, None),
            State::Released => (Outcome::Refunded, self.why.clone()),
            _ => (Outcome::Pending, None),
        };
        let (payee, (code, reason)) = (Side { ledger: self.bank.clone(), account: self.payee }, why.unzip());
        let payment = Payment::new((name.2, name.0.clone()), payee, self.terms.amount, None);
        let (deadline, reason) = (Some(self.terms.deadline), reason.flatten());
        Payment { outcome, deadline, code, reason, ..payment.expect("its amount is above zero") }
    }

    /// Returns whether it had no verdict.
    pub(super) fn decide(&mut self, why: Option<Why>) -> bool {
        let is_new = self.state == State::Offered;
        if is_new {
            (self.state, self.why) = (if why.is_some() { State::Declined } else { State::Accepted }, why);
        }
        is_new
    }
}

/// An answer, and who waits for it.
pub(super) struct Reply {
    seat: Option<(u64, u8)>,
    awaited: Option<Name>,
    answer: Result<Payment>,
}

impl Ends {
    pub(super) fn answer(
        &mut self,
        name: &Name,
        entry: &mut Entry,
        make: impl FnOnce(&Entry) -> Result<Payment>,
    ) {
        let (seat, awaited) =
            (entry.seat.take(), std::mem::take(&mut entry.is_awaited).then(|| name.clone()));
        if seat.is_some() || awaited.is_some() {
            self.answers.push(Reply { seat, awaited, answer: make(entry) });
        }
    }
}

impl Clearing {
    pub(super) fn answer_callers(&mut self, answers: Vec<Reply>) {
        let mut batches = BTreeMap::<u64, (Replies<Payment>, u32)>::new();
        for Reply { seat, awaited, answer } in answers {
            if let Some((_, resolver)) = awaited.and_then(|name| self.waiting.remove(&name)) {
                _ = match &answer {
                    Ok(payment) => resolver.fulfil(payment),
                    Err(error) => resolver.reject(error.clone()),
                };
            }
            let Some((batch, place)) = seat else { continue };
            let (replies, count) = batches.entry(batch).or_default();
            *count += 1;
            match answer {
                Ok(payment) => replies.fulfil(place, payment),
                Err(error) => replies.reject(place, error),
            }
        }
        for (batch, (replies, count)) in batches {
            let Some((answers, open)) = self.batches.get(&batch) else { continue };
            answers.send(replies);
            self.batches.set_many([(batch, (open > count).then(|| (answers, open - count)))]);
        }
    }

    /// Stores and offers those whose IDs are new, and says which those are.
    fn begin(&mut self, this: Ref<Self>, drafts: &[(Draft, Option<(u64, u8)>)]) -> Vec<bool> {
        self.entries.prefetch(drafts.iter().map(|it| &it.0.name));
        let deadlines = || drafts.iter().map(|it| it.0.terms.deadline);
        let (mut parcel, mut post, mut doubtful) = (self.begin_parcel(deadlines()), Post::new(), Post::new());
        self.enter_history();
        let are_new =
            Vec::from_iter(drafts.iter().map(|(Draft { name, bank, terms, details, payee }, seat)| {
                if let Some(mut known) = self.entries.get(name) {
                    if self.supply(&mut parcel, name, &mut known, details) {
                        self.entries.insert(name, &known);
                    }
                    return false;
                }
                let spot = parcel.add(name, details);
                let entry = Entry {
                    bank: bank.clone(),
                    terms: *terms,
                    details: spot,
                    payee: *payee,
                    seat: *seat,
                    ..Entry::default()
                };
                self.entries.insert(name, &entry);
                match self.is_within_loss(terms.deadline) {
                    true => doubtful.add(bank, name.clone()),
                    false => post.add(bank, entry.offer(name, details)),
                }
                true
            }));
        let new = drafts.iter().zip(&are_new).filter(|it| *it.1);
        self.exempt(this, new.map(|((draft, _), _)| (&*draft.name.0, draft.terms)));
        let names = self.keep_parcel(parcel);
        let mut letters = post.send(self, Letter::Offers);
        letters.extend(doubtful.0.into_iter().map(|(bank, names)| this.vet(bank, names)));
        self.watch(
            this,
            deadlines().fold(now() + FIRST_PAUSE, Time::min),
            Watched { names, tries: 0, letters },
        );
        are_new
    }

    fn take_orders<'a>(
        &mut self,
        this: Ref<Self>,
        orders: impl Iterator<Item = (u8, &'a Order)>,
        answers: Answers<Payment>,
    ) {
        let is_ready = self.bank.read(|it| it.place().is_informed() && it.hub.is_some());
        let (batch, mut drafts, mut replies) = (self.next_serial(), Vec::new(), Replies::new());
        for (place, order) in orders {
            match Draft::of(order) {
                Ok(draft) if is_ready && !draft.is_too_far() => drafts.push((draft, Some((batch, place)))),
                _ => replies.alone(place),
            }
        }
        let keys = Vec::from_iter(drafts.iter().map(|it| it.0.key()));
        let mut are_plain = self.bank.read(|it| it.may_be_plain(&keys)).into_iter();
        for (_, seat) in drafts.extract_if(.., |_| are_plain.next() == Some(true)) {
            seat.inspect(|(_, place)| replies.alone(*place));
        }
        let mut open = 0;
        for (is_new, (_, seat)) in self.begin(this, &drafts).into_iter().zip(&drafts) {
            open += u32::from(is_new);
            seat.filter(|_| !is_new).inspect(|(_, place)| replies.alone(*place));
        }
        if open > 0 {
            self.batches.insert(&batch, &(answers, open));
        }
        answers.send(replies);
    }

    /// A repeat's deadline may seem too far, if the clock has gone back.
    fn check_if_new(&mut self, draft: &Draft) -> Result<()> {
        const TOO_FAR: &str = "with details, a deadline is at most an hour away";
        match self.entries.get(&draft.name) {
            Some(_) => Ok(()),
            None if draft.is_too_far() && self.may_have_lost(now()) => Err(for_now("unavailable", TOO_FAR)),
            None if draft.is_too_far() => Err(TOO_FAR.into()),
            None => self.bank.read(|bank| bank.conflict_with_plain(&draft.key())).map_or(Ok(()), Err),
        }
    }

    /// `None` unless it is open.
    fn await_end(&mut self, name: &Name) -> Option<Promise<Payment>> {
        let mut entry = self.open_entry(name)?;
        let open = self.waiting.get(name).filter(|it| it.0.settled().is_none());
        let until = entry.terms.deadline.max(now()) + PATIENCE;
        let wait = open.unwrap_or_else(|| Promise::open_until(until));
        entry.is_awaited = true;
        self.entries.insert(name, &entry);
        self.waiting.insert(name, &wait);
        Some(wait.0)
    }

    pub(super) fn open_entry(&self, name: &Name) -> Option<Entry> {
        self.entries.get(name).filter(|it| !it.state.is_end())
    }
}

impl Bank {
    /// Takes a batch's orders, with their places, and leaves the unusual ones to come alone. Returns the trip of the plain ones.
    pub(in crate::bank) fn take_orders<'a, I: Iterator<Item = (u8, &'a Order)>>(
        this: Ref<Self>,
        orders: impl Fn() -> I + Sync,
        answers: Answers<Payment>,
    ) -> Option<Trip> {
        let of_kind = |has_details| orders().filter(move |it| it.1.details.is_some() == has_details);
        if of_kind(true).next().is_some() {
            let clearing = clearing(this);
            clearing.update(|it| it.take_orders(clearing, of_kind(true), answers));
        }
        of_kind(false).next()?;
        this.update(|bank| bank.begin_trip(this, of_kind(false), Client::Batch(answers))).into_trip()
    }

    /// Whether each is the ID of a payment with details. An ID is the first order's that has it, of either kind.
    pub(in crate::bank) fn have_details(&self, keys: &[OrderKey]) -> Vec<bool> {
        let names = || keys.iter().map(|(account, id)| (id.clone(), 0, *account));
        self.clearing().read(|it| match it.serial {
            0 => vec![false; keys.len()],
            _ => it.entries.get_many(names()).iter().map(Option::is_some).collect(),
        })
    }

    /// Of any account, in or out.
    pub(in crate::bank) fn ids_with_details(&self, root: &str, most: usize) -> Vec<String> {
        self.clearing().read(|it| it.entries.beginning_with(root).take(most).map(|name| name.0).collect())
    }

    pub(in crate::bank) fn payment_with_details(&self, (account, id): &OrderKey) -> Option<Payment> {
        let name = &(id.clone(), 0, *account);
        self.clearing().read(|it| Some(it.entries.get(name)?.payment(name)))
    }
}

async fn take(bank: Ref<Bank>, draft: impl Fn(&Clearing) -> Result<Draft> + Sync) -> Result<Payment> {
    be_informed(bank).await?;
    ensure!(bank.read(|it| it.hub.is_some()), "{NO_HUB}");
    let this = clearing(bank);
    let (payment, end) = this.update(|it| {
        let drafts = [(draft(it)?, None)];
        it.check_if_new(&drafts[0].0)?;
        it.begin(this, &drafts);
        let Draft { name, bank, terms, details, .. } = &drafts[0].0;
        match it.entries.get(name).expect("it has just been stored, if not before") {
            entry if entry.is_for(bank, terms.amount) && it.are_details_of(&entry, details) => {
                Ok((entry.payment(name), it.await_end(name)))
            }
            entry => Err(entry.refuse_other(name)),
        }
    })?;
    match end {
        Some(end) => answer("the hub or a ledger", LONGEST + PATIENCE, end).await,
        None => Ok(payment),
    }
}

pub(in crate::bank) async fn pay(bank: Ref<Bank>, order: &Order) -> Result<Eventual<Payment>> {
    take(bank, |_| Draft::of(order)).await.map(Eventual::Now)
}

/// For an order with none, whose ID has been paid. An escrow compares no references, so only the line says whose that was.
pub(in crate::bank) async fn check_is_plain(bank: Ref<Bank>, key: &OrderKey) -> Result<()> {
    let name = &(key.1.clone(), 0, key.0);
    let state = || clearing(bank).read(|it| it.entries.get(name).map(|it| it.state));
    if state().is_some_and(|it| !it.is_end()) && id_state(bank, key).await? != IdState::Paid {
        return Err(under_way(&key.1));
    }
    if state() != Some(State::Committed) {
        return Ok(());
    }
    // An error takes back its own crank.
    sleep(Duration::ZERO).await;
    Err(paid_otherwise(name))
}

/// For a part of a return that has ended. A repeat may leave its details out, but not change them.
pub(in crate::bank) fn check_return(bank: Ref<Bank>, terms: &Return, part: Payment) -> Result<Payment> {
    let name = &(part.id.clone(), 0, part.account);
    let Some(details) = terms.details.clone() else { return Ok(part) };
    let details = with_own_origin(&of_return(terms, details))?;
    clearing(bank).read(|it| {
        let other = it.entries.get(name).filter(|entry| !it.are_details_of(entry, &details));
        other.map_or(Ok(()), |it| Err(it.refuse_other(name)))
    })?;
    Ok(part)
}

fn of_return(terms: &Return, details: Details) -> Details {
    Details { return_of: Some(terms.payment.clone()), ..details }
}

/// The payment that a return is of, if it had details. Its line says which it is, however many have paid under its ID.
fn first_payment(bank: Ref<Bank>, terms: &Return) -> Option<Name> {
    let line = bank.read(|it| it.credits(terms)).into_iter().next()?;
    let (hash, deadline) = parse_reference(line.reference.as_deref()?)?;
    let paid = Terms { account: line.payer?.account, amount: line.amount, hash, deadline };
    let name = paid.name(&terms.payment, Direction::In);
    let was_offered = |it: &Clearing| {
        it.account == Some(terms.account) && (it.entries.get(&name).is_some() || deadline <= it.forgotten)
    };
    clearing(bank).read(was_offered).then_some(name)
}

pub(in crate::bank) fn may_have_details(credit: &crate::bank::Line) -> bool {
    credit.reference.as_deref().and_then(parse_reference).is_some()
}

/// Whether a return is to have details. It is if its first payment had any.
pub(in crate::bank) fn is_offered(bank: Ref<Bank>, terms: &Return) -> bool {
    terms.details.is_some() || first_payment(bank, terms).is_some()
}

/// Pays a part of a return. By default it has the first payment's details, with the two parties swapped.
pub(in crate::bank) async fn pay_return(bank: Ref<Bank>, terms: &Return, part: &Payment) -> Result<Payment> {
    let first = terms.details.is_none().then(|| first_payment(bank, terms)).flatten();
    take(bank, |it| {
        let first = first.as_ref().and_then(|name| it.entries.get(name)).unwrap_or_default();
        if first.awaits_details() {
            return Err(for_now("unavailable", "the bank is fetching that payment's details"));
        }
        let swapped = it.with_details(first.details, Details::unpack).map(|it| {
            // A return's data would pass for the message of its own return.
            Details {
                payer: it.payee,
                payee: it.payer,
                data: it.data.filter(|_| it.return_of.is_none()),
                ..it
            }
        });
        let details = terms.details.clone().or(swapped);
        let details = details.ok_or("the bank lacks that payment's details; give the return's `details`")?;
        let details = of_return(terms, details);
        let draft = Draft::new(&part.key(), &part.payee.ledger, part.amount, terms.deadline, &details)?;
        Ok(Draft { payee: part.payee.account, ..draft })
    })
    .await
}

/// `None` unless the account has paid the ID with details, or is doing so.
pub(in crate::bank) async fn show(
    bank: Ref<Bank>,
    key: &OrderKey,
    may_wait: bool,
) -> Result<Option<Payment>> {
    let (this, name) = (clearing(bank), &(key.1.clone(), 0, key.0));
    if may_wait && let Some(end) = this.update(|it| it.await_end(name)) {
        _ = timeout(PATIENCE, end).await;
    }
    Ok(this.read(|it| Some(it.entries.get(name)?.payment(name))))
}

/// As `show`, once it has ended. It is refunded unless the payee's core has accepted it first.
pub(in crate::bank) async fn cancel(bank: Ref<Bank>, key: &OrderKey) -> Result<Option<Payment>> {
    let (this, name) = (clearing(bank), (key.1.clone(), 0, key.0));
    this.update(|it| {
        let cancel = |_, entry: &mut Entry| entry.decide(Some(why("cancelled", "it was cancelled")));
        it.dispatch(this, std::slice::from_ref(&name), cancel)
    });
    match show(bank, key, true).await? {
        Some(Payment { outcome: Outcome::Pending, .. }) => Err(under_way(&key.1)),
        payment => Ok(payment),
    }
}

pub(super) fn why_of(error: &Error) -> Why {
    why(&error.data::<Refusal>().map_or("declined".to_owned(), |it| it.code), error.message())
}

/// Offers them, but for those whose IDs were refunded in a history that is lost. The other bank would show such a one as open again.
pub(super) async fn vet(this: Ref<Clearing>, bank: &str, names: &[Name]) -> Result<Promise<Bytes>> {
    let ledger = this.read(|it| it.bank.read(|bank| bank.place.party));
    let keys = Vec::from_iter(names.iter().map(|(id, _, account)| (account, id)));
    let asked = ledger.call::<Vec<bool>>("are_unused", (keys,));
    let are_unused = answer_if_served(THE_LEDGER, PATIENCE, asked).await?;
    let mut unused = Vec::new();
    for (place, name) in names.iter().enumerate() {
        match are_unused.as_ref().is_none_or(|all| all[place]) {
            true => unused.push(name.clone()),
            false => _ = this.vet_alone(bank, name),
        }
    }
    let sent = if unused.is_empty() { None } else { remind(this, bank.to_owned(), unused) };
    Ok(sent.unwrap_or_else(|| Promise::rejected("no letter was sent")))
}

pub(super) async fn vet_alone(this: Ref<Clearing>, bank: &str, name: &Name) -> Result<()> {
    if !end_if_refunded(this, name, false).await? {
        remind(this, bank.to_owned(), vec![name.clone()]);
    }
    Ok(())
}

/// It leaves to another call those that one crank cannot read.
pub(super) fn remind(this: Ref<Clearing>, bank: String, mut names: Vec<Name>) -> Option<Promise<Bytes>> {
    let (count, sent) = this.read(|it| {
        let read = Vec::from_iter(names.iter().sliced().map(|name| {
            let entry = it.open_entry(name)?;
            Some((name, it.with_details(entry.details, <[u8]>::to_vec)?, entry))
        }));
        let offers = read.iter().flatten().map(|(name, details, entry)| entry.offer(name, details));
        (read.len(), it.send(&bank, &Letter::Offers(offers.collect())).ok())
    });
    if count < names.len() {
        _ = this.remind(&bank, names.split_off(count));
    }
    sent.inspect(|sent| _ = this.hear_reply(names, *sent))
}

/// An offer that the hub or the other bank will never take is refunded.
pub(super) async fn hear_reply(this: Ref<Clearing>, names: &[Name], sent: Promise<Bytes>) {
    if let Err(error) = letters::reply(sent).await
        && is_lasting(&error)
    {
        let why = &why_of(&error);
        this.update(|it| it.dispatch(this, names, |_, entry| entry.decide(Some(why.clone()))));
    }
}
