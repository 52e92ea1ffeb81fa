//! `1` and `2` are built on SDK 0.4, and `2` adds a field with a default. `3` is `2` on this SDK, and `4` changes that default.
//! With `h`, the record is read through a generic helper.
use vatkeep_sdk::{prelude::*, serde::{Deserialize, Deserializer}};
vat!(Shop);
export!(run);

fn null_as_default<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(from: D) -> Result<T, D::Error> {
    Ok(Option::deserialize(from)?.unwrap_or_default())
}

fn usual_fee() -> u32 {
    if cfg!(any(v = "4", v = "4h")) { 90 } else { 10 }
}

#[cfg(any(v = "1", v = "1h"))]
#[record]
#[derive(Default)]
pub struct Price {
    cents: u64,
}

#[cfg(not(any(v = "1", v = "1h")))]
#[record]
#[derive(Default)]
pub struct Price {
    cents: u64,
    #[serde(default = "usual_fee")]
    fee: u32,
}

#[cfg(any(v = "1h", v = "2h", v = "3h", v = "4h"))]
#[record]
pub struct Item {
    #[serde(deserialize_with = "null_as_default")]
    price: Price,
}

#[cfg(any(v = "1", v = "2", v = "3", v = "4"))]
#[record]
pub struct Item {
    price: Price,
}

#[object]
pub struct Shop {
    items: Map<u64, Item>,
}

impl Vat for Shop {
    #[cfg(any(v = "3", v = "3h"))]
    const TYPES_UNCHANGED_SINCE_SDK_4: bool = true;

    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Shop { items: Map::new() }))
    }
}

#[cfg(any(v = "1", v = "1h"))]
#[methods]
impl Shop {
    pub fn price(&mut self, id: u64, cents: u64) {
        self.items.insert(&id, &Item { price: Price { cents } });
    }
}

#[cfg(not(any(v = "1", v = "1h")))]
#[methods]
impl Shop {
    pub fn fee(&self, id: u64) -> Option<u32> {
        Some(self.items.get(&id)?.price.fee)
    }
}
