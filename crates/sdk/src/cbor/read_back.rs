//! Whatever is kept must read back equal. Serde's attributes allow types that lose or confuse what they write, and only
//! reading can tell. [`crate::Data`] says what is equal.

use super::{
    slot::{AnyCopy, CopyOf},
    *,
};
use crate::{
    Data, crank,
    data::{Claim, Codec},
    history,
};

/// Tries a part of a value by itself, where that is cheaper than trying the whole.
#[inline(always)]
pub(crate) fn try_alone<T: Codec>(value: &T, claim: Claim, is_same: impl Fn(&T, &T) -> bool) -> bool {
    #[inline(never)]
    fn reads_back<T: Codec>(value: &T, is_same: impl Fn(&T) -> bool) -> bool {
        with_encoded(Form::Exact, &value, |written| is_quick_copy(written, &mut CopyOf::new(&is_same)))
    }
    let is_same = |copy: &T| is_same(value, copy);
    match claim {
        Claim::Arrives => arrives(&value, &mut CopyOf::new(&is_same)),
        Claim::ReadsBack => reads_back(value, is_same),
        Claim::Plain => false,
    }
}

/// Whether `written` is read the quick way, as the same value.
#[inline(always)]
fn is_quick_copy(written: Value<'_>, copy: &mut (impl AnyCopy + ?Sized)) -> bool {
    let mut rest = written.body;
    let is_copy = copy.slot().0.quickly(&mut rest, written.refs, 0) && rest.is_empty() && copy.is_same();
    crank::discard(copy.slot().0);
    is_copy
}

/// Panics unless `written`, the exact form of a value, is read as the same.
#[inline(always)]
pub(crate) fn assert_reads_back<T: Codec>(written: Value<'_>, is_same: impl Fn(&T) -> bool) {
    compare(written, &mut CopyOf::new(&is_same));
}

#[inline(never)]
pub(crate) fn assert_is_copy<T: Data>(written: Value<'_>, value: &T) {
    assert_reads_back(written, |copy| value.is_same(copy));
}

#[inline(never)]
fn compare(written: Value<'_>, copy: &mut dyn AnyCopy) {
    if is_quick_copy(written, copy) {
        return;
    }
    let (slot, name) = copy.slot();
    let mut read = || take_carefully(slot, &mut &*written.body, written.refs, 0, Writer::ThisVat);
    quietly(&mut read)
        .or_else(|_| read())
        .unwrap_or_else(|error| unwritable(format_args!("this `{name}` could not be read back: {error}")));
    if !copy.is_same() {
        misread(name);
    }
    crank::discard(copy.slot().0);
}

/// Whether a vat that reads this in a message would find the same variants. A message may lose or change other things, as
/// its type chooses. Only a reader that asks what comes next can mistake a variant, and one that fails says so itself.
///
/// Outside a crank the sender is a client, whose message is just what it writes. A replay sends nothing.
#[inline(never)]
fn arrives(value: &dyn AnyValue, copy: &mut dyn AnyCopy) -> bool {
    struct Restore(bool);
    impl Drop for Restore {
        fn drop(&mut self) {
            FIELDS_MAY_DIFFER.set(self.0);
        }
    }
    let _restore = Restore(FIELDS_MAY_DIFFER.replace(true));
    !crank::is_running() || history::is_replaying() || is_same_by_asking(value, copy) != Some(false)
}

thread_local! {
    /// A message is being compared, and no part of it has yet been found to be misread.
    static FIELDS_MAY_DIFFER: Cell<bool> = const { Cell::new(false) };
}

/// Whether a field may differ from its copy: in a message, if no variant of it is misread.
#[cold]
pub(crate) fn may_differ(arrives: &dyn Fn() -> bool) -> bool {
    FIELDS_MAY_DIFFER.set(FIELDS_MAY_DIFFER.get() && arrives());
    FIELDS_MAY_DIFFER.get()
}

/// `None` unless the value's reader asks what comes next, and makes a copy.
#[inline(never)]
fn is_same_by_asking(value: &dyn AnyValue, copy: &mut dyn AnyCopy) -> Option<bool> {
    with_encoded(Form::Plain, value, |written| {
        let mut decoder = Decoder::new(written.body);
        quietly(|| decoder.read(copy.slot().0, written.refs)).ok()?;
        let is_same = decoder.has_asked.then(|| copy.is_same());
        crank::discard(copy.slot().0);
        is_same
    })
}

/// A value with a NaN in it equals nothing. Its copy stands for it if the two are written alike, and there was no variant to mistake.
#[inline(always)]
pub(crate) fn differ_only_by_nan<T: Codec + PartialEq>(value: &T, copy: &T) -> bool {
    #[cold]
    #[inline(never)]
    fn are_alike(value: &dyn AnyValue, copy: &dyn AnyValue, other: &mut dyn AnyCopy) -> bool {
        encode_any(Form::Exact, value) == encode_any(Form::Exact, copy)
            && is_same_by_asking(value, other).is_none()
    }
    value.ne(value) && copy.ne(copy) && are_alike(&value, &copy, &mut CopyOf::<T>::new(&|_| true))
}

#[inline(never)]
pub(crate) fn assert_arrives<T: Codec>(value: &T, is_same: impl Fn(&T, &T) -> bool) {
    if !arrives(&value, &mut CopyOf::new(&|copy| is_same(value, copy))) {
        misread(std::any::type_name::<T>());
    }
}

#[cold]
fn misread(name: &str) -> ! {
    unwritable(format_args!(
        "this `{name}` would be read as another value, as when an untagged enum has an earlier variant that fits, a \
         field that is skipped has another default, or a list is read in another order"
    ))
}
