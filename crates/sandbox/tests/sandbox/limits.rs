use vatkeep_abi::End;

use crate::support::{FUEL, Vat};

fn trap_of(body: &str) -> String {
    match Vat::new("(func $down (call $down) (drop (call $now)))", body).run(0).0 {
        End::Trap(text) => text,
        end => panic!("`{body}` ended as {end:?}"),
    }
}

#[test]
fn every_kind_of_endless_loop_runs_out_of_fuel() {
    for work in [
        "",
        "(drop (call $now))",
        "(memory.fill (i32.const 0) (i32.const 1) (i32.const 1000000))",
        "(call $finish (i32.const 0) (i32.const 1000000))",
        "(drop (call $read (i32.const 0) (i32.const 0) (i32.const 0)))",
    ] {
        assert_eq!(Vat::new("", &format!("(loop {work} (br 0))")).run(0), (End::OutOfFuel, FUEL), "{work}");
    }
}

#[test]
fn a_loop_that_pays_on_its_way_and_owes_nothing_at_its_end_runs_out_of_fuel() {
    // A block that a table may go to is left with no debt.
    let pay = "(block (if (i32.const 0) (then (br_table 1 1 (i32.const 0)))))";
    let first_debt = "(drop (i32.const 0))".repeat(20);
    for work in [
        pay.to_owned(),
        format!("(if (i32.const 1) (then {pay}))"),
        format!("(if (i32.const 0) (then (return)) (else {pay}))"),
        format!("{pay} (block (br_if 0 (i32.const 1)) (return))"),
        format!("{pay} (if (i32.const 0) (then (return)))"),
    ] {
        let body = format!("{first_debt} (loop {work} (br_if 0 (i32.const 1)))");
        assert_eq!(Vat::new("", &body).run(0), (End::OutOfFuel, FUEL), "{work}");
    }
}

#[test]
fn calls_with_no_loop_run_out_of_fuel_too() {
    let doubling: String =
        (0..60).map(|n| format!("(func $f{n} (call $f{0}) (call $f{0}))", n + 1)).collect();
    for fields in [format!("{doubling} (func $f60)"), "(func $f0 (return_call $f0))".to_owned()] {
        assert_eq!(Vat::new(&fields, "(call $f0)").run(0), (End::OutOfFuel, FUEL));
    }
}

#[test]
fn memory_stops_at_its_limit() {
    let mut vat =
        Vat::new("", "(drop (memory.grow (local.get $choice))) (call $finish (i32.const 0) (i32.const 0))");
    for pages in [2048, 70_000, u32::MAX] {
        assert_eq!(vat.run(pages).0, End::OutOfMemory);
    }
    assert_eq!(vat.returned(2000), []);
}

#[test]
fn a_maximum_that_a_module_sets_itself_gives_way_to_the_kernels_and_is_no_failure_of_the_host() {
    let text = r#"(module (memory (export "memory") 1 2)
        (func (export "vatkeep_crank_v1") (param i32) (drop (memory.grow (i32.const 2)))))"#;
    assert_eq!(
        Vat::with(vatkeep_sandbox::Compiler::new(None).unwrap(), &wat::parse_str(text).unwrap()).run(0).0,
        End::Trap("the vat returned without ending its crank".into())
    );
}

#[test]
fn endless_recursion_is_a_trap() {
    assert!(trap_of("(call $down)").contains("overflowed its stack"));
}

#[test]
fn a_crank_that_ends_and_then_traps_does_not_commit() {
    assert_eq!(trap_of("(call $finish (i32.const 0) (i32.const 0)) unreachable"), "the vat aborted");
    assert!(trap_of("").contains("without ending"));
}

#[test]
fn bad_arguments_to_the_host_are_traps() {
    for (body, complaint) in [
        ("(call $finish (i32.const -1) (i32.const -1))", "outside its memory"),
        ("(call $end_return (i32.const -4))", "outside its memory"),
        ("(drop (call $read (i32.const 0) (i32.const -8) (i32.const -1)))", "outside its memory"),
        (
            "(i64.store (i32.const 8) (i64.const 0x100000001)) (call $write (i32.const 0) (i32.const 0))",
            "aligned",
        ),
        (
            "(i64.store (i32.const 8) (i64.const 0x4000000000000000)) (call $end_return (i32.const 0))",
            "outside",
        ),
        ("(call $log (i32.const 4) (i32.const 0))", "names nothing"),
        (
            "(i64.store (i32.const 0) (i64.const 0x8000000ff)) (i32.store (i32.const 255) (i32.const -1))
          (call $log (i32.const 0) (i32.const 0))",
            "UTF-8",
        ),
    ] {
        assert!(trap_of(body).contains(complaint), "{body}");
    }
}

#[test]
fn nan_has_one_form() {
    let mut vat = Vat::new(
        "",
        "(f32.store (i32.const 64) (f32.add (f32.reinterpret_i32 (local.get $choice)) (f32.const 1)))
         (call $finish (i32.const 64) (i32.const 4))",
    );
    assert_eq!(vat.returned(0xffc1_2345), 0x7fc0_0000_u32.to_le_bytes());
}

#[test]
fn a_crank_aside_is_charged_once_for_a_question_that_met_cold_rows() {
    let read = "(drop (call $read (i32.const 1) (i32.const 1024) (i32.const 100)))";
    let (end, charged_bytes) =
        Vat::new("", &format!("{read} (call $finish (i32.const 0) (i32.const 0))")).run_aside();

    assert!(matches!(end, End::Return(_)), "{end:?}");
    assert_eq!(charged_bytes, 100);
}

#[test]
fn a_call_pays_for_a_large_frame() {
    let many = " i64".repeat(1000);
    let fuel = |function: &str, call: &str| {
        Vat::new(function, &format!("{call} (call $finish (i32.const 0) (i32.const 0))")).run(0).1
    };
    let (locals, passing) = (format!("(func $f (local{many}))"), format!("(func $f (param{many}))"));
    let arguments = "(i64.const 0)".repeat(1000);
    assert!(fuel(&locals, "(call $f)") > fuel(&locals, "") + 900);
    assert!(fuel(&passing, &format!("{arguments} (call $f)")) > fuel(&passing, "") + 1900);
}

#[test]
fn a_branch_pays_for_the_values_that_it_may_move() {
    let (many, values) = (" i64".repeat(1000), "(i64.const 0)".repeat(1000));
    let fuel = |function: String| {
        Vat::new(&function, "(call $f) (call $finish (i32.const 0) (i32.const 0))").run(0).1
    };
    let in_locals = |branch: &str| fuel(format!("(func $f (local{many}) {branch})"));
    let on_the_stack =
        |branch: &str| fuel(format!("(func $f (block (result{many}) {values} {branch}) return)"));
    let branch = "(br_if 0 (i32.const 0))";
    assert!(in_locals(branch) < in_locals("") + 10);
    assert!(on_the_stack(branch) > on_the_stack("") + 700);
}

#[test]
fn a_sandbox_shares_only_so_many_bytes_of_anothers_modules() {
    let compiler = vatkeep_sandbox::Compiler::new(None).unwrap();
    let mut helper = vatkeep_sandbox::Sandbox::new(compiler.clone());
    let codes = [0, 1, 2, 3, 4, 5].map(|nth| {
        let text = format!(
            r#"(module (memory (export "memory") 250) (data (i32.const 0) "{nth}") (data (i32.const 15000000) "x")
                (func (export "vatkeep_crank_v1") (param i32)))"#
        );
        compiler.prepare(&wat::parse_str(text).unwrap()).unwrap()
    });

    for _ in 0..2 {
        assert_eq!(codes.map(|code| helper.share(code)), [true, true, true, true, false, false]);
    }
}
