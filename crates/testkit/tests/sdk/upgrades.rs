use vatkeep_sdk::prelude::*;
use vatkeep_testkit::{Kernel, Remote, World, admin::Command};

const HOUR: Duration = Duration::from_secs(3600);

mod old {
    use super::*;

    vat!(Shop);

    #[record]
    pub struct Order {
        pub paid: u64,
    }

    #[object]
    pub struct Shop {
        #[serde(alias = "takings")]
        pub sales: u64,
        recent: Vec<Order>,
        orders: Map<u64, Order>,
    }

    impl Vat for Shop {
        fn start(_: Args) -> Result<Ref<Self>> {
            let shop = Ref::new(Self { sales: 0, recent: vec![Order { paid: 1 }], orders: Map::new() });
            shop.update(|shop| shop.orders.insert(&1, &Order { paid: 0 }));
            Ok(shop)
        }
    }

    #[methods]
    impl Shop {
        pub async fn pay_later(this: Ref<Self>, amount: u64) -> String {
            sleep(HOUR).await;
            this.update(|shop| {
                shop.sales += amount;
                shop.recent.insert(0, Order { paid: amount });
                let mut order = shop.orders.get(&1).unwrap();
                order.paid += amount;
                shop.orders.insert(&1, &order);
            });
            "paid by old code".to_owned()
        }
    }
}

mod more_fields {
    use super::*;

    vat!(Store);

    #[record]
    pub struct Order {
        paid: u64,
        courier: Option<Ref<Store>>,
    }

    #[object(name = "Shop")]
    pub struct Store {
        #[serde(default)]
        motto: String,
        #[serde(rename = "takings", alias = "sales")]
        sales: u64,
        recent: Vec<Order>,
        orders: Map<u64, Order>,
    }

    impl Vat for Store {
        fn start(_: Args) -> Result<Ref<Self>> {
            bail!("only an upgrade leads here")
        }

        fn upgrade(this: Ref<Self>, mut args: Args) -> Result<()> {
            let motto: String = args.take("motto")?;
            this.update(|shop| {
                shop.motto.clone_from(&motto);
                shop.recent[0].courier = Some(this);
                shop.orders.update(&1, |order| order.courier = Some(this));
            });
            ensure!(!motto.is_empty(), "a motto is needed");
            Ok(())
        }
    }

    #[methods]
    impl Store {
        pub fn show(&self, this: Ref<Self>) -> (String, u64, Vec<(u64, bool)>) {
            let orders = self.orders.get(&1);
            let orders =
                self.recent.iter().chain(&orders).map(|order| (order.paid, order.courier == Some(this)));
            (self.motto.clone(), self.sales, orders.collect())
        }
    }
}

mod other_units {
    use super::*;

    vat!(Shop);

    #[object(version = 2, from = old::Shop)]
    pub struct Shop {
        /// In cents, where it was in whole units.
        sales: u64,
    }

    impl From<old::Shop> for Shop {
        fn from(old: old::Shop) -> Self {
            Self { sales: 100 * old.sales }
        }
    }

    impl Vat for Shop {
        const DESPITE_OPEN_CALLS: &[&str] = &["Shop.v2"];
        const DROPPED: &[&str] = &["Shop.maps.orders"];

        fn start(_: Args) -> Result<Ref<Self>> {
            bail!("only an upgrade leads here")
        }

        fn cancel(this: Ref<Self>, mut call: Cancelled) -> Result<Reply> {
            ensure!(call.method == "pay_later" && call.target == this.cast(), "an unknown call");
            let amount: u64 = call.args.take("amount")?;
            this.update(|shop| shop.sell(100 * amount));
            Ok(Reply::new(&"paid by new code"))
        }
    }

    #[methods]
    impl Shop {
        pub fn sell(&mut self, cents: u64) -> u64 {
            self.sales += cents;
            self.sales
        }
    }
}

use more_fields::StoreCalls;
use old::ShopCalls as _;
use other_units::ShopCalls as _;

fn shop(world: &World) -> (Kernel, Remote<'_, old::Shop>) {
    let [kernel] = world.kernels();
    (kernel, world.deploy(kernel, "shop", old::run, ()))
}

#[test]
fn a_call_that_finishes_on_old_code_keeps_new_fields_at_every_depth() {
    let world = World::new();
    let (kernel, shop) = shop(&world);
    let paying = shop.pay_later(5);
    world.run();
    world.upgrade(kernel, "shop", more_fields::run, ("fresh",)).unwrap();
    world.crash_and_restart(kernel);
    assert!(world.suspended_calls(kernel)[0].old_code);

    assert_eq!(paying.wait().unwrap(), "paid by old code");
    let shown = shop.cast::<more_fields::Store>().show().wait().unwrap();
    assert_eq!(shown, ("fresh".to_owned(), 5, vec![(5, false), (1, true), (5, true)]));
}

#[test]
fn a_cancelled_call_is_answered_by_the_new_code() {
    let world = World::new();
    let (kernel, shop) = shop(&world);
    let paying = shop.pay_later(5);
    world.run();
    world.upgrade(kernel, "shop", other_units::run, ()).unwrap();
    world.admin(kernel, Command::CancelCall { id: world.suspended_calls(kernel)[0].id }).unwrap();
    assert_eq!(paying.wait().unwrap(), "paid by new code");

    world.advance(2 * HOUR);
    assert_eq!(shop.cast::<other_units::Shop>().sell(0).wait(), Ok(500));
}

#[test]
fn a_failed_upgrade_changes_nothing() {
    let world = World::new();
    let (kernel, shop) = shop(&world);
    let error = world.upgrade(kernel, "shop", more_fields::run, ("",)).unwrap_err();
    assert!(error.message().contains("a motto is needed"), "{error}");
    assert_eq!(shop.pay_later(1).wait().unwrap(), "paid by old code");
}

#[test]
fn old_code_stops_at_a_migrated_record_and_the_new_code_finishes_its_call() {
    let world = World::new();
    let (kernel, shop) = shop(&world);
    shop.pay_later(2).wait().unwrap();
    let paying = shop.pay_later(5);
    world.run();
    world.upgrade(kernel, "shop", other_units::run, ()).unwrap();
    let upgraded = shop.cast::<other_units::Shop>();
    assert_eq!(upgraded.sell(1).wait(), Ok(201));

    assert_eq!(paying.wait().unwrap_err().code(), Some(Code::Trapped));
    let stuck = world.suspended_calls(kernel).remove(0);
    assert!(stuck.trapped.unwrap().contains("cannot read version 2"));
    world.admin(kernel, Command::CancelCall { id: stuck.id }).unwrap();
    assert_eq!(world.suspended_calls(kernel), []);
    assert_eq!(upgraded.sell(0).wait(), Ok(701));
}
