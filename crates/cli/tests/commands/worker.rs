//! `worker webhooks`, and the receivers and machines that it meets.

use std::collections::{BTreeSet, HashMap};
use std::process::Command;

use base64::prelude::{BASE64_STANDARD, Engine};
use ring::hmac;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

use crate::harness::{At, PATIENCE, VATKEEP, Workshop};

pub const SECRET: [u8; 32] = [7; 32];

/// A request that the bank's own system has yet to answer.
pub struct Post {
    pub body: Value,
    stream: BufReader<TcpStream>,
}

impl Post {
    /// Checks its signature.
    pub async fn next(listener: &TcpListener) -> Self {
        let stream = tokio::time::timeout(PATIENCE, listener.accept()).await.unwrap().unwrap().0;
        let (mut stream, mut head) = (BufReader::new(stream), String::new());
        while stream.read_line(&mut head).await.unwrap() > 2 {}
        let headers = HashMap::<_, _>::from_iter(head.lines().filter_map(|line| line.split_once(": ")));
        let mut body = vec![0; headers["content-length"].parse().unwrap()];
        stream.read_exact(&mut body).await.unwrap();
        let signed =
            [format!("{}.{}.", headers["webhook-id"], headers["webhook-timestamp"]).as_bytes(), &body]
                .concat();
        let signature =
            BASE64_STANDARD.decode(headers["webhook-signature"].strip_prefix("v1,").unwrap()).unwrap();
        hmac::verify(&hmac::Key::new(hmac::HMAC_SHA256, &SECRET), &signed, &signature).unwrap();
        Self { body: serde_json::from_slice(&body).unwrap(), stream }
    }

    pub async fn answer(mut self, status: u16, text: &str) -> Value {
        let response = format!(
            "HTTP/1.1 {status} \r\nconnection: close\r\ncontent-length: {}\r\n\r\n{text}",
            text.len()
        );
        self.stream.write_all(response.as_bytes()).await.unwrap();
        self.body
    }
}

/// A worker of a new reader of this vat, and where it posts.
async fn worker(shop: &Workshop, at: &At, vat: &str, scheme: &str) -> (Command, TcpListener) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    write_secret(shop, &BASE64_STANDARD.encode(SECRET));
    let reader = at.call(format_args!("{vat} reader")).await;
    let to = format!("{scheme}://{}/", listener.local_addr().unwrap());
    let mut worker = Command::new(VATKEEP);
    worker.args(["worker", "webhooks", reader["$ref"].as_str().unwrap(), &to]);
    worker.args(["--secret", "secret", "--cursor", &format!("{vat}.cursor")]).current_dir(shop.dir.path());
    (worker, listener)
}

fn write_secret(shop: &Workshop, text: &str) {
    vatkeep_node::files::write_file(&shop.dir.path().join("secret"), text.as_bytes(), 0o600).unwrap();
}

fn start(shop: &Workshop, worker: &mut Command) -> impl Sized + use<> {
    shop.spawn(worker, &shop.dir.path().join("worker.log"))
}

async fn follow(shop: &Workshop, at: &At, vat: &str, scheme: &str) -> (impl Sized + use<>, TcpListener) {
    let (mut worker, listener) = worker(shop, at, vat, scheme).await;
    (start(shop, &mut worker), listener)
}

async fn ledger(at: &At, name: &str, accounts: u64) {
    at.ok(format_args!("vat deploy {name} example:ledger")).await;
    at.ok(format_args!("call {name} open_accounts 1 {accounts} 1000")).await;
}

async fn deploy_0_6(at: &At, vat: &str, fixture: &str, args: &str) {
    let mut module =
        std::fs::read(format!("{}/../../vats/{fixture}.wasm", env!("CARGO_MANIFEST_DIR"))).unwrap();
    // A kernel knows it by the paths in its panics, and would not run it.
    while let Some(place) = module.windows(9).position(|it| it == b"examples/") {
        module[place] = b'E';
    }
    at.put("old.wasm", module);
    at.ok(format_args!("vat deploy {vat} old.wasm {args}")).await;
}

#[tokio::test]
async fn no_two_events_share_a_key_whatever_their_escrows_call_their_ledgers() {
    let mut shop = Workshop::new();
    let at = shop.init("bank").await;
    let _kernel = shop.run(&at).await;
    ledger(&at, "payee", 1).await;
    for bank in ["north", "east"] {
        ledger(&at, bank, 1).await;
        at.ok(format_args!("vat deploy {bank}-escrow example:escrow")).await;
        let mut legs = Vec::new();
        for (name, vat, amount) in [("own", bank, -500), ("south", "payee", 500)] {
            let mandate =
                at.call(format!(r#"{vat} mandate '"m"' '{{"debit": [[1, 1]], "limit": 9000}}'"#)).await;
            let teller = at.call(format!(r#"{bank}-escrow connect '"{name}"' '{mandate}'"#)).await;
            legs.push(json!({ "ledger": teller, "account": 1, "amount": amount }));
        }
        let terms = json!({ "id": "fee", "legs": legs });
        let status = at.call(format_args!("{bank}-escrow settle '{terms}'")).await;
        assert_eq!(status["outcome"], "committed", "{status}");
    }

    let mut keys = Vec::new();
    for vat in ["payee", "north", "east", "north-escrow", "east-escrow"] {
        let (_worker, receiver) = follow(&shop, &at, vat, "http").await;
        let told = Post::next(&receiver).await.answer(204, "").await;
        keys.extend(told["data"].as_array().unwrap().iter().map(|row| row["key"].to_string()));
    }
    assert_eq!((keys.len(), BTreeSet::from_iter(&keys).len()), (9, 9), "{keys:?}");
}

#[tokio::test]
async fn rows_of_0_6_keep_their_keys_through_an_upgrade_and_later_ones_name_their_vat() {
    let mut shop = Workshop::new();
    let at = shop.init("bank").await;
    let _kernel = shop.run(&at).await;
    let vats =
        [("north", "ledger"), ("east", "ledger"), ("north-escrow", "escrow"), ("east-escrow", "escrow")];
    for (vat, kind) in vats {
        deploy_0_6(&at, vat, &format!("settlement/tests/0.6.0/{kind}"), "").await;
    }
    let mut tellers = Vec::new();
    for bank in ["north", "east"] {
        at.ok(format_args!("call {bank} open_accounts 1 2 1000")).await;
        let mandate =
            at.call(format!(r#"{bank} mandate '"m"' '{{"debit": [[1, 1]], "limit": 9000}}'"#)).await;
        tellers.push((bank, at.call(format!(r#"{bank}-escrow connect '"own"' '{mandate}'"#)).await));
    }
    let keys_after = async |id: &str| {
        for (bank, teller) in &tellers {
            let leg = |account, amount| json!({ "ledger": teller, "account": account, "amount": amount });
            let terms = json!({ "id": id, "legs": [leg(1, -5), leg(2, 5)] });
            assert_eq!(at.call(format!("{bank}-escrow settle '{terms}'")).await["outcome"], "committed");
        }
        let mut keys = Vec::new();
        for (vat, _) in vats {
            let (_worker, receiver) = follow(&shop, &at, vat, "http").await;
            let told = Post::next(&receiver).await.answer(504, "").await;
            let rows = told["data"].as_array().unwrap().iter();
            keys.extend(rows.map(|row| (row["id"] == "later", row["key"].to_string())));
        }
        keys
    };
    let before = keys_after("rent").await;
    for (vat, kind) in vats {
        at.ok(format_args!("vat upgrade {vat} example:{kind}")).await;
    }
    let (later, again): (Vec<_>, Vec<_>) = keys_after("later").await.into_iter().partition(|it| it.0);
    assert_eq!(again, before);
    assert_eq!(BTreeSet::from_iter(later).len(), 6);
}

#[tokio::test]
async fn a_row_keeps_the_key_that_a_worker_of_0_6_gave_it_after_its_vats_upgrade() {
    take_over_from_a_worker_of_0_6("example:ledger", "key").await;
}

#[tokio::test]
async fn a_row_that_a_worker_of_0_6_may_have_shown_after_an_upgrade_to_0_7_is_in_doubt() {
    let module = concat!(env!("CARGO_MANIFEST_DIR"), "/../../lab/comparison/0.7.0/ledger.wasm");
    take_over_from_a_worker_of_0_6(module, "other_key").await;
}

/// That worker outlasts its vat's upgrade to `module`. The key that it gave must come in this field.
async fn take_over_from_a_worker_of_0_6(module: &str, field: &str) {
    let mut shop = Workshop::new();
    let at = shop.init("bank").await;
    let _kernel = shop.run(&at).await;
    deploy_0_6(&at, "ledger", "settlement/tests/0.6.0/ledger", "").await;
    at.ok("call ledger open_accounts 1 1 1000").await;
    let cursor = at.call("ledger statement").await["next"].take();
    at.ok(format_args!("vat upgrade ledger {module}")).await;
    at.ok("call ledger open_accounts 2 1 1000").await;
    at.ok("vat upgrade ledger example:ledger").await;
    // What that worker leaves if it is stopped before the receiver's answer to the second row.
    std::fs::write(shop.dir.path().join("ledger.cursor"), cursor.as_str().unwrap()).unwrap();
    let key_of_0_6 = |account: u64| {
        let event = json!(["line", [null, null, account, 1000, null, null]]);
        blake3::hash(event.to_string().as_bytes()).to_hex()[..32].to_owned()
    };

    let (mut command, receiver) = worker(&shop, &at, "ledger", "http").await;
    if field == "other_key" {
        let mut stopping = tokio::process::Command::from(command);
        let stopped = tokio::time::timeout(PATIENCE, stopping.kill_on_drop(true).output()).await;
        assert!(String::from_utf8(stopped.unwrap().unwrap().stderr).unwrap().contains("--both-keys"));
        command = stopping.into_std();
        command.arg("--both-keys");
    }
    let first = start(&shop, &mut command);
    let told = Post::next(&receiver).await.answer(204, "").await;
    assert_eq!(told["data"][0][field], key_of_0_6(2), "a row has a second key");
    at.ok("call ledger open_accounts 3 1 1000").await;
    let later = Post::next(&receiver).await;
    assert_ne!(later.body["data"][0]["key"], key_of_0_6(3));
    assert_eq!(later.body["data"][0]["other_key"], Value::Null);
    drop(first);
    let _second = start(&shop, &mut command);
    assert_eq!(Post::next(&receiver).await.body, later.body);
}

#[tokio::test]
async fn a_notice_that_a_worker_of_0_6_may_have_shown_is_in_doubt_while_its_bank_runs_0_7() {
    let mut shop = Workshop::new();
    let at = shop.init("bank").await;
    let _kernel = shop.run(&at).await;
    let module = concat!(env!("CARGO_MANIFEST_DIR"), "/../../lab/comparison/0.7.0/bank.wasm");
    for (bank, has_run_0_6) in [("old", true), ("young", false)] {
        let ledger = at.ok(format_args!("vat deploy {bank}-ledger example:ledger")).await;
        at.ok(format_args!("call {bank}-ledger open_accounts 1 1 1000")).await;
        let ledger = format!("'{}'", json!({ "$ref": ledger.trim() }));
        if has_run_0_6 {
            deploy_0_6(&at, bank, "payments/tests/0.6.0/bank", &ledger).await;
            at.ok(format_args!("vat upgrade {bank} {module}")).await;
        } else {
            at.ok(format_args!("vat deploy {bank} {module} {ledger}")).await;
        }
        // With no hub, it is refused.
        let (to, queue) =
            (json!({ "ledger": "south", "account": 1 }), json!({ "deadline": 1_600_000_000_000_u64 }));
        let order = json!({ "id": "rent", "account": 1, "to": to, "amount": 1, "queue": queue });
        at.ok(format_args!("call {bank} pay '{order}'")).await;
        // What an older worker leaves if it is stopped before the receiver's first answer.
        std::fs::write(shop.dir.path().join(format!("{bank}.cursor.lock")), "").unwrap();

        let (command, receiver) = worker(&shop, &at, bank, "http").await;
        let mut stopping = tokio::process::Command::from(command);
        let stopped = tokio::select! {
            stopped = stopping.kill_on_drop(true).output() => stopped.unwrap(),
            post = Post::next(&receiver) => panic!("a notice has a second key: {}", post.body),
        };
        let said = String::from_utf8(stopped.stderr).unwrap();
        assert!(said.contains("upgrade that") && said.contains("--both-keys"), "{said}");

        at.ok(format_args!("vat upgrade {bank} example:bank")).await;
        let _worker = start(&shop, stopping.as_std_mut().args(has_run_0_6.then_some("--both-keys")));
        let row = Post::next(&receiver).await.answer(204, "").await["data"][0].take();
        assert_eq!(row["other_key"].is_string(), has_run_0_6, "{row}");
    }
}

#[tokio::test]
async fn a_worker_stops_at_a_notice_whose_key_a_restore_has_left_in_doubt() {
    restore_a_bank_of_0_6(true).await;
}

#[tokio::test]
async fn a_worker_stops_so_too_if_the_backup_of_0_6_had_no_notice() {
    restore_a_bank_of_0_6(false).await;
}

async fn restore_a_bank_of_0_6(keeps_a_notice: bool) {
    let mut shop = Workshop::new();
    let at = shop.init("bank").await;
    let _kernel = shop.run(&at).await;
    let ledger = at.ok("vat deploy ledger example:ledger").await;
    at.ok("call ledger open_accounts 1 1 1000").await;
    deploy_0_6(&at, "bank", "payments/tests/0.6.0/bank", &format!("'{}'", json!({ "$ref": ledger.trim() })))
        .await;
    let (mut command, receiver) = worker(&shop, &at, "bank", "http").await;
    let first = start(&shop, &mut command);
    // With no hub, each is refused.
    let queue = async |id: &str| {
        let (to, queue) =
            (json!({ "ledger": "south", "account": 1 }), json!({ "deadline": 1_600_000_000_000_u64 }));
        let order = json!({ "id": id, "account": 1, "to": to, "amount": 1, "queue": queue });
        at.ok(format_args!("call bank pay '{order}'")).await;
    };
    if keeps_a_notice {
        queue("kept").await;
        Post::next(&receiver).await.answer(204, "").await;
    }
    at.ok("backup bank.backup").await;
    queue("lost").await;
    let lost = Post::next(&receiver).await.answer(204, "").await["data"][0].take();
    queue("last").await;
    let _unanswered = Post::next(&receiver).await;
    drop(first);

    at.ok("stop").await;
    at.ok("restore bank.backup --yes").await;
    let _kernel = shop.run(&at).await;
    at.ok("vat upgrade bank example:bank").await;
    at.ok(r#"call ledger open_without '"directory"'"#).await;
    queue("lost").await;
    let mut stopping = tokio::process::Command::from(command);
    let restored = async { Post::next(&receiver).await.answer(204, "").await };
    let (stopped, told) =
        tokio::join!(tokio::time::timeout(PATIENCE, stopping.kill_on_drop(true).output()), restored);
    let said = String::from_utf8(stopped.unwrap().unwrap().stderr).unwrap();
    assert!(told["type"] == "restored" && said.contains("--both-keys"), "{told} {said}");

    let _second = start(&shop, stopping.as_std_mut().arg("--both-keys"));
    let row = loop {
        let mut told = Post::next(&receiver).await.answer(204, "").await;
        if told["type"] == "rows" {
            break told["data"][0].take();
        }
    };
    assert_eq!(row["other_key"], lost["key"]);
}

#[tokio::test]
async fn a_worker_starts_at_another_address_if_that_of_its_url_is_down() {
    let mut shop = Workshop::new();
    let at = shop.init("bank").await;
    let _kernel = shop.run(&at).await;
    ledger(&at, "ledger", 1).await;
    let (usual, receiver) = worker(&shop, &at, "ledger", "http").await;
    let mut args: Vec<_> = usual.get_args().map(|it| it.to_str().unwrap()).collect();
    let (address, token) = args[2].split_once("/v1/refs/").unwrap();
    let down = format!("http://127.0.0.1:{}/v1/refs/{token}", shop.ports(1));
    args[2] = &down;
    let mut worker = Command::new(VATKEEP);
    let _worker = start(&shop, worker.args(args).args(["--also-at", address]).current_dir(shop.dir.path()));
    assert_eq!(Post::next(&receiver).await.body["type"], "rows");
}

#[tokio::test]
async fn a_page_that_its_receiver_will_not_take_is_sent_in_parts() {
    let mut shop = Workshop::new();
    let at = shop.init("bank").await;
    let _kernel = shop.run(&at).await;
    for (vat, status) in [("told", 413), ("untold", 500)] {
        ledger(&at, vat, 10).await;
        let (_worker, receiver) = follow(&shop, &at, vat, "http").await;
        let (mut taken, mut refusals) = (Vec::new(), 0);
        while taken.len() < 10 {
            let post = Post::next(&receiver).await;
            let rows = post.body["data"].as_array().unwrap().clone();
            if rows.len() > 3 {
                refusals += 1;
                assert!(refusals < 6, "the page was never split");
                post.answer(status, "").await;
            } else {
                taken.extend(rows.iter().map(|row| row["number"].as_u64().unwrap()));
                post.answer(204, "").await;
            }
        }
        assert_eq!(taken, Vec::from_iter(1..=10));
    }
}

/// A request that times out ends an HTTP/1.1 connection, but leaves one of HTTP/2 in use.
#[tokio::test]
async fn a_receiver_is_told_which_rows_a_restore_took_back_before_their_numbers_are_used_again() {
    let mut shop = Workshop::new();
    let at = shop.init("bank").await;
    let _kernel = shop.run(&at).await;
    ledger(&at, "ledger", 1).await;
    let (_worker, receiver) = follow(&shop, &at, "ledger", "http").await;
    Post::next(&receiver).await.answer(204, "").await;
    at.ok("backup one.backup").await;
    at.ok("call ledger open_accounts 2 1 1000").await;
    let lost = Post::next(&receiver).await.answer(204, "").await["data"][0].take();

    at.ok("stop").await;
    at.ok("restore one.backup --yes").await;
    let _kernel = shop.run(&at).await;
    at.ok(r#"call ledger open_without '"directory"'"#).await;
    at.ok("call ledger open_accounts 3 1 1000").await;

    for status in [500, 204] {
        let told = Post::next(&receiver).await.answer(status, "").await;
        assert!(told["type"] == "restored" && told["data"]["last_shared"] == 1, "{told}");
    }
    let row = Post::next(&receiver).await.answer(204, "").await["data"][0].take();
    assert!(row["account"] == 3 && row["number"] == lost["number"] && row["key"] != lost["key"], "{row}");
}

#[tokio::test]
async fn a_worker_offers_only_http_1() {
    let mut shop = Workshop::new();
    let at = shop.init("bank").await;
    let _kernel = shop.run(&at).await;
    ledger(&at, "ledger", 1).await;
    let (_worker, receiver) = follow(&shop, &at, "ledger", "https").await;
    let (socket, _) = tokio::time::timeout(PATIENCE, receiver.accept()).await.unwrap().unwrap();
    let start = tokio_rustls::LazyConfigAcceptor::new(Default::default(), socket).await.unwrap();
    assert_eq!(Vec::from_iter(start.client_hello().alpn().unwrap()), [b"http/1.1"]);
}

#[tokio::test]
async fn a_worker_posts_to_plain_http_on_a_machine_with_no_authorities() {
    let mut shop = Workshop::new();
    let at = shop.init("bank").await;
    let _kernel = shop.run(&at).await;
    ledger(&at, "ledger", 1).await;
    let (mut worker, receiver) = worker(&shop, &at, "ledger", "http").await;
    let _worker = start(&shop, worker.env("SSL_CERT_FILE", "/dev/null").env_remove("SSL_CERT_DIR"));
    assert_eq!(Post::next(&receiver).await.body["data"][0]["amount"], 1000);
}

#[tokio::test]
async fn a_secret_may_be_on_several_lines_and_a_bad_one_is_told_what_it_lacks() {
    let mut shop = Workshop::new();
    let at = shop.init("bank").await;
    let _kernel = shop.run(&at).await;
    ledger(&at, "ledger", 1).await;
    let (mut worker, receiver) = worker(&shop, &at, "ledger", "http").await;
    let secret = BASE64_STANDARD.encode(SECRET);
    for (text, why) in [(&secret[..20], "it has 15"), ("%", "it is not base64")] {
        write_secret(&shop, text);
        let said = String::from_utf8(worker.output().unwrap().stderr).unwrap();
        assert!(said.contains(why), "{said}");
    }
    write_secret(&shop, &format!("{}\r\n{}\r\n", &secret[..20], &secret[20..]));
    let _worker = start(&shop, &mut worker);
    assert_eq!(Post::next(&receiver).await.body["data"][0]["amount"], 1000);
}

#[tokio::test]
async fn a_question_that_a_restore_opens_again_is_posted_again() {
    let mut shop = Workshop::new();
    let at = shop.init("bank").await;
    let _kernel = shop.run(&at).await;
    at.ok("vat deploy questions example:questions").await;
    let source = at.call("questions worker").await;
    let source = source["$ref"].as_str().unwrap();
    let asked = at.call(r#"questions ask '"why"' 3600000"#).await;
    at.ok("backup asked.backup").await;
    let receiver = TcpListener::bind("127.0.0.1:0").await.unwrap();
    write_secret(&shop, &BASE64_STANDARD.encode(SECRET));
    let (mut worker, to) = (Command::new(VATKEEP), format!("http://{}/", receiver.local_addr().unwrap()));
    worker.args(["worker", "questions", source, &to, "--secret", "secret"]).current_dir(shop.dir.path());
    let _worker = start(&shop, &mut worker);
    let first = Post::next(&receiver).await.answer(200, "because").await;
    at.until(&format!("outcome {}", asked["answer"]["$ref"].as_str().unwrap()), "because").await;

    at.ok("stop").await;
    at.ok("restore asked.backup --yes").await;
    let _kernel = shop.run(&at).await;

    assert_eq!(Post::next(&receiver).await.body, first);
}

#[tokio::test]
async fn a_banks_follower_is_told_of_a_restore() {
    let mut shop = Workshop::new();
    let at = shop.init("bank").await;
    let _kernel = shop.run(&at).await;
    let ledger = at.ok("vat deploy ledger example:ledger").await;
    at.ok("call ledger open_accounts 1 1 1000").await;
    at.ok(format_args!("vat deploy bank example:bank '{}'", json!({ "$ref": ledger.trim() }))).await;
    let (_worker, receiver) = follow(&shop, &at, "bank", "http").await;
    // With no hub, each is refused.
    let queue = async |id: &str| {
        let (to, queue) =
            (json!({ "ledger": "south", "account": 1 }), json!({ "deadline": 1_600_000_000_000_u64 }));
        let order = json!({ "id": id, "account": 1, "to": to, "amount": 1, "queue": queue });
        at.ok(format_args!("call bank pay '{order}'")).await;
        assert_eq!(Post::next(&receiver).await.answer(204, "").await["data"][0]["payment"]["id"], id);
    };
    queue("kept").await;
    at.ok("backup bank.backup").await;
    queue("lost").await;

    at.ok("stop").await;
    at.ok("restore bank.backup --yes").await;
    let _kernel = shop.run(&at).await;
    at.ok(r#"call ledger open_without '"directory"'"#).await;
    let told = Post::next(&receiver).await.body;
    assert_eq!((&told["type"], &told["data"]["last_shared"]), (&json!("restored"), &json!(1)));
}
