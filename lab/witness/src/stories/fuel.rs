//! The kernel counts fuel in code that it adds to a module, so every way to go round must pay.

use anyhow::{Context, Result};
use serde_json::json;
use tokio::time::timeout;

use super::{A, Stage};
use crate::{Promise::AtomicCranks, site::LIMIT};

const FUNCTIONS: &str = "
    (type $void (func))
    (table funcref (elem $indirect))
    (func $nothing)
    (func $tail return_call $tail)
    (func $indirect (return_call_indirect (type $void) (i32.const 0)))
    (func $tree (param i32)
        (br_if 0 (i32.eqz (local.get 0)))
        (call $tree (i32.sub (local.get 0) (i32.const 1)))
        (call $tree (i32.sub (local.get 0) (i32.const 1))))";

/// `$zero` is 0, and `$long` is 60,000.
const LOOPS: [&str; 16] = [
    "(loop (br 0))",
    "(loop (br_if 0 (local.get $long)))",
    "(loop (br_table 0 0 (local.get $zero)))",
    "(loop (block (br_table 0 1 (local.get $long))))",
    "(loop (block (loop (br_if 1 (local.get $long)))) (br 0))",
    "(local.get $zero) (loop (param i32) (br 0))",
    // The way that is taken is cheaper than the one that set the label's price.
    "(loop (block (if (local.get $zero) (then PADDING (br 1)))) (br 0))",
    "(loop (if (local.get $long) (then (br 1)) (else PADDING)) (br 0))",
    "PADDING (loop (block (result i32) (br_if 0 (i32.const 1) (local.get $long)) PADDING) (br_if 0))",
    "(loop (call $nothing) (br 0))",
    "(call $tail)",
    "(call $indirect)",
    "(call $tree (i32.const 100))",
    "(loop (memory.fill (i32.const 0) (i32.const 1) (local.get $long)) (br 0))",
    "(loop (memory.copy (i32.const 0) (i32.const 1) (local.get $long)) (br 0))",
    "(loop (memory.copy (i32.const 0) (i32.const 1) (i32.const 60000)) (br 0))",
];

pub async fn endless_loops(stage: &mut Stage) -> Result<()> {
    let before = stage.rows(A).await?;
    for body in LOOPS {
        let module = wat::parse_str(format!(
            r#"(module (memory (export "memory") 1) {FUNCTIONS}
                (func (export "vatkeep_crank_v1") (param i32) (local $zero i32) (local $long i32)
                    (local.set $long (i32.const 60000)) {}))"#,
            body.replace("PADDING", &"(drop (i32.const 0))".repeat(200))
        ))?;
        let deploy = stage.site.network.deploy(A, "loop", &module, json!([]));
        let ended = timeout(LIMIT, deploy).await.with_context(|| format!("{body} is still running"))?;
        let is_stopped = ended.as_ref().is_err_and(|error| format!("{error:#}").contains("fuel"));
        let claim = "every kind of endless loop runs out of fuel";
        stage.verdict.require(AtomicCranks, claim, is_stopped, || format!("{body}: {ended:?}"));
    }
    let objects = stage.rows(A).await?.objects;
    let name_is_free = stage.site.deploy(A, "loop", crate::site::ACTOR).await.is_ok();
    let got = (objects <= before.objects, name_is_free);
    stage.expect(AtomicCranks, "a vat that never finishes starting leaves nothing", got, (true, true));
    Ok(())
}
