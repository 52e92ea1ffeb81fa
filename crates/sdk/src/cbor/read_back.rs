//! Whatever is kept must read back equal. Serde's attributes allow types that lose or confuse what they write, and only
//! reading can tell. [`crate::Data`] says what is equal.

use std::any::type_name;

use super::*;
use crate::{
    crank,
    data::{Claim, Codec},
};

/// Tries a part of a value by itself, where that is cheaper than trying the whole.
#[inline(always)]
pub(crate) fn try_alone<T: Codec>(value: &T, claim: Claim, is_same: impl Fn(&T, &T) -> bool) -> bool {
    match claim {
        Claim::Arrives => arrives(value, is_same),
        Claim::ReadsBack => reads_back_quickly(value, is_same),
        Claim::Plain => false,
    }
}

/// Whether `written` is read the quick way, as the same value.
#[inline(never)]
fn is_quick_copy<T: Codec>(written: Value<'_>, is_same: &dyn Fn(&T) -> bool) -> bool {
    let mut rest = written.body;
    let copy = take_quickly(&mut rest, written.refs, 0);
    let is_copy = rest.is_empty() && copy.as_ref().is_some_and(is_same);
    crank::discard(copy);
    is_copy
}

#[inline(never)]
fn reads_back_quickly<T: Codec>(value: &T, is_same: impl Fn(&T, &T) -> bool) -> bool {
    with_encoded(Form::Exact, value, |written| is_quick_copy(written, &|copy| is_same(value, copy)))
}

/// Panics unless `written`, the exact form of a value, is read as the same.
#[inline(always)]
pub(crate) fn assert_reads_back<T: Codec>(written: Value<'_>, is_same: &dyn Fn(&T) -> bool) {
    if !is_quick_copy(written, is_same) {
        compare_carefully(written, is_same);
    }
}

#[cold]
#[inline(never)]
fn compare_carefully<T: Codec>(written: Value<'_>, is_same: &dyn Fn(&T) -> bool) {
    let name = type_name::<T>();
    let read = || take_carefully::<T>(&mut &*written.body, written.refs, 0);
    let copy = quietly(read)
        .or_else(|_| read())
        .unwrap_or_else(|error| unwritable(format_args!("this `{name}` could not be read back: {error}")));
    if !is_same(&copy) {
        misread(name);
    }
    crank::discard(copy);
}

/// Whether a vat that reads this in a message would find the same variants. A message may lose or change other things, as
/// its type chooses. Only a reader that asks what comes next can mistake a variant, and one that fails says so itself.
///
/// Outside a crank the sender is a client, whose message is just what it writes.
#[inline(never)]
fn arrives<T: Codec>(value: &T, is_same: impl Fn(&T, &T) -> bool) -> bool {
    !crank::is_running() || !is_copy_by_asking(value, |copy| !is_same(value, copy))
}

/// Whether the value's reader asks what comes next, and makes a copy that passes `test`.
fn is_copy_by_asking<T: Codec>(value: &T, test: impl FnOnce(&T) -> bool) -> bool {
    with_encoded(Form::Plain, value, |written| {
        let mut decoder = Decoder::new(written.body);
        let copy = quietly(|| decoder.read::<T>(written.refs)).ok();
        let passes = !decoder.into_skipped().is_empty() && copy.as_ref().is_some_and(test);
        crank::discard(copy);
        passes
    })
}

/// A value with a NaN in it equals nothing. Its copy stands for it if the two are written alike, and there was no variant to mistake.
#[cold]
#[inline(never)]
pub(crate) fn differ_only_by_nan<T: Codec + PartialEq>(value: &T, copy: &T) -> bool {
    let written = |value| encode_as::<T>(Form::Exact, value);
    value.ne(value) && copy.ne(copy) && written(value) == written(copy) && !is_copy_by_asking(value, |_| true)
}

pub(crate) fn assert_arrives<T: Codec>(value: &T, is_same: impl Fn(&T, &T) -> bool) {
    if !arrives(value, is_same) {
        misread(type_name::<T>());
    }
}

#[cold]
fn misread(name: &str) -> ! {
    unwritable(format_args!(
        "this `{name}` would be read as another value, as when an untagged enum has an earlier variant that fits, a \
         field that is skipped has another default, or a list is read in another order"
    ))
}
