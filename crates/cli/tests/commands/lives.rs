//! What begins a kernel or an incarnation, and what must not.

use std::fs;

use vatkeep_local::{Network, Options, Program};

use crate::harness::{At, VATKEEP, Workshop, eventually};

#[tokio::test]
async fn init_refuses_a_directory_that_has_any_part_of_a_kernel() {
    let shop = Workshop::new();
    let at = shop.home("kernel");
    at.ok("init").await;
    let key = fs::read(at.0.join("key.pem")).unwrap();
    fs::remove_file(at.0.join("kernel.toml")).unwrap();
    at.refuses("run", "but not its kernel.toml").await;
    at.refuses("init", "already holds a kernel's key.pem").await;
    assert_eq!(fs::read(at.0.join("key.pem")).unwrap(), key);
    fs::remove_file(at.0.join("key.pem")).unwrap();
    at.refuses("init", "already holds a kernel's roster.toml").await;
}

#[tokio::test]
async fn a_file_that_cannot_be_looked_at_is_not_taken_for_absent() {
    let mut shop = Workshop::new();
    let at = shop.init("kernel").await;
    // A link to itself makes every look fail, though not with `NotFound`.
    std::os::unix::fs::symlink("new-incarnation", at.0.join("new-incarnation")).unwrap();
    at.refuses("incarnation cancel", "cannot look for").await;
    at.refuses("run", "cannot look for").await;
}

#[tokio::test]
async fn every_copy_notes_a_new_incarnation_and_a_request_that_outlives_it_ends_no_other() {
    let options = Options { copies: 3, ..Options::new(Program::new(VATKEEP, &["run"]), 1) };
    let network = Network::launch(options).await.unwrap();
    At(network.dir(network.ready(0).await.unwrap())).ok("copies status --wait").await;
    network.stop_all().await.unwrap();
    network.slots().into_iter().for_each(|slot| network.new_incarnation(slot).unwrap());
    let files =
        |name| network.slots().into_iter().map(|slot| network.dir(slot).join(name)).collect::<Vec<_>>();
    let request = fs::read(&files("new-incarnation")[0]).unwrap();
    network.start_all().await.unwrap();
    let begun = network.status(0).await.unwrap().incarnation;
    eventually("every copy noted it", async || {
        files("incarnation")
            .iter()
            .all(|file| fs::read_to_string(file).is_ok_and(|it| it == format!("{begun}\n")))
            && files("new-incarnation").iter().all(|file| !file.exists())
    })
    .await;

    // As if the leader had died before it told anyone.
    network.stop_all().await.unwrap();
    files("new-incarnation").iter().for_each(|file| fs::write(file, &request).unwrap());
    network.start_all().await.unwrap();
    assert_eq!(network.status(0).await.unwrap().incarnation, begun);
}

#[tokio::test]
async fn a_request_for_a_new_incarnation_is_carried_out_by_a_copy_that_had_none() {
    let options = Options { copies: 3, ..Options::new(Program::new(VATKEEP, &["run"]), 1) };
    let network = Network::launch(options).await.unwrap();
    let leader = network.ready(0).await.unwrap();
    At(network.dir(leader)).ok("copies status --wait").await;
    let ended = network.status(0).await.unwrap().incarnation;
    // It misses a record, and so cannot be elected.
    let asked = network.slots().into_iter().find(|&slot| slot != leader).unwrap();
    network.stop(asked).await.unwrap();
    network.deploy(0, "ledger", vatkeep_vats::LEDGER, serde_json::json!([])).await.unwrap();
    network.stop_all().await.unwrap();
    network.new_incarnation(asked).unwrap();
    network.start_all().await.unwrap();
    assert!(network.status(0).await.unwrap().incarnation > ended);
}

#[tokio::test]
async fn check_is_critical_while_only_one_copy_votes() {
    let mut shop = Workshop::new();
    let [first, second, third] = [(); 3].map(|()| shop.ports(3));
    let at = shop.home("first");
    at.ok(format_args!("init --address 127.0.0.1:{first}")).await;
    let _running = shop.run(&at).await;
    at.ok(format_args!("copies set 1=127.0.0.1:{first} 2=127.0.0.1:{second} 3=127.0.0.1:{third}")).await;
    assert_eq!(at.until("check", "confirmed on one disk").await.code, Some(2));
}

#[tokio::test]
async fn a_change_of_copies_that_is_refused_changes_nothing() {
    let mut shop = Workshop::new();
    let [first, second, third] = [(); 3].map(|()| shop.ports(3));
    let at = shop.home("first");
    at.ok(format_args!("init --address 127.0.0.1:{first}")).await;
    let _running = shop.run(&at).await;
    let before = (fs::read(at.0.join("kernel.toml")).unwrap(), at.ok("member card").await);
    let taken = std::net::TcpListener::bind(("127.0.0.1", first + 2)).unwrap();
    let set = format!("copies set 1=127.0.0.1:{first} 2=127.0.0.1:{second} 3=127.0.0.1:{third}");
    at.refuses(&set, "cannot listen").await;
    assert_eq!((fs::read(at.0.join("kernel.toml")).unwrap(), at.ok("member card").await), before);
    at.ok("check").await;

    drop(taken);
    // A process that another test is starting has the socket until it runs its program.
    eventually("the port is free", async || std::net::TcpStream::connect(("127.0.0.1", first + 2)).is_err())
        .await;
    at.ok(&set).await;
    let text = fs::read_to_string(at.0.join("kernel.toml")).unwrap();
    fs::write(
        at.0.join("kernel.toml"),
        text.replace("number = 2", "number = 4").replace("number = 3", "number = 5"),
    )
    .unwrap();
    at.refuses("member reload", "replace one copy at a time").await;
}

#[tokio::test]
async fn with_every_store_lost_a_request_at_any_copy_begins_an_incarnation() {
    let options = Options { copies: 3, ..Options::new(Program::new(VATKEEP, &["run"]), 1) };
    let network = Network::launch(options).await.unwrap();
    At(network.dir(network.ready(0).await.unwrap())).ok("copies status --wait").await;
    let before = network.status(0).await.unwrap().incarnation;
    network.slots().into_iter().for_each(|slot| network.wipe(slot).unwrap());
    let at = At(network.dir(network.slots()[1]));
    at.ok("incarnation new --yes").await;
    assert!(at.ok("incarnation cancel").await.contains("at every copy"));
    at.ok("incarnation new --yes").await;
    network.start_all().await.unwrap();
    assert!(network.status(0).await.unwrap().incarnation > before);
}

#[tokio::test]
async fn a_key_is_not_switched_while_a_copy_is_away() {
    let options = Options { copies: 3, ..Options::new(Program::new(VATKEEP, &["run"]), 1) };
    let network = Network::launch(options).await.unwrap();
    let leader = network.ready(0).await.unwrap();
    let (at, away) =
        (At(network.dir(leader)), network.slots().into_iter().find(|slot| *slot != leader).unwrap());
    at.ok("copies status --wait").await;
    network.kill(away);
    at.until("copies status", "out of reach").await;
    at.ok("key prepare").await;
    at.refuses("key switch --yes", "is away").await;
    network.start(away).unwrap();
    at.ok("copies status --wait").await;
    // A busy machine may leave a copy silent for a moment, which is waited out.
    network.pause(away);
    at.until("copies status", "out of reach").await;
    tokio::join!(at.ok("key switch --yes"), async {
        tokio::time::sleep(std::time::Duration::from_millis(300)).await;
        network.resume(away);
    });
}

#[tokio::test]
async fn a_command_at_a_follower_waits_for_the_next_leader() {
    let options = Options { copies: 3, ..Options::new(Program::new(VATKEEP, &["run"]), 1) };
    let network = Network::create(options).unwrap();
    crate::harness::share_code(&network.dir(0));
    network.start_all().await.unwrap();
    network.deploy(0, "probe", vatkeep_vats::PROBE, serde_json::json!([])).await.unwrap();
    At(network.dir(0)).ok("copies status --wait").await;
    let leader = network.ready(0).await.unwrap();
    let others = Vec::from_iter(network.slots().into_iter().filter(|slot| *slot != leader));
    network.pause(others[1]);
    network.kill(leader);
    let at = At(network.dir(others[0]));
    tokio::join!(at.ok("call probe caller"), async {
        tokio::time::sleep(std::time::Duration::from_millis(300)).await;
        network.resume(others[1]);
    });
}
