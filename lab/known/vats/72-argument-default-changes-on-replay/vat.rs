//! An order whose caller gives no ID gets a random one.
use vatkeep_sdk::prelude::*;
vat!(Shop);
export!(run);

#[record]
pub struct Order {
    #[serde(default = "random")]
    id: u64,
    item: String,
}

#[object]
#[derive(Default)]
pub struct Shop {
    orders: Map<u64, String>,
}

impl Vat for Shop {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Shop::default()))
    }
}

#[methods]
impl Shop {
    pub async fn place(this: Ref<Self>, order: Order) -> Result<u64> {
        this.update(|shop| shop.orders.insert(&order.id, &"open".to_owned()));
        sleep(Duration::from_millis(10)).await;
        this.update(|shop| shop.orders.insert(&order.id, &"done".to_owned()));
        Ok(order.id)
    }

    pub fn orders(&self) -> Vec<(u64, String)> {
        self.orders.iter().collect()
    }
}
