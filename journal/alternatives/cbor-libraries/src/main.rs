//! Times the guest in the real sandbox. Build it once for each of the features `sdk`, `ciborium`, `cbor4ii` and
//! `minicbor-serde`, and pass the modules here.

use std::{cell::RefCell, rc::Rc, time::Instant};

use vatkeep_sandbox::{Compiler, Sandbox};
use vatkeep_sdk::{Bytes, abi::*, cbor, record};
use vatkeep_testkit::{World, admin::Command};

#[record]
struct Leg<Account> {
    ledger: u32,
    account: Account,
    amount: i64,
    memo: Option<Bytes>,
}

#[record]
struct Settlement<Account> {
    id: String,
    legs: Vec<Leg<Account>>,
    timeout_ms: Option<u64>,
}

fn settlement<Account: vatkeep_sdk::Data + Clone>(account: Account) -> ValueBuf {
    let leg = |amount| Leg { ledger: 1, account: account.clone(), amount, memo: Some(Bytes::from([1; 32])) };
    cbor::encode(&Settlement { id: "swap-12345".to_owned(), legs: vec![leg(-300), leg(300)], timeout_ms: Some(30_000) })
}

/// A deploy is the easy way to borrow a real host.
struct Measure(Sandbox, Rc<RefCell<String>>);

impl Vm for Measure {
    fn load(&mut self, code: CodeId, module: &[u8]) -> Result<(), String> {
        self.0.load(code, module)
    }

    fn run(&mut self, code: CodeId, fuel: u64, _: Delivery<'_>, host: &mut dyn Host) -> (End, u64) {
        let mut run = |args: &ValueBuf| {
            let start = Instant::now();
            let (end, used) = self.0.run(code, fuel, Delivery::Start { args: args.as_value() }, host);
            (start.elapsed(), used, end)
        };
        let (time, used, end) = (0..300).map(|_| run(&settlement(400u64))).min_by_key(|run| run.0).unwrap();
        assert!(matches!(end, End::Return(_)), "{end:?}");
        let mistake = run(&settlement("x".to_owned())).2;
        *self.1.borrow_mut() = format!("{} ns, {} fuel, {mistake:?}", time.as_nanos() / 1000, used / 1000);
        (End::Trap(String::new()), 0)
    }
}

fn main() {
    for path in std::env::args().skip(1) {
        let (module, report) = (std::fs::read(&path).unwrap(), Rc::new(RefCell::default()));
        let (bytes, shared) = (module.len(), report.clone());
        let sandbox = || Sandbox::new(Compiler::new(None).unwrap());
        let world = World::new().with_vm(move || Box::new(Measure(sandbox(), shared.clone())));
        let [kernel] = world.kernels();
        let _ = world.admin(kernel, Command::Deploy { vat: "codec".to_owned(), module, args: Default::default() });
        println!("{path}: {bytes} bytes, {}", report.borrow());
    }
}
