//! A call's history: every answer that the host has given it.
//!
//! A replay gets the same answers and does nothing. The interpreter has no other input, so it takes the same path. A
//! step is stored as the counts of its bytes and its references, and then its bytes.

use std::cell::{Cell, RefCell};

use vatkeep_abi::{Fault, Handle, Value, ValueBuf};
use vatkeep_guest::WasmHost;

use crate::{fault, helpers, write};

pub const NOTHING: Value<'static> = Value { body: &[], refs: &[] };

thread_local! {
    static HOST: Cell<*mut WasmHost> = const { Cell::new(std::ptr::null_mut()) };
    static STEPS: RefCell<ValueBuf> = const { RefCell::new(ValueBuf { body: Vec::new(), refs: Vec::new() }) };
    pub static RESUMED: Cell<Value<'static>> = const { Cell::new(NOTHING) };
    static UNREPLAYED: Cell<Value<'static>> = const { Cell::new(NOTHING) };
    static IS_MIGRATING: Cell<bool> = const { Cell::new(false) };
    /// The vat has been upgraded since this call began.
    pub static IS_OLD_CODE: Cell<bool> = const { Cell::new(false) };
}

/// # Safety
/// `host` lasts for the crank, and is used only through this module.
pub unsafe fn connect(host: *mut WasmHost) {
    HOST.set(host);
}

/// For what is the same in every replay, and so needs no step. The caller runs no JavaScript while it has this.
pub fn host() -> &'static mut WasmHost {
    crate::vat::vat();
    // SAFETY: a loaded vat runs only in a crank, which has connected it.
    unsafe { &mut *HOST.get() }
}

pub fn replay(state: Value<'static>) {
    STEPS.set(state.to_buf());
    RESUMED.set(state);
    UNREPLAYED.set(state);
}

pub fn is_live() -> bool {
    UNREPLAYED.get().body.is_empty()
}

pub fn take() -> ValueBuf {
    STEPS.take()
}

pub fn push(steps: &mut ValueBuf, step: Value<'_>) {
    for mut count in [step.body.len(), step.refs.len()] {
        while count >= 0x80 {
            steps.body.push(count as u8 | 0x80);
            count >>= 7;
        }
        steps.body.push(count as u8);
    }
    steps.body.extend_from_slice(step.body);
    steps.refs.extend_from_slice(step.refs);
}

pub fn pop<'a>(steps: &mut Value<'a>) -> Value<'a> {
    let mut step = || {
        let ((bytes, refs), rest) = postcard::take_from_bytes::<(usize, usize)>(steps.body).ok()?;
        steps.body = rest;
        Some(Value { body: steps.body.split_off(..bytes)?, refs: steps.refs.split_off(..refs)? })
    };
    step().expect("a history is whole")
}

/// A migration runs whenever its row is read, so it may do nothing else.
pub fn without_host<T>(migrate: impl FnOnce() -> T) -> T {
    IS_MIGRATING.set(true);
    let result = migrate();
    IS_MIGRATING.set(false);
    result
}

fn check_not_migrating() {
    if IS_MIGRATING.get() {
        fault::trap("a migration may use only its argument");
    }
}

/// Asks the host and saves its answer, or in a replay gives the saved one.
pub fn step(ask: impl FnOnce(&mut WasmHost) -> Result<ValueBuf, Fault>) -> Value<'static> {
    fn replayed() -> Value<'static> {
        let mut rest = UNREPLAYED.get();
        let step = pop(&mut rest);
        UNREPLAYED.set(rest);
        step
    }
    fn save(answer: ValueBuf) -> Value<'static> {
        STEPS.with_borrow_mut(|steps| {
            steps.body.reserve(128);
            push(steps, answer.as_value());
        });
        write::leak(answer)
    }
    check_not_migrating();
    if is_live() { save(sure(ask(host()))) } else { replayed() }
}

pub fn handle_step(ask: impl FnOnce(&mut WasmHost) -> Result<Handle, Fault>) -> Handle {
    step(|host| Ok(ValueBuf { body: Vec::new(), refs: vec![ask(host)?] })).refs[0]
}

pub fn bytes_step(ask: impl FnOnce(&mut WasmHost) -> Result<Vec<u8>, Fault>) -> &'static [u8] {
    step(|host| Ok(ValueBuf { body: ask(host)?, refs: Vec::new() })).body
}

pub fn number_step(ask: impl FnOnce(&mut WasmHost) -> Result<u64, Fault>) -> u64 {
    let significant = |number: u64| number.to_be_bytes()[number.leading_zeros() as usize / 8..].to_vec();
    bytes_step(|host| ask(host).map(significant)).iter().fold(0, |sum, &byte| sum << 8 | u64::from(byte))
}

/// Does something that has no answer, unless this is a replay.
pub fn act(act: impl FnOnce(&mut WasmHost) -> Result<(), Fault>) {
    check_not_migrating();
    if is_live() {
        helpers::note_change();
        sure(act(host()));
    }
}

/// The sandbox ends a crank that misuses it, so a module sees no fault.
pub fn sure<T>(answer: Result<T, Fault>) -> T {
    answer.unwrap_or_else(|fault| fault::trap(&fault.0))
}
