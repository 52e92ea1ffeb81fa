//! `note` is written for clients and never read. In `skipped` it is also left out when there is none.
use vatkeep_sdk::prelude::*;
vat!(Shop);
export!(run);

#[record]
pub struct Order {
    cents: u64,
    #[cfg(v = "skipped")]
    #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
    note: Option<String>,
    #[cfg(v = "kept")]
    #[serde(skip_deserializing)]
    note: Option<String>,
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
    pub fn order(&mut self, id: u64, cents: u64) -> Order {
        let order = Order { cents, note: Some("Thank you".into()) };
        self.orders.insert(&id, &order);
        order
    }
}
