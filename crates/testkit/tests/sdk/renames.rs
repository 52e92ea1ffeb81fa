//! An upgrade that would lose data is refused, unless its author says that it is to be lost.

use std::collections::BTreeMap;

use vatkeep_sdk::prelude::*;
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
fn a_field_does_not_silently_become_an_empty_map() {
    let world = World::new();
    let [kernel] = world.kernels();
    world.deploy::<small::Bank>(kernel, "bank", small::run, ());

    let refusal = world.upgrade(kernel, "bank", grown::run, ()).unwrap_err().to_string();
    assert!(refusal.contains("lacks the field `Bank.v1.accounts`"), "{refusal}");
}
