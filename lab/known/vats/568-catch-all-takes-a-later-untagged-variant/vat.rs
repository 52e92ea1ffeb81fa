//! `2` marks a variant `#[serde(other)]`, in an enum that an untagged one tries first.
use vatkeep_sdk::prelude::*;
vat!(Shop);
export!(run);

#[record]
#[derive(Clone)]
pub enum Known {
    Post,
    #[cfg_attr(v = "2", serde(other))]
    Unknown,
}

#[record]
#[derive(Clone)]
#[serde(untagged)]
pub enum Carrier {
    Known(Known),
    Named(String),
}

#[object]
pub struct Shop {
    carrier: Option<Carrier>,
}

impl Vat for Shop {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Shop { carrier: None }))
    }
}

#[methods]
impl Shop {
    pub fn choose(&mut self, carrier: Carrier) {
        self.carrier = Some(carrier);
    }

    pub fn carrier(&self) -> Option<Carrier> {
        self.carrier.clone()
    }
}
