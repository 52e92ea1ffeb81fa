//! Every version opens what every earlier one stored. `scripts/make-fixture` wrote these networks.

mod features;
mod hubs;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use futures::StreamExt;
use serde_json::{Value, json};
use tempfile::TempDir;
use vatkeep_client::{Ref, kernel::Mode};
use vatkeep_local::{Network, Options};
use vatkeep_node::{Key, Roster};
use vatkeep_store::{RealDisk, Store};

use crate::example::Example;
use crate::harness::{At, World, committed, eventually, share_code};
use crate::network_file::entry;

/// Each release's archive of that story.
fn stored(story: &str) -> Vec<PathBuf> {
    let all = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").read_dir().unwrap();
    let is_wanted = |path: &PathBuf| path.to_str().unwrap().contains(&format!("-{story}.tar."));
    let found = Vec::from_iter(all.map(|entry| entry.unwrap().path()).filter(is_wanted));
    assert!(!found.is_empty());
    found
}

/// Each archive of the settlement example, and how many copies its kernels have.
fn archives() -> Vec<(usize, PathBuf)> {
    let with = |copies| stored(&format!("copies-{copies}")).into_iter().map(move |path| (copies, path));
    [1, 3].into_iter().flat_map(with).collect()
}

/// The release between 0.7.0 and 0.8.0, which has no number of its own.
const BETWEEN: &str = "0.7.0+3ff6ef27";

fn is_before(archive: &Path, version: &str) -> bool {
    archive.file_name().unwrap().to_str().unwrap().split('-').next().unwrap() < version
}

fn stored_url(network: &Network, file: &str, name: &str) -> Ref {
    let variables = std::fs::read_to_string(network.root().join(file)).unwrap();
    variables.lines().find_map(|line| line.strip_prefix(&format!("export {name}="))).unwrap().parse().unwrap()
}

async fn for_each_archive(test: impl AsyncFn((usize, PathBuf))) {
    let at_once = std::thread::available_parallelism().unwrap().get().div_ceil(8);
    futures::stream::iter(archives()).for_each_concurrent(at_once, |archive| test(archive)).await;
}

/// An upgrade finds a store where it was written, but an unpacked one is a copy, whose vats take it for a restore.
fn put_in_place(network: &Network, kernel: usize) {
    let options = vatkeep_store::Options::for_tools();
    let open = |slot| Store::open(Arc::new(RealDisk::open(network.store_dir(slot)).unwrap()), options);
    let slots = network.slots().into_iter().filter(|slot| slot.kernel == kernel);
    slots.for_each(|slot| open(slot).unwrap().set_copied(false).unwrap());
}

/// The archived network, not yet started.
fn unpack(archive: &Path, copies: usize) -> (World, TempDir) {
    let (world, scratch) = unpack_as_a_copy(archive, copies);
    (0..world.network.kernels()).for_each(|kernel| put_in_place(&world.network, kernel));
    (world, scratch)
}

fn unpack_network(archive: &Path, options: Options) -> (Network, TempDir) {
    let scratch = tempfile::tempdir().unwrap();
    assert!(Command::new("tar").arg("-xf").arg(archive).current_dir(&scratch).status().unwrap().success());
    let root = scratch.path().join("net");
    let kernels = Network::kernels_in(&root).unwrap().unwrap();
    let network = Network::create(Options { dir: Some(root.clone()), kernels, ..options }).unwrap();
    share_code(&network.dir(0));

    // From 0.6 on, these are the keys that it ran with, and they open its backups.
    let keys = Vec::from_iter((0..network.kernels()).map(|kernel| Key::from_seed([kernel as u8; 32])));
    let mut roster = Roster::load(&root.join("roster.toml")).unwrap();
    roster.members.iter_mut().zip(&keys).for_each(|(member, key)| member.keys = vec![key.public()]);
    roster.save(&root.join("roster.toml")).unwrap();
    for slot in network.slots() {
        keys[slot.kernel].save(&network.dir(slot).join("key.pem")).unwrap();
    }
    (network, scratch)
}

fn unpack_as_a_copy(archive: &Path, copies: usize) -> (World, TempDir) {
    let (network, scratch) = unpack_network(archive, Options { copies, ..World::options() });
    let url = |name| stored_url(&network, "example.env", name);
    let (ledgers, tellers) = (["LEDGER_A", "LEDGER_B"].map(url), ["TELLER_A", "TELLER_B"].map(url));
    let example = Example { escrow: url("ESCROW"), ledgers, tellers };
    (World::of(network, example), scratch)
}

async fn audit(world: &World) {
    for kernel in 0..3 {
        let report = world.network.operator(kernel).await.unwrap().audit(None, true).await.unwrap();
        assert_eq!(report.differences, [] as [String; 0]);
    }
}

async fn await_confirmation(world: &World) {
    for kernel in 0..3 {
        let is_running = async || {
            let status = world.network.operator(kernel).await.unwrap().status().await;
            status.is_ok_and(|status| matches!(status.mode, Mode::Running))
        };
        eventually("its peers have confirmed the copy", is_running).await;
    }
}

/// No stored list of revocations is known to be whole.
async fn keep_urls(network: &Network, kernel: usize) {
    let leader = At(network.dir(network.ready(kernel).await.unwrap()));
    leader.until("url keep --yes", "Clients are served again").await;
}

/// Upgrades the shipped vats that are stopped, in the changelog's order. Returns how many there were.
async fn upgrade_stopped(network: &Network) -> usize {
    let mut stopped = Vec::new();
    for kernel in 0..network.kernels() {
        let at = At(network.dir(network.ready(kernel).await.unwrap()));
        let rows = at.rows("vat list").await.into_iter().filter(|vat| vat["stopped"] == true);
        stopped.extend(rows.map(|vat| (vat["name"].as_str().unwrap().to_owned(), at.clone())));
    }
    let order = ["directory", "ledger", "escrow", "arbiter", "hub", "bank", "screen"];
    stopped.sort_by_key(|(vat, _)| order.iter().position(|it| it == vat).unwrap());
    for (vat, at) in &stopped {
        at.put("arbiter.wasm", vatkeep_vats::ARBITER);
        let module = if vat == "arbiter" { "arbiter.wasm".into() } else { format!("example:{vat}") };
        at.ok(format_args!("vat upgrade {vat} {module}")).await;
    }
    stopped.len()
}

async fn upgrade(world: &World, kernel: usize, vat: &str) {
    let leader = world.network.ready(kernel).await.unwrap();
    world.at(leader).ok(format_args!("vat upgrade {vat} example:{vat}")).await;
}

async fn connect(world: &mut World) {
    let (client, escrow) = (world.network.client(0), world.example.escrow);
    for (bank, name) in ["a", "b"].into_iter().enumerate() {
        let terms = json!({ "debit": [[1, 1]], "limit": 10_000 });
        let mandate: Ref =
            world.banks[bank].call(world.example.ledgers[bank], "mandate", &(name, terms)).await.unwrap();
        let mandate = Ref(world.network.introduce(bank + 1, mandate.0, 0).await.unwrap());
        world.example.tellers[bank] = client.call(escrow, "connect", &(name, mandate)).await.unwrap();
    }
}

/// Sees the stored settlement end, and returns the ID under which its money is paid. No ledger makes a hold in the way of 0.5
/// any more, so one of that time which lacks a hold moves nothing. Nor can an upgraded escrow tell how long the store has lain.
async fn finish_stranded(world: &mut World, archive: &Path) -> &'static str {
    let (client, escrow) = (world.network.client(0), world.example.escrow);
    let end = client.await_outcome::<Value>(escrow, "stranded").await;
    if is_before(archive, "0.5") {
        connect(world).await;
    }
    if end == Ok(committed("stranded")) {
        return "stranded";
    }
    let cause = if is_before(archive, "0.6") {
        "serves no escrow from before"
    } else {
        "could not measure an outage"
    };
    assert!(format!("{end:?}").contains(cause), "{}: {end:?}", archive.display());
    if is_before(archive, "0.6") {
        assert_eq!((world.account(0).await, world.account(1).await), ((-12, 0), (12, 0)));
    }
    let again = client.call::<Value>(escrow, "settle", &(world.terms("stranded", 40),)).await;
    if end.is_err() {
        assert_eq!(again, Ok(committed("stranded")), "{}", archive.display());
        return "stranded";
    }
    assert!(is_before(archive, "0.5"), "{}: {end:?}", archive.display());
    // A ledger that never answered an old escrow is not known again, so the repeat may be refused, with the first one's status.
    assert_eq!(again.unwrap_or_else(|error| json!(error.data))["outcome"], "refunded");
    world.settle("anew", 40).await;
    "anew"
}

async fn open_parties(world: &World) {
    for (kernel, vat) in [(0, "escrow"), (1, "ledger"), (2, "ledger")] {
        world.at(world.network.ready(kernel).await.unwrap()).open(vat).await;
    }
}

/// Vats from before 0.6 have no directory, and do not recover by themselves.
async fn put_right_by_hand(world: &mut World, archive: &Path) {
    for (kernel, vat) in [(1, "ledger"), (2, "ledger"), (0, "escrow")] {
        upgrade(world, kernel, vat).await;
    }
    connect(world).await;
    let (client, escrow) = (world.network.client(0), world.example.escrow);
    for id in ["checkpointed", "logged"] {
        assert_eq!(client.await_outcome::<Value>(escrow, id).await.unwrap(), committed(id));
    }
    open_parties(world).await;
    // The store has it undecided, and cannot tell that it stayed so.
    let stranded: Value = client.await_outcome(escrow, "stranded").await.unwrap();
    assert_eq!(stranded["in_doubt"], json!([0, 1]), "{}: {stranded}", archive.display());
    for leg in [0, 1] {
        let args = ("stranded", leg, "release", "moved");
        // If its ledger's upgrade came before its reserve, no ledger has leg 1, and the escrow asks which it is at.
        if let Err(refusal) = client.call::<Value>(escrow, "resolve", &args).await {
            let asked = refusal.message.split_once("has leg 1; `identify` its own, which is number ");
            let digits = asked.unwrap_or_else(|| panic!("{refusal}")).1.split(')').next().unwrap();
            client.call::<Value>(escrow, "identify", &(digits.parse::<u64>().unwrap(), "b")).await.unwrap();
            client.call::<Value>(escrow, "resolve", &args).await.unwrap();
        }
    }
}

/// As after a move to other disks, with the manual's steps.
#[tokio::test]
async fn a_stored_network_that_starts_as_a_copy_is_confirmed_and_put_right() {
    for_each_archive(async |(copies, archive)| {
        let (mut world, _scratch) = unpack_as_a_copy(&archive, copies);
        world.network.start_all().await.unwrap();
        await_confirmation(&world).await;
        for kernel in 0..world.network.kernels() {
            keep_urls(&world.network, kernel).await;
        }
        if is_before(&archive, "0.6") {
            put_right_by_hand(&mut world, &archive).await;
            world.insist("new", 140).await;
        } else {
            upgrade_stopped(&world.network).await;
            // Their directory is a copy too, so it can vouch for none of them.
            open_parties(&world).await;
            for (id, amount) in [("checkpointed", 5), ("logged", 7), ("stranded", 40), ("new", 100)] {
                world.insist(id, amount).await;
            }
        }
        assert_eq!((world.account(0).await, world.account(1).await), ((-152, 0), (152, 0)));
        audit(&world).await;
    })
    .await;
}

#[tokio::test]
async fn a_stored_network_opens_and_finishes_the_settlement_that_it_had_begun() {
    for_each_archive(async |(copies, archive)| {
        let (mut world, _scratch) = unpack(&archive, copies);
        world.network.start_all().await.unwrap();
        for kernel in 0..3 {
            let checked = world.at(world.network.ready(kernel).await.unwrap()).run("check").await;
            assert_eq!(checked.out.contains("is stopped until"), is_before(&archive, "0.7"), "{checked:?}");
        }
        upgrade_stopped(&world.network).await;
        let client = world.network.client(0);
        for id in ["checkpointed", "logged"] {
            let outcome: Value = client.await_outcome(world.example.escrow, id).await.unwrap();
            assert_eq!(outcome, committed(id), "{}", archive.display());
        }
        finish_stranded(&mut world, &archive).await;
        world.settle("new", 100).await;
        assert_eq!((world.account(0).await, world.account(1).await), ((-152, 0), (152, 0)));
        audit(&world).await;
    })
    .await;
}

#[tokio::test]
async fn what_a_stored_vat_was_given_is_not_guessed_at() {
    let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/0.4.0-copies-1.tar.xz");
    // A network file puts clients on the port after the peers', but a local network skips a port that is in use.
    let mut passed_over = Vec::new();
    let (world, _scratch) = loop {
        let unpacked = unpack(&archive, 1);
        let addresses = unpacked.0.network.addresses(1);
        if addresses.client.port() == addresses.peer.port() + 1 {
            break unpacked;
        }
        passed_over.push(unpacked);
    };
    world.network.start_all().await.unwrap();
    let at = world.at(1);
    at.ok("vat upgrade ledger example:ledger").await;
    at.refuses(r#"vat deploy ledger example:ledger '"JPY"'"#, "did not record its arguments").await;
    at.ok("vat deploy ledger example:ledger").await;

    let terms = r#"["north", { debit = [[1, 1]], limit = 500 }]"#;
    let port = world.network.addresses(1).peer.port();
    let parts = format!(
        "vat = [{{ kernel = 'k1', name = 'ledger', module = 'example:ledger', args = ['EUR'] }}]\n\
         reference = [{{ name = 'north', kernel = 'k1', vat = 'ledger', method = 'mandate', args = {terms} }}]"
    );
    let kernel = entry(&at, &format!("machines = ['box']\nport = {port}")).await;
    at.put("network.toml", format!("version = 1\n{parts}\n[machines]\nbox = '127.0.0.1'\n{kernel}"));
    // Their sums move as the stored settlement ends.
    let terms = async || {
        let mandates = at.call("ledger mandates").await;
        Vec::from_iter(
            mandates["rows"]
                .as_array()
                .unwrap()
                .iter()
                .map(|it| ["name", "terms", "revoked"].map(|key| it[key].clone())),
        )
    };
    let mandates = terms().await;
    let ran = at.run("apply network.toml --yes").await;
    assert!(ran.out.contains("did not record its arguments") && ran.out.contains("--make north"), "{ran:?}");
    assert_eq!(at.run("apply network.toml --adopt").await.code, Some(3));
    assert_eq!(terms().await, mandates);
    assert!(at.ok("apply network.toml --make north --keep ledger").await.contains("Called ledger.mandate"));
    assert_eq!(at.ok("apply network.toml").await, "Nothing to change.");
    at.refuses(r#"vat deploy ledger example:ledger '"JPY"'"#, "deployed with other arguments").await;
}

/// The open settlement races the upgrades. The example's own tests hold one open through each order of upgrades.
#[tokio::test]
async fn a_stored_networks_vats_are_upgraded_one_by_one_and_remember_what_they_settled() {
    for_each_archive(async |(copies, archive)| {
        let (mut world, _scratch) = unpack(&archive, copies);
        world.network.start_all().await.unwrap();
        upgrade(&world, 1, "ledger").await;
        upgrade(&world, 0, "escrow").await;
        let (client, escrow) = (world.network.client(0), world.example.escrow);
        // An earlier ledger is stopped, and before 0.4 there were no mandates.
        if !is_before(&archive, "0.7") {
            world.settle("mixed", 100).await;
        }
        upgrade(&world, 2, "ledger").await;
        upgrade_stopped(&world.network).await;
        let stranded = finish_stranded(&mut world, &archive).await;
        world.settle("mixed", 100).await;
        world.settle("new", 1000).await;

        // A spare has only the ledgers' word.
        let spare = world.network.deploy(0, "spare", vatkeep_vats::ESCROW, json!([])).await.unwrap();
        for next in [Ref(spare), escrow] {
            for (id, amount) in [("checkpointed", 5), ("logged", 7), (stranded, 40), ("mixed", 100)] {
                match client.call::<Value>(world.example.escrow, "settle", &(world.terms(id, amount),)).await
                {
                    Ok(status) => assert_eq!(status, committed(id)),
                    Err(error) => assert!(next == escrow && error.message.contains("earlier try"), "{error}"),
                }
            }
            world.example.escrow = next;
            connect(&mut world).await;
        }
        assert_eq!((world.account(0).await, world.account(1).await), ((-1152, 0), (1152, 0)));
        let outcomes = async || client.call::<Value>(escrow, "outcomes", &()).await.unwrap()["rows"].take();
        let count = 5 + usize::from(stranded == "anew");
        eventually("every outcome was listed", async || outcomes().await.as_array().unwrap().len() == count)
            .await;
    })
    .await;
}

#[tokio::test]
async fn a_stored_backup_restores_a_kernel_that_lost_every_copy() {
    for_each_archive(async |(copies, archive)| {
        let (world, _scratch) = unpack(&archive, copies);
        for slot in world.network.slots().into_iter().filter(|slot| slot.kernel == 1) {
            world.network.wipe(slot).unwrap();
        }
        world.at(1).ok("restore k1.backup").await;
        world.at(1).ok("backup again.backup --yes").await;
        world.at(1).ok("incarnation new --yes").await;
        let format = match (is_before(&archive, BETWEEN), is_before(&archive, "0.8")) {
            (true, _) => 3,
            (_, true) => 4,
            _ => 5,
        };
        assert_eq!(format_of(&world.network, 1.into()), format, "the copies of that release are shut out");
        world.network.start_all().await.unwrap();
        let leader = world.at(world.network.ready(1).await.unwrap());
        keep_urls(&world.network, 1).await;
        let checked = leader.run("check").await;
        let name = archive.file_name().unwrap().to_str().unwrap();
        let is_old_code = is_before(&archive, "0.7");
        assert_eq!(checked.out.contains("is stopped until"), is_old_code, "{name}: {}", checked.out);
        assert_eq!(leader.run("vat list").await.out.contains("until `vat upgrade`"), is_old_code, "{name}");
        if is_old_code {
            assert_eq!(checked.code, Some(2), "{name}");
            upgrade(&world, 1, "ledger").await;
        }
        if is_before(&archive, "0.6") {
            return assert_eq!(world.account(0).await, (-5, 0), "{name}");
        }
        upgrade_stopped(&world.network).await;
        world.insist("stranded", 40).await;
        assert_eq!((world.account(0).await, world.account(1).await), ((-52, 0), (52, 0)), "{name}");
    })
    .await;
}

/// Release 0.5.0 made these calls, in this order, at one kernel with the probe vat.
#[tokio::test]
async fn stored_keys_keep_their_outcomes_however_they_were_spelt() {
    let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/commands/keys-0.5.0.tar.xz");
    let (network, scratch) = unpack_network(&archive, Options { kernels: 1, ..World::options() });
    put_in_place(&network, 0);
    network.start_all().await.unwrap();
    let probe: Ref =
        std::fs::read_to_string(scratch.path().join("net/probe.url")).unwrap().trim().parse().unwrap();
    let client = network.client(0);
    for (key, total) in [(r#""quoted""#, 5), ("quoted", 10), (r#""only""#, 15)] {
        assert_eq!(client.call_with_key(probe, "add", &(5,), key).await, Ok(total));
        assert_eq!(client.outcome(probe, key).await, Ok(Some(total)));
    }
    let unsorted: vatkeep_client::Json = r#"{"b":2.0,"a":1}"#.parse().unwrap();
    let first: Value = client.await_outcome(probe, "unsorted").await.unwrap();
    assert_eq!(client.call_with_key(probe, "echo", &(unsorted,), "unsorted").await, Ok(first));
}

#[tokio::test]
async fn a_revocation_lasts_while_a_stored_call_is_open() {
    for (copies, archive) in archives().into_iter().filter(|(copies, _)| *copies == 1) {
        let (world, _scratch) = unpack(&archive, copies);
        let shorten = |config: &mut vatkeep_node::Config| {
            (config.limits.lease_ms, config.limits.outcome_retention_ms) = (100, 100);
        };
        world.network.configure(0, shorten).unwrap();
        world.network.start(0).unwrap();
        world.network.ready(0).await.unwrap();
        let (client, escrow) = (world.network.client(0), world.example.escrow);
        assert_eq!(client.outcome::<Value>(escrow, "stranded").await.unwrap(), None);

        client.revoke(escrow).await.unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(600)).await;
        let refusal = client.outcome::<Value>(escrow, "stranded").await.unwrap_err();
        assert_eq!(refusal.code, vatkeep_client::Code::UrlRevoked, "{}", archive.display());
    }
}

#[tokio::test]
async fn a_stored_vat_is_an_alarm_after_each_move_until_its_operator_has_seen_to_it() {
    let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/0.4.0-copies-1.tar.xz");
    let (world, _scratch) = unpack(&archive, 1);
    world.network.start_all().await.unwrap();
    let (at, slot) = (world.at(1), world.network.ready(1).await.unwrap());
    let has_alarm = async || {
        let ran = at.run("check").await;
        ran.code == Some(2) && ran.out.contains("vat ledger has raised restored_on_old_code")
    };
    let restart = async |is_moved| {
        world.network.kill(slot);
        let disk = Arc::new(RealDisk::open(world.network.store_dir(slot)).unwrap());
        Store::open(disk, Default::default()).unwrap().set_copied(is_moved).unwrap();
        world.network.start(slot).unwrap();
        world.network.ready(1).await.unwrap();
    };
    assert!(!has_alarm().await);
    for is_moved in [true, false] {
        restart(is_moved).await;
        assert!(has_alarm().await);
    }

    await_confirmation(&world).await;
    at.put("old.wasm", include_bytes!("../../../../vats/settlement/tests/0.4.0/ledger.wasm"));
    at.refuses("vat upgrade ledger old.wasm", "from before 0.6").await;
    at.refuses("vat deploy another old.wasm", "from before 0.6").await;
    at.put("old.wasm", include_bytes!("../../../../vats/payments/tests/0.6.0/bank.wasm"));
    at.refuses("vat deploy another old.wasm", "from before 0.7").await;
    assert!(has_alarm().await);

    upgrade(&world, 1, "ledger").await;
    restart(true).await;
    assert!(!has_alarm().await);
    assert!(at.run("check").await.out.contains("closed_ledger"));
}

#[tokio::test]
async fn every_call_is_recorded_at_a_root_that_an_earlier_release_installed() {
    let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/commands/keys-0.5.0.tar.xz");
    let (network, scratch) = unpack_network(&archive, Options { kernels: 1, ..World::options() });
    put_in_place(&network, 0);
    network.start_all().await.unwrap();
    let probe = std::fs::read_to_string(scratch.path().join("net/probe.url")).unwrap();
    let (client, probe): (_, Ref) = (network.client(0), probe.trim().parse().unwrap());
    for _ in 0..105 {
        client.call::<Value>(probe, "add", &(77,)).await.unwrap();
    }
    assert_eq!(At(network.dir(0)).ok("action export").await.matches("probe.add [77]").count(), 105);
}

/// What the program of 0.6 or 0.7 looks at, and refuses if it is over 3.
fn format_of(network: &Network, slot: vatkeep_local::Slot) -> u8 {
    std::fs::read(network.store_dir(slot).join("state")).unwrap()[8]
}

#[tokio::test]
async fn a_store_is_closed_to_earlier_programs_once_every_copy_has_been_seen_on_this_one() {
    let has_format_3 = |archive: &Path| !is_before(archive, "0.6") && is_before(archive, BETWEEN);
    for (copies, archive) in archives().into_iter().filter(|(_, archive)| has_format_3(archive)) {
        let (network, _scratch) = unpack_network(&archive, Options { copies, ..World::options() });
        put_in_place(&network, 1);
        let slots = Vec::from_iter(network.slots().into_iter().filter(|slot| slot.kernel == 1));
        let (last, first) = slots.split_last().unwrap();
        for &slot in first {
            network.start(slot).unwrap();
        }
        if !first.is_empty() {
            tokio::time::sleep(std::time::Duration::from_secs(3)).await;
        }
        assert!(slots.iter().all(|&slot| format_of(&network, slot) == 3));
        network.start(*last).unwrap();
        let leader = At(network.dir(network.ready(1).await.unwrap()));
        let is_raised = async || {
            leader.run(format_args!("vat deploy {} example:questions", vatkeep_client::new_key())).await;
            slots.iter().all(|&slot| u32::from(format_of(&network, slot)) == vatkeep_store::FORMAT_VERSION)
        };
        eventually("each store had the new format", is_raised).await;
    }
}
