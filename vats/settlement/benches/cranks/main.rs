//! The time and fuel of each crank of a swap, host calls included: `cargo bench -p vatkeep-settlement`.
//! `ESCROW_WASM` and `LEDGER_WASM` name other builds to measure. After `--`, a number of legs and how many come
//! together measure only that. `ledger`, and any sizes of messages, measures a leg at a ledger alone.

mod alone;

use std::{cell::RefCell, collections::BTreeMap, env, fs, rc::Rc, time::Instant};

use vatkeep_sandbox::{Compiler, Sandbox};
use vatkeep_sdk::{
    Bytes,
    abi::{CodeId, Delivery, End, Host, Vm},
};
use vatkeep_settlement::*;
use vatkeep_testkit::{Program, World};

/// By kind of crank: nanoseconds, fuel and bytes of saved state.
type Samples = Rc<RefCell<BTreeMap<String, Vec<[u64; 3]>>>>;

fn sample(samples: &Samples, delivery: Delivery<'_>, crank: impl FnOnce() -> (End, u64)) -> (End, u64) {
    let start = Instant::now();
    let (end, fuel) = crank();
    let ns = start.elapsed().as_nanos() as u64;
    let saved = if let End::Wait { state, .. } = &end { state.body.len() as u64 } else { 0 };
    let kind = match delivery {
        Delivery::Call { method, .. } => method,
        Delivery::GroupEnd { .. } => "(send)",
        Delivery::Resume { .. } if saved > 0 => "(decide)",
        _ => "(close)",
    };
    samples.borrow_mut().entry(kind.to_owned()).or_default().push([ns, fuel, saved]);
    (end, fuel)
}

struct Timed(Sandbox, Samples);

impl Vm for Timed {
    fn load(&mut self, code: CodeId, module: &[u8]) -> Result<(), String> {
        self.0.load(code, module)
    }

    fn run(&mut self, code: CodeId, fuel: u64, delivery: Delivery<'_>, host: &mut dyn Host) -> (End, u64) {
        sample(&self.1, delivery, || self.0.run(code, fuel, delivery, host))
    }

    fn recycle(&mut self, end: End) {
        self.0.recycle(end);
    }
}

fn timed_world(samples: &Samples) -> World {
    let (compiler, shared) = (Compiler::new(None).unwrap(), samples.clone());
    World::new().with_vm(move || Box::new(Timed(Sandbox::new(compiler.clone()), shared.clone())))
}

/// Looks random, as a client's does.
fn uuid(number: u64) -> String {
    let digits =
        format!("{:032x}", u128::from(number + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835));
    [0..8, 8..12, 12..16, 16..20, 20..32].map(|group| &digits[group]).join("-")
}

fn measure(
    title: &str,
    samples: &Samples,
    (legs, together): (u64, u64),
    escrow: impl Program,
    ledger: impl Program + Clone,
) {
    let world = timed_world(samples);
    let [hub, east, west] = world.kernels();
    let escrow = world.deploy::<Escrow>(hub, "escrow", escrow, ());
    let ledgers = [east, west].map(|kernel| world.deploy::<Ledger>(kernel, "ledger", ledger.clone(), ()));
    ledgers.iter().for_each(|ledger| _ = ledger.open_accounts(0, 500, 1_000_000_000, None).wait().unwrap());
    for (name, ledger) in ["east", "west"].into_iter().zip(ledgers) {
        escrow.connect(name, ledger.reference().cast()).wait().unwrap();
    }
    samples.take();
    let logged =
        || [hub, east, west].map(|kernel| world.status(kernel).counters.record_bytes).iter().sum::<u64>();
    let logged_before = logged();
    let count = (10_000 / legs).max(3 * together);
    for n in 0..count {
        let legs = (0..legs).map(|leg| Leg {
            memo: Some(Bytes::from([1; 128])),
            ..Leg::new(
                ledgers[leg as usize % 2].reference(),
                (n + leg) % 500,
                if leg % 2 == 0 { -300 } else { 300 },
            )
        });
        let settlement =
            Settlement { note: Some(Bytes::from([2; 64])), ..Settlement::new(uuid(n), legs.collect()) };
        let settling = escrow.settle(settlement);
        if (n + 1) % together == 0 || n + 1 == count {
            assert_eq!(settling.wait().unwrap().outcome, Outcome::Committed);
        }
    }
    println!(
        "{title}, {legs} legs, {together} at a time\n  {:10} {:>9} {:>9} {:>7}",
        "crank", "median ns", "fuel", "saved"
    );
    let mut total_ns = 0;
    for (kind, mut cranks) in samples.take() {
        cranks.sort_unstable();
        let [ns, fuel, saved] = cranks[cranks.len() / 2];
        println!("  {kind:10} {ns:9} {fuel:9} {saved:7}");
        total_ns += ns * cranks.len() as u64 / count;
    }
    let logged = (logged() - logged_before) / count;
    println!("  {:10} {total_ns:9} ns, and {logged} bytes in the three logs", "settlement");
}

fn main() {
    let samples = Samples::default();
    let [escrow, ledger] = [("ESCROW_WASM", vatkeep_vats::ESCROW), ("LEDGER_WASM", vatkeep_vats::LEDGER)]
        .map(|(variable, built)| env::var(variable).map_or(built.to_vec(), |path| fs::read(path).unwrap()));
    let numbers = Vec::from_iter(env::args().filter_map(|argument| argument.parse().ok()));
    if env::args().any(|argument| argument == "ledger") {
        let sizes = if numbers.is_empty() { vec![1, 2, 3, 8, 100] } else { numbers };
        return sizes.into_iter().for_each(|together| alone::measure(&samples, together, &ledger));
    }
    if let [legs, together] = numbers[..] {
        return measure("WebAssembly", &samples, (legs, together), &escrow[..], &ledger[..]);
    }
    for shape in [(2, 1), (2, 32), (100, 32), (1000, 32)] {
        measure("WebAssembly", &samples, shape, &escrow[..], &ledger[..]);
    }
    let native = |run: fn(Delivery<'_>, &mut dyn Host) -> End| {
        let samples = samples.clone();
        move |delivery: Delivery<'_>, host: &mut dyn Host| {
            sample(&samples, delivery, || (run(delivery, host), 0)).0
        }
    };
    measure("native", &samples, (2, 32), native(escrow::run), native(ledger::run));
}
