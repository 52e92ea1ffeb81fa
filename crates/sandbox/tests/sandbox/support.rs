use vatkeep_abi::*;
use vatkeep_sandbox::{Compiler, Sandbox};

pub const FUEL: u64 = 50_000_000;

/// A module whose crank runs `body`. `$choice` is the class of the call that it was delivered, and
/// `(call $finish ADDRESS LENGTH)` returns those bytes. The first 256 bytes of memory are taken.
pub fn module(fields: &str, body: &str) -> Vec<u8> {
    wat::parse_str(format!(
        r#"(module
            (import "vatkeep" "take" (func $take (param i32)))
            (import "vatkeep" "seal" (func $seal (param i32 i32 i32 i32)))
            (import "vatkeep" "unseal" (func $unseal (param i32) (result i32)))
            (import "vatkeep" "now" (func $now (result i64)))
            (import "vatkeep" "read" (func $read (param i32 i32 i32) (result i32)))
            (import "vatkeep" "write" (func $write (param i32 i32)))
            (import "vatkeep" "log_line" (func $log (param i32 i32)))
            (import "vatkeep" "end_return" (func $end_return (param i32)))
            (memory (export "memory") 2)
            {fields}
            (func $finish (param $at i32) (param $length i32)
                (i32.store (i32.const 0) (local.get $at))
                (i32.store (i32.const 4) (local.get $length))
                (i64.store (i32.const 8) (i64.const 0))
                (call $end_return (i32.const 0)))
            (func (export "vatkeep_crank_v1") (param i32) (local $choice i32) (local i32 i32 i32)
                (call $take (i32.const 128))
                (local.set $choice (i32.load (i32.const 136)))
                {body}))"#
    ))
    .unwrap()
}

pub struct Vat {
    sandbox: Sandbox,
    code: CodeId,
}

impl Vat {
    pub fn new(fields: &str, body: &str) -> Self {
        Self::with(Compiler::new(None).unwrap(), &module(fields, body))
    }

    pub fn with(compiler: Compiler, module: &[u8]) -> Self {
        let code = compiler.prepare(module).unwrap();
        let mut sandbox = Sandbox::new(compiler);
        sandbox.load(code, module).unwrap();
        Self { sandbox, code }
    }

    pub fn run(&mut self, choice: u32) -> (End, u64) {
        let nothing = Value { body: &[], refs: &[] };
        let call =
            Delivery::Call { target: Handle(0), class: choice, state: nothing, method: "m", args: nothing };
        self.sandbox.run(self.code, FUEL, call, &mut OneObject::default())
    }

    /// Runs it on another thread. Returns how it ended, and what the host has charged it.
    pub fn run_aside(&mut self) -> (End, usize) {
        let (nothing, mut host) = (Value { body: &[], refs: &[] }, OneObject::default());
        let call = Delivery::Call { target: Handle(0), class: 0, state: nothing, method: "m", args: nothing };
        loop {
            match self.sandbox.run_on_thread(0, self.code, FUEL, call, &mut host) {
                Progress::Ended(end, _) => return (end, host.charged_bytes),
                Progress::After(wait) => wait(),
                Progress::Again => {}
            }
        }
    }

    pub fn returned(&mut self, choice: u32) -> Vec<u8> {
        match self.run(choice).0 {
            End::Return(value) => value.body,
            end => panic!("the crank ended as {end:?}"),
        }
    }
}

/// Object 0 holds 3,000 bytes. Reading object 13 panics, as damaged storage does. Object 1 is cold for three reads,
/// each of which is charged. All else is a fault.
#[derive(Default)]
struct OneObject {
    charged_bytes: usize,
    misses: u32,
}

fn refused<T>() -> Result<T, Fault> {
    Err(Fault("no such handle".into()))
}

#[rustfmt::skip]
impl Host for OneObject {
    fn read(&mut self, object: Handle) -> Result<Value<'_>, Fault> {
        match object.0 {
            0 => Ok(Value { body: &[7; 3000], refs: &[] }),
            1 => {
                (self.charged_bytes, self.misses) = (self.charged_bytes + 100, self.misses + 1);
                if self.misses <= 3 { Err(Fault::COLD) } else { Ok(Value { body: &[], refs: &[] }) }
            }
            13 => std::panic::resume_unwind(Box::new("damage")),
            _ => refused(),
        }
    }
    fn charged_bytes(&mut self) -> Option<&mut usize> { Some(&mut self.charged_bytes) }
    fn now(&mut self) -> Time { Time(1) }
    fn moment(&mut self) -> vatkeep_abi::Moment { vatkeep_abi::Moment(1) }
    fn call_expiring(&mut self, _: Handle, _: &str, _: Value<'_>, _: u64) -> Result<Handle, Fault> { refused() }
    fn random(&mut self) -> u64 { 4 }
    fn uncounted_ms(&mut self, _: vatkeep_abi::Moment) -> u64 { 0 }
    fn incarnation(&mut self) -> u64 { 1 }
    fn log(&mut self, _: Level, _: &str) {}
    fn set_alarm(&mut self, _: AlarmId<'_>, _: &str, _: Raise) -> Result<(), Fault> { refused() }
    fn grant(&mut self, _: &str, _: Option<Handle>) -> Result<(), Fault> { refused() }
    fn granted(&mut self, _: &str, _: &str) -> Result<Handle, Fault> { refused() }
    fn address(&mut self) -> Result<&str, Fault> { refused() }
    fn caller(&mut self) -> Result<Option<&str>, Fault> { refused() }
    fn member(&mut self, _: &str) -> Result<Option<&str>, Fault> { refused() }
    fn has_open_calls(&mut self) -> Result<bool, Fault> { refused() }
    fn write(&mut self, _: Handle, _: Value<'_>) -> Result<(), Fault> { Ok(()) }
    fn create(&mut self, _: u32, _: Value<'_>) -> Result<Handle, Fault> { refused() }
    fn class_of(&mut self, _: Handle) -> Result<Option<u32>, Fault> { refused() }
    fn is_promise(&mut self, _: Handle) -> Result<bool, Fault> { refused() }
    fn fingerprint(&mut self, _: Handle) -> Result<u64, Fault> { refused() }
    fn revoke(&mut self, _: Handle) -> Result<(), Fault> { refused() }
    fn watch(&mut self, _: Handle, _: Handle) -> Result<(), Fault> { refused() }
    fn wake_at_group_end(&mut self, _: Handle) -> Result<(), Fault> { refused() }
    fn map_get(&mut self, _: MapId, _: Key<'_>) -> Result<Option<Value<'_>>, Fault> { refused() }
    fn map_set(&mut self, _: MapId, _: Key<'_>, _: Option<Value<'_>>) -> Result<(), Fault> { refused() }
    fn map_next(&mut self, _: MapId, _: Key<'_>, _: bool) -> Result<Option<MapEntry<'_>>, Fault> { refused() }
    fn call(&mut self, _: Handle, _: &str, _: Value<'_>) -> Result<Handle, Fault> { refused() }
    fn notify(&mut self, _: Handle, _: &str, _: Value<'_>, _: u64) -> Result<Option<Code>, Fault> { refused() }
    fn open(&mut self, _: Option<vatkeep_abi::Deadline>) -> Result<(Handle, Handle), Fault> { refused() }
    fn fulfil(&mut self, _: Handle, _: Value<'_>) -> Result<bool, Fault> { refused() }
    fn reject(&mut self, _: Handle, _: &str, _: &[u8]) -> Result<bool, Fault> { refused() }
    fn outcome(&mut self, _: Handle) -> Result<Option<Settled<'_>>, Fault> { refused() }
}
