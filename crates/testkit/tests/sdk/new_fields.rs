//! Old code keeps the fields that it does not know, or else is stopped.

use vatkeep_sdk::prelude::*;
use vatkeep_testkit::World;

const HOUR: Duration = Duration::from_secs(3600);

/// The same vat, with and without a field that is set to ten times an order's first amount.
macro_rules! shop {
    ($version:ident $(, $tip:ident)?) => {
        mod $version {
            use super::*;

            vat!(Shop);

            #[record]
            #[derive(Clone)]
            pub struct Order {
                paid: u64,
                $(#[serde(default, rename = "tip")] $tip: u64,)?
            }

            fn order(paid: u64) -> Order {
                Order { paid, $($tip: 10 * paid,)? }
            }

            #[record]
            #[serde(tag = "kind")]
            enum Tagged {
                Order(Order),
            }

            #[object]
            pub struct Shop {
                takings: u64,
                list: Vec<Order>,
                /// They differ only in the new field.
                twins: Vec<Order>,
                tagged: Tagged,
                open: Map<u64, Order>,
            }

            fn stocked() -> Shop {
                let (list, mut twins) = (vec![order(1), order(2)], vec![order(5), order(6)]);
                twins[1].paid = 5;
                Shop { takings: 0, list, twins, tagged: Tagged::Order(order(3)), open: Map::new() }
            }

            impl Vat for Shop {
                fn start(_: Args) -> Result<Ref<Self>> {
                    Ok(Ref::new(stocked()))
                }

                fn upgrade(this: Ref<Self>, _: Args) -> Result<()> {
                    this.update(|shop| {
                        Shop { list: shop.list, twins: shop.twins, tagged: shop.tagged, .. } = stocked();
                        shop.open.insert(&1, &order(4));
                    });
                    Ok(())
                }
            }

            #[methods]
            impl Shop {
                /// Makes each change in a crank of its own.
                pub async fn later(this: Ref<Self>, mut changes: Vec<String>) {
                    sleep(HOUR).await;
                    let change = changes.remove(0);
                    this.update(|shop| shop.change(&change));
                    if !changes.is_empty() {
                        tail!(Self::later(this, changes));
                    }
                }

                fn change(&mut self, change: &str) {
                    let Tagged::Order(tagged) = &mut self.tagged;
                    match change {
                        "replace an entry" => self.open.insert(&1, &order(7)),
                        "add an entry" => self.open.insert(&2, &order(4)),
                        "close an entry" => self.takings += self.open.remove(&1).unwrap().paid,
                        "list an entry" => self.list.push(self.open.remove(&1).unwrap()),
                        "change an item" => self.list[1].paid = 7,
                        "reverse" => self.list.reverse(),
                        "change and reverse" => self.list = vec![order(8), order(7)],
                        "change and shorten" => self.list = vec![order(8)],
                        "remove a twin" => _ = self.twins.remove(0),
                        "replace a twin" => self.twins = vec![order(5), order(7)],
                        "make a twin" => self.list.insert(0, order(1)),
                        "change a tagged one" => tagged.paid = 7,
                        other => panic!("no such change as {other}"),
                    }
                }

                pub fn show(&self) -> String {
                    let Tagged::Order(tagged) = &self.tagged;
                    let open = self.open.iter().map(|(_, order)| order);
                    let orders = self.list.iter().chain([tagged]).cloned().chain(open);
                    orders.map(|order| format!("{:?}", [order.paid, $(order.$tip)?])).collect()
                }
            }
        }
    };
}

shop!(plain);
shop!(tipping, tip);

const UNTOUCHED: &str = "[1, 10][2, 20][3, 30][4, 40]";

/// Whether the old code finished, and what the new code then sees.
fn on_old_code(changes: &[&str]) -> (bool, String) {
    use plain::ShopCalls as _;
    use tipping::ShopCalls as _;
    let world = World::new();
    let [kernel] = world.kernels();
    let shop = world.deploy::<plain::Shop>(kernel, "shop", plain::run, ());
    let call = shop.later(changes.iter().map(ToString::to_string).collect::<Vec<_>>());
    world.run();
    world.upgrade(kernel, "shop", tipping::run, ()).unwrap();
    world.advance(3 * HOUR);
    let ended =
        call.wait().inspect_err(|error| assert!(error.message().contains("cancel the call"), "{error}"));
    assert_eq!(world.suspended_calls(kernel).is_empty(), ended.is_ok());
    (ended.is_ok(), shop.cast::<tipping::Shop>().show().wait().unwrap())
}

#[test]
fn new_fields_stay_with_their_struct() {
    for (change, shown) in [
        ("replace an entry", "[1, 10][2, 20][3, 30][7, 40]"),
        ("change an item", "[1, 10][7, 20][3, 30][4, 40]"),
        ("reverse", "[2, 20][1, 10][3, 30][4, 40]"),
        ("change a tagged one", "[1, 10][2, 20][7, 30][4, 40]"),
        ("close an entry", "[1, 10][2, 20][3, 30]"),
    ] {
        assert_eq!(on_old_code(&[change]), (true, shown.to_owned()), "{change}");
    }
}

#[test]
fn a_change_that_would_lose_or_misplace_new_fields_traps_and_is_kept() {
    for change in ["list an entry", "change and reverse", "change and shorten"] {
        assert_eq!(on_old_code(&[change]), (false, UNTOUCHED.to_owned()), "{change}");
    }
}

#[test]
fn the_merge_does_not_guess_between_items_that_look_alike() {
    for change in ["remove a twin", "replace a twin", "make a twin"] {
        assert_eq!(on_old_code(&[change]), (false, UNTOUCHED.to_owned()), "{change}");
    }
}

#[test]
fn a_copy_in_one_crank_stops_the_removal_of_its_original_in_another() {
    assert_eq!(on_old_code(&["add an entry", "close an entry"]), (false, format!("{UNTOUCHED}[4, 0]")));
}

#[test]
fn current_code_moves_a_record_that_has_a_field_which_it_has_given_up() {
    use plain::ShopCalls as _;
    let world = World::new();
    let [kernel] = world.kernels();
    let shop = world.deploy::<plain::Shop>(kernel, "shop", tipping::run, ());
    let keeping_the_state =
        |delivery: vatkeep_sdk::abi::Delivery<'_>, host: &mut dyn vatkeep_sdk::abi::Host| match delivery {
            vatkeep_sdk::abi::Delivery::Upgrade { .. } => tipping::run(delivery, host),
            _ => plain::run(delivery, host),
        };
    world.upgrade(kernel, "shop", keeping_the_state, ()).unwrap();
    let call = shop.later(vec!["list an entry".to_owned()]);
    world.advance(HOUR);
    assert_eq!(call.wait(), Ok(()));
    assert_eq!(shop.show().wait().unwrap(), "[1][2][4][3]");
}
