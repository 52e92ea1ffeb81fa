//! How the sandbox lays out what it gives a vat, and the numbers that both sides agree on.
//!
//! Everything is little-endian 32-bit words, so a vat borrows bodies and handles in place. Bytes are a length and
//! then the data, padded to a word. A choice is a tag and then its fields. Only the sandbox writes this form, so
//! reading trusts it, and panics on a mistake.

use std::slice;

use vatkeep_abi::{Code, Delivery, Effect, Handle, Key, Level, MapEntry, Rejection, Settled, Until, Value};

const _: () = assert!(cfg!(target_endian = "little"), "words are shared with WebAssembly as they are");

/// An optional number that is absent.
pub const NONE: u64 = u64::MAX;
/// How much of the heap each bit of a seal stands for.
pub const GRAIN_BYTES: usize = 16;

/// Each of these enums crosses the boundary as its place in its list.
pub const LEVELS: [Level; 4] = [Level::Debug, Level::Info, Level::Warn, Level::Error];
pub const UNTILS: [Until; 3] = [Until::All, Until::AllOrRejection, Until::First];
pub const EFFECTS: [Effect; 3] = [Effect::DidNotRun, Effect::Ran, Effect::InDoubt];
pub const CODES: [Code; 18] = [
    Code::Threw,
    Code::Trapped,
    Code::OutOfFuel,
    Code::OutOfMemory,
    Code::NoSuchMethod,
    Code::BadArguments,
    Code::NoSuchObject,
    Code::BadTarget,
    Code::Revoked,
    Code::VatTerminated,
    Code::Overdue,
    Code::Abandoned,
    Code::Cycle,
    Code::PeerRestarted { state_lost: false },
    Code::PeerRestarted { state_lost: true },
    Code::PeerRetired,
    Code::OutboxFull,
    Code::QueueFull,
];

/// The first argument of the `end_failed` import.
pub mod failure {
    pub const THROW: u32 = 0;
    pub const NO_SUCH_METHOD: u32 = 1;
    pub const BAD_ARGUMENTS: u32 = 2;
    pub const TRAP: u32 = 3;
    pub const OUT_OF_FUEL: u32 = 4;
    pub const OUT_OF_MEMORY: u32 = 5;
}

/// The `when` of the `set_alarm` import.
pub mod raise {
    pub const NEVER: u32 = 0;
    pub const NOW: u32 = 1;
    pub const AFTER_MS: u32 = 2;
    pub const AT: u32 = 3;
}

mod tag {
    pub const START: u32 = 0;
    pub const CALL: u32 = 1;
    pub const RESUME: u32 = 2;
    pub const SEND_FAILED: u32 = 3;
    pub const BROKEN: u32 = 4;
    pub const UPGRADE: u32 = 5;
    pub const CANCEL: u32 = 6;
    pub const TAKE_OVER: u32 = 7;
    pub const GROUP_END: u32 = 8;
}

/// The place of `item` in one of the lists above.
pub fn place<T: PartialEq>(list: &[T], item: T) -> u32 {
    list.iter().position(|listed| *listed == item).expect("every variant is listed") as u32
}

/// Where a [`Writer`] puts its bytes.
pub trait Sink {
    fn put(&mut self, bytes: &[u8]);

    /// Adds zeros up to a whole number of words.
    fn put_padded(&mut self, bytes: &[u8]);
}

/// Only counts.
impl Sink for usize {
    #[inline(always)]
    fn put(&mut self, bytes: &[u8]) {
        *self += bytes.len();
    }

    #[inline(always)]
    fn put_padded(&mut self, bytes: &[u8]) {
        *self += bytes.len().next_multiple_of(4);
    }
}

/// It must have the room that a count has asked for.
impl Sink for &mut [u8] {
    #[inline(always)]
    fn put(&mut self, bytes: &[u8]) {
        self.split_off_mut(..bytes.len()).expect("it was counted").copy_from_slice(bytes);
    }

    #[inline(always)]
    fn put_padded(&mut self, bytes: &[u8]) {
        let room = self.split_off_mut(..bytes.len().next_multiple_of(4)).expect("it was counted");
        if let Some(last_word) = room.last_chunk_mut() {
            *last_word = [0; 4];
            room[..bytes.len()].copy_from_slice(bytes);
        }
    }
}

/// What the sandbox gives a vat: a delivery, or an import's reply.
pub trait Given: Copy {
    fn lay_out(self, to: &mut Writer<impl Sink>);

    #[inline(always)]
    fn size_bytes(self) -> usize {
        let mut count = Writer(0);
        self.lay_out(&mut count);
        count.0
    }

    /// `room` has [`Given::size_bytes`].
    #[inline(always)]
    fn write(self, room: &mut [u8]) {
        self.lay_out(&mut Writer(room));
    }
}

macro_rules! given {
    ($($kind:ident => $method:ident),+) => {$(
        impl Given for $kind<'_> {
            #[inline(always)]
            fn lay_out(self, to: &mut Writer<impl Sink>) {
                to.$method(self);
            }
        }
    )+};
}

given!(Delivery => delivery, Value => value, MapEntry => entry, Settled => settled);

/// Lays out each kind of thing once, both for counting and for writing.
pub struct Writer<S>(S);

impl<S: Sink> Writer<S> {
    #[inline(always)]
    fn word(&mut self, word: u32) -> &mut Self {
        self.0.put(&word.to_le_bytes());
        self
    }

    fn long(&mut self, long: u64) -> &mut Self {
        self.0.put(&long.to_le_bytes());
        self
    }

    #[inline(always)]
    fn bytes(&mut self, bytes: &[u8]) -> &mut Self {
        self.word(bytes.len() as u32).0.put_padded(bytes);
        self
    }

    #[inline(always)]
    fn value(&mut self, value: Value<'_>) -> &mut Self {
        self.bytes(value.body).word(value.refs.len() as u32);
        for handle in value.refs {
            self.word(handle.0);
        }
        self
    }

    fn rejection(&mut self, error: &Rejection) -> &mut Self {
        self.word(place(&CODES, error.code)).word(place(&EFFECTS, error.effect));
        self.bytes(error.message.as_bytes()).bytes(&error.data)
    }

    fn entry(&mut self, entry: MapEntry<'_>) -> &mut Self {
        self.long(entry.key.object.map_or(NONE, |object| object.0.into()));
        self.bytes(entry.key.bytes).value(entry.value)
    }

    #[inline(always)]
    fn settled(&mut self, settled: Settled<'_>) -> &mut Self {
        match settled {
            Settled::Fulfilled(value) => self.word(0).value(value),
            Settled::Rejected(error) => self.word(1).rejection(error),
        }
    }

    #[inline(always)]
    fn delivery(&mut self, delivery: Delivery<'_>) -> &mut Self {
        match delivery {
            Delivery::Start { args } => self.word(tag::START).value(args),
            Delivery::Call { target, class, state, method, args } => {
                self.word(tag::CALL).word(target.0).word(class);
                self.value(state).bytes(method.as_bytes()).value(args)
            }
            Delivery::Resume { state, timed_out, old_code } => {
                self.word(tag::RESUME).value(state).word(timed_out.into()).word(old_code.into())
            }
            Delivery::SendFailed { root, label, method, error } => {
                self.word(tag::SEND_FAILED).word(root.0).long(label).bytes(method.as_bytes()).rejection(error)
            }
            Delivery::Broken { watcher, class, target, error } => {
                self.word(tag::BROKEN).word(watcher.0).word(class).word(target.0).rejection(error)
            }
            Delivery::Upgrade { root, args } => self.word(tag::UPGRADE).word(root.0).value(args),
            Delivery::Cancel { root, state } => self.word(tag::CANCEL).word(root.0).value(state),
            Delivery::TakeOver { state } => self.word(tag::TAKE_OVER).value(state),
            Delivery::GroupEnd { target, class, state } => {
                self.word(tag::GROUP_END).word(target.0).word(class).value(state)
            }
        }
    }
}

/// Reads what a [`Writer`] wrote. A rejection cannot be borrowed in place, so the caller lends a slot for it.
pub struct Reader<'a>(pub &'a [u32]);

impl<'a> Reader<'a> {
    #[inline]
    fn words(&mut self, count: usize) -> &'a [u32] {
        let (words, rest) = self.0.split_at(count);
        self.0 = rest;
        words
    }

    #[inline]
    fn word(&mut self) -> u32 {
        self.words(1)[0]
    }

    fn long(&mut self) -> u64 {
        u64::from(self.word()) | u64::from(self.word()) << 32
    }

    #[inline]
    fn handle(&mut self) -> Handle {
        Handle(self.word())
    }

    #[inline]
    fn bytes(&mut self) -> &'a [u8] {
        let len = self.word() as usize;
        let words = self.words(len.div_ceil(4));
        // SAFETY: those words hold at least `len` bytes.
        unsafe { slice::from_raw_parts(words.as_ptr().cast(), len) }
    }

    #[inline]
    fn text(&mut self) -> &'a str {
        crate::text(self.bytes()).expect("the sandbox writes UTF-8")
    }

    #[inline]
    pub fn value(&mut self) -> Value<'a> {
        let body = self.bytes();
        let count = self.word() as usize;
        // SAFETY: a `Handle` is a transparent `u32`.
        let refs = unsafe { slice::from_raw_parts(self.words(count).as_ptr().cast(), count) };
        Value { body, refs }
    }

    #[cold]
    #[inline(never)]
    fn rejection(mut self, slot: &'a mut Option<Rejection>) -> &'a Rejection {
        slot.insert(Rejection {
            code: CODES[self.word() as usize],
            effect: EFFECTS[self.word() as usize],
            message: self.text().to_owned(),
            data: self.bytes().to_vec(),
        })
    }

    pub fn entry(&mut self) -> MapEntry<'a> {
        let object = u32::try_from(self.long()).ok().map(Handle);
        MapEntry { key: Key { object, bytes: self.bytes() }, value: self.value() }
    }

    #[inline(always)]
    pub fn settled(mut self, slot: &'a mut Option<Rejection>) -> Settled<'a> {
        match self.word() {
            0 => Settled::Fulfilled(self.value()),
            _ => Settled::Rejected(self.rejection(slot)),
        }
    }

    #[inline]
    pub fn delivery(mut self, slot: &'a mut Option<Rejection>) -> Delivery<'a> {
        match self.word() {
            tag::START => Delivery::Start { args: self.value() },
            tag::CALL => Delivery::Call {
                target: self.handle(),
                class: self.word(),
                state: self.value(),
                method: self.text(),
                args: self.value(),
            },
            tag::RESUME => Delivery::Resume {
                state: self.value(),
                timed_out: self.word() != 0,
                old_code: self.word() != 0,
            },
            tag::SEND_FAILED => Delivery::SendFailed {
                root: self.handle(),
                label: self.long(),
                method: self.text(),
                error: self.rejection(slot),
            },
            tag::BROKEN => Delivery::Broken {
                watcher: self.handle(),
                class: self.word(),
                target: self.handle(),
                error: self.rejection(slot),
            },
            tag::UPGRADE => Delivery::Upgrade { root: self.handle(), args: self.value() },
            tag::CANCEL => Delivery::Cancel { root: self.handle(), state: self.value() },
            tag::TAKE_OVER => Delivery::TakeOver { state: self.value() },
            tag::GROUP_END => {
                Delivery::GroupEnd { target: self.handle(), class: self.word(), state: self.value() }
            }
            _ => unreachable!("an unknown kind of delivery"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn written(given: impl Given) -> Vec<u32> {
        let mut bytes = vec![0xff; given.size_bytes()];
        given.write(&mut bytes);
        let (words, rest) = bytes.as_chunks();
        assert!(rest.is_empty());
        words.iter().map(|word| u32::from_le_bytes(*word)).collect()
    }

    const VALUE: Value<'_> = Value { body: b"hello", refs: &[Handle(7), Handle(u32::MAX)] };

    #[test]
    fn every_delivery_is_read_as_it_was_written() {
        let error = &Rejection { data: vec![1], ..Rejection::new(Code::Cycle, Effect::InDoubt, "né") };
        let (root, empty) = (Handle(3), Value { body: b"", refs: &[] });
        for delivery in [
            Delivery::Start { args: VALUE },
            Delivery::Call { target: root, class: 9, state: empty, method: "four", args: VALUE },
            Delivery::Resume { state: VALUE, timed_out: true, old_code: false },
            Delivery::SendFailed { root, label: 5 << 32 | 6, method: "m", error },
            Delivery::Broken { watcher: root, class: 1, target: Handle(2), error },
            Delivery::Upgrade { root, args: VALUE },
            Delivery::Cancel { root, state: VALUE },
            Delivery::TakeOver { state: VALUE },
            Delivery::GroupEnd { target: root, class: 9, state: VALUE },
        ] {
            let words = written(delivery);
            assert_eq!(format!("{:?}", Reader(&words).delivery(&mut None)), format!("{delivery:?}"));
        }
    }

    #[test]
    fn every_reply_is_read_as_it_was_written() {
        for object in [None, Some(Handle(u32::MAX))] {
            let entry = MapEntry { key: Key { object, bytes: b"key" }, value: VALUE };
            assert_eq!(Reader(&written(entry)).entry(), entry);
        }
        let errors = CODES.map(|code| Rejection::new(code, Effect::Ran, "why"));
        for settled in errors.iter().map(Settled::Rejected).chain([Settled::Fulfilled(VALUE)]) {
            assert_eq!(Reader(&written(settled)).settled(&mut None), settled);
        }
    }
}
