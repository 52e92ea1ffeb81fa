//! Whether a throw would lose the work of a helper that an earlier crank began.
//!
//! A helper that the method simply awaits is a part of it, and is rolled back with it. One that runs beside other work, as
//! a join's member or on a strand of its own, only happens to end in the crank that throws.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use crate::js::Js;
use crate::waits::{STRAND, STRETCH};
use crate::{history, objects};

thread_local! {
    /// JavaScript's own promises, each with the stretch that made it. Every `async` function has one.
    static MADE: RefCell<Vec<(u32, Js)>> = const { RefCell::new(Vec::new()) };
    /// Each join's array of members.
    static JOINED: RefCell<Vec<Js>> = const { RefCell::new(Vec::new()) };
    /// The promises that this crank has fulfilled, each with the strand that did so.
    static ENDED: RefCell<Vec<(Js, u32)>> = const { RefCell::new(Vec::new()) };
    /// The strand that last rejected each promise that had no handler.
    static FAILED: RefCell<Vec<(Js, u32)>> = const { RefCell::new(Vec::new()) };
    /// The [`time`] of this crank's first change to anything but a field.
    static FIRST_CHANGE: Cell<usize> = const { Cell::new(usize::MAX) };
}

/// How many promises this crank has fulfilled.
pub fn time() -> usize {
    ENDED.with_borrow(Vec::len)
}

pub fn note_made(promise: Js) {
    MADE.with_borrow_mut(|all| all.push((STRETCH.get(), promise)));
}

pub fn note_joined(members: Js) {
    JOINED.with_borrow_mut(|all| all.push(members));
}

pub fn note_settled(promise: Js, is_fulfilled: bool) {
    if STRETCH.get() > 0 && history::is_live() {
        let list = if is_fulfilled { &ENDED } else { &FAILED };
        list.with_borrow_mut(|all| all.push((promise, STRAND.get().id)));
    }
}

pub fn note_change() {
    FIRST_CHANGE.set(FIRST_CHANGE.get().min(time()));
}

/// A replay has come to the end of a stretch.
pub fn forget() {
    FIRST_CHANGE.set(usize::MAX);
}

/// `own` is the method's promise, if it has one.
pub fn would_be_lost(own: Option<Js>) -> bool {
    let now = STRETCH.get();
    let earlier: BTreeSet<_> = MADE.take().into_iter().take_while(|it| it.0 < now).map(|it| it.1).collect();
    let joined: BTreeSet<_> = JOINED.take().into_iter().flat_map(Js::items).collect();
    let thrower = FAILED.take().into_iter().find(|it| Some(it.0) == own).map(|it| it.1);
    let ran_beside = |&(promise, strand): &(Js, u32)| {
        earlier.contains(&promise) && (joined.contains(&promise) || Some(strand) != thrower)
    };
    let has_changed_by = |time| FIRST_CHANGE.get() <= time || objects::may_have_changed_by(time);
    earlier.iter().any(|it| it.settled().is_none())
        || ENDED.take().iter().rposition(ran_beside).is_some_and(has_changed_by)
}
