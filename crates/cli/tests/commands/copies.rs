//! Changing a kernel's copies while it runs.

mod four;
mod pairs;

use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::FileExt;

use serde_json::Value;
use vatkeep_client::{Address, Client};
use vatkeep_local::{Network, Options, Program, Slot};
use vatkeep_node::{Member, Roster};
use vatkeep_wire::KernelId;

use crate::example::OPENING_BALANCE;
use crate::harness::{At, PATIENCE, VATKEEP, Workshop, World, eventually};

const ALL_SOUND: &str = "3 of 3 are sound";

/// Asks each in turn, since on a busy machine the lead may move by itself.
async fn hand_over(copies: [&At; 3], to: u64) {
    let began = std::time::Instant::now();
    for copy in copies.iter().cycle() {
        let ran = copy.run(format_args!("--json copies hand-over {to}")).await;
        if ran.code == Some(0) {
            return assert_eq!(serde_json::from_str::<Value>(&ran.out).unwrap()["leader"], to);
        }
        assert!(began.elapsed() < PATIENCE, "{ran:#?}");
    }
}

#[tokio::test]
async fn one_copy_becomes_three_and_then_outlives_its_first_machine_under_load() {
    let (mut world, mut shop) = (World::new().await, Workshop::new());
    // A copy takes three ports in a row.
    let ports = [(); 4].map(|()| shop.ports(3));
    let place = |number: usize| format!("{number}=127.0.0.1:{}", ports[number - 1]);
    let first = world.at(2);
    world.network.kill(2);
    world.network.configure(2, |config| config.peer_listen.set_port(ports[0])).unwrap();
    first.ok(format_args!("member set k2 --address 127.0.0.1:{}", ports[0])).await;
    world.restart(2).await;
    world.at(0).ok("member reload").await;
    let load = world.load(world.network.client(0));
    load.flows().await;

    first.ok(format_args!("copies set {} {} {}", place(1), place(2), place(3))).await;
    let [second, third, fourth] =
        ["second", "third", "fourth"].map(|name| At(world.network.root().join(name)));
    first.ok("copies prepare 2 second").await;
    first.ok("copies prepare 3 third").await;
    let _running = (shop.start(&second), shop.start(&third));
    world.at(0).ok("member reload").await;
    first.until("status", ALL_SOUND).await;
    load.flows().await;

    hand_over([&first, &second, &third], 2).await;
    load.flows().await;
    world.network.wipe(2).unwrap();
    second.until("status", "2 of 3 are sound").await;
    assert_eq!(second.run("check").await.code, Some(1));
    for stays in [&second, &third] {
        stays.ok(format_args!("copies set 2 3 {}", place(4))).await;
    }
    second.ok("copies prepare 4 fourth").await;
    let _running = shop.start(&fourth);
    second.put("card.toml", second.ok("member card").await);
    world.at(0).ok("member add card.toml --yes").await;
    second.until("status", ALL_SOUND).await;
    hand_over([&second, &third, &fourth], 4).await;

    let address: Address = format!("127.0.0.1:{}", ports[3] + 1).parse().unwrap();
    world.banks[1] = Client::new(&[address]);
    load.finish(&world).await;
}

#[tokio::test]
async fn a_replacement_that_waits_for_a_running_copy_raises_the_alarm_until_that_one_is_stopped() {
    let mut shop = Workshop::new();
    let ports = [(); 4].map(|()| shop.ports(3));
    let place = |number: usize| format!("{number}=127.0.0.1:{}", ports[number - 1]);
    let first = shop.home("first");
    let [second, third, fourth] = ["second", "third", "fourth"].map(|name| At(first.0.with_file_name(name)));
    first.ok(format_args!("init --address 127.0.0.1:{}", ports[0])).await;
    let _running = shop.run(&first).await;
    first.ok(format_args!("copies set {} {} {}", place(1), place(2), place(3))).await;
    first.ok("copies prepare 2 second").await;
    first.ok("copies prepare 3 third").await;
    let _running = (shop.start(&second), shop.start(&third));
    first.ok("copies status --wait").await;
    hand_over([&first, &second, &third], 3).await;

    for stays in [&first, &second] {
        let ran = stays.run(format_args!("copies set 1 2 {}", place(4))).await;
        assert!(ran.code == Some(0) && ran.err.contains("Stop copy 3"), "{ran:#?}");
    }
    first.ok("copies prepare 4 fourth").await;
    let _running = shop.start(&fourth);
    first.until("check", "copy 3 is not on this copy's list").await;
    fourth.until("check", "copy 3 is not on this copy's list").await;
    let (replaced, _) = tokio::join!(first.json("copies status --wait"), async {
        tokio::time::sleep(std::time::Duration::from_millis(300)).await;
        third.ok("stop").await
    });
    let numbers: Vec<_> = replaced["copies"].as_array().unwrap().iter().map(|copy| &copy["number"]).collect();
    assert_eq!(numbers, [1, 2, 4]);
}

#[tokio::test]
async fn a_leader_that_may_have_been_replaced_writes_no_backup() {
    let options = Options { copies: 3, ..Options::new(Program::new(VATKEEP, &["run"]), 1) };
    let network = Network::launch(options).await.unwrap();
    let leader = network.ready(0).await.unwrap();
    let at = At(network.dir(leader));
    at.ok("copies status --wait").await;
    network.slots().into_iter().filter(|slot| *slot != leader).for_each(|slot| network.pause(slot));
    assert_eq!(at.run("backup saved").await.code, Some(1));
    assert!(!network.root().join("saved").exists());
}

#[tokio::test]
async fn a_new_incarnation_of_three_copies_says_that_it_must_be_asked_for_at_each() {
    let options = Options { copies: 3, ..Options::new(Program::new(VATKEEP, &["run"]), 1) };
    let network = Network::launch(options).await.unwrap();
    At(network.dir(network.ready(0).await.unwrap())).ok("copies status --wait").await;
    let before = network.status(0).await.unwrap().incarnation;
    network.stop_all().await.unwrap();
    for slot in network.slots() {
        let ran = At(network.dir(slot)).run("incarnation new --yes").await;
        assert!(ran.code == Some(0) && ran.err.contains("at every copy"), "{ran:#?}");
    }
    network.start_all().await.unwrap();
    let after = network.status(0).await.unwrap().incarnation;
    assert!(after > before);

    let leader = network.ready(0).await.unwrap();
    At(network.dir(leader)).ok("copies status --wait").await;
    network.kill(leader);
    assert_eq!(network.status(0).await.unwrap().incarnation, after);
}

#[tokio::test]
async fn with_one_copy_dead_a_restarted_one_waits_for_the_operator() {
    let world = World::on(Network::create(Options { copies: 3, ..World::options() }).unwrap()).await;
    let [dead, restarted, steady] = [0, 1, 2].map(|copy| Slot { kernel: 2, copy });
    world.settle("first", 5).await;
    world.at(steady).until("status", ALL_SOUND).await;
    world.network.kill(dead);
    world.settle("second", 7).await;
    world.network.kill(restarted);
    world.network.start(restarted).unwrap();

    world.at(restarted).until("status", "waiting to hear from [1]").await;
    world.at(restarted).refuses("copies force-join", "can lose work").await;
    world.at(restarted).ok("copies force-join --yes").await;
    world.settle("third", 9).await;
    assert_eq!(world.account(1).await, (21, 0));
    world.at(world.network.ready(2).await.unwrap()).until("action export", "forced a join").await;
}

#[tokio::test]
async fn a_dead_copy_is_voted_out_so_that_the_others_come_back_from_crashes_and_is_then_taken_back() {
    let world = World::on(Network::create(Options { copies: 3, ..World::options() }).unwrap()).await;
    let [dead, first, second] = [0, 1, 2].map(|copy| Slot { kernel: 2, copy });
    world.settle("first", 5).await;
    world.at(first).ok("copies status --wait").await;
    world.network.kill(dead);
    tokio::time::sleep(std::time::Duration::from_secs(60)).await;
    for (slot, command) in [(first, "status"), (second, "check")] {
        world.at(slot).until(command, "Copy 1 is voted out").await;
        world.at(slot).until(command, "cannot stand in for either").await;
    }
    for (id, slot) in [("second", first), ("third", second)] {
        world.network.kill(slot);
        world.network.start(slot).unwrap();
        world.settle(id, 7).await;
    }

    [first, second].into_iter().for_each(|slot| world.network.kill(slot));
    world.network.start(first).unwrap();
    world.at(first).until("check", "needs copy 3").await;
    world.at(first).refuses("copies force-join --yes", "needs both").await;
    world.network.start(second).unwrap();
    world.at(first).until("check", "until copy 1 answers").await;
    world.at(first).ok("copies force-join --yes").await;
    world.settle("fourth", 9).await;

    world.network.start(dead).unwrap();
    for slot in [dead, second] {
        world.at(slot).until("status", ALL_SOUND).await;
    }
    world.network.kill(first);
    world.settle("fifth", 2).await;
    assert_eq!(world.account(1).await, (30, 0));
}

#[tokio::test]
async fn with_one_copy_dead_the_others_are_stopped_and_started_in_turn_with_no_override() {
    let world = World::on(Network::create(Options { copies: 3, ..World::options() }).unwrap()).await;
    let [dead, first, second] = [0, 1, 2].map(|copy| Slot { kernel: 2, copy });
    world.at(first).ok("copies status --wait").await;
    world.network.kill(dead);
    let load = world.load(world.network.client(0));
    for slot in [first, second, first] {
        load.flows().await;
        world.network.stop(slot).await.unwrap();
        world.network.start(slot).unwrap();
        world.at(slot).until("status", "2 of 3 are sound").await;
    }
    load.finish(&world).await;
}

#[tokio::test]
async fn a_flipped_bit_at_the_leader_and_a_replaced_follower_are_both_made_good_unaided() {
    let mut options = Options { copies: 3, ..World::options() };
    options.limits.checkpoint_bytes = 32 << 10;
    let world = World::on(Network::create(options).unwrap()).await;
    let load = world.load(world.network.client(0));
    for _ in 0..5 {
        load.flows().await;
    }
    load.finish(&world).await;
    world.quiet().await;
    let (before, leader) = (world.account(1).await, world.network.ready(2).await.unwrap());
    world.at(leader).ok("copies status --wait").await;

    let rows = std::fs::OpenOptions::new()
        .read(true)
        .write(true)
        .open(world.network.store_dir(leader).join("rows"))
        .unwrap();
    for offset in (8192 + 40..rows.metadata().unwrap().len()).step_by(4096) {
        let mut byte = [0];
        rows.read_exact_at(&mut byte, offset).unwrap();
        rows.write_all_at(&[byte[0] ^ 1], offset).unwrap();
    }
    let replaced = Slot { copy: (leader.copy + 1) % 3, ..leader };
    world.network.wipe(replaced).unwrap();
    world.network.start(replaced).unwrap();
    let log = || std::fs::read_to_string(world.network.log(leader)).unwrap();
    eventually("the damaged store was erased", async || log().contains("erasing the damaged store")).await;
    world.at(leader).ok("copies status --wait").await;
    world.settle("after", 9).await;
    assert_eq!(world.account(1).await, (before.0 + 9, 0));
}

#[tokio::test]
async fn a_kernel_whose_log_is_a_full_pipe_serves_on_and_later_says_what_is_missing() {
    let world = World::new().await;
    world.network.stop(0).await.unwrap();
    let (reader, mut writer) = std::io::pipe().unwrap();
    let mut command = tokio::process::Command::new(VATKEEP);
    command.arg("run").arg(world.network.dir(0)).stderr(writer.try_clone().unwrap()).kill_on_drop(true);
    std::thread::spawn(move || writer.write_all(&b"filler\n".repeat(200_000)));
    let _kernel = command.spawn().unwrap();
    for id in ["first", "second"] {
        world.network.kill(2);
        world.restart(2).await;
        let settled = tokio::time::timeout(PATIENCE, world.settle(id, 5));
        settled.await.expect("the kernel has frozen");
    }
    // Each new member is a line in the log.
    let mut roster = Roster::load(&world.network.root().join("roster.toml")).unwrap();
    let card = |n: u64| Member {
        id: KernelId(n.to_le_bytes()),
        name: format!("m{n}"),
        keys: vec![],
        addresses: vec![],
    };
    roster.members.extend((1..5000).map(card));
    roster.save(&world.network.root().join("roster.toml")).unwrap();
    world.at(0).ok("member reload").await;
    let is_admitted =
        move || BufReader::new(reader).lines().any(|line| line.unwrap().contains("lines are missing"));
    assert!(tokio::time::timeout(PATIENCE, tokio::task::spawn_blocking(is_admitted)).await.unwrap().unwrap());
}

#[tokio::test]
async fn a_kernel_that_lost_all_three_disks_starts_again_from_a_backup() {
    let world = World::on(Network::create(Options { copies: 3, ..World::options() }).unwrap()).await;
    world.settle("kept", 5).await;
    let leader = world.at(world.network.ready(2).await.unwrap());
    leader.ok("copies status --wait").await;
    leader.ok("backup saved").await;
    world.settle("lost", 7).await;

    let slots = [0, 1, 2].map(|copy| Slot { kernel: 2, copy });
    slots.iter().for_each(|&slot| world.network.wipe(slot).unwrap());
    let restored = world.at(slots[1]);
    restored.ok("restore saved").await;
    restored.ok("incarnation new --yes").await;
    world.network.start_all().await.unwrap();
    restored.ok("copies status --wait").await;
    let incarnation = world.network.status(2).await.unwrap().incarnation;

    world.network.kill(world.network.ready(2).await.unwrap());
    world.insist("new", 100).await;
    assert_eq!(world.account(1).await, (112, 0));
    assert_eq!(world.network.status(2).await.unwrap().incarnation, incarnation);
}

#[tokio::test]
async fn the_last_copy_alive_becomes_three_again_and_breaks_nothing() {
    let world = World::on(Network::create(Options { copies: 3, ..World::options() }).unwrap()).await;
    let survivor = world.network.ready(2).await.unwrap();
    world.at(survivor).ok("copies status --wait").await;
    world.settle("first", 5).await;
    world.quiet().await;
    for copy in (0..3).filter(|copy| *copy != survivor.copy) {
        world.network.wipe(Slot { kernel: 2, copy }).unwrap();
    }

    world.at(survivor).ok("stop").await;
    world.at(survivor).refuses("backup saved", "may lack what the other two have confirmed").await;
    for line in ["backup saved --yes", "restore saved --yes"] {
        world.at(survivor).ok(line).await;
    }
    eventually("its process had ended", async || world.network.pid(survivor).is_none()).await;
    world.network.start_all().await.unwrap();
    world.insist("second", 7).await;
    assert_eq!(world.account(1).await, (12, 0));
}

#[tokio::test]
async fn three_copies_rotate_their_key_one_after_another_under_load() {
    let world = World::on(Network::create(Options { copies: 3, ..World::options() }).unwrap()).await;
    let load = world.load(world.network.client(0));
    // They share one roster file, so the others need only read it again.
    let spread_roster = async || {
        for slot in world.network.slots() {
            world.at(slot).ok("member reload").await;
        }
    };
    let old = world.at(2).ok("key show").await;
    for copy in [0, 1, 2].map(|copy| world.at(Slot { kernel: 2, copy })) {
        copy.ok("key prepare").await;
        spread_roster().await;
        copy.ok("key switch --yes").await;
        load.flows().await;
    }
    world.at(2).ok(format_args!("member set k2 --withdraw-key {old}")).await;
    spread_roster().await;
    world.at(2).ok("copies status --wait").await;
    let leader = world.at(world.network.ready(2).await.unwrap());
    eventually("each switch was recorded once", async || {
        leader.run("action export").await.out.matches("switched to key").count() == 3
    })
    .await;
    load.finish(&world).await;
}

#[tokio::test]
async fn a_statement_followed_across_a_failover_has_no_gap_and_adds_up() {
    let world = World::on(Network::create(Options { copies: 3, ..World::options() }).unwrap()).await;
    let (ledger, seen) = (world.example.ledgers[1], std::cell::RefCell::new(Vec::new()));
    let follow = async |from: usize| {
        let page: Value = world.banks[1].call(ledger, "statement", &(from,)).await.unwrap();
        page["rows"].as_array().unwrap().clone()
    };
    let read_on = async || {
        let cursor = seen.borrow().len();
        let rows = follow(cursor).await;
        seen.borrow_mut().extend_from_slice(&rows);
        rows.is_empty()
    };
    let load = world.load(world.network.client(0));
    let failover = async {
        load.flows().await;
        let leader = world.network.ready(2).await.unwrap();
        world.at(leader).until("status", ALL_SOUND).await;
        world.network.wipe(leader).unwrap();
        load.finish(&world).await;
    };
    tokio::select! {
        () = failover => {}
        _ = async { loop { read_on().await; } } => {}
    }
    eventually("the statement was read to its end", read_on).await;

    // What the lost leader showed is what its successor has.
    let (seen, mut again) = (seen.take(), Vec::new());
    while again.len() < seen.len() {
        again.extend(follow(again.len()).await);
    }
    assert_eq!(seen, again);
    assert!(seen.iter().zip(1..).all(|(entry, number)| entry["number"] == number));
    let total: i64 = seen.iter().map(|entry| entry["amount"].as_i64().unwrap()).sum();
    assert_eq!(total, 10 * OPENING_BALANCE + world.account(1).await.0);
}

#[tokio::test]
async fn a_newcomers_address_is_corrected_at_the_second_copy_that_is_told_of_it() {
    let mut shop = Workshop::new();
    let [one, two, three, wrong, right] = [(); 5].map(|()| format!("127.0.0.1:{}", shop.ports(3)));
    let first = shop.home("first");
    first.ok(format_args!("init --address {one}")).await;
    let _running = shop.run(&first).await;
    first.ok(format_args!("copies set 1={one} 2={two} 3={three}")).await;
    first.ok("copies prepare 2 second").await;
    first.ok("copies prepare 3 third").await;
    let [second, third] = ["second", "third"].map(|name| At(first.0.with_file_name(name)));
    let _running = (shop.start(&second), shop.start(&third));
    first.ok("copies status --wait").await;

    second.ok(format_args!("copies set 2 3 4={wrong}")).await;
    third.until("member card", &wrong).await;
    third.ok(format_args!("copies set 2 3 4={right}")).await;
    assert_eq!(third.json("member card").await["addresses"], serde_json::json!([two, three, right]));
}

#[tokio::test]
async fn a_hand_over_that_is_asked_of_a_follower_is_not_reported_as_interrupted() {
    let network = Network::create(Options { kernels: 1, copies: 3, ..World::options() }).unwrap();
    network.start_all().await.unwrap();
    for copy in (0..3).cycle().take(20) {
        let at = At(network.dir(Slot { kernel: 0, copy }));
        at.ok("copies status --wait").await;
        let ran = at.run(format_args!("copies hand-over {}", copy + 1)).await;
        assert!(!ran.err.contains("Interrupted"), "{ran:#?}");
    }
}

#[tokio::test]
async fn a_rotation_ends_no_link_between_copies_and_a_backup_opens_with_the_key_of_one_that_is_away() {
    let network = Network::create(Options { kernels: 1, copies: 3, ..World::options() }).unwrap();
    network.start_all().await.unwrap();
    let copies = [0, 1, 2].map(|copy| At(network.dir(Slot { kernel: 0, copy })));
    copies[0].ok("copies status --wait").await;
    // The ports that the copies' open connections to each other come from.
    let links = || {
        let listeners =
            network.slots().into_iter().map(|slot| format!(":{:04X}", network.addresses(slot).copies.port()));
        let (listeners, table) =
            (Vec::from_iter(listeners), std::fs::read_to_string("/proc/net/tcp").unwrap());
        let rows = table.lines().map(|line| Vec::from_iter(line.split_whitespace()));
        let open = rows.filter(|row| row[3] == "01" && listeners.iter().any(|port| row[2].ends_with(port)));
        std::collections::BTreeSet::from_iter(open.map(|row| row[1..3].concat()))
    };
    let (old, before) = (copies[0].ok("key show").await, links());
    assert!(!before.is_empty());
    let stolen = tempfile::tempdir().unwrap();
    std::fs::copy(copies[0].0.join("key.pem"), stolen.path().join("key.pem")).unwrap();
    let thiefs = vatkeep_node::Dir::new(stolen.path());
    for copy in &copies {
        copy.ok("key prepare").await;
        eventually("it switched", async || copy.run("key switch --yes").await.code == Some(0)).await;
    }
    eventually("no link had the old key", async || links().is_disjoint(&before)).await;
    for copy in &copies {
        copy.ok(format_args!("key saved {}", copy.ok("key show").await)).await;
    }
    copies[0].ok("copies hand-over").await;
    let early = network.root().join("early");
    copies[0].ok(format_args!("backup {early:?}")).await;
    let early = std::io::BufReader::new(std::fs::File::open(early).unwrap());
    assert!(thiefs.open_backup(early, None).is_err(), "the old key opens it");
    copies[0].ok(format_args!("member set k0 --withdraw-key {old}")).await;
    std::fs::copy(copies[2].0.join("key.pem"), stolen.path().join("key.pem")).unwrap();
    let (third, known) = (copies[2].ok("key prepare").await, copies[0].0.join("backup.recipients"));
    eventually("it switched again", async || copies[2].run("key switch --yes").await.code == Some(0)).await;
    eventually("it was saved", async || std::fs::read_to_string(&known).is_ok_and(|it| it.contains(&third)))
        .await;
    network.slots().into_iter().for_each(|slot| network.kill(slot));
    copies.iter().for_each(|copy| std::fs::remove_file(copy.0.join("backup.keys")).unwrap());
    let file = network.root().join("saved");
    copies[0].ok(format_args!("backup {file:?} --yes")).await;
    copies[2].ok(format_args!("restore {file:?} --yes")).await;
    let file = std::io::BufReader::new(std::fs::File::open(file).unwrap());
    assert!(thiefs.open_backup(file, None).is_err(), "another copy's replaced key opens it");
}

#[tokio::test]
async fn a_pinned_url_stays_revoked_when_an_earlier_backup_is_restored_at_any_copy() {
    for (copies, flag) in [(1, ""), (3, "--new-incarnation")] {
        let network = Network::create(Options { kernels: 1, copies, ..World::options() }).unwrap();
        network.start_all().await.unwrap();
        let leader = network.ready(0).await.unwrap();
        let other = Slot { kernel: 0, copy: (leader.copy + 1) % copies };
        let (at, file) = (At(network.dir(other)), network.root().join("saved"));
        let url = at.ok("vat deploy ledger example:ledger").await;
        at.ok(format_args!("backup {file:?}")).await;
        at.ok(format_args!("url revoke {url} --yes")).await;
        let is_saved = async || lists_a_revocation(&at);
        crate::harness::eventually("the revocation was listed", is_saved).await;
        network.slots().into_iter().for_each(|slot| network.wipe(slot).unwrap());
        at.ok(format_args!("restore {file:?} --yes {flag}")).await;
        network.start_all().await.unwrap();
        at.refuses(format_args!("call {url} summary"), "UrlRevoked").await;
    }
}

fn lists_a_revocation(at: &At) -> bool {
    std::fs::read_to_string(at.0.join("urls.revoked"))
        .is_ok_and(|text| text.contains("revoked") || text.contains("live"))
}

#[tokio::test]
async fn a_revocation_is_listed_at_a_copy_that_was_away() {
    let network = Network::create(Options { kernels: 1, copies: 3, ..World::options() }).unwrap();
    network.start_all().await.unwrap();
    let leader = network.ready(0).await.unwrap();
    let (at, away) = (At(network.dir(leader)), Slot { kernel: 0, copy: (leader.copy + 1) % 3 });
    at.ok("copies status --wait").await;
    network.kill(away);
    at.ok(format_args!("url revoke {} --yes", at.ok("vat deploy ledger example:ledger").await)).await;
    network.start(away).unwrap();
    let all_list_it =
        async || network.slots().into_iter().all(|slot| lists_a_revocation(&At(network.dir(slot))));
    crate::harness::eventually("the copy that was away listed it", all_list_it).await;
}

#[tokio::test]
async fn a_url_stays_revoked_after_a_restore_though_it_had_a_lease_or_its_revocation_was_not_listed() {
    for is_listed in [false, true] {
        let network = Network::create(Options { kernels: 1, copies: 1, ..World::options() }).unwrap();
        network.start_all().await.unwrap();
        let slot = network.ready(0).await.unwrap();
        let (at, file) = (At(network.dir(slot)), |name| network.root().join(name));
        let list = at.0.join("urls.revoked");
        at.ok("vat deploy ledger example:ledger").await;
        let reader = async || at.call("ledger reader").await["$ref"].take();
        let (kept, revoked) = (reader().await, reader().await);
        at.ok(format_args!("backup {:?}", file("older"))).await;
        at.ok(format_args!("url revoke {revoked} --yes")).await;
        if !is_listed {
            // As 0.6 leaves it.
            network.kill(slot);
            std::fs::write(&list, "").unwrap();
            network.start_all().await.unwrap();
        }
        let is_saved = async || lists_a_revocation(&at);
        crate::harness::eventually("the revocation was listed", is_saved).await;
        let later = reader().await;
        at.ok(format_args!("backup {:?}", file("newer"))).await;
        for (backup, live) in [("newer", &later), ("older", &kept)] {
            network.wipe(slot).unwrap();
            at.ok(format_args!("restore {:?} --yes", file(backup))).await;
            network.start_all().await.unwrap();
            let is_whole = at.ok("url keep --yes").await == "No URL is suspended.";
            assert_eq!(is_whole, is_listed || backup == "newer");
            at.refuses(format_args!("url pin {revoked}"), "UrlRevoked").await;
            at.ok(format_args!("url pin {live}")).await;
        }
    }
}
