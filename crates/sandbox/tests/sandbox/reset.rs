use std::panic::{AssertUnwindSafe, catch_unwind};

use vatkeep_abi::End;
use vatkeep_sandbox::{Compiler, with_program};

use crate::support::{Vat, module};

/// Choice 0 returns a global and the whole of memory. Any other runs `scribble`, with the choice as an address.
fn scribbler(scribble: &str) -> Vat {
    Vat::new(
        r#"(global $g (mut i64) (i64.const 5))
           (data (i32.const 1000) "the module's own data") (data (i32.const 5000) "and more")
           (data $passive "passive bytes")"#,
        &format!(
            "(if (local.get $choice) (then {scribble} (call $finish (i32.const 0) (i32.const 0)) (return)))
             (i64.store (i32.const 32) (global.get $g))
             (call $finish (i32.const 0) (i32.shl (memory.size) (i32.const 16)))"
        ),
    )
}

fn assert_leaves_nothing(scribble: &str) {
    let mut vat = scribbler(scribble);
    let fresh = vat.returned(0);
    let end = fresh.len() as u32;
    let near_edges = [1024, 1536, 65536].into_iter().flat_map(|edge| [edge - 24, edge - 1, edge, edge + 1]);
    for address in near_edges.chain([4999, end - 4000, end - 527, end - 16, end - 1, end, u32::MAX]) {
        vat.run(address);
        assert!(vat.returned(0) == fresh, "`{scribble}` at {address} left something behind");
    }
}

#[test]
fn every_kind_of_store_is_undone_at_any_address_and_offset() {
    let vector = "(v128.const i64x2 -1 -1)";
    let stores = [
        ("i32.store", "", "(i32.const -1)"),
        ("i32.store8", "", "(i32.const -1)"),
        ("i32.store16", "", "(i32.const -1)"),
        ("i64.store", "", "(i64.const -1)"),
        ("i64.store8", "", "(i64.const -1)"),
        ("i64.store16", "", "(i64.const -1)"),
        ("i64.store32", "", "(i64.const -1)"),
        ("f32.store", "", "(f32.const -1.1)"),
        ("f64.store", "", "(f64.const -1.1)"),
        ("v128.store", "", vector),
        ("v128.store8_lane", "0", vector),
        ("v128.store16_lane", "0", vector),
        ("v128.store32_lane", "0", vector),
        ("v128.store64_lane", "0", vector),
    ];
    for (store, lane, value) in stores {
        for offset in [0, 511, 70_143] {
            assert_leaves_nothing(&format!("({store} offset={offset} {lane} (local.get $choice) {value})"));
        }
    }
}

#[test]
fn bulk_writes_of_any_length_are_undone() {
    for length in [0, 1, 512, 513, 1023, 1024, 1535, 100_000] {
        let computed = format!("(i32.add (i32.const {length}) (i32.eqz (local.get $choice)))");
        for length in [format!("(i32.const {length})"), computed] {
            assert_leaves_nothing(&format!("(memory.fill (local.get $choice) (i32.const 9) {length})"));
            assert_leaves_nothing(&format!(
                "(memory.fill (i32.const 200000) (i32.const 9) (i32.const 100000))
                 (memory.copy (local.get $choice) (i32.const 200000) {length})"
            ));
        }
    }
    assert_leaves_nothing("(memory.init $passive (local.get $choice) (i32.const 0) (i32.const 13))");
}

#[test]
fn what_the_host_wrote_is_undone() {
    assert_leaves_nothing("(drop (call $read (i32.const 0) (local.get $choice) (i32.const 4000)))");
    assert_leaves_nothing(
        "(drop (call $read (i32.const 0) (i32.const 0) (i32.const 0))) (call $take (local.get $choice))",
    );
}

#[test]
fn globals_and_memory_are_undone_after_a_trap() {
    assert_leaves_nothing(
        "(global.set $g (i64.const 6)) (i32.store (local.get $choice) (i32.const -1)) unreachable",
    );
}

#[test]
fn a_later_crank_cannot_tell_that_memory_grew() {
    assert_leaves_nothing(
        "(drop (memory.grow (i32.const 100))) (i64.store (local.get $choice) (i64.const -1))",
    );
}

#[test]
fn pages_that_an_earlier_crank_grew_into_are_out_of_reach_and_then_zero() {
    let mut vat = Vat::new(
        "",
        "(drop (memory.grow (local.get $choice)))
         (drop (i32.load (i32.const 2000000)))
         (call $finish (i32.const 256) (i32.sub (i32.shl (memory.size) (i32.const 16)) (i32.const 256)))
         (memory.fill (i32.const 0) (i32.const 9) (i32.shl (memory.size) (i32.const 16)))",
    );
    for pages in [100, 100, 20, 200, 300, 20] {
        assert!(vat.returned(pages).iter().all(|&byte| byte == 0));
        assert!(matches!(vat.run(0).0, End::Trap(text) if text.contains("outside its memory")));
    }
}

#[test]
fn a_crank_uses_the_same_fuel_whatever_ran_before() {
    let mut vat = scribbler("(drop (memory.grow (i32.const 3)))");
    let first = vat.run(0).1;
    vat.run(1);
    assert_eq!([vat.run(0).1, vat.run(0).1], [first; 2]);
}

#[test]
fn a_panic_in_the_host_reaches_the_caller_and_leaves_nothing() {
    let mut vat = scribbler(
        "(global.set $g (i64.const 6)) (i32.store (i32.const 1000) (i32.const -1))
         (drop (call $read (local.get $choice) (i32.const 0) (i32.const 0)))",
    );
    let fresh = vat.returned(0);
    let payload = catch_unwind(AssertUnwindSafe(|| vat.run(13))).unwrap_err();
    assert_eq!(payload.downcast_ref(), Some(&"damage"));
    assert!(vat.returned(0) == fresh);
    assert_eq!(vat.run(2).0, End::Trap("no such handle".into()));
}

/// Loading copies the program's delivery over some of the data, and dirties the stack. A call returns memory and scribbles on it.
#[test]
fn every_crank_of_a_program_starts_from_what_loading_it_left_on_either_thread() {
    let interpreter = module(
        r#"(data (i32.const 1000) "constants") (data (i32.const 5000) "variables")"#,
        "(if (i32.eqz (i32.load (i32.const 6000))) (then
             (memory.copy (i32.const 5000) (i32.const 128) (local.get 0))
             (i32.store (i32.const 6000) (memory.grow (i32.const 1)))))
         (call $finish (i32.const 300) (i32.const 9000))
         (if (i32.eq (i32.load (i32.const 128)) (i32.const 1)) (then
             (memory.fill (i32.const 0) (i32.const 255) (i32.const 9000))))
         (i32.store (i32.const 400) (i32.const -1))",
    );
    let compiler = Compiler::new(None).unwrap();
    for program in [b"first", b"other"] {
        let mut vat = Vat::with(compiler.clone(), &with_program(&interpreter, program));
        let fresh = vat.returned(0);
        let has = |text: &[u8]| fresh.windows(text.len()).any(|window| window == text);
        assert!(has(program) && has(b"constants") && !has(b"variables") && !has(&[255]));
        for end in [vat.run(0).0, vat.run_aside().0, vat.run_aside().0] {
            assert!(matches!(end, End::Return(value) if value.body == fresh));
        }
    }
}
