//! The engine against Node.js, on the programs that `programs.mjs` generates. `VATKEEP_SEED` chooses others.

use crate::*;

#[test]
fn generated_programs_give_what_they_do_in_node() {
    let seed = std::env::var("VATKEEP_SEED").unwrap_or("1".into());
    let node = std::process::Command::new("node")
        .args([concat!(env!("CARGO_MANIFEST_DIR"), "/tests/typescript/programs.mjs"), &seed, "20000"])
        .env("TZ", "UTC")
        .output()
        .expect("this test needs Node.js 20");
    assert!(node.status.success(), "{}", String::from_utf8_lossy(&node.stderr));
    let (run, programs): (String, Vec<(String, String)>) = serde_json::from_slice(&node.stdout).unwrap();
    assert!(programs.len() >= 20_000);

    let (world, [kernel, _]) = world();
    let source = class("run(program: string) { return run(program) }");
    let desk = deploy(&world, kernel, &module(&format!("{run} {source}")));
    let differs = |(program, expected): &(String, String)| {
        let found = desk.call("run", (program,)).wait().unwrap_or_else(|error| error.to_string());
        (found != *expected)
            .then(|| format!("{program}\n  Node.js: {expected:.200}\n  a vat:   {found:.200}\n"))
    };
    let mut wrong: Vec<_> = programs.iter().filter_map(differs).collect();
    wrong.sort_by_key(String::len);
    assert!(wrong.is_empty(), "{} differ, such as:\n{}", wrong.len(), wrong[..wrong.len().min(30)].concat());
}
