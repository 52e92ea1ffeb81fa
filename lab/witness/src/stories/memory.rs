//! The kernel writes deliveries and replies straight into a vat's memory, and must leave none for a later crank.

use anyhow::Result;
use serde_json::json;

use super::{A, Stage};
use crate::{
    Promise::{AtomicCranks, Authority},
    record::Answer,
};

/// The sandbox gives a module more memory than it declares.
const END: &str = "(i32.shl (memory.size) (i32.const 16))";
/// The root's record has 3,000 bytes, and comes with its length and its count of references.
const REPLY_BYTES: u32 = 3008;

/// Each is what a crank does, and whether it then returns.
fn deeds() -> Vec<(String, bool)> {
    let address = |at: u32| format!("(i32.const {at})");
    let before_end = |bytes: u32| format!("(i32.sub {END} (i32.const {bytes}))");
    let read = |at: &str, room: u32| format!("(drop (call $read (local.get $root) {at} (i32.const {room})))");
    let (mut deeds, read_too_long) = (Vec::new(), read(&address(0), 0));
    for (ending, returns) in [("", true), ("unreachable", false)] {
        deeds.push((format!("{read_too_long} {ending}"), returns));
        for at in [address(8192), address(12_287), address(65_535), before_end(REPLY_BYTES)] {
            deeds.push((format!("{} {ending}", read(&at, REPLY_BYTES)), returns));
            deeds.push((format!("{read_too_long} (call $take {at}) {ending}"), returns));
        }
    }
    for at in [before_end(REPLY_BYTES - 1), before_end(0), address(u32::MAX)] {
        deeds.push((read(&at, u32::MAX), false));
        deeds.push((format!("{read_too_long} (call $take {at})"), false));
    }
    deeds
}

/// A call's one argument chooses a deed. It returns whether it began with a clean memory, and was given only its
/// delivery. The first 256 bytes hold constants and arguments.
fn module(deeds: &[(String, bool)]) -> Result<Vec<u8>> {
    let cases = deeds
        .iter()
        .enumerate()
        .map(|(nth, (deed, _))| format!("(if (i32.eq (local.get $choice) (i32.const {nth})) (then {deed}))"));
    Ok(wat::parse_str(format!(
        r#"(module
            (import "vatkeep" "take" (func $take (param i32)))
            (import "vatkeep" "create" (func $create (param i32 i32) (result i32)))
            (import "vatkeep" "read" (func $read (param i32 i32 i32) (result i32)))
            (import "vatkeep" "end_return" (func $end_return (param i32)))
            (memory (export "memory") 2)
            (data (i32.const 32) "\f4\f5\a1\64$ref\00")
            (func $value (param $at i32) (param $bytes i32) (param $refs i32) (result i32)
                (i32.store (i32.const 0) (local.get $at))
                (i32.store (i32.const 4) (local.get $bytes))
                (i32.store (i32.const 8) (i32.const 16))
                (i32.store (i32.const 12) (local.get $refs))
                (i32.const 0))
            (func $is_clean_from (param $at i32) (result i32)
                (loop
                    (if (i32.load (local.get $at)) (then (return (i32.const 0))))
                    (local.set $at (i32.add (local.get $at) (i32.const 4)))
                    (br_if 0 (i32.lt_u (local.get $at) {END})))
                (i32.const 1))
            (func (export "vatkeep_crank_v1") (param $bytes i32)
                (local $clean i32) (local $root i32) (local $choice i32) (local $end i32)
                (local.set $clean (call $is_clean_from (i32.const 256)))
                (local.set $end (i32.add (i32.const 2048) (local.get $bytes)))
                (call $take (i32.const 2048))
                (call $take (local.get $end))
                (local.set $clean (i32.and (local.get $clean) (call $is_clean_from (local.get $end))))
                (if (i32.eqz (i32.load (i32.const 2048))) (then
                    (memory.fill (i32.const 8192) (i32.const 7) (i32.const 3000))
                    (i32.store (i32.const 16)
                        (call $create (i32.const 0) (call $value (i32.const 8192) (i32.const 3000) (i32.const 0))))
                    (return (call $end_return (call $value (i32.const 34) (i32.const 7) (i32.const 1))))))
                (local.set $root (i32.load (i32.const 2052)))
                (local.set $choice (i32.load8_u (i32.sub (local.get $end) (i32.const 7))))
                {}
                (call $end_return
                    (call $value (i32.add (i32.const 32) (local.get $clean)) (i32.const 1) (i32.const 0)))))"#,
        cases.collect::<String>()
    ))?)
}

/// Two vats share the module, and take turns.
pub async fn leftovers_in_memory(stage: &mut Stage) -> Result<()> {
    let deeds = deeds();
    assert!(deeds.len() <= 24, "a choice must be one byte of CBOR");
    let module = module(&deeds)?;
    let vats = [stage.site.deploy(A, "one", &module).await?, stage.site.deploy(A, "other", &module).await?];
    for (choice, (_, returns)) in deeds.iter().enumerate() {
        for next in &vats {
            let answer = stage.site.ask(A, &vats[0].call("m", json!([choice]), None)).await?;
            let claim = "a reply is written anywhere in a vat's memory, and nowhere past its end";
            stage.expect(
                Authority,
                claim,
                (choice, answer.code()),
                (choice, (!returns).then_some("Trapped")),
            );
            let answer = stage.site.ask(A, &next.call("m", json!([0]), None)).await?;
            let claim = "a crank sees nothing that an earlier one was given";
            stage.expect(AtomicCranks, claim, (choice, answer), (choice, Answer::Result(json!(true))));
        }
    }
    Ok(())
}
