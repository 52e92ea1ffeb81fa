//! An upgrade that would lose data by renaming something is refused.

use vatkeep_sdk::prelude::*;
use vatkeep_testkit::World;

/// One version of a bank, with these fields in the root and in the records of its map.
macro_rules! bank {
    ($module:ident, { $($root:tt)* }, { $($account:tt)* }) => {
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

#[test]
fn a_map_or_an_optional_field_can_be_renamed_only_with_its_attribute() {
    let world = World::new();
    let [kernel] = world.kernels();
    world.deploy::<first::Bank>(kernel, "bank", first::run, ());

    for (refusal, expected) in [
        (world.upgrade(kernel, "bank", map::run, ()).err(), "loses `accounts` and gains `books`"),
        (world.upgrade(kernel, "bank", field::run, ()).err(), "loses `owner` and gains `holder`"),
        (world.upgrade(kernel, "bank", nested::run, ()).err(), "loses `limit` and gains `ceiling`"),
    ] {
        let refusal = refusal.expect(expected).to_string();
        assert!(refusal.contains(expected), "{refusal}");
    }
    assert!(world.upgrade(kernel, "bank", kept::run, ()).is_ok());
}

#[test]
fn one_field_can_be_removed_and_another_added_in_two_upgrades() {
    let world = World::new();
    let [kernel] = world.kernels();
    world.deploy::<first::Bank>(kernel, "bank", first::run, ());

    assert!(world.upgrade(kernel, "bank", ownerless::run, ()).is_ok());
    assert!(world.upgrade(kernel, "bank", field::run, ()).is_ok());
}
