//! Records the cranks of 32 swaps or calls on real kernels, and times them again in the sandbox alone.
//!
//! `cargo run --release -- swap|ask|lane DIR[:SWITCHES]...`. Each `DIR` holds built modules. The variants take turns,
//! so that a busy machine slows them alike. `COLD=1` empties the caches after every fourth crank. With
//! `switches.patch` applied, the switches are `nometer`, `wasmtime-fuel`, `every-mark`, `nocopy` and `inline`.

mod tape;

use std::{cell::RefCell, collections::BTreeMap, env, fs, rc::Rc, time::Instant};

use tape::{Tape, keep};
use vatkeep_sandbox::{Compiler, Sandbox};
use vatkeep_sdk::{Ref, Target, abi::*};
use vatkeep_settlement::*;
use vatkeep_testkit::World;

const COUNT: usize = 32;

type Crank = (CodeId, Delivery<'static>, Tape<'static>);
struct Recorder(Sandbox, Rc<RefCell<Vec<Crank>>>);

impl Vm for Recorder {
    fn load(&mut self, code: CodeId, module: &[u8]) -> Result<(), String> {
        self.0.load(code, module)
    }

    fn run(&mut self, code: CodeId, fuel: u64, delivery: Delivery<'_>, host: &mut dyn Host) -> (End, u64) {
        let mut tape = Tape { kernel: Some(host), answers: Vec::new(), at: 0 };
        let ran = self.0.run(code, fuel, delivery, &mut tape);
        let kept = match delivery {
            Delivery::Call { target, class, state, method, args } => Delivery::Call {
                target,
                class,
                state: keep(state),
                method: method.to_owned().leak(),
                args: keep(args),
            },
            Delivery::Resume { state, timed_out, old_code } => {
                Delivery::Resume { state: keep(state), timed_out, old_code }
            }
            _ => return ran,
        };
        self.1.borrow_mut().push((code, kept, Tape { kernel: None, answers: tape.answers, at: 0 }));
        ran
    }
}

fn record(work: &str, dir: &str, sandbox: &mut Sandbox, compiler: Compiler) -> Vec<Crank> {
    let mut module = |name: &str| -> &'static [u8] {
        let module = fs::read(format!("{dir}/{name}.wasm")).unwrap().leak();
        sandbox.load(compiler.prepare(module).unwrap(), module).unwrap();
        module
    };
    let [first, second] = if work == "swap" { ["escrow", "ledger"] } else { ["bench"; 2] }.map(&mut module);
    let cranks: Rc<RefCell<Vec<Crank>>> = Rc::default();
    let shared = cranks.clone();
    let world =
        World::new().with_vm(move || Box::new(Recorder(Sandbox::new(compiler.clone()), shared.clone())));
    let [hub, east, west] = world.kernels();
    let escrow = world.deploy::<Escrow>(hub, "first", first, ());
    let ledgers = [east, west].map(|kernel| world.deploy::<Ledger>(kernel, "second", second, ()));
    if work == "swap" {
        ledgers.iter().for_each(|ledger| _ = ledger.open_accounts(0, 2000, 1 << 40, None).wait().unwrap());
        for n in 0..20 * COUNT as u64 {
            if n % COUNT as u64 == 0 {
                world.run();
                cranks.take();
            }
            let amount = (n * 7919 % 1000 + 1) as i64;
            let legs = [0, 1]
                .map(|leg| Leg::new(ledgers[leg].reference(), n * n * 31 % 2000, [-amount, amount][leg]));
            escrow.settle(Settlement::new(format!("{n:032x}"), legs.into()));
        }
        world.run();
        return cranks.take();
    }
    let sink = ledgers[0].call::<Ref>("sink", ()).wait().unwrap();
    let source = world.remote(ledgers[1].call::<Ref>("source", (sink, 128)).wait().unwrap());
    for n in 0..COUNT as u64 {
        if work == "ask" {
            source.call::<()>("ask", ())
        } else {
            source.call("lane", (sink, 128, n << 32, u64::MAX))
        };
    }
    let is_resume = |crank: &&mut Crank| matches!(crank.1, Delivery::Resume { .. });
    while cranks.borrow_mut().iter_mut().filter(is_resume).count() < COUNT {
        world.step();
    }
    let mut all = cranks.take();
    let mut chosen: Vec<_> = all.extract_if(.., |crank| is_resume(&crank)).take(COUNT).collect();
    chosen.extend(
        all.into_iter().filter(|crank| matches!(crank.1, Delivery::Call { method: "echo", .. })).take(COUNT),
    );
    chosen
}

fn main() {
    let (work, cold) = (env::args().nth(1).unwrap(), env::var("COLD").is_ok());
    let mut variants = Vec::new();
    for name in env::args().skip(2) {
        let (dir, switches) = name.split_once(':').unwrap_or((&name, ""));
        // SAFETY: there is one thread.
        unsafe { env::set_var("SWITCHES", switches) };
        let compiler = Compiler::new(None).unwrap();
        let mut sandbox = Sandbox::new(compiler.clone());
        let cranks = record(&work, dir, &mut sandbox, compiler);
        variants.push((name, sandbox, cranks, Vec::new(), 0));
    }
    let mut junk = vec![0_u8; 16 << 20];
    for _ in 0..if cold { 100 } else { 2000 } {
        for (_, sandbox, cranks, times, fuel) in &mut variants {
            let mut ns = 0;
            *fuel = 0;
            for cranks in cranks.chunks_mut(if cold { 4 } else { usize::MAX }) {
                for line in 0..if cold { 6 * 4096 } else { 0 } {
                    std::hint::black_box(&mut junk)[line / 6 * 4096 + line % 64 * 64] ^= 1;
                }
                let start = Instant::now();
                for (code, delivery, tape) in cranks {
                    tape.at = 0;
                    let (end, used) = sandbox.run(*code, 50_000_000, *delivery, tape);
                    assert!(matches!(end, End::Return(_) | End::Wait { .. }));
                    sandbox.recycle(end);
                    *fuel += used as usize;
                }
                ns += start.elapsed().as_nanos() as usize;
            }
            times.push(ns / COUNT);
        }
    }
    let mut calls = BTreeMap::<_, f64>::new();
    for (name, _) in variants[0].2.iter().flat_map(|crank| &crank.2.answers) {
        *calls.entry(*name).or_default() += 1.0 / COUNT as f64;
    }
    println!("{} cranks; {calls:?}", variants[0].2.len() / COUNT);
    for (name, _, _, mut times, fuel) in variants {
        times.sort_unstable();
        println!(
            "{name:50} best {:6} ns, median {:6} ns, fuel {}",
            times[0],
            times[times.len() / 2],
            fuel / COUNT
        );
    }
}
