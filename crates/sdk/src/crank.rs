//! The running crank, which every other module reaches without being handed it.
//!
//! Nothing in the SDK outlives a crank, so a vat behaves the same natively as in a sandbox that resets its memory.

use std::{
    cell::{Cell, RefCell},
    fmt, mem,
    ptr::NonNull,
};

use vatkeep_abi::{Fault, Handle, Host, Level};
use vatkeep_guest::{AnyHost, seal};

use crate::{
    cbor::{AnySlot, merge::Moves},
    history::{self, History},
    map::SharedRows,
    vat::Class,
};

pub(crate) struct Crank {
    /// Only while [`enter`] is borrowing it.
    host: RefCell<Option<NonNull<AnyHost<'static>>>>,
    pub classes: Cell<&'static [Class]>,
    /// The vat has been upgraded since this call began, so records may have fields that it must keep without knowing.
    pub old_code: Cell<bool>,
    /// Whether effects go through `history`: in an `async` method, but not inside one of its steps.
    recording: Cell<bool>,
    pub history: RefCell<History>,
    /// Unlike the history, it outlasts a tail call.
    pub moves: RefCell<Moves>,
    pub shared_rows: RefCell<SharedRows>,
    /// Reading earns fuel, so the host may later say less.
    pub is_spent: Cell<bool>,
}

impl Crank {
    #[inline(always)]
    pub fn is_recording(&self) -> bool {
        self.recording.get()
    }

    /// The code that is recorded is the code that is replayed, so what it allocates is the method's.
    #[inline(always)]
    pub fn set_recording(&self, is_recording: bool) {
        self.recording.set(is_recording);
        seal::own(is_recording);
    }
}

thread_local! {
    /// In WebAssembly this is a plain static, which costs nothing to set up or to find.
    static CURRENT: Crank = const {
        Crank {
            host: RefCell::new(None),
            classes: Cell::new(&[]),
            old_code: Cell::new(false),
            recording: Cell::new(false),
            history: RefCell::new(History::EMPTY),
            moves: RefCell::new(Moves::NONE),
            shared_rows: RefCell::new(SharedRows::NONE),
            is_spent: Cell::new(false),
        }
    };
    /// A message's arguments are being read.
    static READING_MESSAGE: Cell<bool> = const { Cell::new(false) };
}

#[inline(always)]
pub(crate) fn enter<R>(
    host: &mut AnyHost<'_>,
    classes: &'static [Class],
    old_code: bool,
    body: impl FnOnce() -> R,
) -> R {
    struct Leave;
    impl Drop for Leave {
        fn drop(&mut self) {
            // The sandbox is about to do this.
            if cfg!(not(target_arch = "wasm32")) {
                seal::end();
                with(
                    |Crank { host, classes, old_code, recording, history, moves, shared_rows, is_spent }| {
                        is_spent.take();
                        shared_rows.replace(SharedRows::NONE);
                        _ = (host.take(), classes.take(), old_code.take(), recording.take());
                        _ = (history.replace(History::EMPTY), moves.replace(Moves::NONE));
                    },
                );
            }
        }
    }
    #[allow(clippy::useless_transmute, reason = "only in WebAssembly, where the host has no lifetime")]
    // SAFETY: this changes only the lifetime, and the pointer is gone before the borrow ends.
    let host = unsafe { mem::transmute::<NonNull<AnyHost<'_>>, NonNull<AnyHost<'static>>>(host.into()) };
    with(|crank| {
        assert!(crank.host.borrow().is_none(), "cranks do not nest");
        crank.host.replace(Some(host));
        crank.classes.set(classes);
        crank.old_code.set(old_code);
    });
    let _leave = Leave;
    body()
}

#[inline(always)]
pub(crate) fn with<R>(act: impl FnOnce(&Crank) -> R) -> R {
    let crank = CURRENT.with(|crank| NonNull::from(crank));
    // SAFETY: it lasts as long as this thread, and `act` cannot keep the borrow. Given to `LocalKey::with`, `act`
    // would often not be inlined.
    act(unsafe { crank.as_ref() })
}

pub(crate) fn is_running() -> bool {
    with(|crank| crank.host.borrow().is_some())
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

/// Uses the host, and traps if it was misused. Once this is inlined, a module's calls to its host are direct.
#[inline(always)]
pub(crate) fn host<R>(act: impl FnOnce(&mut dyn Host) -> Result<R, Fault>) -> R {
    with(|crank| {
        let mut host = crank.host.borrow_mut();
        let host =
            host.as_mut().expect("the Vatkeep SDK works only inside a vat; in tests, use vatkeep-testkit");
        // SAFETY: `enter` is further up this thread's stack with the exclusive borrow, and the cell lends it once.
        let host = unsafe { host.as_mut() };
        // A module's host seldom allocates, and sees to that itself.
        let acted = if cfg!(target_arch = "wasm32") { act(host) } else { seal::unowned(|| act(host)) };
        acted.unwrap_or_else(|fault| trap(fault))
    })
}

/// Drops a copy that the vat does not know of, and whose destructor must therefore not reach the host.
#[inline(always)]
pub(crate) fn discard(copy: &mut dyn AnySlot) {
    host(|_| {
        copy.clear();
        Ok(())
    });
}

#[cold]
fn trap(fault: Fault) -> ! {
    panic!("{fault}")
}

pub fn log(level: Level, line: fmt::Arguments<'_>) {
    // Formatting runs the vat's own code, which a replay must run too.
    let line = line.to_string();
    if !history::is_replaying() {
        host(|host| {
            host.log(level, &line);
            Ok(())
        });
    }
}
