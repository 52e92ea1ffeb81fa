//! Notices a hash table in the part of an `async` call that is replayed, where its order would change.
//!
//! The macros see only a method's own text, and the trail cannot see what a closure captures. But the standard
//! library keys each new table of a thread with the next number, so a gap in the numbers shows that one was made.

use std::{hash::RandomState, mem};

pub(crate) struct Tables {
    latest: u64,
    were_made: bool,
}

#[inline(never)]
fn take_number() -> u64 {
    if size_of::<RandomState>() != size_of::<[u64; 2]>() {
        return 0;
    }
    // SAFETY: it is a key of 128 bits, of which one half counts.
    let [a, b] = unsafe { mem::transmute_copy::<RandomState, [u64; 2]>(&RandomState::new()) };
    a.wrapping_add(b)
}

/// The library does not promise to count. With one that does not, only the trail notices a table.
#[cold]
fn are_counted() -> bool {
    take_number().wrapping_add(1) == take_number()
}

impl Tables {
    pub const NONE: Self = Self { latest: 0, were_made: false };

    /// Code that will be replayed runs from here.
    pub fn watch(&mut self) {
        self.latest = take_number();
    }

    /// It has run up to here.
    pub fn look(&mut self) {
        let before = mem::replace(&mut self.latest, take_number());
        self.were_made |= self.latest != before.wrapping_add(1);
    }

    pub fn assert_none(&mut self) {
        self.look();
        assert!(
            !(self.were_made && are_counted()),
            "this call made a `HashMap` or a `HashSet`, whose order would change on replay; use `BTreeMap` or `BTreeSet`"
        );
    }
}
