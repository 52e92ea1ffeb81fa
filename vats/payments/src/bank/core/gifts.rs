//! The references that a bank gives to its core and to its applications, in place of its root.

use vatkeep_sdk::{Batch, Eventual, Replies, prelude::*};

use super::{
    Clearing, ClearingCalls, CorePage, CorePayment, State, Verdict, clearing, feed::CoreReturns, looking_up,
    receiving,
};
use crate::{
    bank::{Bank, BankCalls, Order, Payment, Period, Return, Statement, clerk},
    companion::{self, Companion, Deed, admit, be_informed},
    for_now,
    messages::Side,
    refusal,
};

const MOST_RANGES: usize = 100;
const MOST_HOLDERS: usize = 100;
const MAX_HOLDER_BYTES: usize = 64;

/// What a reference is, if it is no reader.
#[record]
#[derive(Clone)]
pub(crate) enum Gift {
    Core,
    Payer(Scope),
}

#[record]
#[derive(Clone)]
pub(crate) struct Scope {
    /// Each is `[first, last]`.
    accounts: Vec<(u64, u64)>,
    /// If there are any, a payment's details must have one of these as their payer's account.
    holders: Option<Vec<String>>,
}

impl Scope {
    fn check(&self, Order { account, details, .. }: &Order) -> Result<()> {
        let is_holder =
            |holders: &Vec<String>| details.as_ref().is_some_and(|it| holders.contains(&it.payer.account));
        match self.accounts.iter().any(|(first, last)| (first..=last).contains(&account))
            && self.holders.as_ref().is_none_or(is_holder)
        {
            true => Ok(()),
            false => Err(refusal("not_allowed", "this reference cannot pay from that account")),
        }
    }
}

impl Gift {
    pub(crate) fn payer(accounts: Vec<(u64, u64)>, holders: Option<Vec<String>>) -> Result<Self> {
        ensure!(accounts.len() <= MOST_RANGES, "give at most {MOST_RANGES} ranges of accounts");
        ensure!(accounts.iter().all(|(first, last)| first <= last), "a range of accounts is [first, last]");
        ensure!(holders.as_ref().map_or(0, Vec::len) <= MOST_HOLDERS, "give at most {MOST_HOLDERS} holders");
        holders
            .iter()
            .flatten()
            .try_for_each(|it| crate::check_text("a holder's account", it, MAX_HOLDER_BYTES))?;
        Ok(Self::Payer(Scope { accounts, holders }))
    }

    pub(crate) fn make(&self, bank: Ref<Bank>, deed: &Deed) -> Ref {
        let of = (bank, deed.reader);
        match self {
            Self::Core => Ref::with_deed(Core { of }, deed).cast(),
            Self::Payer(scope) => Ref::with_deed(Payer { of, scope: scope.clone() }, deed).cast(),
        }
    }
}

pub(in crate::bank) async fn give<T>(bank: Ref<Bank>, gift: Gift) -> Result<Ref<T>> {
    be_informed(bank).await?;
    let has_core = bank.read(Bank::settlement_account).is_some();
    ensure!(has_core || !matches!(gift, Gift::Core), "the bank has no core; call `use_core` first");
    let deed = bank.read(|it| companion::deed(&it.place, Some(gift.clone())));
    Ok(gift.make(bank, &deed).cast())
}

/// `None` while a restore may have taken its revocation from the bank.
fn standing((bank, id): (Ref<Bank>, u64)) -> Option<Result<Ref<Bank>>> {
    let revoked = || refusal("not_allowed", "this reference has been revoked");
    bank.read(|it| {
        it.place().is_informed().then(|| if it.has_revoked(id) { Err(revoked()) } else { Ok(bank) })
    })
}

/// A revocation stops no payment that has begun, so it does not hide the answer to one either.
async fn let_in(of: (Ref<Bank>, u64)) -> Result<Ref<Bank>> {
    be_informed(of.0).await?;
    standing(of).unwrap_or_else(|| Err(restored()))
}

fn restored() -> Error {
    for_now("unavailable", "the bank was restored, and waits for its directory")
}

/// A page's cursor, its limit, and whether its ends have details.
pub(super) type Asked = (Option<String>, Option<usize>, bool);

/// The page is read by a call of its own, which saves no copy of it.
pub(super) async fn await_page(
    this: Ref<Clearing>,
    core: u64,
    news: Option<Promise<()>>,
    asked: Asked,
) -> Result<Promise<CorePage>> {
    if let Some(news) = news {
        _ = news.await;
    }
    let_in((this.read(|it| it.bank), core)).await?;
    Ok(this.page(asked))
}

type Orders = Batch<(Order,), Payment>;

fn pay_all(of: (Ref<Bank>, u64), Batch { items, answers }: &Orders, is_allowed: impl Fn(&Order) -> bool) {
    let (is_sound, mut replies) = (matches!(standing(of), Some(Ok(_))), Replies::new());
    let mut orders = Vec::with_capacity(items.len());
    for item in items {
        match is_sound && is_allowed(&item.args.0) {
            true => orders.push((item.place, &item.args.0)),
            false => replies.alone(item.place),
        }
    }
    answers.send(replies);
    Bank::take_orders(of.0, || orders.iter().copied(), *answers)
        .into_iter()
        .for_each(|trip| clerk::carry(of.0, trip));
}

/// A plain order's trip must be a call of the bank's.
async fn pay(bank: Ref<Bank>, order: Order) -> Result<Eventual<Payment>> {
    match order.details {
        Some(_) => super::pay(bank, &order).await,
        None => Ok(Eventual::Later(bank.pay(order))),
    }
}

/// It can pay from some accounts, and do nothing else.
#[object(name = "Payer")]
pub struct Payer {
    pub(in crate::bank) of: (Ref<Bank>, u64),
    scope: Scope,
}

#[methods]
impl Payer {
    /// As the bank's.
    pub async fn pay(this: Ref<Self>, order: Order) -> Result<Eventual<Payment>> {
        let of = this.read(|it| it.scope.check(&order).map(|()| it.of))?;
        pay(let_in(of).await?, order).await
    }

    #[batch(pay)]
    fn pay_many(&mut self, orders: Orders) {
        pay_all(self.of, &orders, |order| self.scope.check(order).is_ok());
    }
}

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct CoreTerms {
    /// The settlement account.
    pub account: u64,
    pub currency: Option<String>,
}

/// All that a bank's core needs. It pays only from the settlement account.
#[object(name = "Core")]
pub struct Core {
    pub(in crate::bank) of: (Ref<Bank>, u64),
}

fn own_account(bank: Ref<Bank>) -> Result<u64> {
    Ok(bank.read(Bank::settlement_account).ok_or("the bank has no core")?)
}

fn check_account(bank: Ref<Bank>, account: u64) -> Result<()> {
    match bank.read(Bank::settlement_account) {
        Some(own) if own != account => {
            Err(refusal("not_allowed", format!("a core pays only from account {own}")))
        }
        _ => Ok(()),
    }
}

#[methods]
impl Core {
    pub async fn terms(this: Ref<Self>) -> Result<CoreTerms> {
        admit(this.read(|it| it.of), async |bank| {
            Ok(CoreTerms { account: own_account(bank)?, currency: Bank::currency(bank).await? })
        })
        .await
    }

    /// For the ISO 20022 worker: the time up to which entries have references of an earlier form. It never changes.
    pub async fn upgraded(this: Ref<Self>) -> Result<Time> {
        admit(this.read(|it| it.of), async |bank| super::fix_upgraded(bank, now).await).await
    }

    /// As the bank's.
    pub async fn pay(this: Ref<Self>, order: Order) -> Result<Eventual<Payment>> {
        let bank = let_in(this.read(|it| it.of)).await?;
        check_account(bank, order.account)?;
        pay(bank, order).await
    }

    #[batch(pay)]
    fn pay_many(&mut self, orders: Orders) {
        let own = self.of.0.read(Bank::settlement_account);
        pay_all(self.of, &orders, |order| Some(order.account) == own);
    }

    /// As the bank's.
    pub async fn return_payment(this: Ref<Self>, terms: Return) -> Result<Payment> {
        let bank = let_in(this.read(|it| it.of)).await?;
        check_account(bank, terms.account)?;
        Bank::return_payment(bank, terms).await
    }

    /// Offers and ends after a cursor. If there are none, it waits a while for one. An end has details only if `whole` is true.
    pub fn follow(
        &self,
        after: Option<String>,
        limit: Option<usize>,
        whole: Option<bool>,
    ) -> Result<Eventual<CorePage>> {
        let news = match standing(self.of).transpose()? {
            Some(bank) => clearing(bank).update(|it| it.await_news(after.as_deref()))?.map(Some),
            None => Some(None),
        };
        let is_whole = whole == Some(true);
        Ok(match news {
            Some(news) => {
                Eventual::Later(clearing(self.of.0).await_page(self.of.1, news, (after, limit, is_whole)))
            }
            None => Eventual::Now(
                clearing(self.of.0).update(|it| it.read_page(after.as_deref(), limit, is_whole))?,
            ),
        })
    }

    /// Accepts or declines offers, and says how each then stands.
    pub async fn answer(this: Ref<Self>, verdicts: Vec<Verdict>) -> Result<Vec<State>> {
        let bank = standing(this.read(|it| it.of)).ok_or_else(restored)??;
        receiving::answer(clearing(bank), &verdicts).await
    }

    /// As the bank's.
    pub async fn look_up(this: Ref<Self>, id: String) -> Result<Vec<CorePayment>> {
        admit(this.read(|it| it.of), async |bank| Bank::look_up(bank, id).await).await
    }

    /// The one with that key, however many have its ID.
    pub async fn look_up_key(this: Ref<Self>, key: String) -> Result<Option<CorePayment>> {
        admit(this.read(|it| it.of), async |bank| looking_up::look_up_key(bank, &key).await).await
    }

    /// The parts that the settlement account has sent to return a payment. With no `payer`, perhaps others' too.
    pub async fn returns(this: Ref<Self>, id: String, payer: Option<Side>) -> Result<CoreReturns> {
        let of = this.read(|it| it.of);
        admit(of, async |bank| looking_up::returns_of(bank, own_account(bank)?, &id, payer).await).await
    }

    /// The settlement account's.
    pub async fn statement(
        this: Ref<Self>,
        period: Option<Period>,
        after: Option<String>,
        limit: Option<usize>,
    ) -> Result<Statement> {
        let of = this.read(|it| it.of);
        admit(of, async |bank| Bank::statement(bank, own_account(bank)?, period, after, limit).await).await
    }

    /// The settlement account's.
    pub async fn balance_at(this: Ref<Self>, time: Time) -> Result<i64> {
        admit(this.read(|it| it.of), async |bank| Bank::balance_at(bank, own_account(bank)?, time).await)
            .await
    }
}
