use vatkeep_sandbox::{Compiler, MAX_MODULE_BYTES};

use crate::support::module;

fn assert_refused(module: &[u8], complaint: &str) {
    let error = Compiler::new(None).unwrap().prepare(module).unwrap_err();
    assert!(error.contains(complaint), "`{error}` does not say `{complaint}`");
}

#[test]
fn what_is_not_a_module_is_refused() {
    assert_refused(b"", "not a WebAssembly module");
    assert_refused(b"\x7fELF", "not a WebAssembly module");
    assert_refused(&module("", "")[..60], "not WebAssembly that a vat may use");
    assert_refused(&vec![0; MAX_MODULE_BYTES + 1], "the limit is");
}

#[test]
fn a_module_that_is_not_a_vat_is_told_why() {
    let entry = r#"(func (export "vatkeep_crank_v1") (param i32))"#;
    for (fields, complaint) in [
        ("(memory 1)".to_owned(), "not a vat"),
        (r#"(memory 1) (func (export "vatkeep_crank_v1"))"#.to_owned(), "not a vat"),
        (r#"(memory 1) (func (export "vatkeep_crank_v2") (param i32))"#.to_owned(), "this kernel's SDK"),
        (entry.to_owned(), "no memory"),
        (format!("(memory 1000) {entry}"), "the limit is"),
        (format!(r#"(import "wasi_snapshot_preview1" "fd_write" (func)) (memory 1) {entry}"#), "no WASI"),
        (format!(r#"(import "vatkeep" "memory" (memory 1)) {entry}"#), "imports `vatkeep.memory`"),
        (format!(r#"(import "vatkeep" "teleport" (func)) (memory 1) {entry}"#), "teleport"),
        (format!(r#"(import "vatkeep" "now" (func)) (memory 1) {entry}"#), "host function"),
        (format!("(memory 1) (table 100000000 funcref) {entry}"), "cannot start"),
        (format!(r#"(memory 1) (data (i32.const -1) "xy") {entry}"#), "cannot start"),
    ] {
        assert_refused(&wat::parse_str(format!("(module {fields})")).unwrap(), complaint);
    }
}

#[test]
fn a_module_has_no_way_to_keep_state_that_the_reset_would_miss() {
    let table = "(table 1 funcref) (elem $e func $finish) (data $d \"x\")";
    let zeros = "(i32.const 0) (i32.const 0) (i32.const 0)";
    for (fields, body, complaint) in [
        (table, "(table.set (i32.const 0) (ref.null func))", "changes a table"),
        (table, "(drop (table.grow (ref.null func) (i32.const 1)))", "changes a table"),
        (table, "(table.fill (i32.const 0) (ref.null func) (i32.const 1))", "changes a table"),
        (table, &format!("(table.copy {zeros})"), "changes a table"),
        (table, &format!("(table.init $e {zeros})"), "changes a table"),
        (table, "(elem.drop $e)", "drops a segment"),
        (table, "(data.drop $d)", "drops a segment"),
        ("(func $first) (start $first)", "", "start function"),
        ("(memory $second 1)", "", "a vat may use"),
        ("", "(i32.store8 1 (i32.const 0) (i32.const 0))", "a vat may use"),
        ("", "(local.set 5 (i32.const 0))", "a vat may use"),
        ("", "(global.set 0 (i64.const 0))", "a vat may use"),
        ("", "(i32.atomic.store (i32.const 0) (i32.const 1))", "a vat may use"),
        (&"(global (mut i32) (i32.const 0))".repeat(65), "", "mutable globals"),
    ] {
        assert_refused(&module(fields, body), complaint);
    }
}
