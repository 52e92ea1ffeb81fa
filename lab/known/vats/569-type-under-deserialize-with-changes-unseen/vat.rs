//! `2` renames a field of a nested record with no attribute. With `h`, the record is read through a generic helper.
use vatkeep_sdk::{prelude::*, serde::{Deserialize, Deserializer}};
vat!(Shop);
export!(run);

fn null_as_default<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(from: D) -> Result<T, D::Error> {
    Ok(Option::deserialize(from)?.unwrap_or_default())
}

#[record]
#[derive(Default)]
pub struct Price {
    #[cfg(any(v = "1", v = "1h"))]
    sum: Option<u64>,
    #[cfg(any(v = "2", v = "2h"))]
    cents: Option<u64>,
}

#[record]
pub struct Item {
    #[cfg_attr(any(v = "1h", v = "2h"), serde(deserialize_with = "null_as_default"))]
    price: Price,
}

#[object]
pub struct Shop {
    items: Map<u64, Item>,
}

impl Vat for Shop {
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
