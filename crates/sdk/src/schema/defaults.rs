//! A record that lacks a field holds that field's default, so the default is part of what is stored. A schema saves its value.

use std::marker::PhantomData;

use vatkeep_abi::NULL_BODY;

use super::{
    compare::{Complaint, Index},
    places::{NO_RECORD, Place},
    sdk4,
};
use crate::{
    cbor::{self, AnySlot, Slot},
    data::Codec,
    history,
};

/// Gives what a schema is to save of a default. That is `earlier` itself, if this code reads it as its own default.
pub type Filler = fn(earlier: &[u8]) -> Vec<u8>;

/// That of an `Option` which states none.
pub(super) const NONE: Filler = |_| NULL_BODY.to_vec();

/// For a default whose value cannot be saved. No value begins so.
pub fn by_name(function: &str) -> Vec<u8> {
    [&[0xff], function.as_bytes()].concat()
}

/// A field's type. Its default is saved by value if that is data; method lookup chooses.
pub struct Filled<T>(pub PhantomData<T>);

pub trait Fill<T> {
    fn fill(&self, function: &str, _default: fn() -> T, _earlier: &[u8]) -> Vec<u8> {
        by_name(function)
    }
}

impl<T> Fill<T> for Filled<T> {}

impl<T: Codec> Fill<T> for &Filled<T> {
    #[inline(never)]
    fn fill(&self, function: &str, default: fn() -> T, earlier: &[u8]) -> Vec<u8> {
        // One such as `now` has no one value.
        let Some(default) = history::without_steps(default) else { return by_name(function) };
        let (own, mut read) = (cbor::encode_leniently(&&default).body, Slot::<T>::EMPTY);
        let is_earlier = cbor::take_carefully(&mut read, &mut &*earlier, &[], 0, cbor::Writer::ThisVat)
            .is_ok()
            && cbor::encode_leniently(&read.value()).body == own;
        read.clear();
        if is_earlier { earlier.to_vec() } else { own }
    }
}

/// Said of a field whose old default is unknown, so that no new code can be shown to keep it.
pub(super) const UNSAVED: &str =
    "is a field that a record may lack, and the old code could not save its struct's default";

/// Each field whose default is, or may be, another in `new` than in `old`.
pub(super) fn changed(old: &Index<'_>, new: &Index<'_>) -> Vec<Complaint> {
    let complain = |place: &Place| {
        let before = old.get(&place.path).filter(|old| !old.default.is_empty())?;
        let what = match place.filler.filter(|_| place.kind != "Any")?(&before.default) {
            _ if before.default == by_name("?") => UNSAVED,
            default if default == by_name("?") => {
                "is a field that a record may lack, and its struct's default cannot be saved; give it one of its own"
            }
            default if default == before.default => return None,
            _ => "is a field that a record may lack, and would then have another default",
        };
        Some((place.path.clone(), what.to_owned()))
    };
    new.places().filter_map(complain).collect()
}

/// Marks each field of `new` that a record of earlier code may lack. `old` is empty if that saved no schema.
pub(super) fn inherit(old: &[Place], new: &mut [Place]) {
    let index = Index::of(old, |_| true);
    // Records may have what is around it, though the old schema could not list that.
    let was_unlisted = |place: &Place| {
        let mut ends = place.path.bytes().enumerate().rev().filter(|(_, byte)| matches!(byte, b'.' | b'['));
        let around = ends.find_map(|(end, _)| index.get(&place.path[..end]));
        around.is_some_and(|whole| whole.kind.ends_with(NO_RECORD) || sdk4::left_out(whole, place))
    };
    for place in new {
        place.may_be_missing |= match index.get(&place.path) {
            Some(before) => before.may_be_missing,
            None => {
                old.is_empty()
                    || index.get(place.parent()).is_some()
                    || !place.is_required && was_unlisted(place)
            }
        };
    }
}
