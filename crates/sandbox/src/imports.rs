//! The functions that a module may import, each carried over to the [`Host`].
//!
//! Every argument is hostile: addresses, lengths, text and enums are checked here, and handles and sizes by the
//! host. A bad one ends the crank as a trap. Every write to the vat's memory marks its cards.

use std::{mem, ops::Range, slice};

use vatkeep_abi::{
    AlarmId, Deadline, End, Fault, Handle, Host, Key, MAX_TEXT_BYTES, MapId, Moment, Raise, Time, Value,
    ValueBuf,
};
use vatkeep_guest::layout::{CODES, Given, LEVELS, NONE, UNTILS, failure, place, raise};
use wasmtime::{Caller, Engine, Linker, Result};

use crate::check::IMPORT_MODULE;
use crate::instance::{Crank, Spare, State, Stop, earn, parts, percent_spent};
use crate::memory::mark;

/// What a call to the host costs, besides one unit for each byte that crosses.
const CALL_FUEL: u64 = 100;
/// What a call counts for among the bytes that earn fuel, since the SDK checks even the smallest write or step.
const CALL_BYTES: u64 = 8;

/// Checked reads of the vat's memory, which count what they read.
struct Args<'a> {
    memory: &'a [u8],
    bytes_read: u64,
}

#[cold]
#[inline(never)]
fn misuse(what: &str) -> Fault {
    Fault(format!("the vat gave the host {what}"))
}

const OUTSIDE: &str = "an address outside its memory";

impl<'a> Args<'a> {
    #[inline(always)]
    fn slice(&self, at: u32, len: usize) -> Result<&'a [u8], Fault> {
        self.memory.get(at as usize..at as usize + len).ok_or_else(|| misuse(OUTSIDE))
    }

    #[inline(always)]
    fn words<const N: usize>(&self, at: u32) -> Result<[u32; N], Fault> {
        let (words, _) = self.slice(at, 4 * N)?.as_chunks();
        Ok(std::array::from_fn(|index| u32::from_le_bytes(words[index])))
    }

    /// They may be outside the memory.
    #[inline(always)]
    fn extents<const N: usize>(&self, at: u32) -> Result<[Range<usize>; N], Fault> {
        let (words, _) = self.slice(at, 8 * N)?.as_chunks();
        let word = |nth: usize| u32::from_le_bytes(words[nth]) as usize;
        Ok(std::array::from_fn(|nth| word(2 * nth)..word(2 * nth) + word(2 * nth + 1)))
    }

    #[inline(always)]
    fn span(&mut self, [at, count]: [u32; 2], item_bytes: usize) -> Result<&'a [u8], Fault> {
        let bytes = self.slice(at, count as usize * item_bytes)?;
        self.bytes_read += bytes.len() as u64;
        Ok(bytes)
    }

    #[inline(always)]
    fn bytes(&mut self, at: u32) -> Result<&'a [u8], Fault> {
        self.span(self.words(at)?, 1)
    }

    #[inline(always)]
    fn text(&mut self, at: u32) -> Result<&'a str, Fault> {
        vatkeep_guest::text(self.bytes(at)?).ok_or_else(|| misuse("text that is not UTF-8"))
    }

    fn short_text(&mut self, at: u32) -> Result<&'a str, Fault> {
        let text = self.text(at)?;
        Ok(&text[..text.floor_char_boundary(MAX_TEXT_BYTES)])
    }

    #[inline(always)]
    fn handles(&mut self, span: [u32; 2]) -> Result<&'a [Handle], Fault> {
        let bytes = self.span(span, 4)?;
        let first = bytes.as_ptr().cast::<Handle>();
        if !first.is_aligned() {
            return Err(misuse("handles that are not aligned"));
        }
        // SAFETY: they are aligned and in bounds, and a `Handle` is a transparent `u32`.
        Ok(unsafe { slice::from_raw_parts(first, bytes.len() / 4) })
    }

    #[inline(always)]
    fn value(&mut self, at: u32) -> Result<Value<'a>, Fault> {
        let [body, bytes, refs, count] = self.words(at)?;
        Ok(Value { body: self.span([body, bytes], 1)?, refs: self.handles([refs, count])? })
    }

    #[inline(always)]
    fn key(&mut self, at: u32) -> Result<(MapId, Key<'a>), Fault> {
        let [owner, number, object, object_high, bytes, count] = self.words(at)?;
        let object = (object_high == 0).then_some(Handle(object));
        Ok((MapId { owner: Handle(owner), number }, Key { object, bytes: self.span([bytes, count], 1)? }))
    }
}

/// A copy of `from`, in the buffer that `spare` had.
fn refill<T: ToOwned<Owned: Default> + ?Sized>(spare: &mut T::Owned, from: &T) -> T::Owned {
    from.clone_into(spare);
    mem::take(spare)
}

fn refill_value(spare: &mut ValueBuf, from: Value<'_>) -> ValueBuf {
    ValueBuf { body: refill(&mut spare.body, from.body), refs: refill(&mut spare.refs, from.refs) }
}

#[inline(always)]
fn or_absent<T>(found: Result<Option<T>, Fault>) -> Result<Option<T>, Fault> {
    found.or_else(|fault| if fault == Fault::COLD { Ok(None) } else { Err(fault) })
}

fn text_reply(text: &str) -> Value<'_> {
    Value { body: text.as_bytes(), refs: &[] }
}

fn listed<T: Copy>(list: &[T], place: u32) -> Result<T, Fault> {
    list.get(place as usize).copied().ok_or_else(|| misuse("a number that names nothing"))
}

fn deadline(time: u64) -> Option<Deadline> {
    (time != NONE).then_some(Deadline::Wall(Time(time)))
}

fn steady(moment: u64) -> Option<Deadline> {
    Some(Deadline::Steady(Moment(moment)))
}

fn open(host: &mut dyn Host, deadline: Option<Deadline>) -> Result<u64, Fault> {
    let (promise, resolver) = host.open(deadline)?;
    Ok(u64::from(promise.0) | u64::from(resolver.0) << 32)
}

#[inline(always)]
fn end_wait(
    vat: &mut Vat<'_>,
    [state, promises, until, label]: [u32; 4],
    deadline: Option<Deadline>,
) -> Result<()> {
    end(vat, |args, spare| {
        Ok(End::Wait {
            state: refill_value(&mut spare.value, args.value(state)?),
            promises: refill(&mut spare.promises, args.handles(args.words(promises)?)?),
            until: listed(&UNTILS, until)?,
            deadline,
            label: refill(&mut spare.label, args.short_text(label)?),
        })
    })
}

#[cold]
#[inline(never)]
fn trap(fault: Fault) -> wasmtime::Error {
    Stop(End::Trap(fault.0)).into()
}

#[cold]
#[inline(never)]
fn out_of_fuel() -> wasmtime::Error {
    Stop(End::OutOfFuel).into()
}

#[inline(always)]
fn charge(host_fuel: &mut u64, bytes: u64) -> Result<()> {
    *host_fuel = host_fuel.checked_sub(CALL_FUEL + bytes).ok_or_else(out_of_fuel)?;
    Ok(())
}

type Vat<'a> = Caller<'a, State>;

#[inline(always)]
fn serve<T>(
    vat: &mut Vat<'_>,
    body: impl FnOnce(&mut Args<'_>, &mut Crank<'_>) -> Result<T, Fault>,
) -> Result<T> {
    let (memory, _, state) = parts(vat);
    let (mut args, (crank, _)) = (Args { memory, bytes_read: 0 }, state.crank());
    let result = body(&mut args, crank).map_err(trap)?;
    let bytes = args.bytes_read;
    charge(&mut crank.host_fuel, bytes)?;
    crank.crossed_bytes += CALL_BYTES + bytes;
    earn(vat, bytes).map(|()| result)
}

#[inline(always)]
fn act<T>(
    vat: &mut Vat<'_>,
    body: impl FnOnce(&mut Args<'_>, &mut dyn Host) -> Result<T, Fault>,
) -> Result<T> {
    serve(vat, |args, crank| body(args, crank.host))
}

#[inline(always)]
fn end(vat: &mut Vat<'_>, body: impl FnOnce(&mut Args<'_>, &mut Spare) -> Result<End, Fault>) -> Result<()> {
    serve(vat, |args, crank| body(args, crank.spare).map(|end| crank.end = Some(end)))
}

/// Serves an import that has a reply. Returns the reply's length, and writes it at `to` if it fits.
#[inline(always)]
fn ask<'a, G: Given>(
    vat: &'a mut Vat<'_>,
    (to, room_bytes): (u32, u32),
    body: impl FnOnce(&mut Args<'_>, &'a mut dyn Host) -> Result<Option<G>, Fault>,
) -> Result<u32> {
    let (memory, cards, state) = parts(vat);
    let (Crank { host, delivery, host_fuel, .. }, waiting) = state.crank();
    let mut args = Args { memory, bytes_read: 0 };
    *delivery = None;
    waiting.clear();
    let reply = body(&mut args, *host).map_err(trap)?;
    let reply_bytes = reply.map_or(0, G::size_bytes);
    charge(host_fuel, args.bytes_read + reply_bytes as u64)?;
    match reply {
        Some(reply) if reply_bytes <= room_bytes as usize => {
            reply.write(room(memory, cards, to, reply_bytes)?);
            charge(host_fuel, 0)?;
        }
        Some(reply) => keep(reply, waiting),
        None => {}
    }
    Ok(reply_bytes as u32)
}

/// Passes on the size of a reply.
#[inline(always)]
fn pay_for_reading(vat: &mut Vat<'_>, reply_bytes: u32) -> Result<u32> {
    vat.data_mut().crank().0.crossed_bytes += CALL_BYTES + u64::from(reply_bytes);
    earn(vat, reply_bytes.into()).map(|()| reply_bytes)
}

#[cold]
fn keep(reply: impl Given, waiting: &mut Vec<u8>) {
    waiting.resize(reply.size_bytes(), 0);
    reply.write(waiting);
}

/// Part of the vat's memory, marked as written.
#[inline(always)]
fn room<'a>(memory: &'a mut [u8], cards: &mut [u8], to: u32, bytes: usize) -> Result<&'a mut [u8]> {
    let range = to as usize..to as usize + bytes;
    let room = memory.get_mut(range.clone()).ok_or_else(|| trap(misuse(OUTSIDE)))?;
    mark(cards, range);
    Ok(room)
}

/// A delivery or a reply is given once, and has been paid for.
#[inline(always)]
fn take(vat: &mut Vat<'_>, to: u32) -> Result<()> {
    let (memory, cards, state) = parts(vat);
    let (crank, waiting) = state.crank();
    match crank.delivery.take() {
        Some(delivery) => delivery.write(room(memory, cards, to, delivery.size_bytes())?),
        None => room(memory, cards, to, waiting.len())?.copy_from_slice(waiting),
    }
    waiting.clear();
    charge(&mut crank.host_fuel, 0)
}

fn bad_seal() -> wasmtime::Error {
    trap(misuse("a seal that is outside its memory, or out of turn"))
}

fn seal(vat: &mut Vat<'_>, [statics, frames, heap, bits]: [u32; 4]) -> Result<()> {
    let (memory, cards, state) = parts(vat);
    let args = Args { memory, bytes_read: 0 };
    let ([statics], frames) =
        (args.extents(statics).map_err(trap)?, args.extents::<3>(frames).map_err(trap)?);
    let [at, words] = args.words(bits).map_err(trap)?;
    let bits = at as usize..at as usize + 8 * words as usize;
    let fuel = state.seals.seal(memory, cards, statics, &frames, heap as usize, bits).ok_or_else(bad_seal)?;
    charge(&mut state.crank().0.host_fuel, fuel as u64)
}

fn unseal(vat: &mut Vat<'_>, kept: u32) -> Result<u32> {
    let (memory, cards, state) = parts(vat);
    let kept = Args { memory, bytes_read: 0 }.extents::<3>(kept).map_err(trap)?;
    let (is_unchanged, fuel) = state.seals.unseal(memory, cards, &kept).ok_or_else(bad_seal)?;
    charge(&mut state.crank().0.host_fuel, fuel as u64).map(|()| is_unchanged.into())
}

fn ask_percent_spent(vat: &mut Vat<'_>) -> Result<u32> {
    // It earns nothing, or asking would put the answer off.
    charge(&mut vat.data_mut().crank().0.host_fuel, 0)?;
    Ok(percent_spent(vat))
}

pub fn linker(engine: &Engine) -> Result<Linker<State>> {
    let mut linker = Linker::new(engine);
    macro_rules! import {
        ($($name:ident($($arg:ident: $type:ty),*) => $helper:ident($($rest:tt)*) $(.$then:ident($pay:ident))?;)*) => {$(
            linker.func_wrap(IMPORT_MODULE, stringify!($name), |mut vat: Vat<'_>, $($arg: $type),*| {
                $helper(&mut vat, $($rest)*) $(.$then(|reply_bytes| $pay(&mut vat, reply_bytes)))?
            })?;
        )*};
    }
    import! {
        take(to: u32) => take(to);
        seal(statics: u32, frames: u32, heap: u32, bits: u32) => seal([statics, frames, heap, bits]);
        unseal(kept: u32) => unseal(kept);

        now() => act(|_, host| Ok(host.now().0));
        moment() => act(|_, host| Ok(host.moment().0));
        replayed(value: u32) => serve(|args, crank| {
            crank.host.replayed(args.value(value)?)?;
            crank.replayed_bytes += args.bytes_read;
            Ok(())
        });
        uncounted_ms(since: u64) => act(|_, host| Ok(host.uncounted_ms(Moment(since))));
        percent_spent() => ask_percent_spent();
        random() => act(|_, host| Ok(host.random()));
        incarnation() => act(|_, host| Ok(host.incarnation()));
        has_open_calls() => act(|_, host| host.has_open_calls().map(u32::from));
        log_line(level: u32, text: u32) => act(|args, host| {
            host.log(listed(&LEVELS, level)?, args.text(text)?);
            Ok(())
        });
        set_alarm(name: u32, subject: u32, advice: u32, when: u32, ms: u64) => act(|args, host| {
            let alarm = AlarmId { name: args.text(name)?, subject: args.text(subject)? };
            let when = match when {
                raise::NEVER => Raise::Never,
                raise::NOW => Raise::Now,
                raise::AFTER_MS => Raise::AfterMs(ms),
                raise::AT => Raise::At(Time(ms)),
                _ => return Err(misuse("a number that names nothing")),
            };
            host.set_alarm(alarm, args.text(advice)?, when)
        });

        create(class: u32, state: u32) => act(|args, host| Ok(host.create(class, args.value(state)?)?.0));
        class_of(handle: u32) => act(|_, host| Ok(host.class_of(Handle(handle))?.map_or(NONE, u64::from)));
        is_promise(handle: u32) => act(|_, host| host.is_promise(Handle(handle)).map(u32::from));
        fingerprint(handle: u32) => act(|_, host| host.fingerprint(Handle(handle)));
        read(object: u32, to: u32, room: u32) => ask((to, room), |_, host| host.read(Handle(object)).map(Some)).and_then(pay_for_reading);
        write(object: u32, state: u32) => act(|args, host| host.write(Handle(object), args.value(state)?));
        revoke(object: u32) => act(|_, host| host.revoke(Handle(object)));
        watch(target: u32, watcher: u32) => act(|_, host| host.watch(Handle(target), Handle(watcher)));
        wake_at_group_end(object: u32) => act(|_, host| host.wake_at_group_end(Handle(object)));
        declare_items(count: u32) => act(|_, host| host.declare_items(count));

        grant(name: u32, object: u64) => act(|args, host| host.grant(args.text(name)?, object.try_into().ok().map(Handle)));
        granted(address: u32, name: u32) => act(|args, host| Ok(host.granted(args.text(address)?, args.text(name)?)?.0));
        address(to: u32, room: u32) => ask((to, room), |_, host| Ok(Some(text_reply(host.address()?))));
        caller(to: u32, room: u32) => ask((to, room), |_, host| Ok(host.caller()?.map(text_reply)));
        member(name: u32, to: u32, room: u32) => ask((to, room), |args, host| Ok(host.member(args.text(name)?)?.map(text_reply)));

        map_get(key: u32, to: u32, room: u32) => ask((to, room), |args, host| {
            let (map, key) = args.key(key)?;
            or_absent(host.map_get(map, key))
        }).and_then(pay_for_reading);
        map_prefetch(key: u32) => act(|args, host| {
            let (map, key) = args.key(key)?;
            host.map_prefetch(map, key)
        });
        map_get_many(keys: u32, to: u32, room: u32) => ask((to, room), |args, host| {
            let (map, keys) = args.key(keys)?;
            or_absent(host.map_get_many(map, keys.bytes).map(Some))
        }).and_then(pay_for_reading);
        map_remove_range(from: u32, to: u32, most: u32) => act(|args, host| {
            let ((map, from), (_, to)) = (args.key(from)?, args.key(to)?);
            let removed = or_absent(host.map_remove_range(map, from, to, most).map(Some))?.unwrap_or(0);
            args.bytes_read += CALL_FUEL * u64::from(removed);
            Ok(removed)
        });
        map_set(key: u32, value: u32) => act(|args, host| {
            let (map, key) = args.key(key)?;
            host.map_set(map, key, Some(args.value(value)?))
        });
        map_remove(key: u32) => act(|args, host| {
            let (map, key) = args.key(key)?;
            host.map_set(map, key, None)
        });
        map_next(from: u32, inclusive: u32, to: u32, room: u32) => ask((to, room), |args, host| {
            let (map, from) = args.key(from)?;
            or_absent(host.map_next(map, from, inclusive != 0))
        }).and_then(pay_for_reading);

        call(target: u32, method: u32, value: u32) => act(|args, host| {
            Ok(host.call(Handle(target), args.text(method)?, args.value(value)?)?.0)
        });
        call_expiring(target: u32, method: u32, value: u32, span_ms: u64) => act(|args, host| {
            Ok(host.call_expiring(Handle(target), args.text(method)?, args.value(value)?, span_ms)?.0)
        });
        refusal_if_late(target: u32, span_ms: u64) => act(|_, host| {
            Ok(host.refusal_if_late(Handle(target), span_ms)?.map_or(NONE, |refusal| refusal.0.into()))
        });
        notify(target: u32, method: u32, value: u32, label: u64) => act(|args, host| {
            let refusal = host.notify(Handle(target), args.text(method)?, args.value(value)?, label)?;
            Ok(refusal.map_or(NONE, |code| place(&CODES, code).into()))
        });

        open(time: u64) => act(|_, host| open(host, deadline(time)));
        open_steady(moment: u64) => act(|_, host| open(host, steady(moment)));
        fulfil(resolver: u32, value: u32) => act(|args, host| {
            host.fulfil(Handle(resolver), args.value(value)?).map(u32::from)
        });
        reject(resolver: u32, message: u32, data: u32) => act(|args, host| {
            host.reject(Handle(resolver), args.text(message)?, args.bytes(data)?).map(u32::from)
        });
        offer_batches(spans_objects: u32) => act(|_, host| host.offer_batches(spans_objects != 0));
        open_batch() => act(|_, host| Ok(host.open_batch()?.0));
        answer(batch: u32, answers: u32) => act(|args, host| host.answer(Handle(batch), args.value(answers)?));
        outcome(promise: u32, to: u32, room: u32) => ask((to, room), |_, host| host.outcome(Handle(promise))).and_then(pay_for_reading);

        end_return(value: u32) => end(|args, spare| {
            Ok(End::Return(refill_value(&mut spare.value, args.value(value)?)))
        });
        end_wait(state: u32, promises: u32, until: u32, time: u64, label: u32) =>
            end_wait([state, promises, until, label], deadline(time));
        end_wait_steady(state: u32, promises: u32, until: u32, moment: u64, label: u32) =>
            end_wait([state, promises, until, label], steady(moment));
        end_failed(kind: u32, message: u32, data: u32) => end(|args, _| {
            let message = args.short_text(message)?.to_owned();
            Ok(match kind {
                failure::THROW => End::Throw { message, data: args.bytes(data)?.to_vec() },
                failure::NO_SUCH_METHOD => End::NoSuchMethod(message),
                failure::BAD_ARGUMENTS => End::BadArguments(message),
                failure::TRAP => End::Trap(message),
                failure::OUT_OF_FUEL => End::OutOfFuel,
                failure::OUT_OF_MEMORY => End::OutOfMemory,
                _ => return Err(misuse("a number that names nothing")),
            })
        });
    }
    Ok(linker)
}
