//! Upgrades after which every record could be read, but some as another value.

use vatkeep_sdk::{KeyBuf, KeyPart, KeyReader, MapKey, serde::de};

use super::*;

vat_with!(settled, [] {}, {}, { Settled });
vat_with!(paid, [] {}, {}, { #[serde(alias = "Settled")] Paid }; const TYPES_UNCHANGED_SINCE_SDK_4: bool = true;);
vat_with!(paid_and_settled, [] {}, {}, { Paid, Settled }; const TYPES_UNCHANGED_SINCE_SDK_4: bool = true;);
vat_with!(paid_as_stated, [] {}, {}, { #[serde(rename = "Paid")] Paid, Settled });

#[test]
fn a_variants_name_is_not_given_to_another() {
    assert_refused(&[settled::run, paid::run, paid_and_settled::run], false, "`Settled` were one variant");
    assert_refused(&[settled::run, paid_and_settled::run], false, "Paid` is new or has moved");
    assert_eq!(refusal(&[settled::run, paid_as_stated::run, paid::run], false), None);
    let old: Run = |delivery, host| as_sdk_4(paid::run, delivery, host);
    assert_refused(&[old, paid_and_settled::run], false, "Settled` was an alias");
    assert_eq!(refusal(&[old, paid::run, paid::run], true), None);
}

macro_rules! vat_flattening {
    ($module:ident, [$($options:tt)*]) => {
        vat_beside!($module, { #[serde(flatten)] price: Price }, #[record($($options)*)] #[derive(Default)] pub struct Price { sum: u64 });
    };
}

vat_flattening!(flat_euros, []);
vat_flattening!(flat_cents, [version = 2]);
vat_beside!(extras, { extras: BTreeMap<String, Any> });
vat_beside!(flat_extras, { #[serde(flatten)] extras: BTreeMap<String, Any> });

#[test]
fn what_is_flattened_is_neither_migrated_nor_a_field() {
    assert_refused(&[flat_euros::run, flat_cents::run], false, "(version 2 of a flattened record)");
    assert_eq!(refusal(&[flat_cents::run, flat_cents::run], true), None);
    assert_refused(&[extras::run, flat_extras::run], false, "would be read as a map (flattened)");
}

vat_with!(one_untagged, [] {}, {}, { Nobody, #[serde(untagged)] Cents(u64) });
vat_with!(all_tagged, [] {}, {}, { Nobody, Cents(u64) });
vat_with!(two_untagged, [] {}, {}, { #[serde(untagged)] Nobody, #[serde(untagged)] Cents(u64) });
vat_with!(
    percent_first, [] {}, {}, { Nobody, #[serde(untagged)] Percent(f64), #[serde(untagged)] Cents(u64) };
    const TYPES_UNCHANGED_SINCE_SDK_4: bool = true;
);

#[test]
fn a_partly_untagged_enum_keeps_its_tags_and_its_order() {
    assert_refused(&[one_untagged::run, two_untagged::run], false, "would be read as null (untagged)");
    assert_refused(&[two_untagged::run, one_untagged::run], false, "Nobody` is null (untagged)");
    let old: Run = |delivery, host| as_sdk_4(one_untagged::run, delivery, host);
    assert_refused(&[old, percent_first::run], false, "state` is read by the order of its variants");
}

vat_with!(
    gated_variant, [] {}, {}, { #[cfg(not(any()))] #[serde(untagged)] Percent(f64), #[serde(untagged)] Cents(u64) };
    const TYPES_UNCHANGED_SINCE_SDK_4: bool = true;
);
vat_beside!(gated_field, { #[cfg(not(any()))] limit: u64 }; const TYPES_UNCHANGED_SINCE_SDK_4: bool = true;);

/// That SDK saved the same schema whether or not its module had them.
#[test]
fn what_is_under_cfg_may_have_been_missing_under_sdk_4() {
    let old: Run = |delivery, host| as_sdk_4(gated_variant::run, delivery, host);
    assert_refused(&[old, gated_variant::run], false, "state` is read by the order of its variants");
    let old: Run = |delivery, host| as_sdk_4(gated_field::run, delivery, host);
    assert_refused(&[old, gated_field::run], false, "limit` is a field that it requires");
    assert_eq!(refusal(&[gated_variant::run, gated_variant::run], true), None);
}

fn usual() -> Option<u64> {
    Some(500)
}

/// `overdraft` has these attributes, and `own` gives this value.
macro_rules! vat_defaulting {
    ($module:ident, [$($serde:tt)*] $field:ty = $own:expr $(, $item:item)*) => {
        vat_beside!($module, { #[serde($($serde)*)] overdraft: $field }, fn own() -> $field { $own } $(, $item)*);
    };
}

vat_defaulting!(always, [] Option<u64> = None);
vat_defaulting!(skipping, [skip_serializing_if = "Option::is_none"] Option<u64> = None);
vat_defaulting!(usually, [default = "usual"] Option<u64> = None);
vat_defaulting!(as_usual, [default = "own"] Option<u128> = Some(500));
vat_defaulting!(generous, [default = "own"] Option<u128> = Some(900));
vat_defaulting!(zero, [default] u64 = 0);
vat_defaulting!(drawn, [default = "random"] u64 = 0);
vat_defaulting!(terms, [default] Terms = Terms::default(), #[record] #[derive(Default)] pub struct Terms { days: u8 });
vat_defaulting!(
    more_terms, [default] Terms = Terms::default(),
    #[record] #[derive(Default)] pub struct Terms { days: u8, note: Option<String> }
);
vat_defaulting!(off, [default] Kind = Kind::On, #[record] #[derive(Default)] pub enum Kind { #[default] Off, On });
vat_defaulting!(on, [default] Kind = Kind::On, #[record] #[derive(Default)] pub enum Kind { Off, #[default] On });

const ANOTHER_DEFAULT: &str = "is a field that a record may lack, and would then have another default";

#[test]
fn a_field_that_a_record_may_lack_keeps_its_default() {
    assert_refused(&[skipping::run, usually::run], false, ANOTHER_DEFAULT);
    assert_refused(&[skipping::run, always::run, usually::run], false, ANOTHER_DEFAULT);
    let changes: [[Run; 2]; 5] = [
        [usually::run, always::run],
        [as_usual::run, generous::run],
        [zero::run, always::run],
        [zero::run, drawn::run],
        [off::run, on::run],
    ];
    for [old, new] in changes {
        assert_refused(&[bare::run, old, old, new], false, ANOTHER_DEFAULT);
        // Every record has it.
        assert_eq!(refusal(&[old, old, new], false), None);
    }
    for [old, new] in
        [[usually::run as Run, as_usual::run], [drawn::run, drawn::run], [terms::run, more_terms::run]]
    {
        assert_eq!(refusal(&[bare::run, old, new], false), None);
    }
    assert_refused(&[usually::run, skipping::run], true, "calls are open");
}

/// The default of `Number` is this, and `Terms` has that type.
macro_rules! vat_with_terms {
    ($module:ident, $default:literal, $terms:item) => {
        vat_beside!(
            $module,
            { terms: Option<Terms<Number>> },
            #[record] pub struct Number(u8);,
            impl Default for Number { fn default() -> Self { Self($default) } },
            #[record] #[derive(Default)] $terms
        );
    };
}

macro_rules! vats_with_terms {
    ($old:ident, $new:ident, $terms:item) => {
        vat_with_terms!($old, 1, $terms);
        vat_with_terms!($new, 2, $terms);
    };
}

fn never<T>(_: &T) -> bool {
    false
}

vats_with_terms!(
    of_struct,
    of_other_struct,
    #[serde(default)]
    pub struct Terms<T>
    where
        T: Default,
    {
        #[serde(skip_serializing_if = "never")]
        days: T,
    }
);
vats_with_terms!(
    in_tuple,
    in_other_tuple,
    pub struct Terms<T>(u8, #[serde(default, skip_serializing_if = "never")] T);
);

#[test]
fn so_does_one_of_a_generic_struct_or_a_tuple() {
    for [old, new] in [[of_struct::run as Run, of_other_struct::run], [in_tuple::run, in_other_tuple::run]] {
        assert_refused(&[old, old, new], false, ANOTHER_DEFAULT);
    }
}

#[test]
fn what_sdk_4_may_have_had_in_place_of_a_plain_type_needs_its_authors_word() {
    let old: Run = |delivery, host| as_sdk_4(moment::run, delivery, host);
    assert_refused(&[old, list::run], false, "`Drawer.maps.things.v1.at` (no Moment)");
    let old: Run = |delivery, host| as_sdk_4(usually::run, delivery, host);
    assert_refused(&[old, always::run], false, "`Drawer.maps.things.v1.overdraft` (this default)");
    let old: Run = |delivery, host| as_sdk_4(one_untagged::run, delivery, host);
    assert_refused(&[old, all_tagged::run], false, "`Drawer.maps.things.v1.state` (these tags)");
}

macro_rules! no_records {
    ($($item:item)+) => { $(#[derive(Serialize, Deserialize, PartialEq)] #[serde(crate = "vatkeep_sdk::serde")] $item)+ };
}

#[record]
#[derive(PartialEq)]
#[serde(untagged)]
pub enum Recorded {
    Euros(u64),
    Cents(u64),
}

no_records! {
    #[serde(untagged)]
    pub enum Sum { Euros(u64), Cents(u64) }

    pub enum Foreign<T> {
        Within(Box<Foreign<T>>),
        Flat(Flat),
        Beside(Beside),
        Inside(Inside),
        Deep { at: Duration, sums: BTreeMap<String, Vec<(i8, Option<T>)>> },
    }

    pub struct Flat { #[serde(flatten)] rest: BTreeMap<String, u64> }

    #[serde(tag = "kind", content = "sum")]
    pub enum Beside { Paid(u64) }

    #[serde(tag = "kind")]
    pub enum Inside { Paid { sum: u64 } }
}

vat_beside!(sum, { sum: Option<Sum> });
vat_beside!(deep_sum, { sum: Option<Foreign<Sum>> });
vat_beside!(sum_by_function, { #[serde(default, deserialize_with = "or_default")] sum: Option<Sum> });
vat_beside!(recorded_sum, { sum: Option<Foreign<Recorded>> });

#[test]
fn an_untagged_enum_that_is_no_record_cannot_be_stored() {
    for code in [sum::run as Run, deep_sum::run, sum_by_function::run, recorded_sum::run] {
        assert_refused(
            &[bare::run, code],
            false,
            "has an untagged enum that could be read as another variant",
        );
    }
}

no_records! {
    #[derive(Clone)]
    #[serde(from = "String", into = "String")]
    pub struct Address(String, String);
}

impl From<String> for Address {
    fn from(text: String) -> Self {
        let (user, host) = text.split_once('@').unwrap();
        Self(user.to_owned(), host.to_owned())
    }
}

impl From<Address> for String {
    fn from(Address(user, host): Address) -> Self {
        format!("{user}@{host}")
    }
}

vat_beside!(address, { address: Option<Address> }; const UNCHECKED: &[&str] = &["Drawer.maps.things.v1.address"];);

#[test]
fn an_unchecked_place_is_not_searched() {
    assert_eq!(refusal(&[address::run, address::run], false), None);
}

type Takings = Vec<(Ref<bare::Desk>, Sum)>;
vat_beside!(takings, { takings: Option<Takings> });

no_records! {
    #[serde(tag = "kind")]
    pub enum SumInside { Paid { sum: Sum } }

    #[serde(tag = "kind", content = "sum")]
    pub enum SumBeside { Paid(Sum) }

    pub struct FlatSums { #[serde(flatten)] rest: BTreeMap<String, Sum> }

    pub struct SumsByHost(BTreeMap<std::net::Ipv4Addr, Sum>);

    pub enum Simple { Desk(Ref), Spans(Vec<Duration>), Named { name: Option<String>, next: Box<Simple> }, Pair(u8, Any) }
}

/// It reads a sum only after a 2.
#[derive(Serialize, PartialEq)]
#[serde(crate = "vatkeep_sdk::serde")]
pub struct Counted(u8, Option<Sum>);

impl<'de> Deserialize<'de> for Counted {
    fn deserialize<D: de::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        struct Items;
        impl<'de> de::Visitor<'de> for Items {
            type Value = Counted;

            fn expecting(&self, _: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                Ok(())
            }

            fn visit_seq<A: de::SeqAccess<'de>>(self, mut items: A) -> Result<Counted, A::Error> {
                let count = items.next_element()?.unwrap_or(0);
                Ok(Counted(count, if count == 2 { items.next_element()? } else { None }))
            }
        }
        from.deserialize_tuple(2, Items)
    }
}

vat_beside!(sum_inside, { sum: Option<SumInside> });
vat_beside!(sum_beside, { sum: Option<SumBeside> });
vat_beside!(flat_sums, { sum: Option<FlatSums> });
vat_beside!(sums_by_host, { sum: Option<SumsByHost> });
vat_beside!(counted_sum, { sum: Option<Counted> });
vat_beside!(vouched_sum, { sum: Option<SumInside> }; const UNCHECKED: &[&str] = &["Drawer.maps.things.v1.sum"];);
vat_beside!(simple, { simple: Option<Simple>, code: Option<Code> });

#[test]
fn a_type_that_is_no_record_is_upgraded_only_if_all_of_it_is_seen_to_be_tagged() {
    let unseen: [Run; _] =
        [takings::run, sum_inside::run, sum_beside::run, flat_sums::run, sums_by_host::run, counted_sum::run];
    for code in unseen {
        assert_refused(&[bare::run, code, code], false, "may have an untagged enum");
    }
    assert_eq!(refusal(&[sum_inside::run, vouched_sum::run], false), None);
    assert_eq!(refusal(&[simple::run, simple::run], false), None);
}

vat_beside!(charges, { #[serde(flatten)] charges: BTreeMap<String, u64> }; const DROPPED: &[&str] = &["Drawer.maps.things.v1.tip"];);
vat_beside!(tip_and_charges, { tip: Option<u64>, #[serde(flatten)] charges: BTreeMap<String, u64> });

#[test]
fn no_field_comes_or_goes_beside_a_flattened_map() {
    assert_refused(&[charges::run, tip_and_charges::run], false, "tip` is new, and would take any entry");
    assert_refused(
        &[tip_and_charges::run, charges::run],
        false,
        "tip` is gone, and its data would be an entry",
    );
    assert_eq!(refusal(&[tip_and_charges::run, tip_and_charges::run], true), None);
}

macro_rules! vats_joining {
    ($old:ident, $new:ident, $pots:ty) => {
        vat_beside!($old, { pots: $pots }, #[record] #[derive(PartialEq, Eq, PartialOrd, Ord)] pub enum Pot { Savings, Deposit });
        vat_beside!($new, { pots: $pots }, #[record] #[derive(PartialEq, Eq, PartialOrd, Ord)] pub enum Pot { #[serde(alias = "Deposit")] Savings });
    };
}

vats_joining!(two_keys, one_key, BTreeMap<Pot, u64>);
vats_joining!(two_items, one_item, BTreeSet<(u8, Pot)>);
vats_joining!(two_values, one_value, BTreeMap<u64, Pot>);

#[test]
fn variants_that_tell_entries_apart_are_not_joined() {
    assert_refused(&[two_keys::run, one_key::run], false, "were two keys");
    assert_refused(&[two_items::run, one_item::run], false, "were two keys");
    assert_eq!(refusal(&[two_values::run, one_value::run], false), None);
}

macro_rules! vat_opening {
    ($module:ident, $overdraft:expr $(, $own:ident)? $(; $($constant:tt)*)?) => {
        vat_beside!(
            $module,
            { account: Option<Account> },
            #[record] #[serde(default)]
            pub struct Account { opened: Time, #[serde(skip_serializing_if = "Option::is_none" $(, $own)?)] overdraft: Option<u64> },
            impl Default for Account { fn default() -> Self { Self { opened: now(), overdraft: $overdraft } } }
            $(; $($constant)*)?
        );
    };
}

vat_opening!(opened_without, None);
vat_opening!(opened_with, Some(500));
vat_opening!(own_overdraft, None, default);
vat_opening!(excused_overdraft, None, default; const UNCHECKED: &[&str] = &["Drawer.maps.things.v1.account.overdraft"];);

#[test]
fn a_structs_default_that_uses_the_sdk_vouches_for_no_field() {
    assert_refused(&[opened_without::run, opened_with::run], false, "could not save its struct's default");
    assert_refused(&[own_overdraft::run, opened_with::run], false, "its struct's default cannot be saved");
}

#[test]
fn what_the_refusal_of_such_a_default_advises_is_accepted() {
    let advice = "a default of its own, and list the place in `Vat::UNCHECKED` for this one upgrade";
    for code in [opened_without::run as Run, own_overdraft::run] {
        assert_refused(&[opened_without::run, code], false, advice);
    }
    assert_eq!(refusal(&[opened_without::run, excused_overdraft::run, own_overdraft::run], false), None);
}

vat_beside!(unread_tax, { #[serde(skip_deserializing)] tax: f64 });
vat_beside!(whole_tax, { tax: Option<u32> });

#[test]
fn a_field_that_is_written_and_never_read_keeps_its_name() {
    assert_refused(&[unread_tax::run, whole_tax::run], false, "tax` is a field that is never read");
    assert_eq!(refusal(&[bare::run, unread_tax::run, unread_tax::run], true), None);
}

macro_rules! vat_carried {
    ($module:ident, $($serde:tt)*) => {
        vat_beside!(
            $module,
            { carrier: Option<Carrier> },
            #[record] pub enum Known { Post, #[serde($($serde)*)] Unknown },
            #[record] #[serde(untagged)] pub enum Carrier { Known(Known), Named(String) }
        );
    };
}

vat_carried!(known_carriers,);
vat_carried!(any_carrier, other);

#[test]
fn a_variant_does_not_come_to_take_every_other_name() {
    assert_refused(&[known_carriers::run, any_carrier::run], false, "(any other variant)");
}

fn or_default<'de, D: vatkeep_sdk::serde::Deserializer<'de>, T: Deserialize<'de> + Default>(
    from: D,
) -> Result<T, D::Error> {
    Ok(Option::deserialize(from)?.unwrap_or_default())
}

macro_rules! vat_priced {
    ($module:ident, $field:ident) => {
        vat_beside!(
            $module,
            { #[serde(deserialize_with = "or_default")] price: Price },
            #[record] #[derive(Default)] pub struct Price { $field: Option<u64> }
        );
    };
}

vat_priced!(priced_as_sum, sum);
vat_priced!(priced_in_cents, cents);

#[test]
fn the_type_that_a_function_reads_is_checked() {
    assert_refused(&[priced_as_sum::run, priced_in_cents::run], false, "lacks the field");
    assert_eq!(refusal(&[priced_as_sum::run, priced_as_sum::run], true), None);
}

vat_beside!(
    unlisted_parts,
    { offer: Option<Offer>, #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")] tax: Option<u64>, #[serde(flatten)] charges: BTreeMap<String, u64> },
    #[record] #[serde(untagged)] pub enum Offer {
        Priced { #[serde(deserialize_with = "or_default")] sum: u32, #[serde(skip_deserializing)] tax: f64 },
        Free(bool),
    };
    const TYPES_UNCHANGED_SINCE_SDK_4: bool = true;
);

#[test]
fn what_sdk_4_did_not_list_is_no_change_but_needs_its_authors_word() {
    let old: Run = |delivery, host| as_sdk_4(unlisted_parts::run, delivery, host);
    assert_eq!(refusal(&[old, unlisted_parts::run, unlisted_parts::run], false), None);
    let old: Run = |delivery, host| as_sdk_4(priced_as_sum::run, delivery, host);
    for why in ["price` (this type, with all that is in it)", "under `deserialize_with`", "then not refused"]
    {
        assert_refused(&[old, priced_in_cents::run], false, why);
    }
}

macro_rules! vat_crediting {
    ($module:ident, $cents:ty) => {
        vat_beside!(
            $module,
            { #[serde(deserialize_with = "or_default")] lines: Vec<Line> },
            #[record] #[serde(tag = "kind")] pub enum Line { Credit { cents: $cents } }
        );
    };
}

vat_crediting!(narrow_credit, u32);
vat_crediting!(wide_credit, u64);
vat_crediting!(widest_credit, u128);

#[test]
fn a_number_under_a_function_is_not_widened_past_what_serde_can_copy() {
    assert_refused(&[wide_credit::run, widest_credit::run], false, "is u64, and would be read as u128");
    assert_eq!(refusal(&[narrow_credit::run, wide_credit::run], false), None);
    // The function may read it as text.
    assert_eq!(refusal(&[widest_credit::run, widest_credit::run], true), None);
}

macro_rules! vat_charging {
    ($module:ident, $fee:literal) => {
        vat_beside!(
            $module,
            { #[serde(deserialize_with = "or_default")] price: Price },
            #[record] #[derive(Default, PartialEq)] pub struct Price { #[serde(default = "fee")] fee: u32 },
            fn fee() -> u32 { $fee };
            const TYPES_UNCHANGED_SINCE_SDK_4: bool = true;
        );
    };
}

vat_charging!(low_fee, 10);
vat_charging!(high_fee, 90);

#[derive(Serialize, Deserialize, PartialEq)]
#[serde(crate = "vatkeep_sdk::serde")]
#[derive(Default)]
pub struct Unlisted {
    prices: Vec<low_fee::Price>,
}

vat_beside!(unlisted_prices, { list: Unlisted });

macro_rules! vat_listing {
    ($module:ident, $price:ty $(; $($constant:tt)*)?) => {
        vat_beside!($module, { list: List }, #[record] #[derive(Default)] pub struct List { prices: Vec<$price> } $(; $($constant)*)?);
    };
}

vat_listing!(low_prices, low_fee::Price; const UNCHECKED: &[&str] = &["Drawer.maps.things.v1.list"];);
vat_listing!(high_prices, high_fee::Price);

#[test]
fn a_record_may_lack_any_field_that_an_earlier_schema_could_not_list() {
    let old: Run = |delivery, host| as_sdk_4(low_fee::run, delivery, host);
    assert_refused(&[old, low_fee::run, high_fee::run], false, ANOTHER_DEFAULT);
    assert_refused(&[unlisted_prices::run, low_prices::run, high_prices::run], false, ANOTHER_DEFAULT);
    assert_eq!(refusal(&[old, low_fee::run, low_fee::run], true), None);
    assert_eq!(refusal(&[low_fee::run, low_fee::run, high_fee::run], false), None);
}

vat_beside!(flat_charges, { #[serde(flatten)] charges: BTreeMap<String, u64> });
vat_beside!(
    tax_and_flat_charges,
    { #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")] tax: Option<u64>, #[serde(flatten)] charges: BTreeMap<String, u64> }
);

#[test]
fn an_unread_field_beside_a_flattened_map_is_refused_or_needs_its_authors_word() {
    assert_refused(&[flat_charges::run, tax_and_flat_charges::run], false, "tax` is new");
    let old: Run = |delivery, host| as_sdk_4(flat_charges::run, delivery, host);
    assert_refused(&[old, tax_and_flat_charges::run], false, "tax` (this field that is never read)");
}

macro_rules! vat_keyed {
    ($module:ident, $made:ty $(; $($constant:tt)*)?) => {
        vat_of!(
            $module,
            Shelf => u8 = 1,
            #[record] #[derive(Default)] pub struct Shelf { #[serde(deserialize_with = "or_default")] row: $made, side: bool },
            impl KeyPart for Shelf { fn write(&self, key: &mut KeyBuf<'_>) { self.row.write(key) } },
            impl MapKey for Shelf { fn read(key: &mut KeyReader<'_>) -> Self { Self { row: MapKey::read(key), side: false } } }
            $(; $($constant)*)?
        );
    };
}

vat_keyed!(short_rows, u16);
vat_keyed!(short_rows_as_before, u16; const TYPES_UNCHANGED_SINCE_SDK_4: bool = true;);
vat_keyed!(named_rows, String);

#[test]
fn a_key_that_a_function_reads_outlasts_the_upgrade_from_sdk_4() {
    let old: Run = |delivery, host| as_sdk_4(short_rows::run, delivery, host);
    assert_eq!(refusal(&[old, short_rows_as_before::run, short_rows::run], true), None);
    assert_refused(&[old, short_rows::run], false, "`Drawer.maps.things` (");
    assert_refused(&[short_rows::run, named_rows::run], false, "has keys of");
}

vat_defaulting!(unwritten, [skip_serializing] Option<u64> = None);
vat_beside!(
    unwritten_as_stated, { #[serde(skip_serializing)] overdraft: Option<u64> };
    const DROPPED: &[&str] = &["Drawer.maps.things.v1.overdraft"];
);

#[test]
fn a_field_that_is_no_longer_written_counts_as_dropped() {
    assert_refused(&[always::run, unwritten::run], false, "no longer writes the field");
    assert_eq!(refusal(&[always::run, unwritten_as_stated::run, unwritten::run], false), None);
}
