use std::{fs, os::unix::fs::FileExt, process::Command};

use serde_json::json;
use vatkeep_client::node::NodeCommand;
use vatkeep_kernel::admin::Mode;
use vatkeep_local::Group;
use vatkeep_node::Dir;

use crate::support::{Bank, options, refusal, until};

async fn mode(bank: &Bank, kernel: usize) -> Mode {
    bank.network.status(kernel).await.unwrap().mode
}

#[tokio::test]
async fn a_store_that_is_already_open_is_refused() {
    let bank = Bank::open().await;
    assert!(refusal(&bank.dir(0)).await.contains("already open"));
    assert!(bank.dir(0).new_incarnation().is_err());
    bank.pay().await;
}

#[tokio::test]
async fn stops_and_kills_under_load_lose_no_payment() {
    let bank = Bank::open().await;
    bank.under_load(async {
        for kernel in [0, 1] {
            assert!(bank.network.stop(kernel).await.unwrap().success());
            bank.network.start_all().await.unwrap();
            bank.some_payments().await;
            bank.network.kill(kernel);
            bank.network.start_all().await.unwrap();
            bank.some_payments().await;
        }
    })
    .await;
}

#[tokio::test]
async fn an_empty_store_runs_only_as_a_new_incarnation_and_only_once() {
    let bank = Bank::open().await;
    let incarnation = async || bank.network.status(1).await.unwrap().incarnation;
    let first = incarnation().await;
    bank.network.wipe(1).unwrap();
    assert!(refusal(&bank.dir(1)).await.contains("is empty, but this kernel has run before"));

    bank.network.new_incarnation(1).unwrap();
    bank.network.start_all().await.unwrap();
    let second = incarnation().await;
    bank.network.kill(1);
    bank.network.start_all().await.unwrap();
    assert!(second > first && incarnation().await == second);
}

#[tokio::test]
async fn the_store_of_an_incarnation_that_has_ended_is_refused() {
    let bank = Bank::open().await;
    let to = bank.network.root().join("backup");
    bank.network.admin(1).node(NodeCommand::Backup { to: to.clone() }).await.unwrap();
    bank.network.wipe(1).unwrap();
    bank.network.new_incarnation(1).unwrap();
    bank.network.start_all().await.unwrap();
    bank.network.wipe(1).unwrap();
    vatkeep_node::restore(&bank.dir(1), &to).unwrap();
    assert!(refusal(&bank.dir(1)).await.contains("which ended when"));
}

#[tokio::test]
async fn a_backup_taken_under_load_is_fenced_because_its_peer_has_seen_more() {
    let bank = Bank::open().await;
    let to = bank.network.root().join("backup");
    bank.under_load(bank.network.admin(1).node(NodeCommand::Backup { to: to.clone() })).await.unwrap();
    bank.network.wipe(1).unwrap();
    vatkeep_node::restore(&bank.dir(1), &to).unwrap();
    bank.network.start_all().await.unwrap();
    until(async || mode(&bank, 1).await, |mode| matches!(mode, Mode::Fenced { .. })).await;
}

#[tokio::test]
async fn a_store_that_was_moved_by_copying_carries_on_once_its_peer_confirms_it() {
    let bank = Bank::open().await;
    bank.pay().await;
    bank.network.stop_all().await.unwrap();
    let (store, old) = (bank.dir(1).store_path(), bank.network.root().join("old"));
    fs::rename(&store, &old).unwrap();
    assert!(Command::new("cp").arg("-Rp").args([&old, &store]).status().unwrap().success());

    bank.network.start(1).unwrap();
    bank.network.ready(1).await.unwrap();
    assert!(matches!(mode(&bank, 1).await, Mode::Unconfirmed { .. }));
    bank.network.start_all().await.unwrap();
    let (client, ledger) = (bank.network.client(1), bank.ledgers[1]);
    client.call::<serde_json::Value>(ledger, "open_without", &("directory",)).await.unwrap();
    let recovery = async || client.read::<serde_json::Value>(ledger, "recovery", &()).await.unwrap();
    until(recovery, |recovery| recovery["open"] == true).await;
    bank.pay().await;
    bank.check_balances().await;
}

#[tokio::test]
async fn a_second_process_with_the_same_key_is_fenced_and_the_first_carries_on() {
    let bank = Bank::open().await;
    bank.pay().await;
    bank.network.pause(1);
    let twin = Dir::new(bank.network.root().join("twin"));
    let mut config = bank.dir(1).config().unwrap();
    config.peer_listen = bank.network.spare_address().unwrap();
    config.client_listen = bank.network.spare_address().unwrap();
    Dir::init(twin.path(), &config, &bank.dir(1).key().unwrap()).unwrap().cancel_new_incarnation().unwrap();
    let copy = Command::new("cp").arg("-Rp").arg(bank.dir(1).store_path()).arg(twin.path()).status();
    assert!(copy.unwrap().success());
    bank.network.resume(1);

    let group = Group::new().unwrap();
    bank.under_load(async {
        let mut run = Command::new(options(1).program.path);
        let _twin = group.spawn(run.arg("run").arg(twin.path()), &twin.path().join("log")).unwrap();
        let admin = vatkeep_client::Admin::new(twin.admin_socket());
        let mode = async || admin.status().await.map(|status| status.mode);
        until(mode, |mode| matches!(mode, Ok(Mode::Fenced { .. }))).await.unwrap();
    })
    .await;
    assert_eq!(mode(&bank, 1).await, Mode::Running);
}

#[tokio::test]
async fn damage_stops_the_kernel_with_a_message_that_says_what_to_do() {
    let bank = Bank::open().await;
    bank.under_load(async {}).await;
    bank.network.stop(1).await.unwrap();
    for file in fs::read_dir(bank.dir(1).store_path()).unwrap().map(|entry| entry.unwrap().path()) {
        if file.file_name().unwrap() != "lock" && file.file_name().unwrap() != "state" {
            let file = fs::File::options().write(true).open(file).unwrap();
            // In all but the smallest segments, the log begins after the slots for its echoes.
            for start in [0, 132 << 10].into_iter().filter(|start| *start <= file.metadata().unwrap().len()) {
                file.write_all_at(&[0x55; 20_000], start + 1000).unwrap();
            }
        }
    }
    let message = refusal(&bank.dir(1)).await;
    assert!(message.contains("the store is damaged") && message.contains("restore a backup"), "{message}");
}

#[tokio::test]
async fn a_mistake_in_the_config_names_its_line_and_key() {
    let bank = Bank::open().await;
    bank.network.stop(0).await.unwrap();
    let dir = bank.dir(0);
    let good = fs::read_to_string(dir.config_path()).unwrap();
    let line = good.lines().count() + 2;
    for (table, setting, expected) in [
        ("limits", "crank_fuel = \"lots\"", "key `limits.crank_fuel`"),
        ("limits", "crank_fule = 5", "key `limits.crank_fule`"),
        ("limits", "slice_rows = 9000000000000000000", "key `limits.slice_rows`"),
        ("limits", "checkpoint_bytes = 9000000000000000000", "key `limits.checkpoint_bytes`"),
        ("links", "silence_ms = 1", "key `links.silence_ms`"),
    ] {
        fs::write(dir.config_path(), format!("{good}[{table}]\n{setting}\n")).unwrap();
        let message = refusal(&dir).await;
        assert!(message.contains(&format!("line {line}, {expected}")), "{message}");
    }
}

#[tokio::test]
async fn every_limit_at_its_largest_is_refused_with_its_range_or_works_at_the_top_of_it() {
    let bank = Bank::open().await;
    bank.network.stop(0).await.unwrap();
    let dir = bank.dir(0);
    let good = fs::read_to_string(dir.config_path()).unwrap();
    let keys = toml::Table::try_from(vatkeep_kernel::Limits::default()).unwrap();
    let mut largest = format!("{good}[limits]\n");
    for key in keys.keys() {
        let mut most = if key == "promise_queue_entries" { u32::MAX.into() } else { i64::MAX };
        fs::write(dir.config_path(), format!("{good}[limits]\n{key} = {most}\n")).unwrap();
        if let Err(error) = vatkeep_node::Config::load(&dir.config_path()) {
            let message = format!("{error:#}");
            assert!(message.contains(key), "{message}");
            most = message.rsplit_once(" to ").and_then(|(_, most)| most.parse().ok()).expect(&message);
        }
        largest += &format!("{key} = {most}\n");
    }
    fs::write(dir.config_path(), largest).unwrap();
    bank.network.start(0).unwrap();
    bank.network.ready(0).await.unwrap();
    bank.under_load(async {}).await;
    let report = bank.network.operator(0).await.unwrap().audit(None, true).await.unwrap();
    assert_eq!(report.difference_count, 0);
}

#[tokio::test]
async fn a_wrong_module_is_refused_and_leaves_no_vat() {
    let bank = Bank::open().await;
    assert!(bank.network.deploy(0, "wrong", b"not WebAssembly", json!([])).await.is_err());
    assert_eq!(bank.network.admin(0).vats().await.unwrap().len(), 2);
}

#[tokio::test]
async fn a_store_whose_modes_or_links_were_changed_serves_while_its_peer_is_away() {
    let bank = Bank::open().await;
    bank.pay().await;
    bank.network.stop_all().await.unwrap();
    let change = "chmod -R g+r store && chown -R $(id -u) store && cp -al store links";
    assert!(
        Command::new("sh").args(["-c", change]).current_dir(bank.network.dir(0)).status().unwrap().success()
    );
    bank.network.start(0).unwrap();
    bank.network.ready(0).await.unwrap();
    assert_eq!(mode(&bank, 0).await, Mode::Running);
}

#[tokio::test]
async fn a_sighup_while_it_reads_its_files_does_not_end_it() {
    use rustix::process::{Pid, Signal, kill_process};
    let network = vatkeep_local::Network::create(options(1)).unwrap();
    let (roster, kept) = (network.root().join("roster.toml"), network.root().join("kept.toml"));
    fs::rename(&roster, &kept).unwrap();
    assert!(Command::new("mkfifo").arg(&roster).status().unwrap().success());
    network.start(0).unwrap();

    // Opening it waits until the kernel is reading it.
    let mut pipe = fs::File::options().write(true).open(&roster).unwrap();
    kill_process(Pid::from_raw(network.pid(0).unwrap() as i32).unwrap(), Signal::HUP).unwrap();
    fs::rename(&kept, &roster).unwrap();
    std::io::Write::write_all(&mut pipe, &fs::read(&roster).unwrap()).unwrap();
    drop(pipe);
    network.ready(0).await.unwrap();
}
