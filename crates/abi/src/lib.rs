//! The contract between a kernel and the code of its vats.
//!
//! The kernel hands a vat one [`Delivery`]. The vat acts through [`Host`] and finishes with an [`End`]. That is
//! one crank. Unless it ends in [`End::Return`] or [`End::Wait`], nothing that it did through the host is kept.
//! The sandbox carries this contract across the WebAssembly boundary; tests implement it natively.

pub mod batch;
mod error;
mod host;
pub mod packed;

pub use error::{Code, Effect, Rejection};
pub use host::{AlarmId, Fault, Host, Key, LATER_HISTORY, Level, MapEntry, MapId, Raise, Settled};

use serde::{Deserialize, Serialize};

/// The most bytes in the body of a message, result, object or map value.
pub const MAX_BODY_BYTES: usize = 2 << 20;
/// The most references in a message, result, object or map value.
pub const MAX_REFS: usize = 16_384;
/// The most bytes in the saved state of a suspended call.
pub const MAX_STATE_BYTES: usize = 8 << 20;
/// The most references in the saved state of a suspended call.
pub const MAX_STATE_REFS: usize = 65_536;
/// The most bytes of text and byte strings in a map key.
pub const MAX_KEY_BYTES: usize = 1024;
/// The most bytes in a map key as the SDK encodes it, which may double each byte, and adds numbers and end marks.
pub const MAX_ENCODED_KEY_BYTES: usize = 2 * MAX_KEY_BYTES + 64;
/// The most bytes in a method name.
pub const MAX_METHOD_BYTES: usize = 128;
/// For a grant's name, and for a vat's address.
pub const MAX_GRANT_BYTES: usize = 128;
/// The most bytes kept of a rejection's message or of a log line. A rejection's data has the same limit.
pub const MAX_TEXT_BYTES: usize = 4096;
/// The most bytes in an alarm's name, its advice or its subject.
pub const MAX_ALARM_BYTES: usize = 1024;
/// The most names that one vat's alarms may have had.
pub const MAX_ALARM_NAMES: usize = 64;

/// A tag that CBOR leaves unassigned. It keeps Rust's `Some(())` and `Some(None)` apart from `None`; other readers pass over it.
pub const SOME_TAG: u8 = 6;

/// The root's map in which code saves what types it stores. Its number is the hash of the empty name. Any of the vat's
/// objects may be named as its owner.
pub const SCHEMA_MAP: u32 = 0x811c_9dc5;
/// Once a vat has this entry, an upgrade must write it, and so show that the new code has checked it.
pub const SCHEMA_KEY: &[u8] = b"schema";
/// A vat that has this entry beside that one is sent [`Delivery::TakeOver`]. An upgrade must then write or remove it.
pub const TAKE_OVER_KEY: &[u8] = b"take over";

/// A body is CBOR. A reference in it is the one-entry map `{"$ref": n}`, where `n` indexes the value's references.
pub const REF_KEY: &str = "$ref";
/// The body of a value that is just its first reference: `{"$ref": 0}`. Only a promise fulfilled with exactly
/// this accepts calls. If that reference is itself a promise, the first follows it.
pub const REF_BODY: &[u8] = b"\xa1\x64$ref\x00";
/// CBOR `null`.
pub const NULL_BODY: &[u8] = b"\xf6";

/// An object, promise or resolver, as one crank knows it. Within a crank, equal references have equal handles.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Debug, Serialize, Deserialize)]
#[repr(transparent)]
pub struct Handle(pub u32);

/// Milliseconds since the Unix epoch, by the kernel's wall clock.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Debug, Default, Serialize, Deserialize)]
pub struct Time(pub u64);

/// Milliseconds by the kernel's steady clock, which means nothing to any other kernel. No jump of the wall clock
/// moves it, and across restarts and failovers it neither goes back nor runs faster than real time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Debug, Default, Serialize, Deserialize)]
pub struct Moment(pub u64);

/// When a wait or an open promise ends.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Deadline {
    /// A stated instant, which follows the wall clock.
    Wall(Time),
    /// The end of a span.
    Steady(Moment),
}

/// A body and the references in it. The kernel never parses a body.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub struct Value<'a> {
    pub body: &'a [u8],
    pub refs: &'a [Handle],
}

/// An owned [`Value`].
#[derive(Clone, PartialEq, Eq, Debug, Default)]
pub struct ValueBuf {
    pub body: Vec<u8>,
    pub refs: Vec<Handle>,
}

impl ValueBuf {
    pub fn as_value(&self) -> Value<'_> {
        Value { body: &self.body, refs: &self.refs }
    }

    /// The value that is just this reference.
    pub fn reference(handle: Handle) -> Self {
        Self { body: REF_BODY.to_vec(), refs: vec![handle] }
    }
}

impl Value<'_> {
    pub fn to_buf(self) -> ValueBuf {
        ValueBuf { body: self.body.to_vec(), refs: self.refs.to_vec() }
    }
}

/// Why a vat is being run.
#[derive(Clone, Copy, Debug)]
pub enum Delivery<'a> {
    /// The first crank. It must create the root object and return just that reference.
    Start { args: Value<'a> },
    /// A call to one of the vat's objects. `class` is what the object was created with; `state` is its record.
    Call { target: Handle, class: u32, state: Value<'a>, method: &'a str, args: Value<'a> },
    /// What an [`End::Wait`] waited for has happened. Runs on the code that began the call, which is `old_code`
    /// if the vat has been upgraded since.
    Resume { state: Value<'a>, timed_out: bool, old_code: bool },
    /// A one-way send of this vat failed. `label` is the one given to [`Host::notify`].
    SendFailed { root: Handle, label: u64, method: &'a str, error: &'a Rejection },
    /// A reference given to [`Host::watch`] has broken.
    Broken { watcher: Handle, class: u32, target: Handle, error: &'a Rejection },
    /// The first crank on new code. It must return; otherwise the vat keeps its old code.
    Upgrade { root: Handle, args: Value<'a> },
    /// An operator cancelled a suspended call. Runs on the vat's current code, and its end settles that call.
    Cancel { root: Handle, state: Value<'a> },
    /// Offers the current code a call that is suspended on other code. [`End::NoSuchMethod`] leaves the call as it is;
    /// otherwise this crank takes the place of its next.
    TakeOver { state: Value<'a> },
    /// An object was given to [`Host::wake_at_group_end`]. This is like a one-way call that its own vat sent, but if
    /// this crank fails it is delivered again.
    GroupEnd { target: Handle, class: u32, state: Value<'a> },
}

/// When a suspended call wakes.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub enum Until {
    /// Every promise has settled.
    All,
    /// Every promise is fulfilled, or one is rejected.
    AllOrRejection,
    /// One promise has settled.
    First,
}

/// How a crank finished.
#[derive(Clone, PartialEq, Eq, Debug)]
pub enum End {
    /// Commit, and fulfil the call's result.
    Return(ValueBuf),
    /// Commit, and deliver `state` back when `until` holds of `promises` or at `deadline`, whichever is first.
    /// With no promises it sleeps until the deadline; with no deadline either, it wakes at once. `label` is what
    /// operators see, such as the method's name.
    Wait { state: ValueBuf, promises: Vec<Handle>, until: Until, deadline: Option<Deadline>, label: String },
    /// Roll back, and reject the result as [`Code::Threw`]. If the crank had a send refused, the code is that of
    /// the refusal instead, so that a caller knows to retry.
    Throw { message: String, data: Vec<u8> },
    /// Roll back, and reject the result as [`Code::NoSuchMethod`].
    NoSuchMethod(String),
    /// Roll back, and reject the result as [`Code::BadArguments`].
    BadArguments(String),
    /// Roll back, and reject the result as [`Code::Trapped`]. A suspended call that traps is kept for an operator.
    Trap(String),
    /// Like a trap, as [`Code::OutOfFuel`].
    OutOfFuel,
    /// Like a trap, as [`Code::OutOfMemory`]. The vat passed its own limit, as it would on any machine.
    OutOfMemory,
    /// The machine could not run the crank, which says nothing of the vat. Nothing is kept, and the delivery is made
    /// again later. Only a [`Vm`] can end a crank so.
    HostFailed(String),
}

/// The BLAKE3 hash of a module.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Debug, Serialize, Deserialize)]
pub struct CodeId(pub [u8; 32]);

/// Something that waits for a disk or a compiler, and so is for another thread than the kernel's.
pub type SlowWork = Box<dyn FnOnce() + Send>;

/// How far a crank that runs aside has got.
pub enum Progress {
    /// With the fuel that it used.
    Ended(End, u64),
    /// It has more for the host to do, at once or when a cold row has come.
    Again,
    /// It has nothing for the host to do until this returns.
    After(SlowWork),
}

/// Runs vats' code. It keeps nothing from one crank to the next, so vats with the same code may share an instance.
pub trait Vm {
    /// Makes `module` ready to run, or says what is wrong with it. The kernel calls this for each
    /// module before it first runs it. If a module that it has stored fails, that is the machine's failure, and the
    /// kernel tries again.
    fn load(&mut self, code: CodeId, module: &[u8]) -> Result<(), String>;

    /// What must be done first if [`Vm::load`] is to be quick. The kernel asks again once that has been done.
    fn prepare(&mut self, _code: CodeId, _module: &[u8]) -> Option<SlowWork> {
        None
    }

    /// No vat has the module now. The kernel loads it again before any further crank of it.
    fn unload(&mut self, _code: CodeId) {}

    /// The store no longer has the module, so nothing of it need be kept.
    fn purge(&mut self, code: CodeId) {
        self.unload(code);
    }

    /// Runs one crank. Returns its end and the fuel that it used.
    fn run(&mut self, code: CodeId, fuel: u64, delivery: Delivery<'_>, host: &mut dyn Host) -> (End, u64);

    /// Like [`Vm::run`] for a crank that may be long, but returns after a moment. The kernel calls it with the same
    /// arguments until the crank has ended or it calls [`Vm::abandon`]. A vat has one such crank at a time.
    fn run_aside(
        &mut self,
        _vat: u32,
        code: CodeId,
        fuel: u64,
        delivery: Delivery<'_>,
        host: &mut dyn Host,
    ) -> Progress {
        let (end, fuel) = self.run(code, fuel, delivery, host);
        Progress::Ended(end, fuel)
    }

    fn abandon(&mut self, _vat: u32) {}

    /// Runs a call ahead of its turn, only for the kernel to see what it reads. Nothing that it does is kept.
    fn rehearse(
        &mut self,
        code: CodeId,
        fuel: u64,
        delivery: Delivery<'_>,
        host: &mut dyn Host,
    ) -> (End, u64) {
        self.run(code, fuel, delivery, host)
    }

    /// The kernel has dropped the crank that last ran, since a row was cold, and will make its delivery again.
    fn discard(&mut self) {}

    /// Takes back the end of a crank that committed, so that its buffers can serve the next.
    fn recycle(&mut self, _end: End) {}

    /// The kernel has undone the call that last ran, though it returned or waited, and has rejected it as not run.
    fn decline(&mut self) {}
}

/// The grant whose object is woken after a restore. No call reaches it.
pub const RESTORE_GRANT: &str = "\0restore";

/// An object's *deed* is what its vat needs to make it again: the body of this entry in its map of this number. It has no
/// references. When a URL of the object is pinned, the kernel keeps the deed outside its store.
pub const DEED_MAP: u32 = u32::MAX;
pub const DEED_KEY: &[u8] = b"\xffvatkeep deed";
/// The grant whose object gets [`REVIVE_METHOD`], with a deed's body as its one argument, for each pinned URL that a restore has
/// lost. It answers with the object, or with null if that was revoked. Only the kernel's call has no [`Host::caller`].
pub const REVIVE_GRANT: &str = "\0revive";
pub const REVIVE_METHOD: &str = "revive";
/// That object gets this, with each object of its vat that has a pinned URL and no deed. It may give that one before it answers.
pub const DRAW_DEED_METHOD: &str = "draw_deed";
