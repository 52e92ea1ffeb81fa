//! The short-lived objects that stations hand out.

use vatkeep_sdk::prelude::*;
use vatkeep_settlement::Ledger;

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
