//! Lost and old disks under a single copy, and what an operator does about them.

use std::fs;
use std::process::Command;

use serde_json::Value;
use vatkeep_api::{Code, Effect, Json};
use vatkeep_client::Request;

use crate::harness::{At, Workshop, World, committed, eventually};

/// Leaves a settlement stuck: the first bank holds its 40, and the second, which is down, has not heard of it.
async fn strand(world: &World) -> tokio::task::JoinHandle<Result<Value, vatkeep_client::Error>> {
    let (client, escrow, terms) =
        (world.network.client(0), world.example.escrow, (world.terms("stranded", 40),));
    let stuck = tokio::spawn(async move { client.call(escrow, "settle", &terms).await });
    eventually("the money was on hold", async || world.account(0).await.1 == 40).await;
    stuck
}

fn copy(from: &std::path::Path, to: &std::path::Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

#[tokio::test]
async fn an_empty_store_is_refused_until_the_operator_starts_a_new_incarnation() {
    let world = World::new().await;
    let (escrow, bank) = (world.at(0), world.at(2));
    world.settle("before", 5).await;
    world.quiet().await;
    world.network.wipe(2).unwrap();
    let stuck = strand(&world).await;

    bank.refuses("run", "empty").await;
    bank.refuses("incarnation new", "starts with no vats").await;
    bank.refuses("backup nothing", "empty").await;
    bank.refuses("run", "empty").await;
    bank.ok("incarnation new --yes").await;
    world.restart(2).await;

    assert!(stuck.await.unwrap().unwrap_err().message.contains("moved nothing, and may be repeated"));
    assert_eq!(world.account(0).await, (-5, 0));
    assert_eq!(bank.rows("vat list").await.len(), 0);
    escrow.until("dead-letter list", "exchange").await;
    let export = escrow.ok("dead-letter export").await;
    let letters: Vec<Value> = export.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let reserve = letters.iter().find(|letter| letter["entry"]["method"] == "exchange").unwrap();
    assert_eq!(reserve["error"]["code"]["PeerRestarted"]["state_lost"], true);
    assert!(reserve["body"].is_string());
    escrow.until("broken list", "import").await;

    let delete = |letter: &Value| format!("dead-letter delete --through {}", letter["id"]);
    escrow.refuses(delete(&letters[0]), "--yes").await;
    escrow.refuses("dead-letter delete --through 999999999 --yes", "no dead letter").await;
    escrow.ok(delete(&letters[0]) + " --yes").await;
    assert_eq!(escrow.rows("dead-letter list").await.len(), letters.len() - 1);
    escrow.until("action list", "delete dead letters").await;
}

#[tokio::test]
async fn check_says_that_a_backup_waits_for_a_member_that_has_left_the_roster() {
    let world = World::new().await;
    let bank = world.at(2);
    world.settle("before", 5).await;
    world.quiet().await;
    world.network.kill(0);
    bank.ok("member remove k0 --yes").await;
    bank.ok("backup latest").await;
    world.network.wipe(2).unwrap();
    bank.ok("restore latest").await;
    world.restart(2).await;

    let check = bank.until("check", "has left the roster").await;

    assert!(check.code == Some(2) && check.out.contains("vatkeep member add"), "{check:?}");
}

#[tokio::test]
async fn the_latest_backup_waits_for_its_peers_and_then_carries_on_unbroken() {
    let world = World::new().await;
    let bank = world.at(2);
    world.settle("before", 5).await;
    world.quiet().await;
    world.network.kill(0);
    bank.ok("backup latest").await;
    world.network.wipe(2).unwrap();

    bank.refuses("run", "empty").await;
    bank.ok("restore latest").await;
    world.restart(2).await;
    assert_eq!(bank.until("check", "waits to be confirmed by k0").await.code, Some(2));
    let ledger = world.example.ledgers[1];
    let balance = Request::call(ledger, "balance", Json::of(&(1,)).unwrap(), None);
    let refusal = world.network.client(2).attempt(&balance).await.unwrap_err();
    assert_eq!((refusal.code, refusal.effect), (Code::Unavailable, Effect::DidNotRun));
    // The command is in doubt if its time ends during one of its tries.
    let ran = bank.run(format_args!("call {} balance 1 --timeout 1", ledger.0)).await;
    assert!(ran.code == Some(1) || ran.code == Some(3) && ran.err.contains("TimedOut"), "{ran:#?}");

    world.restart(0).await;
    world.insist("after", 7).await;
    assert_eq!(world.account(1).await, (12, 0));
    assert_eq!(world.at(0).rows("broken list").await.len(), 0);
}

#[tokio::test]
async fn an_old_backup_is_fenced_until_the_newer_store_is_brought_back() {
    let world = World::new().await;
    let bank = world.at(2);
    bank.ok("backup old").await;
    world.settle("after the backup", 5).await;
    bank.refuses("restore old --yes", "stop the kernel first").await;
    world.network.kill(2);

    bank.refuses("restore old", "--yes").await;
    bank.ok("restore old --yes").await;
    world.restart(2).await;
    assert_eq!(bank.until("check", "fenced").await.code, Some(2));
    let stuck = strand(&world).await;

    world.network.kill(2);
    fs::remove_dir_all(bank.0.join("store")).unwrap();
    fs::rename(bank.0.join("store.replaced-1"), bank.0.join("store")).unwrap();
    world.restart(2).await;
    assert_eq!(stuck.await.unwrap(), Ok(committed("stranded")));
    assert_eq!(world.account(1).await, (45, 0));
}

#[tokio::test]
async fn a_new_incarnation_from_a_backup_keeps_its_vats_and_lists_what_broke() {
    let world = World::new().await;
    let (escrow, bank) = (world.at(0), world.at(2));
    world.settle("kept", 5).await;
    let old_ledger = escrow.ok(format_args!("ref import {}", bank.ok("ref share ledger").await)).await;
    bank.ok("backup old").await;
    world.settle("lost", 7).await;
    world.network.kill(2);

    bank.ok("restore old --yes").await;
    bank.ok("incarnation new --yes").await;
    world.restart(2).await;
    bank.until("broken list", "export").await;
    let ran = escrow.run(format_args!("call {old_ledger} summary")).await;
    assert!(ran.err.contains("PeerRestarted"), "{ran:?}");

    // The escrow gives the ledger what it lost, and a fresh first reference joins the two again.
    assert_eq!(escrow.call("escrow status '\"lost\"'").await, committed("lost"));
    bank.until("call ledger recovery", r#""open":true"#).await;
    let ledger = escrow.ok(format_args!("ref import {}", bank.ok("ref share ledger").await)).await;
    assert_eq!(escrow.call(format_args!("{ledger} balance 1")).await["balance"], 1_000_012);
}

impl World {
    /// With the directory down, the second bank opens accounts, but does not answer.
    pub async fn open_unanswered(&self, accounts: (u64, u64, i64)) {
        let (client, ledger) = (self.network.client(2), self.example.ledgers[1]);
        let opened = async {
            while client.call::<serde_json::Value>(ledger, "balance", &(accounts.0,)).await.is_err() {}
        };
        tokio::select! {
            answer = client.call::<u64>(ledger, "open_accounts", &accounts) => panic!("{answer:?}"),
            () = opened => {}
        }
    }
}

#[tokio::test]
async fn a_disk_that_rolled_back_and_ran_ahead_is_fenced_at_first_contact() {
    let world = World::new().await;
    let (bank, image) = (world.at(2), world.network.root().join("image"));
    world.settle("first", 5).await;
    world.network.save_disk(2, &image).unwrap();
    world.settle("forgotten", 7).await;
    world.network.kill(0);
    world.network.kill(crate::example::DIRECTORY_KERNEL);

    world.network.roll_back_disk(2, &image).unwrap();
    world.restart(2).await;
    for account in 100..200 {
        world.open_unanswered((account, 1, 0)).await;
    }
    world.restart(0).await;
    let _stuck = strand(&world).await;
    bank.until("check", "fenced").await;

    world.network.kill(2);
    world.restart(2).await;
    assert!(bank.run("check").await.out.contains("fenced"), "a restart lifted the fence");
}

#[tokio::test]
async fn an_ended_incarnation_that_returns_is_refused() {
    let world = World::new().await;
    let (escrow, bank) = (world.at(0), world.at(2));
    world.settle("first", 5).await;
    world.network.kill(2);
    let (store, lost) = (bank.0.join("store"), bank.0.join("lost"));
    fs::rename(&store, &lost).unwrap();
    fs::create_dir(&store).unwrap();
    let to_the_ended_one = strand(&world).await;
    bank.ok("incarnation new --yes").await;
    world.restart(2).await;
    assert!(
        to_the_ended_one.await.unwrap().unwrap_err().message.contains("moved nothing, and may be repeated")
    );
    let later = escrow.json("peer show k2").await["streams"]["incarnation"].clone();

    world.network.kill(2);
    fs::remove_dir_all(&store).unwrap();
    fs::rename(&lost, &store).unwrap();
    bank.refuses("run", "ended").await;

    // On a machine that never saw the later incarnation, only a peer can tell.
    fs::remove_file(bank.0.join("incarnation")).unwrap();
    world.restart(2).await;
    assert_ne!(bank.until("check", "incarnation").await.code, Some(0));
    assert_eq!(escrow.json("peer show k2").await["streams"]["incarnation"], later);
}

#[tokio::test]
async fn a_second_process_with_the_same_key_and_a_copied_store_moves_no_money() {
    let (world, mut shop) = (World::new().await, Workshop::new());
    world.settle("first", 5).await;
    world.network.kill(2);
    let twin = At(world.network.root().join("twin"));
    copy(&world.network.dir(2), &twin.0);
    world.restart(2).await;
    world.settle("second", 7).await;

    let dir = vatkeep_node::Dir::new(&twin.0);
    let mut config = dir.config().unwrap();
    config.peer_listen.set_port(shop.ports(1));
    config.client_listen.set_port(shop.ports(1));
    config.save(&dir.config_path()).unwrap();
    let _twin = shop.run(&twin).await;
    twin.until("check", "fenced").await;

    world.settle("third", 9).await;
    assert_eq!(world.account(1).await, (21, 0));
}

#[tokio::test]
async fn a_bad_backup_leaves_the_store_as_it_was() {
    let world = World::new().await;
    let bank = world.at(2);
    world.settle("first", 5).await;
    bank.ok("backup good").await;
    bank.refuses("backup good", "already exists").await;
    world.at(1).ok("backup another-kernels").await;
    let good = fs::read(world.network.root().join("good")).unwrap();
    bank.put("cut-short", &good[..good.len() - 9]);
    world.network.kill(2);

    bank.refuses("restore cut-short --yes", "cannot restore").await;
    bank.refuses("restore another-kernels --yes", "cannot restore").await;
    world.restart(2).await;
    world.settle("second", 7).await;
    assert_eq!(world.account(1).await, (12, 0));
}

#[tokio::test]
async fn a_hold_whose_escrow_lost_its_disk_is_listed_and_can_be_released() {
    let world = World::new().await;
    let bank = world.at(1);
    world.network.kill(2);
    strand(&world).await.abort();
    world.network.wipe(0).unwrap();
    world.at(0).ok("incarnation new --yes").await;
    world.restart(0).await;

    world.network.kill(crate::example::DIRECTORY_KERNEL);
    let gone = format!(r#"call ledger gone '"{}/escrow"'"#, world.network.id(0));
    bank.refuses(gone, "this is in force, but a restore would undo it").await;
    bank.until("check", "orphaned_holds").await;
    let hold = bank.call("ledger holds").await["rows"][0].take();
    assert!(hold["amount"] == -40 && hold["escrow_lost"] == true, "{hold}");
    let resolve = format!(r#"call ledger resolve {} '"release"' '"the escrow never decided"'"#, hold["hold"]);
    world.restart(crate::example::DIRECTORY_KERNEL).await;
    bank.ok(resolve).await;
    assert_eq!(world.account(0).await, (0, 0));
}

#[tokio::test]
async fn a_kernel_that_was_retired_and_removed_while_it_was_down_is_told_so_and_frees_its_money() {
    for loses_its_store in [false, true] {
        let world = World::new().await;
        world.settle("first", 5).await;
        world.network.kill(2);
        strand(&world).await.abort();
        world.network.kill(0);
        world.restart(2).await;
        world.at(2).ok("peer retire k0 --yes").await;
        world.at(2).ok("member remove k0 --yes").await;
        if loses_its_store {
            world.network.wipe(2).unwrap();
            world.at(2).ok("incarnation new --yes").await;
            world.restart(2).await;
        }

        world.restart(0).await;

        crate::harness::eventually("it was refunded", async || world.account(0).await == (-5, 0)).await;
        world.at(0).until("peer show k2", "has retired this kernel").await;
        assert!(world.at(0).ok("dead-letter list").await.contains("PeerRetired"));
    }
}

#[tokio::test]
async fn retiring_a_peer_shows_the_cost_first_and_then_frees_the_money_held_elsewhere() {
    let world = World::new().await;
    let escrow = world.at(0);
    world.settle("first", 5).await;
    world.network.kill(2);
    let stuck = strand(&world).await;

    escrow.refuses("peer retire k2", "become dead letters").await;
    assert_eq!(escrow.json("peer show k2").await["state"], "away");
    escrow.ok("peer retire k2 --yes").await;

    assert!(stuck.await.unwrap().unwrap_err().message.contains("moved nothing"));
    assert_eq!(world.account(0).await, (-5, 0));
    assert!(escrow.ok("dead-letter list").await.contains("PeerRetired"));
    assert!(escrow.ok("action export").await.to_lowercase().contains("retire"));
}

#[tokio::test]
async fn a_commit_whose_ledger_lost_its_disk_is_in_doubt_and_is_never_refunded_on_a_guess() {
    let world = World::new().await;
    let (escrow, bank) = (world.at(0), world.at(2));
    world.settle("first", 5).await;
    world.quiet().await;
    bank.ok("backup before").await;
    world.network.kill(1);
    let settlement = world.submit("doubtful", 40);
    let has_hold = async || {
        bank.call("ledger summary").await["open_holds"] == 1
            && world.network.status(2).await.unwrap().outbox_entries == 0
    };
    eventually("the escrow had the second bank's hold", has_hold).await;
    world.network.wipe(2).unwrap();
    world.restart(1).await;
    eventually("the first bank had paid", async || world.account(0).await == (-45, 0)).await;

    bank.ok("restore before").await;
    bank.ok("incarnation new --yes").await;
    world.restart(2).await;
    let status = settlement.await.unwrap();
    assert_eq!((&status["outcome"], &status["in_doubt"]), (&"committed".into(), &[1].into()));

    world.insist("doubtful", 40).await;
    assert_eq!((world.account(0).await, world.account(1).await), ((-45, 0), (45, 0)));
    assert_eq!(escrow.call("escrow unfinished").await["rows"], serde_json::json!([]));
}

#[tokio::test]
async fn a_store_that_is_a_link_to_its_own_volume_is_restored_there() {
    let mut shop = crate::harness::Workshop::new();
    let at = shop.init("alpha").await;
    let (store, volume) = (at.0.join("store"), at.0.with_file_name("volume"));
    fs::rename(&store, &volume).unwrap();
    std::os::unix::fs::symlink(&volume, &store).unwrap();
    let _running = shop.run(&at).await;
    at.ok("vat deploy first example:questions").await;
    at.ok("backup saved").await;
    at.ok("vat deploy second example:questions").await;
    at.ok("stop").await;

    at.put("damaged", "no backup");
    at.refuses("restore damaged --yes", "cannot restore").await;
    let _running = shop.run(&at).await;
    assert_eq!(at.rows("vat list").await.len(), 2);
    at.ok("stop").await;

    at.ok("restore saved --yes").await;
    assert!(store.is_symlink() && fs::read_dir(volume.join("replaced-1")).unwrap().count() > 1);
    let _running = shop.run(&at).await;
    assert_eq!(at.rows("vat list").await.len(), 1);
}

#[tokio::test]
async fn no_request_for_an_incarnation_starts_an_empty_kernel_in_place_of_a_store_or_a_backup() {
    let mut shop = Workshop::new();
    let at = shop.init("bank").await;
    let _running = shop.run(&at).await;
    for line in ["vat deploy ledger example:ledger", "backup saved", "stop", "incarnation new --yes"] {
        at.ok(line).await;
    }
    // As a restore that is killed leaves it, or a volume that is not mounted.
    fs::rename(at.0.join("store"), at.0.join("away"))
        .and_then(|()| fs::create_dir(at.0.join("store")))
        .unwrap();
    at.refuses("run", "is empty").await;

    fs::rename(at.0.join("new-incarnation"), at.0.join("first-run")).unwrap();
    let backup = fs::read(at.0.with_file_name("saved")).unwrap();
    at.put("short", &backup[..backup.len() - 100]);
    at.refuses("restore short", "cannot restore").await;
    at.refuses("run", "is empty").await;
}

#[tokio::test]
async fn a_backup_opens_with_its_key_in_either_form_of_pkcs_8() {
    let mut shop = Workshop::new();
    let at = shop.init("bank").await;
    let _running = shop.run(&at).await;
    at.ok("stop").await;
    let path = at.0.join("key.pem");
    let first = fs::read_to_string(&path).unwrap();
    let pair = rcgen::KeyPair::from_pem(&first).unwrap();
    let der = [b"\x30\x51\x02\x01\x01", &pair.serialize_der()[5..], b"\x81\x21\x00", pair.public_key_raw()];
    let second = rcgen::KeyPair::try_from(der.concat()).unwrap().serialize_pem();
    for (name, then, now) in [("one", &first, &second), ("two", &second, &first)] {
        fs::write(&path, then).unwrap();
        at.ok(format_args!("backup {name}")).await;
        fs::write(&path, now).unwrap();
        at.ok(format_args!("restore {name} --yes")).await;
    }
}
