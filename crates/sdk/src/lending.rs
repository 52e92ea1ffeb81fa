//! Which objects have their state lent out to code.
//!
//! An object is lent for writing to one borrower at a time. Loans nest, so each lives in the frame that made it and
//! points to the one outside it.

use std::{cell::Cell, iter, ptr};

use vatkeep_abi::Handle;

pub(crate) struct Loan {
    object: Handle,
    writing: Cell<bool>,
    outer: *const Loan,
}

thread_local! {
    static INNERMOST: Cell<*const Loan> = const { Cell::new(ptr::null()) };
}

impl Loan {
    /// Returns whether the object is still to be written.
    #[inline(always)]
    pub fn end(&self) -> bool {
        INNERMOST.set(self.outer);
        self.writing.get()
    }
}

impl Drop for Loan {
    #[inline(always)]
    fn drop(&mut self) {
        self.end();
    }
}

#[inline(always)]
fn for_each_loan_of(object: Handle, visit: impl FnMut(&Loan)) {
    // SAFETY: each is in a frame of `lend` further up this thread's stack, and unlinks itself as that ends.
    let follow = |loan: *const Loan| unsafe { loan.as_ref() };
    iter::successors(follow(INNERMOST.get()), |loan| follow(loan.outer))
        .filter(|loan| loan.object == object)
        .for_each(visit);
}

#[inline(never)]
fn assert_free(object: Handle, writing: bool) {
    for_each_loan_of(object, |loan| {
        let clash = writing || loan.writing.get();
        assert!(!clash, "this object is already in use further up the stack; use `self` instead");
    });
}

#[inline(always)]
pub(crate) fn lend<R>(object: Handle, writing: bool, borrower: impl FnOnce(&Loan) -> R) -> R {
    let outer = INNERMOST.get();
    if !outer.is_null() {
        assert_free(object, writing);
    }
    let loan = Loan { object, writing: Cell::new(writing), outer };
    INNERMOST.set(&raw const loan);
    borrower(&loan)
}

/// An object may revoke itself in one of its methods.
pub(crate) fn cancel_writes(object: Handle) {
    for_each_loan_of(object, |loan| loan.writing.set(false));
}

#[cfg(test)]
mod tests {
    use std::panic::catch_unwind;

    use super::*;

    #[test]
    fn only_readers_share_an_object_and_a_panic_ends_every_loan() {
        for (outer, inner) in [(true, true), (true, false), (false, true), (false, false)] {
            let nested =
                || lend(Handle(1), outer, |_| lend(Handle(2), true, |_| lend(Handle(1), inner, |_| ())));
            assert_eq!(catch_unwind(nested).is_err(), outer || inner);
            assert!(INNERMOST.get().is_null());
        }
    }

    #[test]
    fn a_revoked_object_is_not_written_and_its_neighbours_are() {
        lend(Handle(1), true, |revoked| {
            lend(Handle(2), true, |other| {
                cancel_writes(Handle(1));
                assert!(other.end());
            });
            assert!(!revoked.end());
        });
    }
}
