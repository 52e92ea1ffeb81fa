//! Mistakes get a clear error and change nothing.

use crate::harness::Workshop;
use crate::operators::open_bank;

#[tokio::test]
async fn a_running_kernel_names_each_mistake_and_is_unchanged() {
    let mut shop = Workshop::new();
    let at = shop.init("alpha").await;
    let _running = shop.run(&at).await;
    open_bank(&at).await;
    let state = async || {
        let mut actions = at.rows("action list").await;
        // A call is recorded though it fails.
        actions.retain(|action| !action["what"].as_str().unwrap().starts_with("call "));
        // So is a command, with a line that says so.
        let says =
            |action: &serde_json::Value, verb| action["what"].as_str()?.strip_prefix(verb).map(str::to_owned);
        let failed = Vec::from_iter(actions.iter().filter_map(|it| says(it, "did not finish ")));
        actions.retain(|it| {
            says(it, "run ").or(says(it, "did not finish ")).is_none_or(|it| !failed.contains(&it))
        });
        (at.ok("call ledger summary").await, actions, at.ok("member list").await)
    };
    let before = state().await;

    at.put("text.wasm", "not a module");
    at.put("empty.wasm", b"\0asm\x01\0\0\0");
    at.put("deep.json", "[".repeat(100) + &"]".repeat(100));
    at.put("large.json", format!("[\"{}\"]", "x".repeat(5 << 20)));
    at.put("noted.json", "// The first account\n[1]");
    let forged = "0123456789abcdef0123456789abcdef";
    for (line, why) in [
        ("run", "already open"),
        ("init", "already holds a kernel"),
        ("vat deploy bad text.wasm", "module"),
        ("vat deploy bad empty.wasm", "module"),
        ("vat deploy bad missing.wasm", "cannot read missing.wasm"),
        ("vat deploy ledger example:escrow", "ledger"),
        ("vat upgrade ledger text.wasm", "module"),
        ("vat logs nobody", "no vat named nobody"),
        ("vat retry 12345", "12345"),
        ("call nobody balance 1", "nobody"),
        ("call ledger no_such_method", "NoSuchMethod"),
        ("call ledger balance '\"one\"'", "BadArguments"),
        ("call ledger balance one", "argument 1"),
        ("call ledger balance --args-file noted.json", "no comments"),
        ("call ledger balance --args-file deep.json", "TooDeep"),
        ("call ledger balance --args-file large.json", "TooLarge"),
        (&format!("call {forged} balance 1"), "UnknownUrl"),
        (&format!("call https://127.0.0.1:{}/v1/refs/{forged} balance 1", shop.ports(1)), "--ca FILE"),
        ("ref import vatkeep:nonsense", "not a valid reference"),
        ("peer show nobody", "no peer named nobody"),
        ("promise show 999999", "999999"),
        ("member set alpha --address nowhere", "HOST:PORT"),
        ("member remove alpha --yes", "this kernel"),
        (&format!("member set alpha --withdraw-key {}", at.ok("key show").await), "still uses that key"),
        ("key switch --yes", "key prepare"),
        ("incarnation new --yes", "stop the kernel first"),
    ] {
        at.refuses(line, why).await;
    }
    assert_eq!(state().await, before);
}

#[tokio::test]
async fn one_copy_on_a_network_of_machines_must_be_asked_for_by_name() {
    let shop = Workshop::new();
    let at = shop.home("alpha");
    at.refuses("init --address alpha.example:7400", "--one-copy").await;
    at.refuses("status", "there is no kernel").await;
    at.ok("init --address alpha.example:7400 --one-copy").await;
    at.refuses("status", "not running").await;
}

#[tokio::test]
async fn no_command_takes_one_copy_beyond_its_machine_unasked() {
    let mut shop = Workshop::new();
    let far = shop.home("far");
    let card = far.ok("init --address far.example:7400 --one-copy").await;
    let lines = [
        "member add card",
        "member set k1 --address k1.example:7400",
        "member set k2 --address k2.example:65535",
    ];
    for (nth, line) in lines.into_iter().enumerate() {
        let at = shop.init(&format!("k{nth}")).await;
        at.put("card", &card);
        let before = at.ok("member list").await;
        at.refuses(line, "--one-copy").await;
        assert_eq!(at.ok("member list").await, before);
        at.ok(format_args!("{line} --one-copy")).await;
    }
    let told = shop.home("told");
    told.ok("init --one-copy").await;
    told.put("card", &card);
    told.ok("member add card").await;

    // As for the chart.
    let three = shop.init("three").await;
    three
        .ok("member set three --address a.example:7400 --address b.example:7400 --address c.example:7400")
        .await;

    // A file that lists only its own kernel, as under governors.
    let lone = shop.init("lone").await;
    let file = async |more| {
        let kernel = crate::network_file::entry(&lone, more).await;
        lone.put("network.toml", format!("version = 1\n[machines]\nbox = 'lone.example'\n{kernel}"));
    };
    file("machines = ['box']").await;
    lone.refuses("apply network.toml --yes", "copies = 1").await;
    file("machines = ['box', 'box', 'box']").await;
    lone.refuses("apply network.toml --yes --copy 1", "a machine of its own").await;
    file("machines = ['box']\ncopies = 1").await;
    lone.ok("apply network.toml --yes").await;
}

#[tokio::test]
async fn a_mistake_in_the_command_line_is_json_too() {
    let shop = Workshop::new();
    let ran = shop.home("alpha").run("--json statsu").await;
    let printed: serde_json::Value = serde_json::from_str(&ran.out).unwrap();
    assert!(
        ran.code == Some(2) && printed["error"]["message"].as_str().unwrap().contains("statsu"),
        "{ran:?}"
    );
}

#[tokio::test]
async fn a_client_url_with_a_path_is_refused() {
    let mut shop = Workshop::new();
    let at = shop.init("alpha").await;
    let config = std::fs::read_to_string(at.0.join("kernel.toml")).unwrap();
    at.put("alpha/kernel.toml", format!("client_url = 'http://localhost:8000/vatkeep'\n{config}"));
    at.refuses("member list", "no path").await;
}
