//! `2` renames a field of a nested record with no attribute. With `h`, the record is read through a generic helper.
use vatkeep_sdk::{prelude::*, serde::{Deserialize, Deserializer}};
vat!(Shop);
export!(run);

fn null_as_default<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(from: D) -> Result<T, D::Error> {
    Ok(Option::deserialize(from)?.unwrap_or_default())
}

#[cfg(any(v = "1", v = "1h"))]
#[record]
#[derive(Default)]
pub struct Price {
    sum: Option<u64>,
}

#[cfg(any(v = "2", v = "2h"))]
#[record]
#[derive(Default)]
pub struct Price {
    cents: Option<u64>,
}

#[cfg(any(v = "1", v = "2"))]
#[record]
pub struct Item {
    price: Price,
}

#[cfg(any(v = "1h", v = "2h"))]
#[record]
pub struct Item {
    #[serde(deserialize_with = "null_as_default")]
    price: Price,
}

#[object]
pub struct Shop {
    items: Map<u64, Item>,
}

impl Vat for Shop {
    /// It is true: no default, set, `Moment`, untagged variant or version has changed.
    #[cfg(any(v = "2", v = "2h"))]
    const TYPES_UNCHANGED_SINCE_SDK_4: bool = true;

    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Shop { items: Map::new() }))
    }
}

#[cfg(any(v = "1", v = "1h"))]
#[methods]
impl Shop {
    pub fn price(&mut self, id: u64, cents: u64) {
        self.items.insert(&id, &Item { price: Price { sum: Some(cents) } });
    }
}

#[cfg(any(v = "2", v = "2h"))]
#[methods]
impl Shop {
    pub fn cents(&self, id: u64) -> Option<u64> {
        self.items.get(&id)?.price.cents
    }
}
