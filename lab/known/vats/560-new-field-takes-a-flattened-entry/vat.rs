//! An order's charges are flattened into it. `2` adds a field, as the manual says to.
use std::collections::BTreeMap;
use vatkeep_sdk::prelude::*;
vat!(Shop);
export!(run);

#[record]
#[derive(Default)]
pub struct Order {
    customer: String,
    #[cfg(v = "2")]
    tip: Option<u64>,
    #[serde(flatten)]
    charges: BTreeMap<String, u64>,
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
    pub fn charge(&mut self, id: u64, name: String, sum: u64) {
        self.orders.insert(&id, &Order { charges: [(name, sum)].into(), ..Order::default() });
    }

    pub fn order(&self, id: u64) -> (BTreeMap<String, u64>, Option<u64>) {
        let order = self.orders.get(&id).unwrap();
        #[cfg(v = "2")]
        return (order.charges, order.tip);
        (order.charges, None)
    }
}
