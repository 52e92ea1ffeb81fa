//! The rewritten module must do what the original does, leave nothing behind, and count what wasmtime would.

use wasmtime::{Config, Engine, Linker, Module, Store};

use crate::support::{Vat, module};

/// Random code that writes through three locals, and changes them, among every kind of branch.
struct Program {
    seed: u64,
    /// For each open block, whether it is a loop.
    open: Vec<bool>,
}

impl Program {
    fn draw(&mut self, below: usize) -> usize {
        self.seed = self.seed.wrapping_mul(6364136223846793005).wrapping_add(1);
        (self.seed >> 33) as usize % below
    }

    /// A label that is not a loop's. Loops repeat only by their own count.
    fn label(&mut self) -> usize {
        let place = self.draw(self.open.len());
        self.open.len() - 1 - self.open[..=place].iter().rposition(|is_loop| !is_loop).unwrap()
    }

    fn block(&mut self, is_loop: bool) -> String {
        self.open.push(is_loop);
        let body: String = (0..1 + self.draw(6)).map(|_| self.statement()).collect();
        self.open.pop();
        body
    }

    fn statement(&mut self) -> String {
        // It differs at each use, so every trip round a loop takes its own path.
        const DICE: &str = "(i32.shr_u (local.tee $choice
            (i32.add (i32.mul (local.get $choice) (i32.const 1664525)) (i32.const 12345))) (i32.const 16))";
        let coin = format!("(i32.and {DICE} (i32.const 1))");
        let (local, address) = (2 + self.draw(3), format!("(i32.add {DICE} (i32.const 2048))"));
        let [offset, added] = [(); 2].map(|()| [0, 0, 8, 504, 511, 512, 1500][self.draw(7)]);
        let store = |to: &str, value: &str| format!("(i64.store offset={offset} {to} {value})");
        let (get, ones) = (format!("(local.get {local})"), "(i64.const -1)");
        match self.draw(if self.open.len() < 5 { 16 } else { 12 }) {
            0..3 => store(&get, ones),
            3 => store(&format!("(i32.add {get} (i32.const {added}))"), ones),
            4 => store(&format!("(i32.add {get} (i32.const -1024))"), ones),
            5 => store(&format!("(i32.const {})", 70_000 + added), ones),
            6 => store(&get, &format!("(i64.extend_i32_u (local.tee {local} {address}))")),
            7 => store(&format!("(local.tee {local} {address})"), ones),
            8 => format!("(local.set {local} {address})"),
            9 => format!("(br_if {} {coin})", self.label()),
            10 => format!("(memory.fill {get} (i32.const 7) (i32.const {offset}))"),
            11 if offset == 0 => {
                format!("(br_table {} {} {coin})", self.label(), self.label())
            }
            11 => format!("(drop (block (result i32) (br_if 0 {get} {coin}) {}))", store(&get, ones)),
            12 => format!("(block {})", self.block(false)),
            13 => format!("(if {coin} (then {}))", self.block(false)),
            14 => format!("(if {coin} (then {}) (else {}))", self.block(false), self.block(false)),
            _ if offset == 0 => format!("(block (loop (block {}) (br_table 0 1 {coin})))", self.nested()),
            _ => format!("(loop {} (br_if 0 {coin}))", self.block(true)),
        }
    }

    fn nested(&mut self) -> String {
        self.open.extend([false, true]);
        let body = self.block(false);
        self.open.truncate(self.open.len() - 2);
        body
    }
}

/// The memory and the fuel of the original, on wasmtime's own meter.
fn unrewritten(module: &Module, choice: u32) -> (Vec<u8>, u64) {
    let mut store = Store::new(module.engine(), ());
    let mut linker = Linker::new(module.engine());
    linker.define_unknown_imports_as_default_values(&mut store, module).unwrap();
    store.set_fuel(u64::MAX).unwrap();
    let instance = linker.instantiate(&mut store, module).unwrap();
    let memory = instance.get_memory(&mut store, "memory").unwrap();
    memory.write(&mut store, 136, &choice.to_le_bytes()).unwrap();
    store.set_fuel(1 << 40).unwrap();
    instance.get_typed_func::<u32, ()>(&mut store, "vatkeep_crank_v1").unwrap().call(&mut store, 0).unwrap();
    (memory.data(&store)[1024..81_024].to_vec(), (1 << 40) - store.get_fuel().unwrap())
}

#[test]
fn random_code_writes_and_costs_what_it_did_before_and_leaves_nothing() {
    let engine = Engine::new(Config::new().consume_fuel(true)).unwrap();
    let mut differences = std::collections::BTreeSet::new();
    for seed in 0..200 {
        let mut program = Program { seed, open: Vec::new() };
        let code: String = (0..3).map(|_| format!("(block {})", program.block(false))).collect();
        let body = format!(
            "(local.set 2 (i32.const 3000)) (local.set 3 (i32.const 9000)) (local.set 4 (i32.const 20000))
             (if (local.get $choice) (then {code})) (call $finish (i32.const 1024) (i32.const 80000))"
        );
        let (mut vat, original) = (Vat::new("", &body), Module::new(&engine, module("", &body)).unwrap());
        for choice in (1..8).flat_map(|choice| [choice, 0]) {
            let (memory, fuel) = unrewritten(&original, choice);
            assert!(vat.returned(choice) == memory, "seed {seed}, choice {choice}: {body}");
            differences.insert(vat.run(choice).1 - fuel);
        }
    }
    assert_eq!(differences.len(), 1, "only the calls to the host should differ: {differences:?}");
}

#[test]
fn a_copy_of_any_short_length_and_overlap_is_right() {
    let data: Vec<u8> = (0..600).map(|place| (place % 251) as u8).collect();
    let text: String = data.iter().map(|byte| format!("\\{byte:02x}")).collect();
    let mut vat = Vat::new(
        &format!(r#"(data (i32.const 1024) "{text}")"#),
        "(memory.copy (i32.add (i32.const 1024) (i32.shr_u (local.get $choice) (i32.const 8)))
             (i32.const 1224) (i32.and (local.get $choice) (i32.const 255)))
         (call $finish (i32.const 1024) (i32.const 600))",
    );
    for (to, length) in (0..400).step_by(3).flat_map(|to| (0..200).map(move |length| (to, length))) {
        let mut expected = data.clone();
        expected.copy_within(200..200 + length, to);
        assert_eq!(vat.returned((to << 8 | length) as u32), expected, "{length} bytes to {to}");
    }
}
