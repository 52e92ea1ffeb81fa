//! Finding the payment that a verdict, an inquiry or a return is about.
//!
//! A key names just one. References do not, since each bank has its own, and may use them again the next day. So they name a
//! payment only if nothing that the message says is untrue of it, and what cannot be checked is never taken to be so.

use std::ops::RangeInclusive;

use futures::future::try_join_all;
use vatkeep_client::cores::{CorePayment, Direction, State};

use crate::{
    Worker, composed,
    message::{Message, References},
    refusal::{Refusal, Result},
    status::system_reference,
    transfer::{Carried, NOT_PROVIDED, account_at, kind_of},
    values::{Day, date_time, day, now_ms},
    xml::Element,
};

/// So many under one ID may not be all.
const FULL_LIST: usize = 100;

/// What a message says of the payment that it is about, besides its references.
#[derive(Clone, Default)]
pub struct Claims<'a> {
    pub references: References,
    system_reference: Option<&'a str>,
    amounts: Vec<&'a Element>,
    /// The debtor's and the creditor's.
    agents: [Option<&'a Element>; 2],
    accounts: [Option<&'a str>; 2],
    /// Whom the message itself is from and for.
    route: [Option<&'a Element>; 2],
    /// The message's own. The worker's clock would have its repeat name a later day's payment.
    sent_on: Option<Day>,
}

impl<'a> Claims<'a> {
    pub fn read(message: &Message<'a>) -> Result<Self> {
        let references = message.original()?;
        let dated = [message.transaction()?, Some(message.group)].map(|it| day(it?, "IntrBkSttlmDt").ok()?);
        let created = || message.group.text_at("CreDtTm").ok()?.and_then(date_time);
        let sent_on = dated[0].or(dated[1]).or_else(created);
        let Some(transaction) = message.transaction()? else {
            return Ok(Self { references, sent_on, ..Self::default() });
        };
        let find = |path| transaction.find(path);
        let agent = |name| Ok::<_, Refusal>(find(name)?.or(message.group.find(name)?));
        let account = |path| Ok::<_, Refusal>(account_at(transaction, path)?.map(|it| it.number));
        let amounts = [find("OrgnlIntrBkSttlmAmt")?, find("OrgnlTxRef/IntrBkSttlmAmt")?];
        Ok(Self {
            references,
            sent_on,
            system_reference: transaction.text_at("OrgnlClrSysRef")?,
            amounts: amounts.into_iter().flatten().collect(),
            agents: [find("OrgnlTxRef/DbtrAgt")?, find("OrgnlTxRef/CdtrAgt")?],
            accounts: [account("OrgnlTxRef/DbtrAcct")?, account("OrgnlTxRef/CdtrAcct")?],
            route: [agent("InstgAgt")?, agent("InstdAgt")?],
        })
    }

    /// The settlement dates that are searched.
    pub fn days(&self) -> RangeInclusive<u64> {
        let Day(own) = self.sent_on.unwrap_or_else(|| Day::of(now_ms()));
        match (self.references.day, self.references.creation_day()) {
            (Some(Day(day)), _) => day..=day,
            (_, Some(Day(created))) => created.saturating_sub(1)..=created + 4,
            _ => own.saturating_sub(5)..=own + 1,
        }
    }

    pub fn is_undated(&self) -> bool {
        self.references.day.or(self.references.creation_day()).is_none()
    }

    /// For a payment that is not found.
    pub fn unknown(&self) -> Refusal {
        let [first, last] = [self.days().start(), self.days().end()].map(|it| Day(*it).show());
        let why = format!("no payment that the bank still has fits, of those from {first} to {last}");
        Refusal::unfit("NOOR", why + "; check its references, or give its settlement date or its `key`")
    }

    /// Whether nothing here is known to be untrue of it.
    pub fn may_name(&self, worker: &Worker, payment: &CorePayment) -> Result<bool> {
        // It has no terms if the bank has only a verdict on it, or no record.
        if payment.bank.is_empty() {
            return Ok(true);
        }
        let (agents, details) = (&worker.settings.agents, payment.details.as_ref());
        let [from, to] = self.route.map(|it| it.map_or(Ok(None), |it| agents.bank_of(it)));
        // Some cores repeat the first message's two agents, and do not turn them round.
        let (from, to, bank) = (from?, to?, Some(&payment.bank[..]));
        let carried = Carried::of(details);
        let transfer = carried.transfer(kind_of(details));
        // Its message may have had one of its sender's.
        let given = transfer.as_ref().and_then(|it| it.transaction.text_at("PmtId/ClrSysRef").ok()?);
        let is_its_reference =
            |it| [NOT_PROVIDED, &system_reference(&payment.id)].contains(&it) || Some(it) == given;
        let has_its_terms = (to.is_none() || to == bank || from == bank)
            && self.system_reference.is_none_or(is_its_reference)
            && self.amounts.iter().all(|it| worker.money.read(it).is_ok_and(|it| it == payment.amount));
        let Some(details) = details.filter(|_| has_its_terms) else { return Ok(has_its_terms) };
        for (said, name) in self.agents.into_iter().zip(["DbtrAgt", "CdtrAgt"]) {
            let own = transfer.as_ref().and_then(|it| it.transaction.find(name).ok()?);
            if let Some((said, own)) = said.zip(own)
                && !agents.may_be_one(said, own)?
            {
                return Ok(false);
            }
        }
        let mut accounts = self.accounts.into_iter().zip([&details.payer.account, &details.payee.account]);
        Ok(accounts.all(|(said, own)| said.is_none_or(|it| it == own))
            && self.references.may_name(&composed::references(&payment.key, Some(details))))
    }
}

pub fn too_old() -> Refusal {
    Refusal::new(410, "DT01", "the bank has pruned or lost that payment, so it cannot say how it ended")
}

pub fn may_have_ended() -> Refusal {
    Refusal::for_now(
        "the bank was restored or has pruned, and cannot tell yet whether that payment has ended",
    )
}

/// For what cannot be decided without a payment's message.
pub fn lacks_message(payment: &CorePayment, advice: &str) -> Refusal {
    match payment.awaits_details {
        true => Refusal::for_now("the bank was restored, and is fetching a payment's message"),
        false => Refusal::new(409, "NARR", format!("the bank lacks a payment's message; {advice}")),
    }
}

impl Worker {
    pub(crate) async fn find_by_key(&self, key: &str) -> Result<Option<CorePayment>> {
        let Some(id) = key.rsplitn(3, '~').nth(2) else { return Ok(None) };
        let all = self.core.look_up(id).await?;
        let is_cut_short = all.len() >= FULL_LIST;
        let found = match all.into_iter().find(|it| it.key == key) {
            None if is_cut_short => self.core.look_up_key(key).await?,
            found => found,
        };
        match found {
            Some(CorePayment { state: State::TooOld, .. }) => Err(too_old()),
            payment => Ok(payment),
        }
    }

    /// It denies a payment only on a settlement date, which no header tells. And the bank keeps only a payment's first header,
    /// while a repeat may have had another.
    pub(crate) async fn find_own(&self, claims: &Claims<'_>) -> Result<Option<CorePayment>> {
        let (found, said) = (self.find(claims, Direction::Out, |_| true).await?, &claims.references);
        let references = References { message: None, created: None, ..said.clone() };
        let why = match (found, said.day) {
            (Some(found), _) => return Ok(Some(found)),
            (None, None) => {
                "no payment of the days that were searched fits, but one of another may; give its `IntrBkSttlmDt`"
            }
            _ if references == *said || references.identity().is_none() => return Ok(None),
            _ => match self.find(&Claims { references, ..claims.clone() }, Direction::Out, |_| true).await? {
                None => return Ok(None),
                Some(_) => {
                    "a payment with that identifier and date first came with another `GrpHdr`; leave out `OrgnlGrpInf`, or give the first"
                }
            },
        };
        Err(Refusal::new(409, "NARR", why))
    }

    /// The pacs.008 in that direction which those claims name, of those that are wanted.
    pub(crate) async fn find(
        &self,
        claims: &Claims<'_>,
        direction: Direction,
        is_wanted: impl Fn(&CorePayment) -> bool,
    ) -> Result<Option<CorePayment>> {
        if claims.references.identity().is_none() {
            return Err(Refusal::malformed("it needs an `OrgnlTxId`, `OrgnlUETR` or `OrgnlMsgId`"));
        }
        let ids = Vec::from_iter(claims.days().flat_map(|day| claims.references.payment_ids(Day(day))));
        let lists = try_join_all(ids.iter().map(|id| self.core.look_up(id))).await?;
        // The bank lists its own first.
        if direction == Direction::In && lists.iter().any(|it| it.len() >= FULL_LIST) {
            return Err(Refusal::new(
                409,
                "NARR",
                "too many payments have that identifier; give the `key` of one",
            ));
        }
        let mut found = Vec::new();
        for payment in lists.into_iter().flatten() {
            let is_own = payment.direction == Direction::In || payment.account == self.account;
            if payment.direction == direction
                && is_own
                && is_wanted(&payment)
                && claims.may_name(self, &payment)?
            {
                found.push(payment);
            }
        }
        let is_gone = |it: &CorePayment| it.state == State::TooOld;
        let (gone, mut found): (Vec<_>, Vec<_>) = found.into_iter().partition(is_gone);
        match (&found[..], found.iter().find(|it| it.details.is_none())) {
            ([], _) if !gone.is_empty() => Err(too_old()),
            (_, Some(bare)) => Err(lacks_message(bare, "give the `key` of the one that is meant")),
            ([] | [_], _) => Ok(found.pop()),
            _ => Err(Refusal::new(
                409,
                "NARR",
                format!("{} payments fit; give the date or the `key` of one", found.len()),
            )),
        }
    }
}
