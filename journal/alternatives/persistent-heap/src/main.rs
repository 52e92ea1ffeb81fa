//! Measures vats whose linear memory is their state.
//!
//! ```sh
//! cargo build --release --target wasm32-unknown-unknown --manifest-path guest/Cargo.toml
//! cargo run --release -- guest/target/wasm32-unknown-unknown/release/heap_guest.wasm
//! ```
//!
//! The time has fuel on but no write barrier, and the bytes are only those that differ, outside the stack. A real
//! kernel would pay more of both.

use std::{collections::VecDeque, time::Instant};

use serde::Serialize;
use vatkeep_sdk::{Bytes, cbor};
use wasmtime::{Caller, Config, Engine, Linker, Memory, Module, Store, TypedFunc};

/// The stack, and the inbox and other statics, lie below the heap.
const STACK_BYTES: usize = 1 << 20;
const UNITS: [usize; 3] = [64, 512, 4096];

#[derive(Serialize)]
struct Leg {
    ledger: u32,
    account: u64,
    amount: i64,
    memo: Bytes,
}

#[derive(Serialize)]
enum Message {
    Settle { id: String, legs: Vec<Leg>, note: Bytes },
}

#[derive(Default)]
struct Wire {
    memory: Option<Memory>,
    queue: VecDeque<(u32, Vec<u8>)>,
}

struct Network {
    store: Store<Wire>,
    /// The escrow, then two ledgers.
    vats: Vec<(Memory, usize, TypedFunc<u32, ()>)>,
    submitted: u64,
    done: u64,
}

impl Network {
    fn new(module: &Module) -> Self {
        let mut linker = Linker::new(module.engine());
        let send = |mut caller: Caller<'_, Wire>, to: u32, at: u32, len: u32| {
            let body = caller.data().memory.unwrap().data(&caller)[at as usize..][..len as usize].to_vec();
            caller.data_mut().queue.push_back((to, body));
        };
        linker.func_wrap("host", "send", send).unwrap();
        let mut store = Store::new(module.engine(), Wire::default());
        store.set_fuel(u64::MAX).unwrap();
        let vats = [0, 500, 500].map(|accounts| {
            let vat = linker.instantiate(&mut store, module).unwrap();
            let inbox = vat.get_typed_func::<u32, u32>(&mut store, "open").unwrap().call(&mut store, accounts);
            let crank = vat.get_typed_func(&mut store, "crank").unwrap();
            (vat.get_memory(&mut store, "memory").unwrap(), inbox.unwrap() as usize, crank)
        });
        Self { store, vats: vats.into(), submitted: 0, done: 0 }
    }

    fn submit(&mut self, count: u64) {
        for n in self.submitted..self.submitted + count {
            let leg = |ledger, amount| Leg { ledger, account: n % 500, amount, memo: Bytes::from([1; 128]) };
            let (id, legs) = (format!("swap-{n}"), vec![leg(1, -300), leg(2, 300)]);
            let message = Message::Settle { id, legs, note: Bytes::from([2; 64]) };
            self.store.data_mut().queue.push_back((0, cbor::encode(&message).body));
        }
        self.submitted += count;
    }

    /// Delivers at most `count` messages, and adds what each crank changed to `dirty`, by unit.
    fn deliver(&mut self, count: usize, mut dirty: Option<&mut [usize; 3]>) {
        for _ in 0..count {
            let Some((to, body)) = self.store.data_mut().queue.pop_front() else { return };
            let Some((memory, inbox, crank)) = self.vats.get(to as usize) else {
                self.done += 1;
                continue;
            };
            self.store.data_mut().memory = Some(*memory);
            memory.write(&mut self.store, *inbox, &body).unwrap();
            let before = dirty.is_some().then(|| memory.data(&self.store)[STACK_BYTES..].to_vec());
            crank.call(&mut self.store, body.len() as u32).unwrap();
            if let (Some(dirty), Some(mut before)) = (dirty.as_deref_mut(), before) {
                let after = &memory.data(&self.store)[STACK_BYTES..];
                before.resize(after.len(), 0);
                for (total, unit) in dirty.iter_mut().zip(UNITS) {
                    *total += unit * before.chunks(unit).zip(after.chunks(unit)).filter(|(a, b)| a != b).count();
                }
            }
        }
    }

    fn heap_bytes(&self, vat: usize) -> usize {
        self.vats[vat].0.data_size(&self.store) - STACK_BYTES
    }
}

fn main() {
    let engine = Engine::new(Config::new().consume_fuel(true)).unwrap();
    let module = Module::from_binary(&engine, &std::fs::read(std::env::args().nth(1).unwrap()).unwrap()).unwrap();

    let mut network = Network::new(&module);
    let mut busy = std::time::Duration::ZERO;
    for _ in 0..625 {
        network.submit(32);
        let start = Instant::now();
        network.deliver(usize::MAX, None);
        busy += start.elapsed();
    }
    assert_eq!(network.done, 20_000);
    println!("{} ns a swap", busy.as_nanos() / 20_000);
    println!("{} bytes of heap kept a swap", (0..3).map(|vat| network.heap_bytes(vat)).sum::<usize>() / 20_000);

    let mut dirty = [0; 3];
    for _ in 0..10 {
        network.submit(32);
        network.deliver(usize::MAX, Some(&mut dirty));
    }
    for (unit, bytes) in UNITS.into_iter().zip(dirty) {
        println!("{} bytes changed a swap, in units of {unit}", bytes / 320);
    }

    let mut network = Network::new(&module);
    network.submit(1_000_000);
    network.deliver(1_000_000, None);
    println!("{} MiB of escrow heap with a million swaps waiting", network.heap_bytes(0) >> 20);
    network.deliver(usize::MAX, None);
    assert_eq!(network.done, 1_000_000);
    println!("{} MiB once they have ended", network.heap_bytes(0) >> 20);
}
