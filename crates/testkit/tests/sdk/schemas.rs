//! An upgrade is refused if stored records or open calls would not survive it, and otherwise they do.

use std::collections::{BTreeMap, BTreeSet};

use vatkeep_sdk::{
    abi::{Delivery, End, Host, Key, MapId, Value},
    prelude::*,
    serde::{Deserialize, Serialize},
};
use vatkeep_testkit::{Kernel, Program, Remote, World};

/// One version of a vat whose drawer, which is not its root, keeps `$value` in a map, as a `$stored`.
macro_rules! vat_of {
    ($module:ident, $key:ty => $stored:ty = $value:expr $(, $item:item)* $(; $($constant:tt)*)?) => {
        mod $module {
            use super::*;

            vat!(Desk, Drawer);

            $(#[allow(dead_code)] $item)*

            #[object]
            pub struct Desk {
                drawer: Ref<Drawer>,
            }

            #[object]
            pub struct Drawer {
                things: Map<$key, $stored>,
            }

            impl Vat for Desk {
                const TYPES_UNCHANGED_SINCE_SDK_3: bool = true;
                $($($constant)*)?

                fn start(_: Args) -> Result<Ref<Self>> {
                    let desk = Ref::new(Self { drawer: Ref::new(Drawer { things: Map::new() }) });
                    desk.read(Desk::put);
                    Ok(desk)
                }
            }

            #[methods]
            impl Desk {
                pub fn put(&self) {
                    self.drawer.update(|drawer| drawer.things.insert(&<$key>::default(), &$value));
                }

                pub fn get(&self) -> bool {
                    self.drawer.read(|drawer| drawer.things.get(&<$key>::default()).is_some())
                }

                pub async fn get_later(this: Ref<Self>) -> bool {
                    sleep(Duration::from_secs(3600)).await;
                    this.read(Desk::get)
                }
            }

            #[methods]
            impl Drawer {}
        }
    };
}

/// A record with these fields, within the same others.
macro_rules! vat_with {
    ($module:ident, [$($options:tt)*] { $($fields:tt)* }, { $($inner:tt)* }, { $($variants:tt)* } $(, $item:item)* $(; $($constant:tt)*)?) => {
        vat_of!(
            $module,
            u64 => Thing = Thing { inner: vec![(1, Inner::default())], ..Thing::default() },
            #[record($($options)*)] #[derive(Default)] pub struct Thing { inner: Inners, state: State, $($fields)* },
            type Inners = Vec<(u8, Inner)>;,
            #[record] #[derive(Default)] pub struct Inner { next: Option<Box<Inner>>, $($inner)* },
            #[record] #[derive(Default)] pub enum State { #[default] Open, $($variants)* }
            $(, $item)*
            $(; $($constant)*)?
        );
    };
}

vat_with!(first, [] { paid: u32 }, { size: u32 }, { Shut, Held { by: u64 } });
vat_with!(required, [] { paid: u32, tip: u64 }, { size: u32 }, { Shut, Held { by: u64 } });
vat_with!(nested, [] { paid: u32 }, { size: u32, colour: String }, { Shut, Held { by: u64 } });
vat_with!(in_variant, [] { paid: u32 }, { size: u32 }, { Shut, Held { by: u64, until: Time } });
vat_with!(no_shut, [] { paid: u32 }, { size: u32 }, { Held { by: u64 } });
vat_with!(no_held, [] { paid: u32 }, { size: u32 }, { Shut });
vat_with!(text, [] { paid: String }, { size: u32 }, { Shut, Held { by: u64 } });
vat_with!(signed, [] { paid: i32 }, { size: u32 }, { Shut, Held { by: u64 } });
vat_with!(no_from, [version = 2] { paid: u32 }, { size: u32 }, { Shut, Held { by: u64 } });
vat_with!(optional, [] { paid: u32, #[serde(default, rename = "tip")] tip: u64 }, { size: u32, colour: Option<String> }, { Shut, Held { by: u64 } });
vat_with!(wider, [] { paid: Option<i64> }, { size: u128 }, { Shut, Held { by: u64 } });
vat_with!(more_states, [] { paid: u32 }, { size: u32 }, { Shut, Held { by: u64 }, #[serde(rename = "Lost")] Lost });
vat_with!(unpaid, [] {}, { size: u32 }, { Shut, Held { by: u64 } }; const DROPPED: &[&str] = &["Drawer.maps.things.v1.paid"];);
vat_with!(first_again, [] { paid: u32 }, { size: u32 }, { Shut, Held { by: u64 } }; const DROPPED: &[&str] = &["Drawer.maps.things.v1.tip", "Drawer.maps.things.v1.inner[][1].colour"];);
vat_with!(paid_again, [] { paid: Option<String> }, { size: u32 }, { Shut, Held { by: u64 } });
vat_with!(
    versioned, [version = 2, from = first::Thing] { paid: String }, {}, {},
    impl From<first::Thing> for Thing { fn from(_: first::Thing) -> Self { Self::default() } }
);
vat_with!(
    insistent, [version = 2, from = first::Thing] { paid: String }, {}, {},
    impl From<first::Thing> for Thing { fn from(_: first::Thing) -> Self { Self::default() } };
    const DESPITE_OPEN_CALLS: &[&str] = &["Drawer.maps.things"];
);
vat_with!(forgetful, [version = 2] { paid: String }, {}, {});
vat_with!(sure, [version = 2] { paid: String }, {}, {}; const UNCHECKED: &[&str] = &["Drawer.maps.things.v1"];);
vat_with!(compact, [compact] { paid: u32 }, { size: u32 }, { Shut, Held { by: u64 } });
vat_with!(compact_longer, [compact] { paid: u32, #[serde(default)] tip: u32 }, { size: u32 }, { Shut, Held { by: u64 } });
vat_with!(compact_shifted, [compact] { #[serde(default)] tip: u32, paid: u32 }, { size: u32 }, { Shut, Held { by: u64 } });
vat_with!(compact_no_default, [compact] { paid: u32, tip: Option<u32> }, { size: u32 }, { Shut, Held { by: u64 } });
macro_rules! vat_packed {
    ($module:ident { $($fields:tt)* }) => {
        vat_of!($module, u64 => Thing = Thing::default(), #[record(packed)] #[derive(Default)] pub struct Thing { $($fields)* });
    };
}
vat_packed!(packed { paid: u32, tip: u32 });
vat_packed!(packed_wider { paid: u64, tip: u32 });
vat_packed!(packed_swapped { tip: u32, paid: u32 });
vat_packed!(packed_shorter { paid: u32 });
vat_packed!(packed_time { at: Time });
vat_packed!(packed_moment { at: Moment });
vat_of!(by_text, String => first::Thing = first::Thing::default());
vat_of!(by_signed, i64 => first::Thing = first::Thing::default());
vat_of!(listed, u64 => Vec<first::Thing> = vec![]);

fn desk(world: &World, program: impl Program) -> (Kernel, Remote<'_, first::Desk>) {
    let [kernel] = world.kernels();
    (kernel, world.deploy(kernel, "desk", program, ()))
}

type Run = fn(Delivery<'_>, &mut (dyn Host + '_)) -> End;

/// Deploys the first of `codes` and upgrades to each other. Gives the last refusal, or checks that all can be read.
fn refusal(codes: &[Run], with_open_call: bool) -> Option<String> {
    use first::DeskCalls as _;
    let world = World::new();
    let (kernel, desk) = desk(&world, codes[0]);
    let open = with_open_call.then(|| desk.get_later());
    world.run();
    let (last, others) = codes[1..].split_last().unwrap();
    others.iter().for_each(|code| world.upgrade(kernel, "desk", *code, ()).unwrap());
    let refusal = world.upgrade(kernel, "desk", *last, ()).err();
    assert_eq!(desk.get().wait(), Ok(true));
    desk.put().wait().unwrap();
    assert_eq!(open.map_or(Ok(true), |open| open.wait()), Ok(true));
    refusal.map(|error| error.to_string())
}

#[track_caller]
fn assert_refused(codes: &[Run], with_open_call: bool, why: &str) {
    let refusal = refusal(codes, with_open_call).unwrap_or_default();
    assert!(refusal.contains(why), "expected {why:?}, but: {refusal:?}");
}

const BREAK_RECORDS: [(Run, &str); 5] = [
    (required::run, "things.v1.tip` is a field that it requires"),
    (nested::run, ".colour` is a field that it requires"),
    (in_variant::run, "things.v1.state.Held.until` is a field that it requires"),
    (no_held::run, "things.v1.state.Held` is a variant that it does not have"),
    (no_from::run, "things.v1` is a version that it does not have"),
];

#[test]
fn what_would_leave_a_record_unreadable_is_refused_by_name() {
    let of_types: [(Run, &str); 6] = [
        (no_shut::run, "state.Shut` is a variant"),
        (text::run, "things.v1.paid` is u32, and would be read as String"),
        (signed::run, "things.v1.paid` is u32, and would be read as i32"),
        (by_text::run, "things` has keys of u64, and would be read as String"),
        (by_signed::run, "things` has keys of u64, and would be read as i64"),
        (listed::run, "things.v1` is a struct, and would be read as a list"),
    ];
    for (code, why) in BREAK_RECORDS.into_iter().chain(of_types) {
        assert_refused(&[first::run, code], false, why);
    }
}

#[test]
fn what_every_record_can_be_read_as_is_accepted() {
    for code in [optional::run, wider::run, more_states::run, unpaid::run, versioned::run] {
        assert_eq!(refusal(&[first::run, code], false), None);
    }
    assert_eq!(refusal(&[first::run, optional::run, first_again::run], true), None);
}

#[test]
fn a_record_may_become_compact_and_then_grow_only_at_its_end() {
    assert_eq!(refusal(&[first::run, compact::run, compact_longer::run], false), None);
    assert_eq!(refusal(&[compact::run, compact::run], true), None);
    for code in [compact_shifted::run, compact_no_default::run, first::run] {
        assert_refused(&[compact::run, code], false, "things.v1` is a compact struct of");
    }
    assert_refused(&[compact_longer::run, compact::run], false, "things.v1` is a compact struct of");
    for codes in [[first::run, compact::run], [compact::run, compact_longer::run]] {
        assert_refused(&codes, true, "calls are open");
    }
}

#[test]
fn nothing_in_a_packed_record_may_change() {
    assert_eq!(refusal(&[packed::run, packed::run], true), None);
    assert_refused(&[packed::run, packed_wider::run], false, "[paid]` is a packed u32");
    assert_refused(
        &[packed_time::run, packed_moment::run],
        false,
        "would be read as a packed u64 (a Moment)",
    );
    assert_refused(&[packed_moment::run, packed_time::run], false, "[at]` is a packed u64 (a Moment)");
    for code in [packed_swapped::run, packed_shorter::run] {
        assert_refused(&[packed::run, code], false, "things.v1` is a packed struct of `paid` `tip`");
    }
}

#[test]
fn what_an_earlier_code_stored_still_counts() {
    assert_refused(&[first::run, optional::run, required::run], false, "tip` is a field that it requires");
    assert_refused(&[first::run, unpaid::run, first::run], false, "paid` is a field that it requires");
    assert_refused(&[first::run, unpaid::run, paid_again::run], false, "paid` is u32");
    assert_refused(&[first::run, versioned::run, forgetful::run], false, "things.v1` is a version");
}

#[test]
fn a_version_that_its_author_knows_to_be_gone_is_forgotten() {
    use first::DeskCalls as _;
    let world = World::new();
    let (kernel, desk) = desk(&world, first::run);
    world.upgrade(kernel, "desk", versioned::run, ()).unwrap();
    desk.put().wait().unwrap();
    world.upgrade(kernel, "desk", sure::run, ()).unwrap();
    world.upgrade(kernel, "desk", forgetful::run, ()).unwrap();
    assert_eq!(desk.get().wait(), Ok(true));
}

const STRAND_CALLS: [(Run, &str); 2] = [
    (versioned::run, "things.v2` is a version that it does not have"),
    (unpaid::run, "things.v1.paid` is a field that it requires"),
];

#[test]
fn what_would_trap_an_open_call_is_refused_and_the_call_finishes() {
    let of_types: [(Run, &str); 2] =
        [(more_states::run, "state.Lost` is a variant"), (wider::run, "is u128, and would be read as u32")];
    for (code, why) in STRAND_CALLS.into_iter().chain(of_types) {
        assert_refused(&[first::run, code], true, why);
    }
}

#[test]
fn only_the_vats_own_calls_hold_back_its_upgrade_and_its_author_may_overrule_them() {
    use first::DeskCalls as _;
    let world = World::new();
    let (kernel, desk) = desk(&world, first::run);
    world.deploy::<first::Desk>(kernel, "other", first::run, ());
    let _open = desk.get_later();
    world.run();
    world.upgrade(kernel, "other", versioned::run, ()).unwrap();
    world.upgrade(kernel, "desk", insistent::run, ()).unwrap();
}

/// Runs `code`, and leaves the list of names that SDK 0.3 would have saved in place of the schema.
fn as_sdk_3(code: Run, names: &str, delivery: Delivery<'_>, host: &mut dyn Host) -> End {
    let end = code(delivery, host);
    if let (Delivery::Start { .. }, End::Return(root)) = (delivery, &end) {
        let map = MapId { owner: root.refs[0], number: 0x811c_9dc5 };
        let names = Value { body: names.as_bytes(), refs: &[] };
        host.map_set(map, Key { object: None, bytes: b"schema" }, None).unwrap();
        host.map_set(map, Key { object: None, bytes: b"" }, Some(names)).unwrap();
    }
    end
}

#[test]
fn the_names_that_an_older_sdk_saved_are_checked_too() {
    // That SDK did not look through the alias of `inner`.
    const NAMES: &str = "Desk.v1\tdrawer\nDrawer.maps\tthings\nDrawer.maps.things.v1\tinner\n\
        Drawer.maps.things.v1\tstate\nDrawer.maps.things.v1.state.v1.Held\tby\nDrawer.maps.things.v1\tpaid\n";
    let old: Run = |delivery, host| as_sdk_3(first::run, NAMES, delivery, host);
    for (code, why) in BREAK_RECORDS.into_iter().filter(|(_, why)| !why.contains("colour")) {
        assert_refused(&[old, code], false, why);
    }
    for (code, why) in STRAND_CALLS {
        assert_refused(&[old, code], true, why);
        assert_eq!(refusal(&[old, code], false), None);
    }
    assert_eq!(refusal(&[old, optional::run], true), None);
    assert_refused(&[old, first::run, text::run], false, "paid` is u32");
}

/// A root with a map of its own.
macro_rules! shelf {
    ($module:ident, $vouched:literal, $key:ty => $stored:ty = $value:expr) => {
        mod $module {
            use super::*;

            vat!(Shelf);

            #[object]
            pub struct Shelf {
                things: Map<$key, $stored>,
            }

            impl Vat for Shelf {
                const TYPES_UNCHANGED_SINCE_SDK_3: bool = $vouched;

                fn start(_: Args) -> Result<Ref<Self>> {
                    let shelf = Ref::new(Self { things: Map::new() });
                    shelf.update(|shelf| shelf.things.insert(&<$key>::default(), &$value));
                    Ok(shelf)
                }
            }

            #[methods]
            impl Shelf {}
        }
    };
}

shelf!(numbers, true, (u64, u64) => first::Thing = first::Thing::default());
shelf!(unvouched, false, (u64, u64) => first::Thing = first::Thing::default());
shelf!(words, true, (u64, u64) => text::Thing = text::Thing::default());
shelf!(shorter, true, u64 => first::Thing = first::Thing::default());

#[test]
fn with_no_schema_to_go_by_the_roots_own_entries_are_tried() {
    let world = World::new();
    let (kernel, _) = desk(&world, |delivery: Delivery<'_>, host: &mut dyn Host| {
        as_sdk_3(numbers::run, "", delivery, host)
    });
    let refusal = world.upgrade(kernel, "desk", words::run, ()).unwrap_err().to_string();
    assert!(refusal.contains("Thing` cannot be read") && refusal.contains("paid"), "{refusal}");
    let refusal = world.upgrade(kernel, "desk", shorter::run, ()).unwrap_err().to_string();
    assert!(refusal.contains("a stored key of the map `things`"), "{refusal}");
    world.upgrade(kernel, "desk", numbers::run, ()).unwrap();
}

/// Serde's other forms, around `Part`.
macro_rules! vat_around {
    ($module:ident, { $($part:tt)* }, { $($flat:tt)* }, { $($plain:tt)* }) => {
        vat_of!(
            $module,
            u64 => Whole = Whole { page: Page { rows: [Tagged::One(Part::default())].into() }, ..Whole::default() },
            #[record] #[derive(Default)] pub struct Whole {
                page: Page<Tagged>,
                by_name: BTreeMap<String, Plain>,
                #[serde(flatten)] flat: Flat,
            },
            #[record] pub struct Page<T> { rows: Vec<T> },
            impl<T> Default for Page<T> { fn default() -> Self { Self { rows: Vec::new() } } },
            #[record] #[serde(tag = "kind")] pub enum Tagged { One(Part) },
            #[record] #[derive(Default)] pub struct Part { $($part)* },
            #[record] #[derive(Default)] pub struct Flat { $($flat)* },
            #[derive(Serialize, Deserialize, PartialEq)] #[serde(crate = "vatkeep_sdk::serde")] pub struct Plain { $($plain)* }
        );
    };
}

vat_around!(around, { a: u64 }, { b: u64 }, { c: u64 });
vat_around!(in_generic, { a: u64, more: u64 }, { b: u64 }, { c: u64 });
vat_around!(in_flattened, { a: u64 }, { b: u64, more: u64 }, { c: u64 });
vat_around!(in_plain, { a: u64 }, { b: u64 }, { c: u64, more: u64 });
vat_around!(aliased, { #[serde(alias = "a")] z: u64 }, { b: u64, #[serde(rename = "more")] more: Option<u64> }, { c: u64 });
vat_around!(unaliased, { z: u64 }, { b: u64, more: Option<u64> }, { c: u64 });

#[test]
fn the_check_sees_through_generic_tagged_and_flattened_records() {
    assert_refused(&[around::run, in_generic::run], false, "page.rows[].One.more` is a field");
    assert_refused(&[around::run, in_flattened::run], false, "things.v1.more` is a field");
    assert_refused(&[around::run, in_plain::run], false, "by_name[value]` is Plain (8 bytes");
    assert_eq!(refusal(&[around::run, aliased::run], false), None);
    assert_refused(&[around::run, aliased::run], true, "One.a` is a field that it requires");
    assert_refused(&[around::run, aliased::run, unaliased::run], false, "One.z` is a field that it requires");
}

/// A record with these fields, which may be of the other items' types.
macro_rules! vat_beside {
    ($module:ident, { $($fields:tt)* } $(, $item:item)* $(; $($constant:tt)*)?) => {
        vat_with!($module, [] { $($fields)* }, {}, {} $(, $item)* $(; $($constant)*)?);
    };
}

vat_beside!(bare, {});
vat_beside!(limit, { limit: Option<u64> });
vat_beside!(knows_daily, { #[serde(alias = "daily")] limit: Option<u64> });
vat_beside!(daily, { #[serde(alias = "limit")] daily: Option<u64> });
vat_beside!(fee, { fee: u64 });
vat_beside!(default_fee, { #[serde(default)] fee: u64 });
vat_beside!(no_fee, {}; const DROPPED: &[&str] = &["Drawer.maps.things.v1.fee"];);
vat_beside!(wide_fee, { fee: u128 }; const DESPITE_OPEN_CALLS: &[&str] = &["Drawer.maps.things.v1.fee"];);
vat_beside!(still_wide_fee, { fee: u128 });
vat_with!(one_more_state, [] {}, {}, { #[serde(rename = "Lost")] Lost }; const DESPITE_OPEN_CALLS: &[&str] = &["Drawer.maps.things.v1.state"];);
vat_with!(same_states, [] {}, {}, { Lost });

#[test]
fn a_field_keeps_the_name_that_an_open_call_knows() {
    assert_refused(&[limit::run, daily::run], true, "limit` is a field that it would not find as `daily`");
    assert_eq!(refusal(&[limit::run, daily::run], false), None);
    assert_eq!(refusal(&[knows_daily::run, daily::run], true), None);
}

#[test]
fn a_call_counts_however_many_upgrades_ago_it_began() {
    let codes: [Run; 4] = [fee::run, default_fee::run, default_fee::run, no_fee::run];
    assert_refused(&codes, true, "fee` is a field that it requires");
    assert_eq!(refusal(&codes, false), None);
    assert_refused(&[limit::run, knows_daily::run, daily::run], true, "would not find as `daily`");
    // What its author has passed over once is not held against later code.
    assert_eq!(refusal(&[fee::run, wide_fee::run, still_wide_fee::run], true), None);
    assert_eq!(refusal(&[bare::run, one_more_state::run, same_states::run], true), None);
}

macro_rules! vat_with_enum {
    ($module:ident, [$($serde:tt)*] { $($variants:tt)* }) => {
        vat_beside!($module, { entry: Option<Entry> }, #[record] #[serde($($serde)*)] pub enum Entry { $($variants)* });
    };
}

vat_with_enum!(tagged, [tag = "type"] { Paid { sum: i64 } });
vat_with_enum!(tagged_wide, [tag = "type"] { Paid { sum: i128 } });
vat_with_enum!(payee, [untagged] { Short { bank: u8 }, Far { account: u8, code: u8 } });
vat_with_enum!(payee_before, [untagged] { Short { bank: u8 }, Near { account: u8 }, Far { account: u8, code: u8 } });
vat_with_enum!(payee_after, [untagged] { Short { bank: u8 }, Far { account: u16, code: u8 }, Near { account: u8 } });
vat_with_enum!(payee_looser, [untagged] { Short { bank: Option<u8> }, Far { account: u8, code: u8 } });
vat_beside!(nickname, { name: Name }, #[record] #[derive(Default)] pub struct Name(Option<String>);; const TYPES_UNCHANGED_SINCE_SDK_4: bool = true;);
vat_beside!(gated, { #[cfg(not(test))] limit: u64 });
vat_beside!(ungated, { #[cfg(test)] limit: u64 });
vat_with!(compact_note, [compact] { paid: u32, #[serde(default)] tip: Option<u32> }, { size: u32 }, { Shut, Held { by: u64 } });

#[test]
fn what_serde_could_not_read_is_refused() {
    assert_refused(&[tagged::run, tagged_wide::run], false, "Paid.sum` is i128, which serde cannot read");
    assert_refused(&[bare::run, nickname::run], false, "name` is a field that it requires");
    assert_refused(&[gated::run, ungated::run], false, "limit` is a field that it requires");
    assert_refused(
        &[compact::run, compact_note::run, compact_no_default::run],
        false,
        "is a compact struct of",
    );
}

vat_beside!(list, { paid: Vec<u8>, at: Time });
vat_beside!(set, { paid: BTreeSet<u8>, at: Time });
vat_beside!(moment, { paid: Vec<u8>, at: Moment });
vat_beside!(euros, { fee: Fee }, #[record] #[derive(Default)] pub struct Fee(u64););
vat_beside!(cents, { fee: Fee }, #[record(version = 2)] #[derive(Default)] pub struct Fee(u64););

#[test]
fn what_would_be_read_as_another_value_is_refused() {
    assert_refused(&[list::run, set::run], false, "paid` is a list, and would be read as a list (a set)");
    assert_eq!(refusal(&[set::run, list::run], false), None);
    assert_refused(&[list::run, moment::run], false, "at` is u64, and would be read as u64 (a Moment)");
    assert_refused(&[euros::run, cents::run], false, "fee` is u64, and would be read as u64 (version 2)");
    for code in [payee_before::run, payee_looser::run] {
        assert_refused(&[payee::run, code], false, "entry` is read by the order of its variants");
    }
    assert_eq!(refusal(&[payee::run, payee_after::run], false), None);
}

#[test]
fn types_that_an_older_sdk_did_not_save_need_their_authors_word() {
    let world = World::new();
    let (kernel, _) = desk(&world, |delivery: Delivery<'_>, host: &mut dyn Host| {
        as_sdk_3(numbers::run, "", delivery, host)
    });
    let refusal = world.upgrade(kernel, "desk", unvouched::run, ()).unwrap_err().to_string();
    assert!(refusal.contains("Vat::TYPES_UNCHANGED_SINCE_SDK_3"), "{refusal}");
}

#[test]
fn code_that_makes_no_check_cannot_follow_code_that_saved_a_schema() {
    let unchecking: Run = |delivery, host| match delivery {
        Delivery::Upgrade { .. } => End::Return(vatkeep_sdk::cbor::encode(&())),
        _ => first::run(delivery, host),
    };
    assert_refused(&[first::run, unchecking], false, "does not check that it can read");
}

#[test]
fn a_call_that_is_kept_for_a_retry_holds_back_an_upgrade_too() {
    use first::DeskCalls as _;
    let world = World::new();
    let trapping: Run = |delivery, host| match delivery {
        Delivery::Resume { .. } => End::Trap("for now".to_owned()),
        _ => limit::run(delivery, host),
    };
    let (kernel, desk) = desk(&world, trapping);
    let kept = desk.get_later();
    world.advance(Duration::from_secs(3601));
    kept.wait().unwrap_err();
    let refusal = world.upgrade(kernel, "desk", daily::run, ()).unwrap_err().to_string();
    assert!(refusal.contains("calls are open"), "{refusal}");
}

/// Runs `code`, and leaves its schema as SDK 0.4 would have saved it: with no meanings, defaults or variants'
/// names, no `Option` required, no field that is never read, and nothing under `deserialize_with`.
fn as_sdk_4(code: Run, delivery: Delivery<'_>, host: &mut dyn Host) -> End {
    let end = code(delivery, host);
    if let (Delivery::Start { .. }, End::Return(root)) = (delivery, &end) {
        let map = MapId { owner: root.refs[0], number: 0x811c_9dc5 };
        let key = Key { object: None, bytes: b"schema" };
        let saved = String::from_utf8(host.map_get(map, key).unwrap().unwrap().body.to_vec()).unwrap();
        let restate = |place: &str| {
            let mut texts: Vec<_> = place.split('\x1f').map(str::to_owned).collect();
            texts[3].truncate(6);
            // It listed nothing of what a function makes, in a key either.
            texts[2] = texts[2].replace("u16, whatever", "whatever");
            if &texts[3][1..2] != "0" {
                texts[3].replace_range(2..3, "0");
            }
            if texts[3].starts_with('4') {
                texts.truncate(4);
            }
            texts.join("\x1f") + "\x1e"
        };
        let is_listed =
            |place: &&str| !place.contains("made by a function") && !place.contains("is never read");
        let schema: String = saved.split_terminator('\x1e').filter(is_listed).map(restate).collect();
        host.map_set(map, key, Some(Value { body: schema.as_bytes(), refs: &[] })).unwrap();
    }
    end
}

#[test]
fn a_newtype_of_an_option_outlasts_the_upgrade_from_sdk_4() {
    let old: Run = |delivery, host| as_sdk_4(nickname::run, delivery, host);
    assert_eq!(refusal(&[old, nickname::run, nickname::run], true), None);
    let old: Run = |delivery, host| as_sdk_4(bare::run, delivery, host);
    assert_refused(&[old, nickname::run], false, "name` is a field that it requires");
}

/// `$cfg` stands for SDK 0.4, which described what only tests have, or for a module, which lacks it.
macro_rules! vat_with_probes {
    ($module:ident, [$($options:tt)*], $cfg:meta) => {
        vat_with!(
            $module,
            [$($options)*] { paid: u32, #[cfg(test)] #[cfg($cfg)] #[serde(default)] probes: Vec<u8> },
            {},
            { #[cfg(test)] #[cfg($cfg)] Probed };
            const TYPES_UNCHANGED_SINCE_SDK_4: bool = true;
        );
    };
}

vat_with_probes!(probed, [], all());
vat_with_probes!(unprobed, [], any());
vat_with_probes!(compact_probed, [compact], all());
vat_with_probes!(compact_unprobed, [compact], any());

#[test]
fn what_only_tests_have_is_not_missed_in_the_upgrade_from_sdk_4() {
    let old: Run = |delivery, host| as_sdk_4(probed::run, delivery, host);
    assert_eq!(refusal(&[old, unprobed::run, unprobed::run], true), None);
    assert_refused(&[probed::run, unprobed::run], false, "Probed` is a variant");
    let world = World::new();
    let old: Run = |delivery, host| as_sdk_4(compact_probed::run, delivery, host);
    world.upgrade(desk(&world, old).0, "desk", compact_unprobed::run, ()).unwrap();
}

vat_of!(texts, String => Text = Text::default(), #[record] #[derive(Default)] pub struct Text { text: String });
vat_of!(new_set, String => Text = Text::default(), #[record] #[derive(Default)] pub struct Text { text: String, paid: Option<BTreeSet<u8>> });
vat_beside!(vouched_set, { paid: BTreeSet<u8>, at: Time }; const TYPES_UNCHANGED_SINCE_SDK_4: bool = true;);

#[test]
fn what_sdk_4_did_not_save_of_a_type_needs_its_authors_word() {
    let old: Run = |delivery, host| as_sdk_4(list::run, delivery, host);
    assert_refused(&[old, set::run], false, "`Drawer.maps.things.v1.paid` (a set)");
    assert_refused(&[old, moment::run], false, "`Drawer.maps.things.v1.at` (a Moment)");
    let old: Run = |delivery, host| as_sdk_4(euros::run, delivery, host);
    assert_refused(&[old, cents::run], false, "`Drawer.maps.things.v1.fee` (version 2)");
    // The word is needed once, and passes over nothing that is known.
    let old: Run = |delivery, host| as_sdk_4(set::run, delivery, host);
    assert_eq!(refusal(&[old, vouched_set::run, set::run], true), None);
    assert_refused(&[list::run, vouched_set::run], false, "would be read as a list (a set)");
    let old: Run = |delivery, host| as_sdk_4(texts::run, delivery, host);
    assert_eq!(refusal(&[old, new_set::run], true), None);
}

// After the macros, which it uses.
mod misreads;
