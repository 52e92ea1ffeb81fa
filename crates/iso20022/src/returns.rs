//! A pacs.004, as a part of a return.
//!
//! The bank numbers a payment's returns, and a message has no such number. So it takes the part that has its `RtrId`, or
//! else the next. Whatever the bank answers, it is believed only once that part is seen to carry this message.

use vatkeep_client::{
    cores::{CorePayment, CoreReturns, Direction, State},
    payments::Return,
    settlement::Party,
};

use crate::{
    Worker,
    intake::{Reply, one, unknown},
    message::{Kind, References},
    refusal::{Refusal, Result, bank_code},
    transfer::{Carried, Transfer},
};

/// Another message may take the next part first. After so many, the core is told to try again.
const MOST_RACES: usize = 5;

/// An offer comes no longer than this before its deadline.
const LONGEST_MS: u64 = 65 * 60_000;

fn number(part: &CorePayment) -> u32 {
    part.id.rsplit('~').next().and_then(|it| it.parse().ok()).unwrap_or_default()
}

/// Its UETR is the first payment's.
fn identity(references: &References) -> (bool, Option<&String>) {
    (references.transaction.is_some(), references.transaction.as_ref().or(references.message.as_ref()))
}

fn in_doubt(part: u32) -> Refusal {
    let why =
        format!("a restore has lost what part {part} of this payment's return was, so this may be a repeat");
    Refusal::new(409, "NARR", why + "; check the statement, and call `return_payment` if it is not")
}

impl Worker {
    pub(crate) async fn give_back(&self, transfer: &Transfer<'_>, key: Option<&str>) -> Result<Reply> {
        let (amount, details) = (transfer.amount(&self.money)?, transfer.details()?);
        let bank = transfer.receiver(&self.settings.agents)?;
        let mut found = self.find(&transfer.message.original()?, key, Direction::In).await?;
        found.retain(|it| it.direction == Direction::In && bank.is_none_or(|bank| bank == it.bank));
        found.retain(|it| matches!(it.state, State::Accepted | State::Committed));
        let first = one(found)?.ok_or_else(unknown)?;
        let mut terms = Return {
            payment: first.id.clone(),
            account: self.account,
            amount: Some(amount),
            payer: Some(Party { ledger: first.bank.clone(), account: first.account }),
            details: Some(details),
            ..Return::default()
        };
        let mut answered = None;
        for _ in 0..=MOST_RACES {
            let CoreReturns { mut parts, restored, .. } = self.core.returns(&first.id).await?;
            parts.retain(|it| {
                it.bank == first.bank
                    && it.details.as_ref().is_none_or(|it| it.return_of.as_ref() == Some(&first.id))
            });
            if let Some(reply) = self.report_part(&parts, transfer)? {
                return Ok(reply);
            }
            // A refund's number stays used, but a restore loses whose it was. This message may have had that refund.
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
                Ok(_) => answered = Some(next),
                Err(error) => match bank_code(&error).as_deref() {
                    Some("id_used" | "paid_before" | "refunded_before") => answered = Some(next),
                    Some("part_missing") if parts.iter().any(is_open) => {
                        return Err(Refusal::for_now("an earlier return of this payment is under way"));
                    }
                    _ => return Err(error.into()),
                },
            }
        }
        Err(Refusal::for_now("other returns of this payment are under way"))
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
        let is_known = |part: &u32| parts.iter().any(|it| number(it) == *part && it.details.is_some());
        let last = parts.iter().map(number).max().unwrap_or_default();
        (1..=last).find(|it| !is_known(it)).map_or(Ok(None), |part| Err(in_doubt(part)))
    }
}

fn is_open(part: &CorePayment) -> bool {
    !matches!(part.state, State::Committed | State::Released)
}
