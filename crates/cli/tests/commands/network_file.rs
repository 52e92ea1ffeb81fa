//! One file for the whole network, of which each member applies its own part.

use std::fs;

use crate::harness::{At, Ran, Workshop};
use crate::operators::pay;

pub async fn entry(at: &At, rest: &str) -> String {
    let card = at.json("member card").await;
    format!("[[kernel]]\nname = {}\nid = {}\nkeys = {}\n{rest}\n", card["name"], card["id"], card["keys"])
}

pub const PARTS: &str = r#"
[[vat]]
kernel = "alpha"
name = "escrow"
module = "example:escrow"

[[vat]]
kernel = "alpha"
name = "ledger"
module = "example:ledger"

[[vat]]
kernel = "beta"
name = "ledger"
module = "example:ledger"

[[reference]]
name = "beta-mandate"
kernel = "beta"
vat = "ledger"
method = "mandate"
to = ["alpha"]
args = ["alpha", { debit = [[1, 1]], limit = 500 }]
"#;

#[tokio::test]
async fn apply_says_that_a_restored_ledger_with_no_directory_is_closed() {
    let mut shop = Workshop::new();
    let at = shop.init("bank").await;
    let kernel = entry(&at, &format!("machines = ['box']\nport = {}", shop.ports(3))).await;
    let vat = "[[vat]]\nkernel = 'bank'\nname = 'ledger'\nmodule = 'example:ledger'";
    at.put("network.toml", format!("version = 1\n[machines]\nbox = '127.0.0.1'\n{kernel}{vat}"));
    at.until("apply network.toml", "start the kernel").await;
    let _running = shop.run(&at).await;
    for line in ["apply network.toml", "backup saved", "stop", "restore saved --new-incarnation --yes"] {
        at.ok(line).await;
    }
    let _running = shop.run(&at).await;
    let ran = at.run("apply network.toml").await;
    assert!(ran.code == Some(3) && ran.out.contains("ledger is closed"), "{ran:?}");
    at.open("ledger").await;
    assert_eq!(at.ok("apply network.toml").await, "Nothing to change.");
}

#[tokio::test]
async fn each_member_applies_its_own_part_and_applying_again_changes_nothing() {
    let mut shop = Workshop::new();
    let (alpha, beta) = (shop.init("alpha").await, shop.init("beta").await);
    let mut file = "version = 1\n[machines]\nbox = \"127.0.0.1\"\n".to_owned();
    for at in [&alpha, &beta] {
        file += &entry(at, &format!("machines = [\"box\"]\nport = {}", shop.ports(3))).await;
    }
    file += PARTS;
    alpha.put("network.toml", &file);
    beta.put("network.toml", format!("\u{feff}{}", file.replace('\n', "\r\n")));

    for at in [&alpha, &beta] {
        assert_eq!(at.until("apply network.toml", "start the kernel").await.code, Some(3));
    }
    let _running = (shop.run(&alpha).await, shop.run(&beta).await);
    assert_eq!(alpha.until("apply network.toml", "ask beta's operator").await.code, Some(3));
    assert!(beta.ok("apply network.toml").await.contains("Send it privately to alpha"));
    fs::create_dir(alpha.0.join("references")).unwrap();
    let reference = "references/beta-mandate.ref";
    fs::copy(beta.0.join(reference), alpha.0.join(reference)).unwrap();
    assert!(alpha.ok("apply network.toml").await.contains("Imported beta-mandate"));

    for at in [&alpha, &beta] {
        let state = async || {
            let mut actions = at.rows("action list").await;
            actions.retain(|action| action["what"] != "run apply network.toml");
            (actions, at.json("status").await["kernel"]["rows"]["urls"].take())
        };
        let before = state().await;
        assert_eq!(at.ok("apply network.toml").await, "Nothing to change.");
        assert_eq!(state().await, before);
        at.ok("call ledger open_accounts 1 1 500").await;
    }
    assert_eq!(beta.rows("vat list").await.len(), 1);
    let theirs =
        alpha.ok(format_args!("ref import {}", fs::read_to_string(alpha.0.join(reference)).unwrap())).await;
    pay(&alpha, "first", &alpha.ok("vat url ledger").await, &theirs).await;
    assert_eq!(beta.call("ledger balance 1").await["balance"], 700);
}

#[tokio::test]
async fn a_mistake_names_its_line_and_key_and_changes_nothing() {
    let mut shop = Workshop::new();
    let (alpha, beta) = (shop.init("alpha").await, shop.init("beta").await);
    let good = format!(
        "version = 1\n[machines]\nbox = \"127.0.0.1\"\nfar = \"far.example\"\n{}{}{PARTS}",
        entry(&alpha, "machines = [\"box\"]\nport = 7400").await,
        entry(&beta, "machines = ['box']\nport = 7410").await,
    );
    let before = alpha.ok("member list").await;
    for (right, wrong, error) in [
        ("version = 1", "version = 2", "line 1, key `version`"),
        ("far.example", "far.example:7400", "line 4, key `machines.far`"),
        ("port = 7410", "prot = 7410", "line 16, key `kernel[1].prot`"),
        ("port = 7410", "port = 7402", "line 16, key `kernel.1.port`: alpha also uses"),
        ("['box']", "['bx']", "line 15, key `kernel.1.machines`"),
        (
            "['box']",
            "['far']",
            "line 9, key `kernel.0.machines`: a network that spans machines needs three copies",
        ),
        ("['box']", "['box', 'box', 'box', 'box', 'box']", "line 15, key `kernel.1.machines`"),
        ("to = [\"alpha\"]", "to = [\"gamma\"]", "line 38, key `reference.0.to`"),
        (
            "\"example:escrow\"",
            "\"example:escrow\"\nargs = [{ '$ref' = 'nothing' }]",
            "line 22, key `vat.0.args`",
        ),
        ("\"example:escrow\"", "\"example:escrow\"\nargs = [{ '$ref' = 'escrow' }]", "wait for each other"),
        ("\"example:escrow\"", "\"missing.wasm\"", "cannot read missing.wasm"),
    ] {
        alpha.put("network.toml", good.replace(right, wrong));
        alpha.refuses("apply network.toml", error).await;
    }
    assert_eq!(alpha.ok("member list").await, before);
}

#[tokio::test]
async fn a_kernel_on_three_machines_gets_three_copies_and_survives_its_leader() {
    let mut shop = Workshop::new();
    let first = shop.init("alpha").await;
    let copies = ["alpha", "second", "third"].map(|name| At(first.0.with_file_name(name)));
    for copy in &copies[1..] {
        assert!(
            std::process::Command::new("cp").arg("-a").args([&first.0, &copy.0]).status().unwrap().success()
        );
    }
    let port = shop.ports(3);
    let kernel = entry(&first, &format!("machines = ['a', 'b', 'c']\nport = {port}")).await;
    let vat = "[[vat]]\nkernel = 'alpha'\nname = 'ledger'\nmodule = 'example:ledger'";
    first.put(
        "network.toml",
        format!("version = 1\n[machines]\na = '127.0.0.1'\nb = '127.0.0.2'\nc = '127.0.0.3'\n{kernel}{vat}"),
    );

    first.refuses("apply network.toml", "--copy").await;
    let mut running = Vec::new();
    for (index, copy) in copies.iter().enumerate() {
        copy.until(format_args!("apply network.toml --copy {}", index + 1), "start the kernel").await;
        running.push(shop.start(copy));
        if index == 0 {
            copy.until("status", "waiting to hear from [2, 3]").await;
            let early = copy.run("apply network.toml").await;
            assert!(early.code == Some(3) && early.out.contains("Waiting: "), "{early:#?}");
        }
    }
    let leader = async |among: &[At]| loop {
        for (index, copy) in among.iter().enumerate() {
            if vatkeep_client::Admin::new(copy.0.join("admin.sock")).status().await.is_ok() {
                return index;
            }
        }
    };
    first.until("status", "3 of 3 are sound").await;
    let mut applied =
        futures::future::join_all(copies.iter().map(|copy| copy.run("apply network.toml"))).await;
    // A leader that other tests keep from a core is rightly doubted, which leaves a deployment in doubt.
    let is_in_doubt = |ran: &Ran| ran.code == Some(3) && ran.out.contains("Interrupted (in doubt)");
    let was_interrupted = applied.iter().any(is_in_doubt);
    assert!(applied.iter().all(|ran| ran.code == Some(0) || is_in_doubt(ran)), "{applied:#?}");
    if was_interrupted {
        applied.push(first.run("apply network.toml").await);
        assert_eq!(applied[3].code, Some(0), "{applied:#?}");
    }
    let deployed = applied.iter().filter(|ran| ran.out.contains("Deployed ledger")).count();
    assert!(deployed == 1 || deployed == 0 && was_interrupted, "{applied:#?}");
    let old = leader(&copies).await;
    copies[old].ok("call ledger open_accounts 1 1 500").await;

    let (file, roster) = (
        std::fs::read_to_string(first.0.with_file_name("network.toml")).unwrap(),
        first.ok("member list").await,
    );
    first.put("moved.toml", file.replace(&format!("port = {port}"), &format!("port = {}", shop.ports(3))));
    first.refuses("apply moved.toml", "Stop it, apply again").await;
    assert_eq!(first.ok("member list").await, roster);

    drop(running.remove(old));
    let new = &copies[tokio::time::timeout(crate::harness::PATIENCE, leader(&copies)).await.unwrap()];
    assert_eq!(new.ok("apply network.toml").await, "Nothing to change.");
    assert_eq!(new.call("ledger balance 1").await["balance"], 500);

    // The lead moves to the third copy while a follower waits for its turn.
    running.push(shop.start(&copies[old]));
    for copy in [&copies[old], new] {
        copy.until("status", "3 of 3 are sound").await;
    }
    let follower = copies.iter().find(|copy| copy.0 != new.0 && copy.0 != copies[old].0).unwrap();
    let admin = vatkeep_client::Admin::new(new.0.join("admin.sock")).following_the_lead(true);
    let turn = admin.begin(&vatkeep_api::admin::AdminRequest::TakeTurn).await;
    let move_the_lead = async {
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        (new.run(format_args!("copies hand-over {}", old + 1)).await, drop(turn))
    };
    assert_eq!(tokio::join!(follower.ok("apply network.toml"), move_the_lead).0, "Nothing to change.");
}

#[tokio::test]
async fn two_machines_make_a_pair_only_if_the_file_says_so() {
    let mut shop = Workshop::new();
    let (first, second) = (shop.init("alpha").await, shop.home("second"));
    let copied = std::process::Command::new("cp").arg("-a").args([&first.0, &second.0]).status();
    assert!(copied.unwrap().success());
    let kernel = entry(&first, &format!("machines = ['a', 'b']\nport = {}", shop.ports(3))).await;
    let file = format!("version = 1\n[machines]\na = '127.0.0.1'\nb = '127.0.0.2'\n{kernel}");
    first.put("network.toml", &file);
    first.refuses("apply network.toml --copy 1", "write `copies = 2`").await;

    let mut running = Vec::new();
    for (at, copy) in [(&first, 1), (&second, 2)] {
        at.put("network.toml", format!("{file}\ncopies = 2"));
        at.ok(format_args!("apply network.toml --copy {copy}")).await;
        running.push(shop.start(at));
    }
    first.until("copies status --wait", "leader").await;
    assert_eq!(first.json("copies status").await["copies"].as_array().unwrap().len(), 2);
    first.ok("vat deploy questions example:questions").await;
}

#[tokio::test]
async fn a_vat_with_other_arguments_is_reported_and_does_not_hold_up_the_references() {
    let mut shop = Workshop::new();
    let alpha = shop.init("alpha").await;
    let kernel = entry(&alpha, &format!("machines = ['box']\nport = {}", shop.ports(3))).await;
    let vat = "[[vat]]\nkernel = 'alpha'\nname = 'ledger'\nmodule = 'example:ledger'\nargs = ['EUR']";
    let reference = "[[reference]]\nname = 'reader'\nkernel = 'alpha'\nvat = 'ledger'\nmethod = 'reader'";
    alpha.put(
        "network.toml",
        format!("version = 1\n[machines]\nbox = '127.0.0.1'\n{kernel}{vat}\n{reference}"),
    );
    alpha.until("apply network.toml", "start the kernel").await;
    let _running = shop.run(&alpha).await;
    alpha.ok("vat deploy ledger example:ledger").await;

    let ran = alpha.run("apply network.toml").await;
    assert!(ran.code == Some(3) && ran.out.contains("deployed with other arguments"), "{ran:#?}");
    assert!(ran.out.contains("by one of its methods") && !ran.out.contains("another name"), "{ran:#?}");
    assert!(alpha.0.join("references/reader.ref").exists());
}

#[tokio::test]
async fn a_kernel_that_has_run_with_no_note_of_the_last_file_has_no_address_changed_unasked() {
    let mut shop = Workshop::new();
    let at = shop.init("alpha").await;
    let kernel = entry(&at, "machines = ['a']").await;
    drop(shop.run(&at).await);
    at.put("network.toml", format!("version = 1\nmachines.a = '127.0.0.2'\n{kernel}"));
    let roster = || fs::read_to_string(at.0.join("roster.toml")).unwrap();

    assert_ne!(at.run("apply network.toml").await.code, Some(0));
    assert!(!roster().contains("127.0.0.2"));
    at.run("apply network.toml --yes").await;
    assert!(roster().contains("127.0.0.2"));
}

#[tokio::test]
async fn an_address_for_clients_follows_its_machine_unless_it_was_set_by_hand() {
    let mut shop = Workshop::new();
    let at = shop.init("alpha").await;
    let kernel = entry(&at, "machines = ['a', 'a', 'a']").await;
    let apply_on = async |host| {
        at.put("network.toml", format!("version = 1\nmachines.a = '{host}'\n{kernel}"));
        at.until("apply network.toml --copy 1", "kernel.toml").await;
        fs::read_to_string(at.0.join("kernel.toml")).unwrap()
    };
    let config = apply_on("127.0.0.1").await;
    at.put("alpha/kernel.toml", config.replace("http://127.0.0.1:7404", "https://front.test:8443"));

    let config = apply_on("127.0.0.2").await;

    assert!(
        config.contains("https://front.test:8443") && config.contains("http://127.0.0.2:7407"),
        "{config}"
    );
}
