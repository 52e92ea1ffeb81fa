//! `1` keeps a price in euros, and `2` in cents, by a `version` and a `from`. In `1n` and `2n` it is nested, and not flattened.
use vatkeep_sdk::prelude::*;
vat!(Shop);
export!(run);

#[record]
pub struct Euros {
    amount: u64,
}

#[record(version = 2, from = Euros)]
pub struct Cents {
    amount: u64,
}

impl From<Euros> for Cents {
    fn from(old: Euros) -> Self {
        Cents { amount: 100 * old.amount }
    }
}

#[cfg(any(v = "1", v = "1n"))]
type Price = Euros;
#[cfg(any(v = "2", v = "2n"))]
type Price = Cents;
const CENTS_PER_UNIT: u64 = if cfg!(any(v = "1", v = "1n")) { 100 } else { 1 };

#[record]
pub struct Order {
    buyer: String,
    #[cfg_attr(any(v = "1", v = "2"), serde(flatten))]
    price: Price,
}

#[object]
pub struct Shop {
    orders: Map<u64, Order>,
}

impl Vat for Shop {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Shop { orders: Map::new() }))
    }
}

#[methods]
impl Shop {
    pub fn order(&mut self, id: u64, cents: u64) {
        self.orders.insert(&id, &Order { buyer: "Ann".into(), price: Price { amount: cents / CENTS_PER_UNIT } });
    }

    pub fn cents(&self, id: u64) -> Option<u64> {
        self.orders.get(&id).map(|order| order.price.amount * CENTS_PER_UNIT)
    }
}
