//! The short-lived objects that stations hand out.

use vatkeep_sdk::prelude::*;
use vatkeep_settlement::Ledger;

use crate::{Origin, OriginCalls};

/// An object that is only ever held and compared.
#[object]
pub struct Token {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) churn: Option<u64>,
    pub(crate) number: u32,
}

#[methods]
impl Token {}

#[object]
pub struct Account {
    pub(crate) number: u64,
}

#[methods]
impl Account {
    /// Answers with itself, so that the caller also gets it by the direct route.
    pub fn recognise(
        &self,
        this: Ref<Self>,
        other: Ref<Account>,
        _note: Option<Bytes>,
    ) -> Result<(Ref<Account>, u64)> {
        ensure!(other == this, "identity: an account came home as another object");
        Ok((this, self.number))
    }
}

#[object]
pub struct Step {
    ledger: Ref<Ledger>,
    left: u32,
}

#[methods]
impl Step {
    /// The ledger itself, or an object that is `left` calls away from it.
    pub(crate) fn towards(ledger: Ref<Ledger>, left: u32) -> Ref {
        if left == 0 { ledger.cast() } else { Ref::new(Self { ledger, left }).cast() }
    }

    pub fn next(&self, _note: Option<Bytes>) -> Ref {
        Self::towards(self.ledger, self.left - 1)
    }
}

/// Stands in for a ledger, and throws after doing everything that must then be undone.
#[object]
pub struct Thrower {
    pub(crate) ledger: Ref<Ledger>,
    pub(crate) origin: Ref<Origin>,
}

#[methods]
impl Thrower {
    #[expect(clippy::too_many_arguments, reason = "they are a ledger's")]
    pub fn reserve(
        &self,
        id: String,
        leg: u32,
        account: u64,
        amount: i64,
        witness: Ref,
        _memo: Option<Bytes>,
        escrow: Option<String>,
        _currency: Option<String>,
        timeout_ms: Option<u64>,
    ) -> Result<()> {
        self.ledger.update(|ledger| {
            let (id, name) = (id.clone(), escrow.clone());
            ledger.reserve(
                self.ledger,
                id,
                leg,
                account,
                amount,
                witness,
                None,
                name,
                None,
                timeout_ms,
                None,
            )?;
            // An escrow of an older release sends no name, and a ledger that several use needs one.
            let name = escrow.clone().or(Some("unnamed".into()));
            ledger.adjust("thrown".into(), leg, account, amount, "to be rolled back".into(), name, None, None)
        })?;
        self.origin.notify().leak(id, Ref::new(Token { churn: None, number: 0 }))?;
        bail!("thrown on purpose")
    }
}
