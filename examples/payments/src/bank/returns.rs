//! Returning a payment, in numbered parts.
//!
//! A part's settlement ID is made of the first payment and the part's number, so the ledger lets each be paid once. A part is sent
//! only when each earlier one is known to have ended, and only for what those have left. So the parts never exceed the payment,
//! whatever this vat has forgotten.

use vatkeep_sdk::prelude::*;

use super::{Bank, Payment, orders};
use crate::{
    MAX_ID_BYTES, check_text,
    companion::catch_up,
    digest,
    messages::{Mode, Outcome, Side},
    refusal,
};

pub(super) const PREFIX: &str = "return~";
const MOST_PARTS: u32 = 100;
/// As much of the first payment's ID as fits in a return's.
const SHOWN_ID_BYTES: usize = 100;

#[record]
#[derive(Clone, Debug, Default)]
#[serde(deny_unknown_fields)]
pub struct Return {
    /// The first payment's ID, and the account that it paid.
    pub payment: String,
    pub account: u64,
    /// By default, all that is left.
    #[serde(default)]
    pub amount: Option<i64>,
    /// From 1, which is the default.
    #[serde(default)]
    pub part: Option<u32>,
    #[serde(default)]
    pub reference: Option<String>,
    /// Needed only if several have paid the account under that ID.
    #[serde(default)]
    pub payer: Option<Side>,
}

impl Bank {
    fn draft_return(&self, terms: &Return) -> Result<Payment> {
        let (Return { payment: id, account, .. }, part) = (terms, terms.part.unwrap_or(1));
        ensure!((1..=MOST_PARTS).contains(&part), "a return's parts are numbered from 1 to {MOST_PARTS}");
        let mut lines = self.history.read(|history| history.lines_of(id, Some(*account)));
        lines.retain(|line| line.amount > 0 && (terms.payer.is_none() || line.payer == terms.payer));
        let unknown =
            || refusal("no_payment", format!("account {account} has no line of a payment `{id}` to it"));
        let first = lines.first().ok_or_else(unknown)?;
        ensure!(
            lines.iter().all(|it| it.payer == first.payer),
            "several have paid under that ID; give the `payer`"
        );
        let (Some(payer), Some(payee)) = (&first.payer, &first.payee) else {
            bail!(
                "`{id}` had several payers, or is from before version 0.6, so its line does not say whom to pay"
            );
        };
        let whose =
            digest(&format!("{id}\n{}\n{}\n{}\n{account}", payer.ledger, payer.account, payee.ledger));
        let shown = &id[..id.floor_char_boundary(SHOWN_ID_BYTES)];
        let key = |part: u32| (*account, format!("{PREFIX}{shown}~{whose:016x}~{part}"));

        let mut left = lines.iter().fold(0_i64, |sum, line| sum.saturating_add(line.amount));
        for earlier in 1..part {
            let missing = || {
                refusal(
                    "part_missing",
                    format!("part {earlier} has no outcome here; send that first, or again"),
                )
            };
            let earlier = self.known_outcome(&key(earlier)).ok_or_else(missing)?;
            left =
                left.saturating_sub(if earlier.outcome == Outcome::Committed { earlier.amount } else { 0 });
        }
        let amount = terms.amount.unwrap_or(left);
        if let Some(known) = self.known_outcome(&key(part)) {
            let other = format!("part {part} was for {}; to return more, give the next `part`", known.amount);
            return if known.amount == amount { Ok(known) } else { Err(refusal("id_used", other)) };
        }
        if amount > left || left <= 0 {
            return Err(refusal("exceeds_payment", format!("only {left} of `{id}` is left to return")));
        }
        let reference = terms.reference.clone().unwrap_or_else(|| format!("Return of {id}"));
        Payment::new(key(part), payer.clone(), amount, Some(reference))
    }
}

pub(super) async fn make(bank: Ref<Bank>, terms: &Return) -> Result<Payment> {
    check_text("an ID", &terms.payment, MAX_ID_BYTES)?;
    catch_up(bank).await?;
    let payment = bank.read(|bank| bank.draft_return(terms))?;
    if payment.outcome.is_final() {
        Ok(payment)
    } else {
        orders::send(bank, &payment.into(), Mode::Pay).await
    }
}
