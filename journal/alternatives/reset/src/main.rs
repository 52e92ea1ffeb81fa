//! Times real cranks in the sandbox against a host that is only memory. With `options.patch` applied, `RESET` picks
//! another way to reset: `none`, `barrier-only`, `compare`, `copy` or `instance`.

use std::collections::BTreeMap;
use std::time::Instant;

use vatkeep_abi::*;
use vatkeep_sandbox::{Compiler, Sandbox};

type MapKey = (u32, u32, Option<Handle>, Vec<u8>);

#[derive(Default)]
struct Memory {
    objects: Vec<(u32, ValueBuf)>,
    maps: BTreeMap<MapKey, ValueBuf>,
    sent: Vec<(Handle, String, ValueBuf, Option<Handle>)>,
}

fn key(map: MapId, key: Key<'_>) -> MapKey {
    (map.owner.0, map.number, key.object, key.bytes.to_vec())
}

#[rustfmt::skip]
impl Host for Memory {
    fn now(&mut self) -> Time { Time(1_800_000_000_000) }
    fn random(&mut self) -> u64 { 4 }
    fn incarnation(&mut self) -> u64 { 1 }
    fn log(&mut self, _: Level, _: &str) {}
    fn create(&mut self, class: u32, state: Value<'_>) -> Result<Handle, Fault> {
        self.objects.push((class, state.to_buf()));
        Ok(Handle(self.objects.len() as u32 - 1))
    }
    fn class_of(&mut self, h: Handle) -> Result<Option<u32>, Fault> { Ok(Some(self.objects[h.0 as usize].0)) }
    fn is_promise(&mut self, _: Handle) -> Result<bool, Fault> { Ok(false) }
    fn read(&mut self, h: Handle) -> Result<Value<'_>, Fault> { Ok(self.objects[h.0 as usize].1.as_value()) }
    fn write(&mut self, h: Handle, state: Value<'_>) -> Result<(), Fault> {
        self.objects[h.0 as usize].1 = state.to_buf();
        Ok(())
    }
    fn revoke(&mut self, _: Handle) -> Result<(), Fault> { Ok(()) }
    fn watch(&mut self, _: Handle, _: Handle) -> Result<(), Fault> { Ok(()) }
    fn map_get(&mut self, m: MapId, k: Key<'_>) -> Result<Option<Value<'_>>, Fault> {
        Ok(self.maps.get(&key(m, k)).map(ValueBuf::as_value))
    }
    fn map_set(&mut self, m: MapId, k: Key<'_>, value: Option<Value<'_>>) -> Result<(), Fault> {
        match value { Some(v) => self.maps.insert(key(m, k), v.to_buf()), None => self.maps.remove(&key(m, k)) };
        Ok(())
    }
    fn map_next(&mut self, _: MapId, _: Key<'_>, _: bool) -> Result<Option<MapEntry<'_>>, Fault> { Ok(None) }
    fn call(&mut self, to: Handle, method: &str, args: Value<'_>) -> Result<Handle, Fault> {
        let promise = self.create(0, Value { body: &[], refs: &[] })?;
        self.sent.push((to, method.into(), args.to_buf(), Some(promise)));
        Ok(promise)
    }
    fn notify(&mut self, to: Handle, method: &str, args: Value<'_>, _: u64) -> Result<Option<Code>, Fault> {
        self.sent.push((to, method.into(), args.to_buf(), None));
        Ok(None)
    }
    fn open(&mut self, _: Option<Time>) -> Result<(Handle, Handle), Fault> { Err(Fault("not in this trial".into())) }
    fn fulfil(&mut self, _: Handle, _: Value<'_>) -> Result<bool, Fault> { Ok(false) }
    fn reject(&mut self, _: Handle, _: &str, _: &[u8]) -> Result<bool, Fault> { Ok(false) }
    fn outcome(&mut self, h: Handle) -> Result<Option<Settled<'_>>, Fault> {
        let value = self.objects[h.0 as usize].1.as_value();
        Ok((!value.body.is_empty()).then_some(Settled::Fulfilled(value)))
    }
}

struct World {
    sandbox: Sandbox,
    compiler: Compiler,
    host: Memory,
    cranks: u64,
    fuel: u64,
}

fn args(json: &str, refs: &[Handle]) -> ValueBuf {
    ValueBuf { body: vatkeep_api::transcode::arguments(json).unwrap().body, refs: refs.to_vec() }
}

impl World {
    fn run(&mut self, code: CodeId, delivery: Delivery<'_>) -> End {
        let (end, fuel) = self.sandbox.run(code, 500_000_000, delivery, &mut self.host);
        (self.cranks, self.fuel) = (self.cranks + 1, self.fuel + fuel);
        end
    }

    fn deploy(&mut self, module: &[u8]) -> (CodeId, Handle) {
        let start = Instant::now();
        let code = self.compiler.prepare(module).unwrap();
        self.sandbox.load(code, module).unwrap();
        println!("prepared {} bytes in {:.1?}", module.len(), start.elapsed());
        let End::Return(root) = self.run(code, Delivery::Start { args: args("[]", &[]).as_value() }) else { panic!() };
        (code, root.refs[0])
    }

    /// Runs a call to its end. Whatever it sends goes to `others`' code at once.
    fn call(&mut self, code: CodeId, others: CodeId, mut target: Handle, method: &str, args: &ValueBuf) -> ValueBuf {
        if let (0, promised) = &self.host.objects[target.0 as usize] {
            target = promised.refs[0];
        }
        let (class, state) = self.host.objects[target.0 as usize].clone();
        let mut end = self.run(code, Delivery::Call { target, class, state: state.as_value(), method, args: args.as_value() });
        loop {
            for (to, method, args, promise) in std::mem::take(&mut self.host.sent) {
                let result = self.call(others, others, to, &method, &args);
                promise.into_iter().for_each(|promise| self.host.objects[promise.0 as usize].1 = result.clone());
            }
            match end {
                End::Return(value) => return value,
                End::Wait { state, .. } => end = self.run(code, Delivery::Resume { state: state.as_value(), timed_out: false }),
                end => panic!("{end:?}"),
            }
        }
    }

    /// The best of many short rounds, since other work only ever adds time.
    fn time(&mut self, what: &str, count: u32, mut once: impl FnMut(&mut Self)) {
        let mut best = f64::MAX;
        for _ in 0..200 {
            let (objects, maps) = (self.host.objects.clone(), self.host.maps.clone());
            (self.cranks, self.fuel) = (0, 0);
            let start = Instant::now();
            (0..count).for_each(|_| once(self));
            best = best.min(start.elapsed().as_secs_f64() * 1e6 / f64::from(count));
            (self.host.objects, self.host.maps) = (objects, maps);
        }
        println!("{what}: {best:.2} µs, {} cranks, {} fuel", self.cranks / u64::from(count), self.fuel / u64::from(count));
    }
}

fn main() {
    let scale: u32 = std::env::args().nth(1).map_or(1, |scale| scale.parse().unwrap());
    let compiler = Compiler::new(std::env::var_os("CODE_CACHE").map(Into::into)).unwrap();
    let sandbox = Sandbox::new(compiler.clone());
    let mut world = World { sandbox, compiler, host: Memory::default(), cranks: 0, fuel: 0 };
    let (bench, root) = world.deploy(vatkeep_vats::BENCH);
    let (escrow, desk) = world.deploy(vatkeep_vats::ESCROW);
    let [(ledger, first), (_, second)] = [(); 2].map(|()| world.deploy(vatkeep_vats::LEDGER));

    let sink = world.call(bench, bench, root, "sink", &args("[]", &[])).refs[0];
    for (bytes, count) in [(128, 500 * scale), (64 << 10, 20), (1 << 20, 1)] {
        let echo = args(&format!(r#"[7, {{"$bytes": "{}"}}]"#, "AAAA".repeat(bytes / 3)), &[]);
        world.time(&format!("echo of {bytes} bytes"), count, |world| _ = world.call(bench, bench, sink, "echo", &echo));
    }

    for root in [first, second] {
        world.call(ledger, ledger, root, "open_accounts", &args("[0, 10, 1000000000000]", &[]));
    }
    let leg = |token: u32, amount| format!(r#"{{"ledger": {{"$ref": "{token:032}"}}, "account": 1, "amount": {amount}}}"#);
    let swaps: Vec<_> = (0..50)
        .map(|id| args(&format!(r#"[{{"id": "{id:032}", "legs": [{}, {}]}}]"#, leg(1, -250), leg(2, 250)), &[first, second]))
        .collect();
    for _ in 0..scale {
        let mut next = swaps.iter().cycle();
        world.time("swap", 50, |world| _ = world.call(escrow, ledger, desk, "settle", next.next().unwrap()));
    }
}
