//! Schemes of several hubs, from a network file.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use serde_json::{Value, json};
use vatkeep_client::Ref;
use vatkeep_local::{Network, Options, Program};

use crate::harness::{At, VATKEEP, Workshop, eventually, share_code};
use crate::network_file::entry;

mod edits;

const DIRECTORY: usize = 0;
const HUBS: [usize; 2] = [1, 2];
const BANKS: [usize; 3] = [3, 4, 5];
const OPENING: i64 = 1_000_000;

/// Each bank's kernel, and its hub's.
fn file(banks: &[(usize, usize)]) -> String {
    let mut text =
        "version = 1\n[[vat]]\nkernel = 'k0'\nname = 'directory'\nmodule = 'example:directory'\n".to_owned();
    text.extend(HUBS.map(|hub| format!("[[hub]]\nkernel = 'k{hub}'\n")));
    let bank = |(bank, hub): &(usize, usize)| {
        format!("[[bank]]\nkernel = 'k{bank}'\ncurrency = 'EUR'\nhub = 'k{hub}'\nlimit = {OPENING}\n")
    };
    text + &String::from_iter(banks.iter().map(bank))
}

struct Scheme(Network);

impl Scheme {
    async fn new() -> Self {
        let network = Network::create(Options::new(Program::new(VATKEEP, &["run"]), 6)).unwrap();
        share_code(&network.dir(0));
        network.start_all().await.unwrap();
        let scheme = Self(network);
        scheme.write(&[(3, 1), (4, 2), (5, 1)]);
        scheme.apply(DIRECTORY).await;
        // Each says whom it waits for, if it comes too early.
        for (kernel, awaited) in
            [(BANKS[0], "enlisting at k1 has not"), (HUBS[0], "linking the hubs has not")]
        {
            let ran = scheme.at(kernel).run("apply network.toml").await;
            assert!(ran.code == Some(3) && ran.out.contains(awaited), "{ran:#?}");
        }
        for kernel in [HUBS[1], HUBS[0]].into_iter().chain(BANKS) {
            scheme.apply(kernel).await;
        }
        for bank in BANKS.map(|it| scheme.at(it)) {
            bank.ok(format_args!("call ledger open_accounts 1 1 {OPENING}")).await;
            bank.ok(r#"call bank set_aliases '[{"alias": "shop", "account": 1, "name": "Shop"}]'"#).await;
        }
        scheme
    }

    fn at(&self, kernel: usize) -> At {
        At(self.0.dir(kernel))
    }

    fn write(&self, banks: &[(usize, usize)]) {
        self.at(0).put("network.toml", file(banks));
    }

    async fn apply(&self, kernel: usize) -> String {
        self.at(kernel).ok("apply network.toml").await
    }

    async fn root(&self, kernel: usize, vat: &str) -> Ref {
        self.0.admin(kernel).root(vat).await.unwrap()
    }

    async fn restart(&self, kernel: usize) {
        self.0.start(kernel).unwrap();
        self.0.ready(kernel).await.unwrap();
    }

    /// Repeats a call for as long as its error says to.
    async fn insist(&self, (kernel, root): (usize, Ref), method: &str, args: Value) -> Value {
        loop {
            match self.0.client(kernel).call(root, method, &args).await {
                Ok(answer) => return answer,
                Err(error) if json!(error.data)["code"] == "refunded_before" => {
                    return json!({ "outcome": "refunded" });
                }
                Err(error) => assert!(json!(error.data)["repeat"] != false, "{method} {args}: {error}"),
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    async fn pay(&self, from: usize, id: &str, to: usize) -> Value {
        let order = json!({ "id": id, "account": 1, "to": format!("shop@k{to}"), "amount": 1 });
        let ran = self.at(from).run(format_args!("--json call bank pay '{order}'")).await;
        let answer: Value =
            serde_json::from_str(if ran.out.is_empty() { &ran.err } else { &ran.out }).unwrap();
        json!([answer["result"]["outcome"], answer["error"]["data"]["code"]])
    }
}

#[tokio::test]
async fn clients_records_hold_while_banks_move_and_kernels_are_killed_paused_and_restored() {
    let scheme = &Scheme::new().await;
    let (network, stop, paid) = (&scheme.0, AtomicBool::new(false), [(); 3].map(|()| AtomicU64::new(0)));
    let banks = join_all(BANKS.map(async |it| (it, scheme.root(it, "bank").await))).await;
    let hubs = join_all(HUBS.map(async |it| (it, scheme.root(it, "hub").await))).await;
    // A payment that a dead hub has on hold stops its client, so others begin meanwhile.
    let client = async |number: usize| {
        let (from, mut record) = (number % 3, Vec::new());
        let (open, mut turn) = (&mut futures::stream::FuturesUnordered::new(), 0);
        while !stop.load(Relaxed) || !open.is_empty() {
            if !stop.load(Relaxed) {
                turn += 1;
                let (id, to, amount) =
                    (format!("{number}-{turn}"), (from + 1 + turn % 2) % 3, turn as i64 % 9 + 1);
                let order = json!([{ "id": id, "account": 1, "to": format!("shop@k{}", BANKS[to]), "amount": amount }]);
                let bank = banks[from];
                open.push(async move { (id, from, to, amount, scheme.insist(bank, "pay", order).await) });
            }
            let until = tokio::time::Instant::now() + Duration::from_millis(20);
            while let Ok(Some(end)) = tokio::time::timeout_at(until, futures::StreamExt::next(open)).await {
                paid[from].fetch_add(u64::from(end.4["outcome"] == "committed"), Relaxed);
                record.push(end);
            }
            tokio::time::sleep_until(until).await;
        }
        record
    };
    let flows = async || {
        let goals = paid.each_ref().map(|it| it.load(Relaxed) + 20);
        eventually("each bank paid", async || {
            paid.iter().zip(goals).all(|(it, goal)| it.load(Relaxed) >= goal)
        })
        .await;
    };
    let close =
        async |hub: usize, number: u64| scheme.insist(hubs[hub], "close_window", json!([number])).await;
    let faults = async {
        flows().await;
        for kernel in [HUBS[0], BANKS[1]] {
            scheme.at(kernel).ok(format_args!("backup k{kernel}.backup")).await;
        }
        let restore = async |kernel: usize| {
            scheme.at(kernel).ok(format_args!("restore k{kernel}.backup --new-incarnation --yes")).await;
            scheme.restart(kernel).await;
        };
        let first = close(0, 1).await;
        flows().await;

        network.kill(HUBS[0]);
        scheme.write(&BANKS.map(|bank| (bank, HUBS[1])));
        for bank in [BANKS[0], BANKS[2]] {
            assert_eq!(scheme.apply(bank).await, "The bank sends through k2, and is paid through 2 hubs.");
        }
        flows().await;
        let (second, ()) = tokio::join!(close(1, 2), restore(HUBS[0]));

        network.pause(HUBS[1]);
        scheme.write(&BANKS.map(|bank| (bank, HUBS[0])));
        join_all(BANKS.map(|bank| scheme.apply(bank))).await;
        flows().await;
        network.resume(HUBS[1]);
        network.kill(BANKS[0]);
        scheme.restart(BANKS[0]).await;
        flows().await;
        network.kill(BANKS[1]);
        restore(BANKS[1]).await;
        flows().await;
        stop.store(true, Relaxed);
        [first, second]
    };
    let (records, early) = tokio::join!(join_all((0..3).map(client)), faults);

    let (mut listed, mut nets) = ([(); 3].map(|()| BTreeMap::new()), [0; 3]);
    for (id, from, to, amount, payment) in records.into_iter().flatten() {
        assert!(["committed", "refunded"].contains(&payment["outcome"].as_str().unwrap()), "{payment}");
        for (bank, amount) in
            [(from, -amount), (to, amount)].into_iter().filter(|_| payment["outcome"] == "committed")
        {
            listed[bank].insert(id.clone(), amount);
            nets[bank] += amount;
        }
    }
    let mut windows = Vec::new();
    for number in 1..=3 {
        windows.push(close(number as usize % 2, number).await);
    }
    assert_eq!(windows[..2], early);
    for (place, bank) in banks.into_iter().enumerate() {
        let (mut netted, name) = (BTreeMap::new(), format!("k{}", bank.0));
        for window in &windows {
            let (mut after, mut sum) = (json!(0), 0);
            while !after.is_null() {
                let page = scheme.insist(bank, "window_payments", json!([window["number"], after])).await;
                for row in page["rows"].as_array().unwrap() {
                    let (id, amount) =
                        (row["id"].as_str().unwrap().to_owned(), row["amount"].as_i64().unwrap());
                    assert_eq!(netted.insert(id, amount), None, "{row}");
                    sum += amount;
                }
                after = page["next"].clone();
            }
            let own = window["positions"].as_array().unwrap().iter().find(|it| it["ledger"] == name);
            assert_eq!(own.unwrap()["net"], sum);
        }
        assert_eq!(netted, listed[place]);
        let balance = json!({ "account": 1, "balance": OPENING + nets[place], "held": 0, "incoming": 0 });
        eventually("the books were right", async || {
            scheme.at(bank.0).call("ledger balance 1").await == balance
        })
        .await;
    }
    for kernel in 0..network.kernels() {
        scheme.apply(kernel).await;
        assert_eq!(scheme.apply(kernel).await, "Nothing to change.");
    }
}

#[tokio::test]
async fn apply_asks_before_it_expels_a_bank_or_undoes_a_change_by_hand() {
    let scheme = Scheme::new().await;
    let asks = async |kernel: usize, question: &str| {
        let ran = scheme.at(kernel).run("apply network.toml").await;
        assert!(ran.code == Some(3) && ran.out.contains(question), "{ran:#?}");
    };
    let agree = async |kernel: usize| scheme.at(kernel).ok("apply network.toml --yes").await;
    let (paid, [north, _, west]) = (json!(["committed", null]), BANKS);

    let other = scheme.at(HUBS[1]).call("hub address").await;
    scheme.at(north).ok(format_args!("call bank join '{other}'")).await;
    asks(north, "the file makes that k1").await;
    agree(north).await;
    scheme.at(HUBS[0]).ok(r#"call hub expel '"k3"'"#).await;
    asks(HUBS[0], "has expelled k3").await;
    assert_eq!(agree(HUBS[0]).await, "Admitted k3.");

    scheme.write(&[(3, 1), (4, 2)]);
    asks(HUBS[0], "k5 has left the file").await;
    assert_eq!(scheme.pay(north, "before", west).await, paid);
    assert_eq!(agree(HUBS[0]).await, "Expelled k5.");
    assert_eq!(scheme.pay(north, "to", west).await, json!([null, "no_bank"]));
    assert_eq!(scheme.pay(west, "from", north).await, json!([null, "not_allowed"]));
    scheme.at(west).until("apply network.toml --yes", "Revoked an object: hub-mandate").await;

    scheme.write(&[(3, 1), (4, 2), (5, 1)]);
    asks(west, "enlisting at k1").await;
    scheme.apply(HUBS[0]).await;
    scheme.apply(west).await;
    for (from, id, to) in [(north, "to", west), (west, "from", north), (BANKS[1], "across", west)] {
        assert_eq!(scheme.pay(from, id, to).await, paid);
    }

    scheme.at(0).put("network.toml", file(&[(3, 1), (4, 1), (5, 1)]).replace("[[hub]]\nkernel = 'k2'\n", ""));
    asks(HUBS[0], "cannot leave the scheme").await;
    asks(north, "can use the mandate `hub`").await;
}

#[tokio::test]
async fn apply_makes_the_files_mandate_though_the_one_that_it_had_made_before_is_revoked() {
    let scheme = Scheme::new().await;
    let (north, text) = (scheme.at(BANKS[0]), file(&[(3, 1), (4, 2), (5, 1)]));
    north.ok(r#"call ledger revoke_mandate '"hub"'"#).await;
    north.put("network.toml", text.replace("limit = 1000000", "limit = 5"));
    let ran = north.run("apply network.toml --yes").await;
    assert!(ran.code == Some(3) && ran.out.contains("has been revoked"), "{ran:#?}");

    north.put("network.toml", text.replacen("currency", "mandate = 'scheme'\ncurrency", 1));
    north.ok("apply network.toml --yes").await;
    assert_eq!(scheme.pay(BANKS[0], "x", BANKS[1]).await, json!(["committed", null]));
}

#[tokio::test]
#[should_panic = "it has revoked the old one"]
async fn known_issue_apply_revokes_a_renamed_mandate_though_the_hub_refuses_the_new_one() {
    let scheme = Scheme::new().await;
    let (north, text) = (scheme.at(BANKS[0]), file(&[(3, 1), (4, 2), (5, 1)]));
    north.put("network.toml", text.replacen("currency", "mandate = 'scheme'\nname = 'other'\ncurrency", 1));
    let ran = north.run("apply network.toml --yes").await;
    assert_eq!(ran.code, Some(3), "{ran:#?}");
    assert_eq!(scheme.pay(BANKS[0], "x", BANKS[1]).await[0], "committed", "it has revoked the old one");
}

#[tokio::test]
async fn apply_names_a_bank_that_a_forgotten_file_gave_a_restored_hub_which_admits_members() {
    let scheme = Scheme::new().await;
    let (hub, banks) = (scheme.at(HUBS[0]), [(3, 1), (4, 2), (5, 1)]);
    let apply = async |banks: &[(usize, usize)]| {
        hub.put("network.toml", file(banks).replace("[[hub]]\n", "[[hub]]\nadmit_members = true\n"));
        hub.run("apply network.toml --yes").await
    };
    assert_eq!(apply(&banks[..2]).await.code, Some(0));
    hub.ok("backup hub.backup").await;
    assert_eq!(apply(&banks).await.code, Some(0));
    scheme.0.kill(HUBS[0]);
    hub.ok("restore hub.backup --new-incarnation --yes").await;
    scheme.restart(HUBS[0]).await;
    hub.until("call escrow recovery", r#""open":true"#).await;
    let ran = apply(&banks[..2]).await;
    assert!(ran.code == Some(3) && ran.out.contains("may have: the bank k5"), "{ran:#?}");
}

#[tokio::test]
async fn a_bank_that_came_for_the_asking_is_the_files_once_that_names_it() {
    let scheme = Scheme::new().await;
    let (hub, banks) = (scheme.at(HUBS[0]), [(3, 1), (4, 2), (5, 1), (DIRECTORY, 1)]);
    let write =
        |banks| hub.put("network.toml", file(banks).replace("[[hub]]", "[[hub]]\nadmit_members = true"));
    write(&banks[..3]);
    for kernel in HUBS {
        scheme.apply(kernel).await;
    }
    write(&banks);
    scheme.at(DIRECTORY).until("apply network.toml", "Enlisted at k1").await;
    assert_eq!(hub.call("hub enlisted").await["rows"], json!(["k0"]));
    scheme.apply(HUBS[0]).await;
    assert_eq!(hub.call("hub enlisted").await["rows"], json!([]));
}

#[tokio::test]
async fn a_hub_admits_a_thousand_banks_that_have_yet_to_start_and_a_mistake_names_its_line() {
    let mut shop = Workshop::new();
    let (at, directory) = (shop.init("hub").await, shop.init("directory").await);
    let mut good = "version = 1\n[[hub]]\nkernel = 'hub'\n".to_owned();
    good.extend((0..1000).map(|it| format!("[[bank]]\nkernel = 'b{it}'\ncurrency = 'EUR'\nlimit = 1\n")));
    good += "[[vat]]\nkernel = 'directory'\nname = 'directory'\nmodule = 'example:directory'\n[machines]\nbox = '127.0.0.1'\n";
    for at in [&at, &directory] {
        good += &entry(at, &format!("machines = ['box']\nport = {}", shop.ports(3))).await;
    }
    for bank in 0..1000 {
        let (key, port) = (vatkeep_node::Key::from_seed(vatkeep_node::random()).public(), shop.ports(3));
        good += &format!("[[kernel]]\nname = 'b{bank}'\nid = '{:016x}'\nkeys = ['{key}']\n", bank + 1);
        good += &format!("machines = ['box']\nport = {port}\n");
    }
    for (right, wrong, error) in [
        ("kernel = 'hub'", "kernel = 'hob'", "line 3, key `hub.0.kernel`: there is no kernel"),
        ("kernel = 'b1'", "kernel = 'b0'", "line 9, key `bank.1.kernel`: this kernel has another bank"),
        ("kernel = 'b1'", "kernel = 'b1'\nname = 'b0'", "line 10, key `bank.1.name`: another bank has"),
        ("kernel = 'b1'", "kernel = 'b1'\nname = 'a@b'", "line 10, key `bank.1.name`"),
        ("kernel = 'b1'", "kernel = 'b1'\nhub = 'b0'", "line 10, key `bank.1.hub`: there is no hub"),
        ("[[bank]]", "[[hub]]\nkernel = 'b0'\n[[bank]]", "line 7, key `bank.0.kernel`: give"),
        ("limit = 1\n", "", "missing field `limit`"),
    ] {
        at.put("network.toml", good.replacen(right, wrong, 1));
        at.refuses("apply network.toml", error).await;
    }
    for at in [&at, &directory] {
        at.put("network.toml", &good);
        at.until("apply network.toml", "start the kernel").await;
    }
    let _running = (shop.run(&at).await, shop.run(&directory).await);
    directory.ok("apply network.toml").await;
    assert!(at.ok("apply network.toml").await.ends_with("Admitted 1000 banks."));
    assert_eq!(at.ok("apply network.toml").await, "Nothing to change.");
    assert_eq!(at.call("hub members null 1000").await["rows"].as_array().unwrap().len(), 1000);
}
