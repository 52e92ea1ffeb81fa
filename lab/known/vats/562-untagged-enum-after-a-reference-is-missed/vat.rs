//! An untagged enum that is no record, in a list of pairs with a type alias. It is the pair's `first` or `second`.
use vatkeep_sdk::{prelude::*, serde::{Deserialize, Serialize}};
vat!(Till);
export!(run);

#[derive(Serialize, Deserialize)]
#[serde(crate = "vatkeep_sdk::serde", untagged)]
pub enum Sum {
    Euros(u64),
    Cents(u64),
}

#[cfg(v = "first")]
type Takings = Vec<(Sum, Ref<Till>)>;
#[cfg(v = "second")]
type Takings = Vec<(Ref<Till>, Sum)>;

#[object]
pub struct Till {
    takings: Takings,
}

impl Vat for Till {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Till { takings: Vec::new() }))
    }
}

#[methods]
impl Till {
    pub fn take_cents(&mut self, this: Ref<Self>, cents: u64) {
        #[cfg(v = "first")]
        self.takings.push((Sum::Cents(cents), this));
        #[cfg(v = "second")]
        self.takings.push((this, Sum::Cents(cents)));
    }

    pub fn cents(&self) -> u64 {
        #[cfg(v = "first")]
        let sum = &self.takings[0].0;
        #[cfg(v = "second")]
        let sum = &self.takings[0].1;
        match *sum {
            Sum::Euros(euros) => 100 * euros,
            Sum::Cents(cents) => cents,
        }
    }
}
