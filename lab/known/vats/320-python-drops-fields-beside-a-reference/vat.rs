//! Answers in which serde puts a reference among other entries. In the control it has a field of its own.
use vatkeep_sdk::prelude::*;
vat!(Till, Slip);
export!(run);

#[object]
pub struct Till {}

#[object]
pub struct Slip {}

#[methods]
impl Slip {}

#[record]
#[cfg_attr(v = "spread", serde(tag = "outcome"))]
#[cfg_attr(v = "apart", serde(tag = "outcome", content = "slip"))]
pub enum Payment {
    Paid(Ref<Slip>),
    Declined(Ref<Slip>),
}

#[record]
pub struct Invoice {
    amount: u64,
    #[cfg_attr(v = "spread", serde(flatten))]
    slip: Ref<Slip>,
}

impl Vat for Till {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self {}))
    }
}

#[methods]
impl Till {
    pub fn pay(&self, amount: u64) -> Payment {
        let slip = Ref::new(Slip {});
        if amount <= 100 { Payment::Paid(slip) } else { Payment::Declined(slip) }
    }

    pub fn invoice(&self, amount: u64) -> Invoice {
        Invoice { amount, slip: Ref::new(Slip {}) }
    }
}
