//! Named operators, at other machines and at copies that follow.

use std::fmt::Display;
use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};

use vatkeep_local::{Network, Options, Slot};
use vatkeep_node::{Config, Dir};

use crate::harness::{At, Ran, VATKEEP, Workshop, World, eventually};
use crate::operators::exchange_cards;

pub fn configure(at: &At, change: impl FnOnce(&mut Config)) {
    let dir = Dir::new(&at.0);
    let mut config = dir.config().unwrap();
    change(&mut config);
    config.save(&dir.config_path()).unwrap();
}

pub fn open_port(shop: &mut Workshop, at: &At) -> SocketAddr {
    let address = SocketAddr::from(([127, 0, 0, 1], shop.ports(2)));
    configure(at, |config| {
        (config.admin_listen, config.monitor_listen) = (Some(address), Some(monitor(address)));
    });
    address
}

fn monitor(admin: SocketAddr) -> SocketAddr {
    (admin.ip(), admin.port() + 1).into()
}

fn get(address: SocketAddr, path: &str) -> String {
    let Ok(mut socket) = TcpStream::connect(address) else { return String::new() };
    let mut response = String::new();
    write!(socket, "GET {path} HTTP/1.1\r\nHost: kernel\r\nConnection: close\r\n\r\n").unwrap();
    socket.read_to_string(&mut response).unwrap();
    response
}

/// Someone whose machine has only their key and the access file.
pub struct Person(pub At);

impl Person {
    pub async fn admit(
        shop: &Workshop,
        owner: &At,
        name: &str,
        role: &str,
        addresses: &[SocketAddr],
    ) -> Self {
        let home = shop.home(name);
        let key = home.ok("operator keygen me.pem").await;
        owner.ok(format_args!("operator add {name} {key} --role {role}")).await;
        let addresses = Vec::from_iter(addresses.iter().map(ToString::to_string)).join(" ");
        home.put("access.toml", owner.ok(format_args!("operator access {addresses}")).await);
        Self(home)
    }

    fn line(line: impl Display) -> String {
        format!("--remote access.toml --identity me.pem {line}")
    }

    async fn run(&self, line: impl Display) -> Ran {
        self.0.run(Self::line(line)).await
    }

    pub async fn ok(&self, line: impl Display) -> String {
        self.0.ok(Self::line(line)).await
    }

    async fn refuses(&self, line: impl Display, why: &str) {
        self.0.refuses(Self::line(line), why).await;
    }
}

/// Who did the first action that has this text.
pub async fn who(at: &At, text: &str) -> String {
    let rows = at.rows("action list --all").await;
    let found = rows.iter().find(|row| row["what"].as_str().unwrap().contains(text));
    found.unwrap_or_else(|| panic!("no action has {text:?}: {rows:#?}"))["by"].as_str().unwrap().into()
}

#[tokio::test]
async fn each_role_does_its_own_work_from_afar_under_its_own_name_and_no_more() {
    let mut shop = Workshop::new();
    let (bank, other) = (shop.init("bank").await, shop.init("other").await);
    let port = [open_port(&mut shop, &bank)];
    let ada = Person::admit(&shop, &bank, "ada", "admin", &port).await;
    let _running = shop.run(&bank).await;
    let (otto, audrey) = (
        Person::admit(&shop, &bank, "otto", "operator", &port).await,
        Person::admit(&shop, &bank, "audrey", "auditor", &port).await,
    );
    let vic = Person::admit(&shop, &bank, "vic", "viewer", &port).await;

    let root = ada.ok("vat deploy ledger example:ledger").await;
    assert_eq!(otto.ok("call ledger open_accounts 1 1 999999999 --key first").await, "1");
    assert_eq!(otto.ok("outcome ledger first").await, "1");
    ada.0.put("other.card", other.ok("member card").await);
    ada.ok("member add other.card").await;
    ada.refuses("member add missing.card", "cannot read missing.card").await;
    ada.refuses("member add me.pem", "never sent").await;
    ada.refuses("member remove other", "--yes").await;
    ada.refuses("incarnation new", "only at the kernel's machine").await;
    assert!(vic.ok("member list").await.contains("other"));
    assert!(vic.ok("status").await.contains("Nothing is stuck"));
    otto.ok("backup saved").await;
    assert!(fs::read(otto.0.0.with_file_name("saved")).unwrap().starts_with(b"age-encryption.org"));
    assert!(audrey.ok("action verify").await.contains("whole"));

    for (person, line) in [
        (&vic, "action list"),
        (&vic, "dead-letter export"),
        (&audrey, "call ledger balance 1"),
        (&audrey, &format!("call {root} open_accounts 2 1 5")),
        (&audrey, "backup stolen"),
        (&otto, "vat url ledger"),
        (&otto, "ref share ledger"),
        (&otto, "vat deploy more example:ledger"),
        (&otto, "member remove other --yes"),
        (&otto, "operator withdraw ada"),
    ] {
        person.refuses(line, "has the role").await;
    }
    for (text, name) in
        [("deploy vat", "ada"), ("open_accounts [1,1,999999999]", "otto"), ("member add", "ada")]
    {
        assert_eq!(who(&bank, text).await, name);
    }
    bank.until("action export", r#""by":"vic","what":"was refused Actions""#).await;
    bank.until("action export", "operator add ada").await;

    let mut following = std::process::Command::new(VATKEEP);
    following.args(Person::line("vat logs --follow").split(' ')).current_dir(audrey.0.0.parent().unwrap());
    let following = std::cell::RefCell::new(shop.spawn(&mut following, &shop.dir.path().join("following")));
    bank.until("action export", "read Logs").await;
    ada.ok("operator withdraw audrey").await;
    audrey.refuses("status", "has been withdrawn").await;
    eventually("her command ended", async || following.borrow_mut().exit_status().is_some()).await;

    let access = fs::read_to_string(ada.0.0.with_file_name("access.toml")).unwrap();
    ada.0.put("access.toml", access.replace(&bank.ok("key show").await, &other.ok("key show").await));
    ada.refuses("status", "its key is not in the access file").await;
}

#[tokio::test]
async fn a_network_file_is_applied_from_afar_with_its_modules_and_references() {
    let mut shop = Workshop::new();
    let bank = shop.init("bank").await;
    let port = [open_port(&mut shop, &bank)];
    let _running = shop.run(&bank).await;
    let ada = Person::admit(&shop, &bank, "ada", "admin", &port).await;
    let config = Dir::new(&bank.0).config().unwrap();
    let (id, port, key) = (config.id, config.peer_listen.port(), bank.ok("key show").await);
    ada.0.put("own.wasm", vatkeep_vats::QUESTIONS);
    ada.0.put(
        "network.toml",
        format!(
            "version = 1\n[machines]\nhere = '127.0.0.1'\n\
             [[kernel]]\nname = 'bank'\nid = '{id}'\nkeys = ['{key}']\nmachines = ['here']\nport = {port}\n\
             [[vat]]\nkernel = 'bank'\nname = 'own'\nmodule = 'own.wasm'\n\
             [[reference]]\nname = 'asker'\nkernel = 'bank'\nvat = 'own'\nmethod = 'asker'\n"
        ),
    );

    assert!(ada.ok("apply network.toml --references given").await.contains("Wrote given/asker.ref"));
    assert!(
        fs::read_to_string(ada.0.0.with_file_name("given").join("asker.ref"))
            .unwrap()
            .starts_with("vatkeep:")
    );
    assert_eq!(ada.ok("apply network.toml --references given").await, "Nothing to change.");
    assert_eq!([who(&bank, "deploy vat own").await, who(&bank, "own.asker").await], ["ada", "ada"]);
}

#[tokio::test]
async fn any_copy_takes_commands_and_one_that_missed_a_withdrawal_answers_nothing() {
    let mut shop = Workshop::new();
    let network = Network::create(Options { kernels: 1, copies: 3, ..World::options() }).unwrap();
    let (slots, at) = (network.slots(), |slot: Slot| At(network.dir(slot)));
    let ports = Vec::from_iter(slots.iter().map(|slot| open_port(&mut shop, &at(*slot))));
    network.start_all().await.unwrap();
    let is_sound = |place: usize| get(monitor(ports[place]), "/health/sound").contains("200 OK");
    eventually("each copy was sound", async || (0..3).all(is_sound)).await;
    let leader = network.ready(0).await.unwrap();
    let place = slots.iter().position(|slot| *slot != leader).unwrap();
    let (follower, via) = (slots[place], format!("--via {}", ports[place]));

    assert!(get(monitor(ports[place]), "/metrics").contains("vatkeep_serving"));
    assert!(get(network.addresses(follower).client, "/metrics").contains("404"));
    assert!(get(monitor(ports[place]), "/v1/leader").contains("404"));

    let ada = Person::admit(&shop, &at(follower), "ada", "admin", &ports).await;
    at(follower).until("vat deploy ledger example:ledger", "/v1/refs/").await;
    ada.0.until(Person::line(format_args!("{via} call ledger open_accounts 1 1 7 --key once")), "1").await;
    at(follower).until("call ledger balance 1", r#""balance":7"#).await;
    at(follower).until("status", "incarnation").await;
    at(follower).until("backup saved", "Backed up").await;
    at(follower).until("action export", r#""by":"ada","what":"call "#).await;
    ada.refuses("stop", "--via").await;

    network.kill(follower);
    at(network.ready(0).await.unwrap()).until("operator withdraw ada", "Withdrew").await;
    let others = || slots.iter().copied().filter(|slot| *slot != follower);
    others().for_each(|slot| network.kill(slot));
    network.start(follower).unwrap();
    eventually("it refused even a read", async || {
        let ran = ada.run(format_args!("{via} key show")).await;
        assert_ne!(ran.code, Some(0));
        ran.err.contains("reaches no other")
    })
    .await;
    assert!(!is_sound(place));
    let key = ada.0.ok("operator keygen second.pem").await;
    ada.refuses(format_args!("{via} operator add mallory {key} --role admin"), "reaches no other").await;

    others().for_each(|slot| network.start(slot).unwrap());
    eventually("it learned of the withdrawal", async || {
        let ran = ada.run(format_args!("{via} key prepare")).await;
        assert_ne!(ran.code, Some(0));
        ran.err.contains("has been withdrawn")
    })
    .await;
    assert!(!network.dir(follower).join("key.next.pem").exists());
}

#[tokio::test]
async fn each_line_of_a_json_log_is_an_object_down_to_the_last_error() {
    let mut shop = Workshop::new();
    let bank = shop.init("bank").await;
    let taken = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    configure(&bank, |config| config.monitor_listen = taken.local_addr().ok());
    let log = bank.run("run --log-format json").await.err;
    let lines: Vec<serde_json::Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert_eq!([&lines[0]["level"], &lines[lines.len() - 1]["level"]], ["INFO", "ERROR"], "{log}");
    assert!(log.contains("cannot listen for monitors"));
}

#[tokio::test]
async fn a_withdrawal_is_not_done_while_a_url_that_the_operator_was_shown_works() {
    let mut shop = Workshop::new();
    let bank = shop.init("bank").await;
    let port = [open_port(&mut shop, &bank)];
    let running = shop.run(&bank).await;
    let ada = Person::admit(&shop, &bank, "ada", "admin", &port).await;
    let url = |mut answer: serde_json::Value| answer["result"]["$ref"].take().as_str().unwrap().to_owned();
    let root = ada.ok("vat deploy ledger example:ledger").await;
    let reader = url(ada.0.json(Person::line("call ledger reader")).await);
    let services = url(ada.0.json(Person::line("call ledger reader")).await);
    let owners = url(bank.json("call ledger reader").await);
    let kept = vatkeep_kernel::admin::UrlId::of(services.parse::<vatkeep_client::Ref>().unwrap().0);

    drop(running);
    assert_eq!(bank.run("operator withdraw ada --yes").await.code, Some(3));
    let _running = shop.run(&bank).await;
    let unasked = bank.run("operator withdraw ada").await;
    assert!(unasked.code == Some(3) && unasked.err.contains(&kept.to_string()), "{unasked:?}");
    ada.refuses("status", "has been withdrawn").await;
    bank.ok(format_args!("call {root} summary")).await;

    bank.ok(format_args!("operator withdraw ada --yes --keep {kept}")).await;
    for (revoked, left) in [(root, services), (reader, owners)] {
        bank.refuses(format_args!("call {revoked} summary"), "UrlRevoked").await;
        bank.ok(format_args!("call {left} summary")).await;
    }
}

#[tokio::test]
async fn a_lower_role_takes_back_the_urls_that_the_operator_was_shown() {
    let mut shop = Workshop::new();
    let bank = shop.init("bank").await;
    let port = [open_port(&mut shop, &bank)];
    let _running = shop.run(&bank).await;
    let ada = Person::admit(&shop, &bank, "ada", "admin", &port).await;
    let root = ada.ok("vat deploy ledger example:ledger").await;
    let key = bank.ok("operator list").await.split_whitespace().last().unwrap().to_owned();
    bank.ok(format_args!("operator add ada {key} --role admin")).await;

    let demote = format!("operator add ada {key} --role operator");
    for _ in 0..2 {
        assert_eq!(bank.run(&demote).await.code, Some(3));
    }
    bank.ok(format_args!("{demote} --yes")).await;

    bank.refuses(format_args!("call {root} summary"), "UrlRevoked").await;
    ada.ok("call ledger reader").await;
    bank.ok(&demote).await;

    bank.ok("backup now.backup").await;
    bank.ok("stop").await;
    bank.ok("restore now.backup --yes").await;
    let _running = shop.run(&bank).await;
    let key = bank.ok("operator keygen otto.pem").await;
    for role in ["viewer", "auditor", "operator"] {
        bank.ok("vat url ledger").await;
        bank.ok(format_args!("operator add otto {key} --role {role}")).await;
    }
}

#[tokio::test]
async fn an_auditor_makes_no_call_on_a_vat_that_is_no_escrow() {
    let mut shop = Workshop::new();
    let bank = shop.init("bank").await;
    let port = [open_port(&mut shop, &bank)];
    let _running = shop.run(&bank).await;
    bank.ok("vat deploy ledger example:ledger").await;
    let audrey = Person::admit(&shop, &bank, "audrey", "auditor", &port).await;
    audrey.refuses("proof get ledger anything", "is no escrow").await;
    assert!(!bank.ok("action export").await.contains("anything"));
}

#[tokio::test]
async fn a_command_is_refused_if_its_variables_name_two_kernels() {
    let mut shop = Workshop::new();
    let (north, south) = (shop.init("north").await, shop.init("south").await);
    let port = [open_port(&mut shop, &north)];
    let _running = shop.run(&north).await;
    let ada = Person::admit(&shop, &north, "ada", "admin", &port).await;
    let mut status = std::process::Command::new(VATKEEP);
    status.arg("status").current_dir(ada.0.0.parent().unwrap()).env_remove("VATKEEP_DIR");
    status.env("VATKEEP_REMOTE", "access.toml").env("VATKEEP_IDENTITY", "me.pem");
    assert!(status.output().unwrap().status.success());
    let both = status.env("VATKEEP_DIR", &south.0).output().unwrap();
    assert!(!both.status.success() && String::from_utf8_lossy(&both.stderr).contains("name two kernels"));
}

#[tokio::test]
async fn a_withdrawal_takes_back_what_was_made_at_the_client_port_with_a_url_that_they_were_shown() {
    let mut shop = Workshop::new();
    let bank = shop.init("bank").await;
    let port = [open_port(&mut shop, &bank)];
    let running = shop.run(&bank).await;
    let ada = Person::admit(&shop, &bank, "ada", "admin", &port).await;
    let root = ada.ok("vat deploy ledger example:ledger").await;
    let services = ada.ok("vat deploy other example:ledger").await;
    let make = async |call: String| ada.0.call(call).await["$ref"].take();
    let early = make(format!("{root} reader")).await;
    bank.ok("call ledger reader --key guessed").await;
    let guessed = make(format!("{root} reader --key guessed")).await;
    drop(running);
    let _running = shop.run(&bank).await;
    let (late, customers) = (make(format!("{root} reader")).await, make(format!("{services} reader")).await);
    ada.0.ok(format_args!("url revoke {root} --yes")).await;

    let spared = vatkeep_kernel::admin::UrlId::of(services.parse::<vatkeep_client::Ref>().unwrap().0);
    bank.ok(format_args!("operator withdraw ada --yes --keep-made-with {spared}")).await;
    for url in [early, guessed, late, services.into()] {
        bank.refuses(format_args!("call {url} summary"), "UrlRevoked").await;
    }
    bank.ok(format_args!("call {customers} summary")).await;
}

#[tokio::test]
async fn a_withdrawal_closes_the_references_that_they_shared_and_no_restore_opens_them() {
    let mut shop = Workshop::new();
    let (bank, early, late) = (shop.init("bank").await, shop.init("early").await, shop.init("late").await);
    let port = [open_port(&mut shop, &bank)];
    let _running = shop.run(&bank).await;
    let ada = Person::admit(&shop, &bank, "ada", "admin", &port).await;
    bank.ok("vat deploy ledger example:ledger").await;
    bank.ok("backup saved").await;
    let shared = ada.ok("ref share ledger").await;
    let restore = async || {
        bank.ok("stop").await;
        bank.ok("restore saved --yes").await;
        shop.run(&bank).await
    };
    let _running = restore().await;
    assert_eq!(bank.run("operator withdraw ada").await.code, Some(3));
    bank.ok("operator withdraw ada --yes").await;
    let running = restore().await;
    bank.refuses(format_args!("ref import {shared}"), "was closed").await;
    bank.refuses("ref share ledger", "was closed").await;

    assert_eq!(bank.ok("ref share ledger --reopen").await, shared);
    exchange_cards(&bank, &early).await;
    exchange_cards(&bank, &late).await;
    let _peers = (shop.run(&early).await, shop.run(&late).await);
    let held = early.ok(format_args!("ref import {shared}")).await;
    early.ok(format_args!("call {held} summary")).await;
    let withdrawal = bank.run("operator withdraw ada --yes").await;
    assert!(
        withdrawal.code == Some(0) && withdrawal.err.contains("is still held by early."),
        "{withdrawal:?}"
    );
    assert!(bank.ok("action export").await.contains(" with early"));
    drop(running);
    let _running = shop.run(&bank).await;
    let imported = late.ok(format_args!("ref import {shared}")).await;
    late.refuses(format_args!("call {imported} summary"), "NoSuchObject").await;
    early.ok(format_args!("call {held} summary")).await;
    bank.ok("audit").await;
    bank.ok("ref share ledger --reopen").await;
    assert_eq!(late.ok(format_args!("ref import {shared}")).await, imported);
    late.ok(format_args!("call {imported} summary")).await;
    late.ok("audit").await;

    early.ok("vat deploy ledger example:ledger").await;
    let foreign = bank.ok(format_args!("ref import {}", early.ok("ref share ledger").await)).await;
    let bob = Person::admit(&shop, &bank, "bob", "admin", &port).await;
    bob.ok(format_args!("ref share {foreign}")).await;
    let open = bank.run("operator withdraw bob --yes").await;
    assert!(open.code == Some(3) && open.out.contains("only its vat can revoke it"), "{open:?}");
}

#[tokio::test]
async fn a_url_that_lapsed_before_revocations_were_listed_keeps_its_outcomes_after_a_restore() {
    restore_from_before_a_lapse(false).await;
}

#[tokio::test]
async fn a_url_that_lapsed_before_its_operator_was_withdrawn_gives_only_its_outcomes_after_a_restore() {
    restore_from_before_a_lapse(true).await;
}

async fn restore_from_before_a_lapse(is_withdrawn: bool) {
    let mut shop = Workshop::new();
    let bank = shop.init("bank").await;
    let port = [open_port(&mut shop, &bank)];
    configure(&bank, |config| config.limits.lease_ms = 8000);
    let mut _running = shop.run(&bank).await;
    let otto = Person::admit(&shop, &bank, "otto", "operator", &port).await;
    bank.ok("vat deploy ledger example:ledger").await;
    let (reader, outcome) = loop {
        let reader = otto.ok("call ledger reader").await;
        let reader = serde_json::from_str::<serde_json::Value>(&reader).unwrap()["$ref"].take();
        let ran = bank.run(format_args!("call {reader} summary --key first")).await;
        if !ran.err.contains("UnknownUrl") {
            break (reader, ran.out);
        }
    };
    bank.ok("backup saved").await;
    let has_lapsed =
        async || bank.run(format_args!("call {reader} summary")).await.err.contains("UnknownUrl");
    eventually("its lease ended", has_lapsed).await;
    let list = bank.0.join("urls.revoked");
    if is_withdrawn {
        bank.ok("operator withdraw otto --yes").await;
    } else {
        // As 0.6 leaves it.
        bank.ok("stop").await;
        fs::write(&list, "").unwrap();
        _running = shop.run(&bank).await;
    }
    let line = if is_withdrawn { "ended" } else { "listed" };
    crate::revocations::until_listed(&bank, line).await;
    bank.ok("stop").await;
    bank.ok("restore saved --yes").await;
    let _running = shop.run(&bank).await;

    if is_withdrawn {
        bank.refuses(format_args!("url pin {reader}"), "UnknownUrl").await;
    } else {
        bank.ok("url keep --yes").await;
    }
    assert_eq!(bank.ok(format_args!("call {reader} summary --key first")).await, outcome.trim());
}

#[tokio::test]
async fn a_root_that_an_admin_was_shown_after_the_backup_is_revoked_after_its_restore() {
    let mut shop = Workshop::new();
    let bank = shop.init("bank").await;
    let port = [open_port(&mut shop, &bank)];
    let _running = shop.run(&bank).await;
    let ada = Person::admit(&shop, &bank, "ada", "admin", &port).await;
    bank.ok("vat deploy ledger example:ledger").await;
    bank.ok("call ledger reader --key first").await;
    bank.ok("backup saved").await;
    let root = ada.ok("vat url ledger").await;
    let reader = ada.ok("call ledger reader --key first").await;
    let reader = serde_json::from_str::<serde_json::Value>(&reader).unwrap()["$ref"].take();
    bank.ok("stop").await;
    bank.ok("restore saved --yes").await;
    let _running = shop.run(&bank).await;

    bank.ok("operator withdraw ada --yes").await;
    bank.refuses(format_args!("call {root} recovery"), "UrlRevoked").await;
    bank.refuses(format_args!("url pin {reader}"), "UrlRevoked").await;

    let next = bank.ok("vat url ledger").await;
    bank.ok("operator withdraw ada --yes").await;
    bank.ok(format_args!("call {next} recovery")).await;
}
