//! An object's maps and fields can move into sections, and nothing stored changes.

use vatkeep_sdk::prelude::*;
use vatkeep_testkit::World;

mod flat {
    use super::*;

    vat!(Shop);

    #[object(compact)]
    #[derive(Default)]
    pub struct Shop {
        sold: u64,
        sales: Map<u64, String>,
        prices: Map<String, u64>,
    }

    impl Vat for Shop {
        fn start(_: Args) -> Result<Ref<Self>> {
            Ok(Ref::new(Self::default()))
        }
    }

    #[methods]
    impl Shop {
        pub fn sell(&mut self, item: String, price: u64) {
            self.sold += 1;
            self.sales.insert(&self.sold, &item);
            self.prices.insert(&item, &price);
        }

        pub fn prices(&self) -> Vec<Option<u64>> {
            (1..=self.sold).map(|sale| self.prices.get(&self.sales.get(&sale)?)).collect()
        }
    }
}

macro_rules! divided {
    ($module:ident, $price:ty) => {
        mod $module {
            use super::*;

            vat!(Shop);

            #[section]
            #[derive(Default)]
            #[serde(transparent)]
            pub struct Till {
                count: u64,
                #[map(name = "sales")]
                items: Map<u64, String>,
            }

            #[section]
            #[derive(Default)]
            pub struct Catalogue {
                prices: Map<String, $price>,
            }

            #[object(compact)]
            #[derive(Default)]
            pub struct Shop {
                #[section]
                #[serde(rename = "sold")]
                till: Till,
                #[section]
                #[serde(skip)]
                catalogue: Catalogue,
            }

            impl Vat for Shop {
                fn start(_: Args) -> Result<Ref<Self>> {
                    Ok(Ref::new(Self::default()))
                }
            }

            #[methods]
            impl Shop {
                pub fn sell(&mut self, item: String, price: $price) {
                    self.till.count += 1;
                    self.till.items.insert(&self.till.count, &item);
                    self.catalogue.prices.insert(&item, &price);
                }

                pub fn reset(&mut self) {
                    self.till = Till::default();
                }
            }
        }
    };
}

divided!(divided, u64);
divided!(retyped, String);

#[test]
fn an_object_can_be_divided_into_sections_and_joined_again() {
    use flat::ShopCalls;
    let world = World::new();
    let [kernel] = world.kernels();
    let shop = world.deploy::<flat::Shop>(kernel, "shop", flat::run, ());
    shop.sell("tea", 3).wait().unwrap();

    let refusal = world.upgrade(kernel, "shop", retyped::run, ()).unwrap_err().to_string();
    assert!(refusal.contains("Shop.maps.prices"), "{refusal}");
    world.upgrade(kernel, "shop", divided::run, ()).unwrap();
    shop.sell("jam", 5).wait().unwrap();
    world.upgrade(kernel, "shop", flat::run, ()).unwrap();

    assert_eq!(shop.prices().wait(), Ok(vec![Some(3), Some(5)]));
}

#[test]
fn a_section_cannot_be_replaced() {
    use divided::ShopCalls;
    let world = World::new();
    let [kernel] = world.kernels();
    let shop = world.deploy::<divided::Shop>(kernel, "shop", divided::run, ());

    let error = shop.reset().wait().unwrap_err().to_string();
    assert!(error.contains("the map `sales` was moved or replaced"), "{error}");
}
