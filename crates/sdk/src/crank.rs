//! The running crank, which every other module reaches without being handed it.
//!
//! A [`Crank`] lives on the stack of [`enter`], and is reachable only until that returns or unwinds. Nothing else
//! in the SDK outlives a crank, so a vat behaves the same natively as in a sandbox that resets its memory.

use std::{
    cell::{Cell, RefCell},
    fmt, ptr,
};

use vatkeep_abi::{Fault, Handle, Host, Level};

use crate::{
    cbor::merge::Moves,
    history::{self, History},
    vat::Class,
};

pub(crate) struct Crank<'a> {
    host: RefCell<&'a mut dyn Host>,
    pub classes: &'static [Class],
    /// The vat has been upgraded since this call began, so records may have fields that it must keep without knowing.
    pub old_code: bool,
    /// Whether effects go through `history`: in an `async` method, but not inside one of its steps.
    pub recording: Cell<bool>,
    pub history: RefCell<History>,
    /// Objects whose state has been lent out, and whether for writing.
    pub lent: RefCell<Vec<(Handle, bool)>>,
    /// Unlike the history, it outlasts a tail call.
    pub moves: RefCell<Moves>,
}

thread_local! {
    static CURRENT: Cell<*const Crank<'static>> = const { Cell::new(ptr::null()) };
    /// A message's arguments are being read.
    static READING_MESSAGE: Cell<bool> = const { Cell::new(false) };
}

pub(crate) fn enter<R>(
    host: &mut dyn Host,
    classes: &'static [Class],
    old_code: bool,
    body: impl FnOnce() -> R,
) -> R {
    struct Restore(*const Crank<'static>);
    impl Drop for Restore {
        fn drop(&mut self) {
            CURRENT.set(self.0);
        }
    }
    let crank = Crank {
        host: RefCell::new(host),
        classes,
        old_code,
        recording: Cell::new(false),
        history: RefCell::default(),
        lent: RefCell::default(),
        moves: RefCell::default(),
    };
    let restore = Restore(CURRENT.replace(ptr::from_ref(&crank).cast()));
    let end = body();
    drop(restore);
    if cfg!(target_arch = "wasm32") {
        // The sandbox is about to reset the heap.
        std::mem::forget(crank);
    }
    end
}

#[inline]
pub(crate) fn with<R>(act: impl FnOnce(&Crank<'_>) -> R) -> R {
    let crank = CURRENT.get();
    assert!(!crank.is_null(), "the Vatkeep SDK works only inside a vat; in tests, use vatkeep-testkit");
    // SAFETY: `enter` is further up this thread's stack, so its crank is alive, and `act` cannot keep the borrow.
    act(unsafe { &*crank })
}

/// Awaiting an object would trap, perhaps half-way through a call, so a caller that passes one for a promise is
/// refused at once.
pub(crate) fn may_be_promise(handle: Handle) -> bool {
    !READING_MESSAGE.get() || host(|host| host.is_promise(handle))
}

#[inline(always)]
pub(crate) fn reading<R>(message: bool, read: impl FnOnce() -> R) -> R {
    struct Done;
    impl Drop for Done {
        fn drop(&mut self) {
            READING_MESSAGE.set(false);
        }
    }
    READING_MESSAGE.set(message);
    let _done = Done;
    read()
}

/// Uses the host, and traps if it was misused.
#[inline]
pub(crate) fn host<R>(act: impl FnOnce(&mut dyn Host) -> Result<R, Fault>) -> R {
    with(|crank| act(&mut **crank.host.borrow_mut())).unwrap_or_else(|fault| trap(fault))
}

#[cold]
fn trap(fault: Fault) -> ! {
    panic!("{fault}")
}

pub fn log(level: Level, line: fmt::Arguments<'_>) {
    if !history::is_replaying() {
        let line = line.to_string();
        with(|crank| crank.host.borrow_mut().log(level, &line));
    }
}
