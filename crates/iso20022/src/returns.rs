//! A pacs.004, as a part of a return.
//!
//! The bank numbers a payment's returns, and a message has no such number. So it takes the part that has its `RtrId`, or
//! else the next, but only once every earlier part has ended and is known to have been another message's in every history. Those
//! facts never change, so no race or restore gives a message a second part. Whatever the bank answers, it is believed only once that
//! part is seen to carry this message.

use futures::future::try_join_all;
use vatkeep_client::{
    Code,
    cores::{CorePayment, CoreReturns, Direction, State},
    payments::Return,
    settlement::Party,
};

use crate::{
    Worker,
    intake::Reply,
    message::{Kind, References},
    naming::{Claims, lacks_message},
    refusal::{Refusal, Result, bank_code},
    transfer::{Carried, NOT_PROVIDED, Transfer},
    values::Day,
};

/// Another message may take the next part first. After so many, the core is told to try again.
const MOST_RACES: usize = 5;

/// How much later a repeat's own date may be.
const REPEAT_DAYS: u64 = 10;

/// An offer comes no longer than this before its deadline.
const LONGEST_MS: u64 = 65 * 60_000;

fn number(part: &CorePayment) -> u32 {
    part.id.rsplit('~').next().and_then(|it| it.parse().ok()).unwrap_or_default()
}

/// Its UETR is the first payment's.
fn identity(references: &References) -> (bool, Option<&String>) {
    (references.transaction.is_some(), references.transaction.as_ref().or(references.message.as_ref()))
}

fn payer_of(first: &CorePayment) -> Party {
    Party { ledger: first.bank.clone(), account: first.account }
}

fn in_doubt(part: u32) -> Refusal {
    let why = format!(
        "the bank has lost or pruned what part {part} of this payment's return was, so this may be a repeat"
    );
    Refusal::new(409, "NARR", why + "; check the statement, and call `return_payment` if it is not")
}

impl Worker {
    pub(crate) async fn give_back(&self, transfer: &Transfer<'_>, key: Option<&str>) -> Result<Reply> {
        let amount = transfer.amount(&self.money)?;
        let first = self.find_first(transfer, key).await?;
        let details = transfer.details(first.details.as_ref())?;
        if first.details.is_none() && (first.awaits_details || details.payee.account == NOT_PROVIDED) {
            return Err(lacks_message(&first, "name both accounts in `RtrChain` or `OrgnlTxRef`"));
        }
        let payer = payer_of(&first);
        let mut terms = Return {
            payment: first.id.clone(),
            account: self.account,
            amount: Some(amount),
            payer: Some(payer.clone()),
            details: Some(details),
            ..Return::default()
        };
        let (mut answered, mut ended) = (None, None::<String>);
        for _ in 0..=MOST_RACES {
            let CoreReturns { mut parts, restored, .. } = match self.parts_of(&first.id, &payer).await {
                Err(refusal) if answered.is_some() => return Err(refusal.in_doubt()),
                parts => parts?,
            };
            // The bank finds the parts by the first payment's line, which it may have pruned meanwhile.
            if let Some(id) = ended.as_ref().filter(|id| parts.iter().all(|it| it.id != **id)) {
                let found = self.core.look_up(id).await.map_err(|it| Refusal::from(it).in_doubt())?;
                let is_own = |it: &CorePayment| it.direction == Direction::Out && it.account == self.account;
                parts.extend(found.into_iter().filter(is_own));
            }
            if let Some(reply) = self.report_part(&parts, transfer)? {
                return Ok(reply);
            }
            if parts.iter().any(is_open) {
                return Err(Refusal::for_now("an earlier return of this payment is under way"));
            }
            // A refund's number stays used, but the bank may lose whose it was. This message may have had that refund.
            let may_be_restored = restored.is_some_and(|it| first.deadline <= it + LONGEST_MS);
            if let Some(part) = parts.iter().find(|it| may_be_restored && it.state == State::Released) {
                return Err(in_doubt(number(part)));
            }
            let next = parts.iter().map(number).max().unwrap_or_default() + 1;
            if answered == Some(next) {
                return Err(in_doubt(next));
            }
            (terms.part, terms.deadline) = (Some(next), Some(self.deadline()));
            match self.core.return_payment(&terms).await {
                Ok(part) => (answered, ended) = (Some(next), Some(part.id)),
                Err(error) => match bank_code(&error).as_deref() {
                    Some("id_used" | "paid_before" | "refunded_before") => answered = Some(next),
                    // Each had ended, so the bank was restored meanwhile, and an earlier try of this call may be under way.
                    Some("part_missing") => return Err(Refusal::from(error).in_doubt()),
                    _ => return Err(error.into()),
                },
            }
        }
        Err(Refusal::for_now("other returns of this payment are under way"))
    }

    async fn find_first(&self, transfer: &Transfer<'_>, key: Option<&str>) -> Result<CorePayment> {
        let (bank, claims) = (transfer.receiver(&self.settings.agents)?, Claims::read(&transfer.message)?);
        let is_wanted = |it: &CorePayment| {
            it.direction == Direction::In
                && matches!(it.state, State::Accepted | State::Committed | State::Unknown)
                && (it.bank.is_empty() || bank.is_none_or(|bank| bank == it.bank))
        };
        let found = match key {
            Some(key) => self.find_by_key(key).await?.filter(is_wanted),
            None => self.find(&claims, Direction::In, is_wanted).await?,
        };
        match found {
            // A restored bank may have only its core's verdict on it.
            Some(first) if first.bank.is_empty() || first.state == State::Unknown => {
                Err(Refusal::for_now("that payment is under way"))
            }
            Some(first) if key.is_none() => {
                self.check_repeats_no_other(transfer, &claims, &first).await.map(|()| first)
            }
            Some(first) => Ok(first),
            None if key.is_some() => Err(Refusal::unfit(
                "NOOR",
                "the bank has no payment with that key from that bank, or has pruned it",
            )),
            None => Err(claims.unknown()),
        }
    }

    /// It may have named another payment before, which is pruned now: another payer's under the same ID, or with no date, another day's.
    async fn check_repeats_no_other(
        &self,
        transfer: &Transfer<'_>,
        claims: &Claims<'_>,
        first: &CorePayment,
    ) -> Result<()> {
        let earlier = if claims.is_undated() { REPEAT_DAYS } else { 0 };
        let days = claims.days().start().saturating_sub(earlier)..=*claims.days().end();
        let ids = Vec::from_iter(days.flat_map(|day| claims.references.payment_ids(Day(day))));
        let all = try_join_all(ids.iter().map(|id| self.core.returns(id))).await?;
        let bank = transfer.receiver(&self.settings.agents)?;
        let may_be_its = |part: &&CorePayment| {
            let carried = Carried::of(part.details.as_ref());
            let own = carried.transfer(Kind::Return);
            bank.is_none_or(|it| it == part.bank)
                && (part.details.is_none()
                    || own.is_some_and(|it| identity(&it.references) == identity(&transfer.references)))
        };
        let mut others = Vec::from_iter(all.iter().flat_map(|it| &it.parts).filter(may_be_its));
        if !others.is_empty() {
            let own = self.parts_of(&first.id, &payer_of(first)).await?.parts;
            others.retain(|part| own.iter().all(|it| it.id != part.id));
        }
        let why = "it may repeat the return of another payment; give the `key`, or `OrgnlIntrBkSttlmDt` and `InstdAgt`";
        if others.is_empty() { Ok(()) } else { Err(Refusal::new(409, "NARR", why)) }
    }

    async fn parts_of(&self, id: &str, payer: &Party) -> Result<CoreReturns> {
        match self.core.returns_to(id, payer).await {
            // The bank has yet to be upgraded, and gives those of every payer.
            Err(error) if error.code == Code::BadArguments => {
                let mut all = self.core.returns(id).await?;
                let is_its = |it: &CorePayment| {
                    it.details.as_ref().is_none_or(|it| it.return_of.as_deref() == Some(id))
                };
                all.parts.retain(|it| it.bank == payer.ledger && is_its(it));
                Ok(all)
            }
            parts => Ok(parts?),
        }
    }

    /// `None` if no part is that message's.
    fn report_part(&self, parts: &[CorePayment], transfer: &Transfer) -> Result<Option<Reply>> {
        for part in parts {
            let carried = Carried::of(part.details.as_ref());
            let own = carried.transfer(Kind::Return);
            if own.is_some_and(|it| identity(&it.references) == identity(&transfer.references)) {
                return match carried.is(transfer) {
                    true => self.report_end(part, &transfer.references).map(Some),
                    false => {
                        Err(Refusal::new(409, "AM05", "another return of this payment has that identifier"))
                    }
                };
            }
        }
        if let Some(part) = parts.iter().find(|it| it.awaits_details) {
            return Err(lacks_message(part, ""));
        }
        let is_known = |part: &u32| parts.iter().any(|it| number(it) == *part && it.details.is_some());
        let last = parts.iter().map(number).max().unwrap_or_default();
        (1..=last).find(|it| !is_known(it)).map_or(Ok(None), |part| Err(in_doubt(part)))
    }
}

fn is_open(part: &CorePayment) -> bool {
    !matches!(part.state, State::Committed | State::Released)
}
