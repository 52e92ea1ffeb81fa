//! What a vat can do during a crank. A crank sees its own writes.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Code, Deadline, Handle, Moment, Rejection, Time, Value};

/// A misuse of the host, such as a forged handle or an oversized value. The crank must end as a trap with this text.
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Fault(pub String);

impl Fault {
    /// No misuse, but a row that is not in memory. The crank will be dropped however it ends, and run again later. It may
    /// as well go on as if the row were absent, since any others that it misses are then fetched at the same time.
    pub const COLD: Self = Self(String::new());
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for Fault {}

/// One of the ordered maps of one of the vat's objects. Every map exists, starts empty, and dies with its owner.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub struct MapId {
    pub owner: Handle,
    pub number: u32,
}

/// Keys without an object sort first, by their bytes. Keys with one sort by it, in a stable but meaningless
/// order, and then by their bytes. A key keeps its object alive.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub struct Key<'a> {
    pub object: Option<Handle>,
    pub bytes: &'a [u8],
}

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub struct MapEntry<'a> {
    pub key: Key<'a>,
    pub value: Value<'a>,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Settled<'a> {
    Fulfilled(Value<'a>),
    Rejected(&'a Rejection),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Level {
    Debug,
    Info,
    Warn,
    Error,
}

/// One alarm of a vat. Its name and subject identify it.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub struct AlarmId<'a> {
    pub name: &'a str,
    pub subject: &'a str,
}

/// When an alarm is raised.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Raise {
    /// It is cleared instead.
    Never,
    Now,
    /// By the steady clock.
    AfterMs(u64),
    /// By the wall clock.
    At(Time),
}

impl Raise {
    /// A time that no clock reaches. It is due once the mark of the vat's history changes.
    pub const RESTORE: Time = Time(u64::MAX - 1);
}

/// This bit is set in the mark of every history but a kernel's first.
pub const LATER_HISTORY: u64 = 1 << 63;

pub trait Host {
    /// What the crank's reads and writes have cost so far, if the host counts. It is not for vats: whoever reads ahead on a
    /// crank's behalf moves each charge to when the crank takes the entry.
    fn charged_bytes(&mut self) -> Option<&mut usize> {
        None
    }

    /// Nor is this: whether the kernel's thread has had nothing else to do lately, and so may spin for a crank aside.
    fn is_idle(&self) -> bool {
        false
    }

    /// Nor this: the crank gets so much more fuel for each byte that it reads, writes or sends, up to a bound.
    fn fuel_per_lent_byte(&self) -> u64 {
        0
    }

    /// Nor this: the fuel that the crank has before it earns any. A trial that is given less goes by this too.
    fn full_fuel(&self) -> u64 {
        u64::MAX
    }

    /// How near the crank has come to the nearest of its limits. A kernel knows only of bytes, and a sandbox adds fuel and memory.
    fn percent_spent(&mut self) -> u32 {
        0
    }

    /// Fixed for the whole crank.
    fn now(&mut self) -> Time;
    /// Fixed for the whole crank.
    fn moment(&mut self) -> Moment;
    /// At most this many more milliseconds have passed since then than the steady clock has counted.
    fn uncounted_ms(&mut self, since: Moment) -> u64;
    /// Unpredictable to other vats and kernels.
    fn random(&mut self) -> u64;
    /// The mark of the vat's history. If it has changed, the vat's state came from a backup or a copied store.
    fn incarnation(&mut self) -> u64;
    /// Whether any call of this vat is suspended, or kept for a retry. Only the crank of an upgrade may ask.
    fn has_open_calls(&mut self) -> Result<bool, Fault>;
    /// Lines are shown to operators even if the crank is rolled back.
    fn log(&mut self, level: Level, text: &str);
    /// Says when an alarm is raised, in place of whatever was said of it before. Once raised, it is shown to
    /// operators, with the `advice` last given for its name, until it is cleared.
    fn set_alarm(&mut self, alarm: AlarmId<'_>, advice: &str, when: Raise) -> Result<(), Fault>;

    /// Makes an object of this vat. `class` is the vat's own label for its type.
    fn create(&mut self, class: u32, state: Value<'_>) -> Result<Handle, Fault>;
    /// The class of a live object of this vat; `None` for any other reference.
    fn class_of(&mut self, handle: Handle) -> Result<Option<u32>, Fault>;
    fn is_promise(&mut self, handle: Handle) -> Result<bool, Fault>;
    /// A number for a reference that stays the same until it breaks, even if it is dropped and comes again. It gives
    /// no authority, and means nothing to any other vat.
    fn fingerprint(&mut self, handle: Handle) -> Result<u64, Fault>;
    /// The record of a live object of this vat.
    fn read(&mut self, object: Handle) -> Result<Value<'_>, Fault>;
    fn write(&mut self, object: Handle, state: Value<'_>) -> Result<(), Fault>;
    /// Deletes the record and maps of one of this vat's objects. Calls to it are rejected as [`Code::Revoked`].
    fn revoke(&mut self, object: Handle) -> Result<(), Fault>;
    /// Asks for one [`crate::Delivery::Broken`] to `watcher`, an object of this vat, when `target` breaks. The
    /// watch keeps the watcher alive but not the target, and ends when this kernel no longer holds the target.
    fn watch(&mut self, target: Handle, watcher: Handle) -> Result<(), Fault>;
    /// Asks for a [`crate::Delivery::GroupEnd`] to an object of this vat, just before this crank's commit group is synced or
    /// as soon after as the vat can run. Requests that have yet to be served share one.
    fn wake_at_group_end(&mut self, object: Handle) -> Result<(), Fault>;
    /// Says that the crank works through this many more items, each of which could have been a call. It changes no result.
    fn declare_items(&mut self, _count: u32) -> Result<(), Fault> {
        Ok(())
    }

    /// Lets any vat of any member call one of this vat's objects by `name`, or with `None` ends that. It keeps the object alive.
    fn grant(&mut self, name: &str, object: Option<Handle>) -> Result<(), Fault>;
    /// A new reference to whatever the vat at `address` grants as `name` when a call arrives. Only this vat can call it.
    fn granted(&mut self, address: &str, name: &str) -> Result<Handle, Fault>;
    /// This vat's address: its kernel's ID, a slash, and its name.
    fn address(&mut self) -> Result<&str, Fault>;
    /// The address of the vat that sent this call, if it came by a grant. Only a call's first crank may ask.
    fn caller(&mut self) -> Result<Option<&str>, Fault>;
    /// The ID, a slash and the name of the member that the roster lists by this name or ID.
    fn member(&mut self, name_or_id: &str) -> Result<Option<&str>, Fault>;

    fn map_get(&mut self, map: MapId, key: Key<'_>) -> Result<Option<Value<'_>>, Fault>;
    /// A replay has written this value again, which its call once sent or stored. It earns the fuel that it did then.
    fn replayed(&mut self, _value: Value<'_>) -> Result<(), Fault> {
        Ok(())
    }
    /// Says that the crank will read this entry. If that is not in memory, the crank may end at its next [`Host::map_get`],
    /// to be run again.
    fn map_prefetch(&mut self, _map: MapId, _key: Key<'_>) -> Result<(), Fault> {
        Ok(())
    }
    /// Reads the entries at [packed](crate::packed) keys. The body of the answer has each one's, packed in turn.
    fn map_get_many(&mut self, _map: MapId, _keys: &[u8]) -> Result<Value<'_>, Fault> {
        Err(Fault("this host has no maps".into()))
    }
    /// Removes up to `most` entries from `from` on that come before `to`. Returns how many.
    fn map_remove_range(
        &mut self,
        _map: MapId,
        _from: Key<'_>,
        _to: Key<'_>,
        _most: u32,
    ) -> Result<u32, Fault> {
        Err(Fault("this host has no maps".into()))
    }
    /// Sets an entry, or with `None` removes it.
    fn map_set(&mut self, map: MapId, key: Key<'_>, value: Option<Value<'_>>) -> Result<(), Fault>;
    /// The first entry at `from` or, unless `inclusive`, strictly after it.
    fn map_next(&mut self, map: MapId, from: Key<'_>, inclusive: bool)
    -> Result<Option<MapEntry<'_>>, Fault>;

    /// Sends a call to an object or a promise, and returns the promise of its result. If backpressure refuses the
    /// call, that promise is already rejected. Method names are not empty.
    fn call(&mut self, target: Handle, method: &str, args: Value<'_>) -> Result<Handle, Fault>;
    /// Like [`Host::call`], for a call that is not wanted after `span_ms`. If it is still in an outbox by then, it may
    /// be withdrawn and rejected as [`Code::Overdue`]. If that outbox is already too far behind, it is refused.
    fn call_expiring(
        &mut self,
        target: Handle,
        method: &str,
        args: Value<'_>,
        span_ms: u64,
    ) -> Result<Handle, Fault>;
    /// The rejected promise that [`Host::call_expiring`] would give, if that outbox is full or too far behind. It sends nothing.
    fn refusal_if_late(&mut self, _target: Handle, _span_ms: u64) -> Result<Option<Handle>, Fault> {
        Ok(None)
    }
    /// Sends a call with no result. Returns the code if backpressure refuses it. Any later failure comes back as
    /// [`crate::Delivery::SendFailed`], with `label`.
    fn notify(
        &mut self,
        target: Handle,
        method: &str,
        args: Value<'_>,
        label: u64,
    ) -> Result<Option<Code>, Fault>;

    /// Opens a promise, and returns it and its resolver. A resolver is stored like any reference, but only this
    /// vat can use it. With no deadline the promise lasts 30 s, and does not survive a restart.
    fn open(&mut self, deadline: Option<Deadline>) -> Result<(Handle, Handle), Fault>;
    /// Returns false if it is too late: the promise has been resolved or has expired.
    fn fulfil(&mut self, resolver: Handle, value: Value<'_>) -> Result<bool, Fault>;
    /// Rejects as [`Code::Threw`]. Returns false if it is too late.
    fn reject(&mut self, resolver: Handle, message: &str, data: &[u8]) -> Result<bool, Fault>;
    /// Says that the method which this crank begins also takes [batches](crate::batch), for objects of this class. Each is
    /// for one object, unless it `spans_objects`.
    fn offer_batches(&mut self, _spans_objects: bool) -> Result<(), Fault> {
        Ok(())
    }
    /// The handle by which the batch that this crank begins is answered, which is stored like a resolver. A batch's first
    /// crank must ask once. If that does not commit, each item is delivered by itself.
    fn open_batch(&mut self) -> Result<Handle, Fault> {
        Err(Fault("this crank begins no batch".into()))
    }
    /// Answers some of a batch's items. An item's first answer is the one that counts.
    fn answer(&mut self, _batch: Handle, _answers: Value<'_>) -> Result<(), Fault> {
        Err(Fault("the reference is not a batch's".into()))
    }
    /// How a promise has settled, if it had before this crank, or was refused in it.
    fn outcome(&mut self, promise: Handle) -> Result<Option<Settled<'_>>, Fault>;
}
