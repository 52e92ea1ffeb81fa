//! Every function that the sandbox offers. They mirror [`vatkeep_abi::Host`]; a misuse ends the crank and does
//! not return. An optional number is a `u64` that may be [`crate::layout::NONE`].
//!
//! A function with a `reply` returns how many bytes its reply has, or 0 for none. If they are more than the buffer
//! holds it writes nothing, and `take` fetches them. The crank's delivery is fetched with `take` too.

use std::marker::PhantomData;

use vatkeep_abi::{Handle, Key, MapId, Value};

use crate::{layout::NONE, seal::Extent};

/// Two words: an address and a count.
#[repr(C)]
pub struct Span<'a, T>(*const T, usize, PhantomData<&'a [T]>);

pub fn span<T>(items: &[T]) -> Span<'_, T> {
    Span(items.as_ptr(), items.len(), PhantomData)
}

#[repr(C)]
pub struct RawValue<'a>(Span<'a, u8>, Span<'a, Handle>);

pub fn raw(value: Value<'_>) -> RawValue<'_> {
    RawValue(span(value.body), span(value.refs))
}

/// Six words: the map's owner and number, the key's object, and the key's bytes.
#[repr(C)]
pub struct RawKey<'a>(Handle, u32, u64, Span<'a, u8>);

pub fn raw_key(map: MapId, key: Key<'_>) -> RawKey<'_> {
    RawKey(map.owner, map.number, key.object.map_or(NONE, |object| object.0.into()), span(key.bytes))
}

#[link(wasm_import_module = "vatkeep")]
unsafe extern "C" {
    pub unsafe fn take(reply: *mut u32);

    /// Saves the statics, the frames, `bits`, and each grain from `heap` on whose bit is set. Seals nest two deep.
    pub safe fn seal(statics: &Extent, frames: &[Extent; 3], heap: usize, bits: &Span<'_, u64>);
    /// If all that the latest seal saved but the statics is unchanged, puts those back, but for `kept`, and returns 1.
    pub unsafe fn unseal(kept: &[Extent; 3]) -> u32;

    pub safe fn now() -> u64;
    pub safe fn moment() -> u64;
    pub safe fn replayed(value: &RawValue<'_>);
    pub safe fn uncounted_ms(since: u64) -> u64;
    pub safe fn percent_spent() -> u32;
    pub safe fn random() -> u64;
    pub safe fn incarnation() -> u64;
    pub safe fn has_open_calls() -> u32;
    pub safe fn log_line(level: u32, text: &Span<'_, u8>);
    pub safe fn set_alarm(
        name: &Span<'_, u8>,
        subject: &Span<'_, u8>,
        advice: &Span<'_, u8>,
        when: u32,
        ms: u64,
    );

    pub safe fn create(class: u32, state: &RawValue<'_>) -> Handle;
    pub safe fn class_of(handle: Handle) -> u64;
    pub safe fn is_promise(handle: Handle) -> u32;
    pub safe fn fingerprint(handle: Handle) -> u64;
    pub unsafe fn read(object: Handle, reply: *mut u32, room_bytes: usize) -> usize;
    pub safe fn write(object: Handle, state: &RawValue<'_>);
    pub safe fn revoke(object: Handle);
    pub safe fn watch(target: Handle, watcher: Handle);
    pub safe fn wake_at_group_end(object: Handle);
    pub safe fn declare_items(count: u32);

    pub safe fn grant(name: &Span<'_, u8>, object: u64);
    pub safe fn granted(address: &Span<'_, u8>, name: &Span<'_, u8>) -> Handle;
    /// Each reply is a value whose body is the text.
    pub unsafe fn address(reply: *mut u32, room_bytes: usize) -> usize;
    pub unsafe fn caller(reply: *mut u32, room_bytes: usize) -> usize;
    pub unsafe fn member(name_or_id: &Span<'_, u8>, reply: *mut u32, room_bytes: usize) -> usize;

    pub unsafe fn map_get(key: &RawKey<'_>, reply: *mut u32, room_bytes: usize) -> usize;
    pub safe fn map_prefetch(key: &RawKey<'_>);
    /// The bytes of `keys` are [packed](vatkeep_abi::packed) keys.
    pub unsafe fn map_get_many(keys: &RawKey<'_>, reply: *mut u32, room_bytes: usize) -> usize;
    pub safe fn map_remove_range(from: &RawKey<'_>, to: &RawKey<'_>, most: u32) -> u32;
    pub safe fn map_set(key: &RawKey<'_>, value: &RawValue<'_>);
    pub safe fn map_remove(key: &RawKey<'_>);
    pub unsafe fn map_next(from: &RawKey<'_>, inclusive: u32, reply: *mut u32, room_bytes: usize) -> usize;

    pub safe fn call(target: Handle, method: &Span<'_, u8>, args: &RawValue<'_>) -> Handle;
    pub safe fn call_expiring(
        target: Handle,
        method: &Span<'_, u8>,
        args: &RawValue<'_>,
        span_ms: u64,
    ) -> Handle;
    pub safe fn refusal_if_late(target: Handle, span_ms: u64) -> u64;
    /// Returns the refusal's code, if there is one.
    pub safe fn notify(target: Handle, method: &Span<'_, u8>, args: &RawValue<'_>, label: u64) -> u64;

    /// Returns the promise in the low half and its resolver in the high half.
    pub safe fn open(deadline: u64) -> u64;
    pub safe fn open_steady(moment: u64) -> u64;
    pub safe fn fulfil(resolver: Handle, value: &RawValue<'_>) -> u32;
    pub safe fn reject(resolver: Handle, message: &Span<'_, u8>, data: &Span<'_, u8>) -> u32;
    pub safe fn offer_batches(spans_objects: u32);
    pub safe fn open_batch() -> Handle;
    pub safe fn answer(batch: Handle, answers: &RawValue<'_>);
    pub unsafe fn outcome(promise: Handle, reply: *mut u32, room_bytes: usize) -> usize;

    /// A crank calls one of these last. They return; if the vat then traps, only a failure still counts.
    pub safe fn end_return(value: &RawValue<'_>);
    pub safe fn end_wait(
        state: &RawValue<'_>,
        promises: &Span<'_, Handle>,
        until: u32,
        deadline: u64,
        label: &Span<'_, u8>,
    );
    pub safe fn end_wait_steady(
        state: &RawValue<'_>,
        promises: &Span<'_, Handle>,
        until: u32,
        moment: u64,
        label: &Span<'_, u8>,
    );
    pub safe fn end_failed(failure: u32, message: &Span<'_, u8>, data: &Span<'_, u8>);
}
