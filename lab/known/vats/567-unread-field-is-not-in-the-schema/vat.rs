//! `1` writes a tax that it never reads, and `skipped` does not write it. `2` keeps a tax of another type.
use vatkeep_sdk::prelude::*;
vat!(Shop, Bill);
export!(run);

#[object]
pub struct Bill {
    net: u64,
    #[cfg(not(v = "2"))]
    #[cfg_attr(v = "1", serde(skip_deserializing))]
    #[cfg_attr(v = "skipped", serde(skip))]
    tax: f64,
    #[cfg(v = "2")]
    tax: Option<u32>,
}

#[methods]
impl Bill {
    pub fn net(&self) -> u64 {
        self.net
    }
}

#[object]
pub struct Shop {}

impl Vat for Shop {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Shop {}))
    }
}

#[methods]
impl Shop {
    pub fn bill(&self, net: u64) -> Ref<Bill> {
        Ref::new(Bill { net, tax: Default::default() })
    }
}
