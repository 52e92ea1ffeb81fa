//! Whatever is kept must read back equal. Serde's attributes allow types that lose or confuse what they write, and only
//! reading can tell. Two values are equal if they are written alike, but for the order of maps and hash tables, and have the
//! same variants of untagged enums.

use std::{any::type_name, hash::Hash, mem::discriminant};

use super::*;
use crate::{Data, crank, trail::Trail};

thread_local! {
    /// While a value is being described, the sum of the digests of its untagged variants.
    static VARIANTS: Cell<Option<u64>> = const { Cell::new(None) };
}

/// `#[record]` has an untagged enum call this as it is written, since nothing that it writes tells its variant.
pub fn note_variant<T>(value: &T) {
    if let Some(sum) = VARIANTS.get() {
        let mut trail = Trail::EMPTY;
        discriminant(value).hash(trail.bytes(type_name::<T>().as_bytes()));
        VARIANTS.set(Some(sum.wrapping_add(trail.digest().into())));
    }
}

/// `#[record]` skips a field that is never read if this is so.
pub fn is_comparing() -> bool {
    VARIANTS.get().is_some()
}

fn describe(value: &impl Serialize) -> (ValueBuf, Option<u64>) {
    VARIANTS.set(Some(0));
    (encode_as(Form::Named, value), VARIANTS.take())
}

pub(crate) fn are_equal(value: &impl Serialize, copy: &impl Serialize) -> bool {
    let ((ours, our_variants), (theirs, their_variants)) = (describe(value), describe(copy));
    // A hash table's copy has another order.
    let is_reordered =
        || merge::digest_in_any_order(ours.as_value()) == merge::digest_in_any_order(theirs.as_value());
    our_variants == their_variants && (ours == theirs || is_reordered())
}

/// The copy of `written`, if that is read the quick way and is written alike.
#[inline(never)]
fn quick_copy<T: Data>(written: Value<'_>) -> Option<T> {
    // The quick way shows no list to a type that takes any value, so it cannot take one compact struct for another.
    let is_written_alike = |copy: &T| {
        VARIANTS.set(Some(0));
        with_encoded(Form::Exact, copy, |again| again == written) & (VARIANTS.take() == Some(0))
    };
    let mut rest = written.body;
    match take_quickly(&mut rest, written.refs, 0) {
        Some(copy) if rest.is_empty() && is_written_alike(&copy) => Some(copy),
        other => {
            crank::discard(other);
            None
        }
    }
}

#[inline(never)]
pub(crate) fn reads_back_quickly<T: Data>(value: &T) -> bool {
    with_encoded(Form::Exact, value, |written| quick_copy::<T>(written).map(crank::discard).is_some())
}

/// Panics unless `written`, the exact form of `value`, is read as an equal `T`. Returns the copy.
#[inline(always)]
pub(crate) fn read_back<T: Data>(value: &impl Serialize, written: Value<'_>) -> T {
    quick_copy(written).unwrap_or_else(|| compare(value, written))
}

#[cold]
#[inline(never)]
fn compare<T: Data>(value: &impl Serialize, written: Value<'_>) -> T {
    let name = type_name::<T>();
    let read = || take_carefully::<T>(&mut &*written.body, written.refs, 0);
    let copy = quietly(read)
        .or_else(|_| read())
        .unwrap_or_else(|error| unwritable(format_args!("this `{name}` could not be read back: {error}")));
    if !are_equal(value, &copy) {
        unwritable(format_args!(
            "this `{name}` would be read back as another value, as when an untagged enum has an earlier variant that \
             fits, a field that is skipped has another default, or a list is read in another order"
        ));
    }
    copy
}
