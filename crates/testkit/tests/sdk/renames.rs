//! An upgrade that would lose data is refused, unless its author says that it is to be lost.

use std::collections::BTreeMap;

use vatkeep_sdk::{
    abi::{Delivery, End, Host},
    prelude::*,
};
use vatkeep_testkit::World;

/// One version of a bank, with these fields in the root and in the records of its map.
macro_rules! bank {
    ($module:ident, { $($root:tt)* }, { $($account:tt)* } $(, $dropped:literal)*) => {
        mod $module {
            use super::*;

            vat!(Bank);

            #[record]
            pub struct Account {
                parent: Option<Box<Account>>,
                $($account)*
            }

            #[object]
            #[derive(Default)]
            pub struct Bank { $($root)* }

            impl Vat for Bank {
                const DROPPED: &[&str] = &[$($dropped),*];

                fn start(_: Args) -> Result<Ref<Self>> {
                    Ok(Ref::new(Self::default()))
                }
            }

            #[methods]
            impl Bank {}
        }
    };
}

bank!(first, { owner: Option<String>, accounts: Map<u64, Vec<Account>> }, { limit: Option<u64> });
bank!(map, { owner: Option<String>, books: Map<u64, Vec<Account>> }, { limit: Option<u64> });
bank!(field, { holder: Option<String>, accounts: Map<u64, Vec<Account>> }, { limit: Option<u64> });
bank!(nested, { owner: Option<String>, accounts: Map<u64, Vec<Account>> }, { ceiling: Option<u64> });
bank!(
    kept,
    { #[serde(rename = "owner")] holder: Option<String>, #[map(name = "accounts")] books: Map<u64, Vec<Account>> },
    { #[serde(alias = "limit")] ceiling: Option<u64> }
);
bank!(ownerless, { accounts: Map<u64, Vec<Account>> }, { limit: Option<u64> });
bank!(moved, { accounts: Map<u64, Vec<Account>> }, { limit: Option<u64>, owner: Option<String> });
bank!(ignored, { owner: Option<Any>, accounts: Map<u64, Vec<Account>> }, { limit: Option<u64> });
bank!(
    replaced,
    { holder: Option<String>, accounts: Map<u64, Vec<Account>> },
    { limit: Option<u64> },
    "Bank.v1.owner"
);
bank!(reused, { owner: Option<String>, last_year: Map<u64, Vec<Account>>, accounts: Map<u64, Vec<Account>> }, { limit: Option<u64> });
bank!(
    added,
    { owner: Option<String>, #[map(name = "last_year")] last_year: Map<u64, Vec<Account>>, accounts: Map<u64, Vec<Account>> },
    { limit: Option<u64> }
);
bank!(
    unlike,
    { owner: Option<String>, names: Map<String, Vec<Account>>, sums: Map<u64, u64>, accounts: Map<u64, Vec<Account>> },
    { limit: Option<u64> }
);
bank!(both, { holder: Option<String>, owner: Option<String>, accounts: Map<u64, Vec<Account>> }, { limit: Option<u64> });
bank!(mapless, { owner: Option<String> }, {}, "Bank.maps.accounts");
bank!(split, { owner: Option<String>, accounts: Map<u64, Vec<Account>> }, { ceiling: Option<u64>, limit: Option<u64> });
bank!(swap, { owner: Option<String>, accounts: Map<u64, Vec<Account>> }, { limit: Option<u64>, ceiling: Option<u64> });
bank!(
    stated,
    { owner: Option<String>, accounts: Map<u64, Vec<Account>> },
    { #[serde(rename = "ceiling")] ceiling: Option<u64>, limit: Option<u64> }
);
bank!(small, { accounts: BTreeMap<u64, Vec<Account>> }, {});
bank!(grown, { accounts: Map<u64, Vec<Account>> }, {});

#[test]
fn a_map_or_an_optional_field_can_be_renamed_only_with_its_attribute() {
    let world = World::new();
    let [kernel] = world.kernels();
    world.deploy::<first::Bank>(kernel, "bank", first::run, ());

    for (refusal, expected) in [
        (world.upgrade(kernel, "bank", map::run, ()).err(), "lacks the map `Bank.maps.accounts`"),
        (world.upgrade(kernel, "bank", field::run, ()).err(), "lacks the field `Bank.v1.owner`"),
        (
            world.upgrade(kernel, "bank", nested::run, ()).err(),
            "lacks the field `Bank.maps.accounts.v1[].limit`",
        ),
    ] {
        let refusal = refusal.expect(expected).to_string();
        assert!(refusal.contains(expected), "{refusal}");
    }
    assert!(world.upgrade(kernel, "bank", kept::run, ()).is_ok());
    // Records that have not been written since still have the alias.
    let refusal = world.upgrade(kernel, "bank", nested::run, ()).unwrap_err().to_string();
    assert!(refusal.contains("lacks the field"), "{refusal}");
}

#[test]
fn a_field_is_dropped_only_on_its_authors_word() {
    let world = World::new();
    let [kernel] = world.kernels();
    world.deploy::<first::Bank>(kernel, "bank", first::run, ());

    for refusal in [
        world.upgrade(kernel, "bank", ownerless::run, ()),
        world.upgrade(kernel, "bank", moved::run, ()),
        world.upgrade(kernel, "bank", ignored::run, ()),
    ] {
        let refusal = refusal.unwrap_err().to_string();
        assert!(refusal.contains("`Bank.v1.owner`") && refusal.contains("Vat::DROPPED"), "{refusal}");
    }
    world.upgrade(kernel, "bank", replaced::run, ()).unwrap();
    // The word is needed once.
    world.upgrade(kernel, "bank", field::run, ()).unwrap();
}

#[test]
fn a_name_that_may_hold_old_data_is_not_given_to_something_new() {
    let world = World::new();
    let [kernel] = world.kernels();
    for vat in ["field", "map", "alias", "merger"] {
        world.deploy::<first::Bank>(kernel, vat, first::run, ());
    }
    world.upgrade(kernel, "field", replaced::run, ()).unwrap();
    world.upgrade(kernel, "map", mapless::run, ()).unwrap();
    world.upgrade(kernel, "alias", kept::run, ()).unwrap();
    world.upgrade(kernel, "merger", stated::run, ()).unwrap();

    let refusals = [
        (world.upgrade(kernel, "field", both::run, ()), "`Bank.v1.owner` was dropped"),
        (world.upgrade(kernel, "map", first::run, ()), "`Bank.maps.accounts` was dropped"),
        (world.upgrade(kernel, "alias", split::run, ()), "[].ceiling` and `limit` were one field"),
        (world.upgrade(kernel, "merger", kept::run, ()), "[].ceiling` and `limit` were two fields"),
    ];
    let is_refused =
        |(refusal, why): &(Result<()>, &str)| refusal.as_ref().is_err_and(|it| it.message().contains(why));
    assert!(refusals.iter().all(is_refused), "{refusals:#?}");
}

#[test]
fn a_field_that_may_be_another_renamed_must_state_its_name() {
    let world = World::new();
    let [kernel] = world.kernels();
    world.deploy::<first::Bank>(kernel, "bank", first::run, ());
    let upgrade =
        |code: fn(Delivery<'_>, &mut (dyn Host + '_)) -> End| world.upgrade(kernel, "bank", code, ());

    for code in [split::run, swap::run] {
        let refusal = upgrade(code).unwrap_err().to_string();
        assert!(refusal.contains("ceiling` is new or has moved, and may be `limit` renamed"), "{refusal}");
    }
    upgrade(stated::run).unwrap();
    // The word is needed once.
    upgrade(split::run).unwrap();
    let refusal = upgrade(swap::run).unwrap_err().to_string();
    assert!(refusal.contains("limit` is new or has moved, and may be `ceiling` renamed"), "{refusal}");
}

/// A shop with these other object types.
macro_rules! shop {
    ($module:ident, [$($dropped:literal)?] $(, $object:ident($($options:tt)*))*) => {
        mod $module {
            use super::*;

            vat!(Shop $(, $object)*);

            #[object]
            pub struct Shop {}

            impl Vat for Shop {
                const DROPPED: &[&str] = &[$($dropped)?];

                fn start(_: Args) -> Result<Ref<Self>> {
                    Ok(Ref::new(Self {}))
                }
            }

            #[methods]
            impl Shop {}

            $(#[object($($options)*)] pub struct $object { value: u64 } #[methods] impl $object {})*
        }
    };
}

shop!(vouchers, [], Voucher());
shop!(no_vouchers, ["Voucher"]);
shop!(coupons, [], Coupon(), Voucher());
shop!(new_coupons, [], Coupon(name = "Coupon"), Voucher());

#[test]
fn an_object_type_does_not_take_over_the_objects_of_another() {
    let world = World::new();
    let [kernel] = world.kernels();
    for vat in ["dropped", "renamed"] {
        world.deploy::<vouchers::Shop>(kernel, vat, vouchers::run, ());
    }
    world.upgrade(kernel, "dropped", no_vouchers::run, ()).unwrap();
    let refusal = world.upgrade(kernel, "dropped", vouchers::run, ()).unwrap_err().to_string();
    assert!(refusal.contains("`Voucher` was dropped"), "{refusal}");

    let refusal = world.upgrade(kernel, "renamed", coupons::run, ()).unwrap_err().to_string();
    assert!(refusal.contains("`Coupon` is new or has moved, and may be `Voucher` renamed"), "{refusal}");
    world.upgrade(kernel, "renamed", new_coupons::run, ()).unwrap();
}

#[test]
fn a_field_does_not_silently_become_an_empty_map() {
    let world = World::new();
    let [kernel] = world.kernels();
    world.deploy::<small::Bank>(kernel, "bank", small::run, ());

    let refusal = world.upgrade(kernel, "bank", grown::run, ()).unwrap_err().to_string();
    assert!(refusal.contains("lacks the field `Bank.v1.accounts`"), "{refusal}");
}

#[test]
fn a_new_map_that_may_be_an_old_one_renamed_must_state_its_name() {
    let world = World::new();
    let [kernel] = world.kernels();
    world.deploy::<first::Bank>(kernel, "bank", first::run, ());
    world.deploy::<first::Bank>(kernel, "other", first::run, ());

    let refusal = world.upgrade(kernel, "bank", reused::run, ()).unwrap_err().to_string();
    assert!(refusal.contains("`Bank.maps.last_year`") && refusal.contains("`accounts`"), "{refusal}");
    world.upgrade(kernel, "bank", added::run, ()).unwrap();
    // The word is needed once.
    world.upgrade(kernel, "bank", reused::run, ()).unwrap();
    world.upgrade(kernel, "other", unlike::run, ()).unwrap();
}

/// A version of some books that follows `First`, with these fields for a `From` of `$old`.
macro_rules! books {
    ($module:ident, |$old:ident| { $($fields:tt)* }) => {
        mod $module {
            use super::*;

            vat!(Books);

            #[object(version = 2, from = First)]
            pub struct Books {
                debts: Map<u64, u64>,
                credits: Map<u64, u64>,
                notes: Map<u64, String>,
            }

            impl From<First> for Books {
                fn from($old: First) -> Self {
                    Self { $($fields)*, notes: Map::new() }
                }
            }

            impl Vat for Books {
                fn start(_: Args) -> Result<Ref<Self>> {
                    bail!("only an upgrade leads here")
                }
            }

            #[methods]
            impl Books {
                pub fn debt(&mut self) -> Option<u64> {
                    self.debts.get(&1)
                }
            }
        }
    };
}

vat!(First);

#[object(name = "Books")]
#[derive(Default)]
pub struct First {
    debts: Map<u64, u64>,
    credits: Map<u64, u64>,
}

impl Vat for First {
    fn start(_: Args) -> Result<Ref<Self>> {
        let books = Ref::new(Self::default());
        books.update(|books| books.debts.insert(&1, &70));
        Ok(books)
    }
}

#[methods]
impl First {}

books!(passed_on, |old| { debts: old.debts, credits: old.credits });
books!(swapped, |old| { debts: old.credits, credits: old.debts });
books!(moved_out, |old| { debts: Map::new(), credits: old.debts });
books!(left_out, |old| { debts: Map::new(), credits: old.credits });

#[test]
fn a_migration_cannot_move_a_map() {
    let world = World::new();
    let [kernel] = world.kernels();
    let books = world.deploy::<First>(kernel, "books", run, ());

    for (refusal, map) in [
        (world.upgrade(kernel, "books", swapped::run, ()), "debts"),
        (world.upgrade(kernel, "books", moved_out::run, ()), "credits"),
    ] {
        let refusal = refusal.unwrap_err().to_string();
        assert!(refusal.contains(&format!("the map `{map}` was moved or replaced")), "{refusal}");
    }
    world.upgrade(kernel, "books", passed_on::run, ()).unwrap();
    world.upgrade(kernel, "books", left_out::run, ()).unwrap();
    assert_eq!(books.call("debt", ()).wait(), Ok(Some(70)));
}
