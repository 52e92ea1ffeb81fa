//! Kernels whose wall clocks jump, whose disks fill, hang or fail, and whose name server is slow, by way of `odd_machine.c`.

use std::{
    fs,
    os::unix::fs::symlink,
    process::Command,
    sync::LazyLock,
    time::{Duration, Instant},
};

use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use vatkeep_client::Ref;
use vatkeep_kernel::admin::Mode;
use vatkeep_local::{Network, Options, Program, Slot};
use vatkeep_vats::{BENCH, PROBE, QUESTIONS};

use crate::{
    copies::whole,
    support::{Bank, options, until},
};

const HOUR_S: i64 = 3600;
const TIMEOUT: Duration = Duration::from_secs(3);

static LIBRARY: LazyLock<String> = LazyLock::new(|| {
    let library = format!("{}/odd_machine.so", env!("CARGO_TARGET_TMPDIR"));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/node/odd_machine.c");
    assert!(
        Command::new("cc")
            .args(["-shared", "-fPIC", "-o", &library, source, "-ldl"])
            .status()
            .unwrap()
            .success()
    );
    library
});

fn odd_network(copies: usize) -> Network {
    let script = r#"LD_PRELOAD="$0" CLOCK_SKEW="$2/skew" DISK_FULL="$2/full" NO_THREADS="$2/no-threads" \
        DISK_HUNG="$2/hung" DISK_DEAD="$2/dead" DISK_SANDBOXED="$2/sandboxed" exec "$1" run "$2""#;
    let program = Program::new("/bin/sh", &["-c", script, &LIBRARY, env!("CARGO_BIN_EXE_vatkeep")]);
    Network::create(Options { program, copies, ..options(2) }).unwrap()
}

async fn bank_on(network: Network) -> Bank {
    network.start_all().await.unwrap();
    Bank::on(network).await
}

fn skew_clock(network: &Network, slot: impl Into<Slot>, seconds: i64) {
    let dir = network.dir(slot);
    symlink(seconds.to_string(), dir.join("next-skew")).unwrap();
    fs::rename(dir.join("next-skew"), dir.join("skew")).unwrap();
}

/// With the remote ledger down, has `fault` strike while the other leg is held, and waits for the refund.
async fn is_refunded_on_time(bank: &Bank, id: &str, fault: impl AsyncFnOnce()) {
    let client = bank.network.client(0);
    let leg = |ledger: Ref, amount: i64| json!({ "ledger": ledger, "account": 1, "amount": amount });
    let legs = [leg(bank.remote_ledger, 1), leg(bank.ledgers[0], -1)];
    let settlement = (json!({ "id": id, "legs": legs, "timeout_ms": TIMEOUT.as_millis() as u64 }),);
    let holds = async || {
        let page: Value = client.call(bank.ledgers[0], "holds", &json!([])).await.unwrap();
        page["rows"].as_array().unwrap().len()
    };
    let began = Instant::now();
    let refunded = async {
        until(holds, |&holds| holds == 1).await;
        fault().await;
        until(holds, |&holds| holds == 0).await;
    };
    tokio::select! {
        status = client.call::<Value>(bank.escrow, "settle", &settlement) => panic!("{status:?}"),
        () = refunded => assert!(began.elapsed() >= TIMEOUT, "refunded after {:?}", began.elapsed()),
    }
}

#[tokio::test]
async fn a_settlement_times_out_after_its_span_whichever_way_the_clock_jumps() {
    let strike = async |skew_s, restarts| {
        let bank = bank_on(odd_network(1)).await;
        bank.pay().await;
        bank.network.kill(1);
        is_refunded_on_time(&bank, "stuck", async || {
            skew_clock(&bank.network, 0, skew_s);
            if restarts {
                bank.network.kill(0);
                bank.network.start(0).unwrap();
            }
        })
        .await;
    };
    tokio::join!(strike(HOUR_S, false), strike(-HOUR_S, false), strike(-HOUR_S, true));
}

#[tokio::test]
async fn a_settlement_times_out_after_its_span_at_a_new_leader_with_another_clock() {
    for skew_s in [HOUR_S, -HOUR_S] {
        let bank = bank_on(odd_network(3)).await;
        bank.pay().await;
        let leader = whole(&bank, 0).await;
        for slot in bank.network.slots().into_iter().filter(|&slot| slot != leader) {
            if slot.kernel == 0 { skew_clock(&bank.network, slot, skew_s) } else { bank.network.kill(slot) }
        }
        is_refunded_on_time(&bank, "stuck", async || bank.network.kill(leader)).await;
    }
}

#[tokio::test]
async fn an_incarnation_begun_on_a_new_machine_with_a_slow_clock_is_fenced_and_the_next_is_accepted() {
    let bank = bank_on(odd_network(1)).await;
    bank.pay().await;
    let (network, earlier) = (&bank.network, bank.network.status(1).await.unwrap().incarnation);
    network.wipe(1).unwrap();
    fs::remove_file(network.dir(1).join("incarnation")).unwrap();
    skew_clock(network, 1, -HOUR_S);
    network.new_incarnation(1).unwrap();
    network.start_all().await.unwrap();

    let status = async || network.status(1).await.unwrap();
    until(status, |it| matches!(it.mode, Mode::Fenced { .. }) && it.incarnation < earlier).await;
    network.kill(1);
    network.new_incarnation(1).unwrap();
    network.start_all().await.unwrap();

    until(async || bank.link(1).await, |link| link.connected).await;
    assert!(status().await.incarnation > earlier);
    let ledger = network.deploy(1, "ledger", vatkeep_vats::LEDGER, json!([])).await.unwrap();
    let imported = Ref(network.introduce(1, ledger, 0).await.unwrap());
    network.client(0).call::<Value>(imported, "open_accounts", &(1, 1, 5)).await.unwrap();
}

/// The exit code and output of `vatkeep check`.
async fn check(network: &Network, slot: Slot) -> (Option<i32>, String) {
    let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_vatkeep"));
    let output = command.arg("check").env("VATKEEP_DIR", network.dir(slot)).output().await.unwrap();
    (output.status.code(), String::from_utf8(output.stdout).unwrap())
}

#[tokio::test]
async fn check_is_critical_at_a_follower_whose_disk_is_full_until_it_has_space() {
    let bank = bank_on(odd_network(3)).await;
    let follower = Slot { kernel: 0, copy: (whole(&bank, 0).await.copy + 1) % 3 };
    let flag = bank.network.dir(follower).join("full");
    let pay_and_check = async || {
        bank.pay().await;
        check(&bank.network, follower).await
    };
    until(&pay_and_check, |(code, _)| *code == Some(0)).await;

    fs::write(&flag, "").unwrap();
    let is_told = |text: &str| text.contains("CRITICAL: this copy is not sound: its disk is full");
    assert_eq!(until(&pay_and_check, |(_, text)| is_told(text)).await.0, Some(2));

    fs::remove_file(flag).unwrap();
    until(&pay_and_check, |(code, _)| *code == Some(0)).await;
    bank.check_balances().await;
}

/// One of a kernel's metrics, which must be answered whatever its disk does.
async fn metric(network: &Network, name: &str) -> f64 {
    let (mut port, mut text) =
        (TcpStream::connect(network.addresses(0).client).await.unwrap(), String::new());
    port.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.unwrap();
    let read = tokio::time::timeout(Duration::from_secs(60), port.read_to_string(&mut text));
    read.await.expect("the metrics were not answered").unwrap();
    text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap()
}

#[tokio::test]
async fn the_metrics_of_a_single_copy_say_so_for_as_long_as_its_disk_hangs_or_fails() {
    let bank = bank_on(odd_network(1)).await;
    fs::write(bank.network.dir(0).join("sandboxed"), "").unwrap();
    let read = async |name| metric(&bank.network, name).await;
    for fault in ["hung", "dead"] {
        for _ in 0..30 {
            bank.pay().await;
        }
        until(async || read("vatkeep_disk_failing").await, |&failing| failing == 0.0).await;
        let (flag, errors) = (bank.network.dir(0).join(fault), read("vatkeep_disk_errors_total").await);
        fs::write(&flag, "").unwrap();
        tokio::join!(bank.pay(), async {
            until(async || read("vatkeep_disk_failing").await, |&failing| failing == 1.0).await;
            fs::remove_file(flag).unwrap();
        });
        assert!(read("vatkeep_disk_errors_total").await > errors, "{fault}");
    }
    bank.check_balances().await;
}

#[tokio::test]
async fn status_and_check_at_a_leader_name_the_followers_disks_that_keep_its_kernel_from_answering() {
    let bank = bank_on(odd_network(3)).await;
    let leader = whole(&bank, 0).await;
    let flags =
        [1, 2].map(|nth| bank.network.dir(Slot { copy: (leader.copy + nth) % 3, ..leader }).join("hung"));
    let ask = async |command| {
        let mut program = tokio::process::Command::new(env!("CARGO_BIN_EXE_vatkeep"));
        let output = program.arg("-d").arg(bank.network.dir(leader)).arg(command).kill_on_drop(true).output();
        String::from_utf8(output.await.unwrap().stdout).unwrap()
    };
    flags.iter().for_each(|flag| fs::write(flag, "").unwrap());
    tokio::join!(bank.pay(), async {
        for command in ["check", "status"] {
            until(
                async || ask(command).await,
                |out| out.contains("does not answer") && out.contains("has hung"),
            )
            .await;
        }
        flags.iter().for_each(|flag| fs::remove_file(flag).unwrap());
    });
}

#[tokio::test]
async fn a_disk_that_cannot_pace_its_writes_has_not_failed() {
    let bank = bank_on(odd_network(1)).await;
    fs::write(bank.network.dir(0).join("sandboxed"), "").unwrap();
    let written = async || metric(&bank.network, "vatkeep_checkpoint_written_bytes_total").await;
    let before = written().await;
    for (name, module) in [("probe", PROBE), ("bench", BENCH), ("questions", QUESTIONS)] {
        bank.network.deploy(0, name, module, json!([])).await.unwrap();
    }
    until(written, |&bytes| bytes > before + 500_000.0).await;
    assert_eq!(metric(&bank.network, "vatkeep_boots_total").await, 1.0);
}

#[tokio::test]
async fn copies_and_peers_find_each_other_through_a_slow_name_server() {
    let network = odd_network(3);
    let by_name = |address: &mut String| *address = address.replace("127.0.0.1", "slow.test");
    for slot in network.slots() {
        let edit = |config: &mut vatkeep_node::Config| {
            let members = config.copies.iter_mut().flat_map(|copies| &mut copies.members);
            members.for_each(|member| by_name(&mut member.address));
        };
        network.configure(slot, edit).unwrap();
    }
    let path = network.root().join("roster.toml");
    let mut roster = vatkeep_node::Roster::load(&path).unwrap();
    roster.members.iter_mut().flat_map(|member| &mut member.addresses).for_each(by_name);
    assert!(roster.members[0].addresses[0].starts_with("slow.test:"));
    roster.save(&path).unwrap();

    let bank = bank_on(network).await;
    bank.pay().await;
    let leader = whole(&bank, 1).await;
    bank.network.kill(leader);
    bank.network.start(leader).unwrap();
    whole(&bank, 1).await;
    bank.pay().await;
}

#[tokio::test]
async fn a_kernel_that_could_never_compile_does_not_start() {
    let network = Network::create(options(1)).unwrap();
    let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_vatkeep"));
    command
        .arg("run")
        .arg(network.dir(0))
        .env("LD_PRELOAD", &*LIBRARY)
        .env("NO_PROC", "1")
        .kill_on_drop(true);
    let output =
        tokio::time::timeout(Duration::from_secs(60), command.output()).await.expect("it started").unwrap();
    assert!(!output.status.success() && String::from_utf8(output.stderr).unwrap().contains("needs /proc"));
}

#[tokio::test]
async fn a_call_waits_while_no_thread_can_be_started() {
    let Bank { network, ledgers, .. } = &bank_on(odd_network(1)).await;
    network.stop(1).await.unwrap();
    network.start_all().await.unwrap();
    // Idle threads end after a second.
    tokio::time::sleep(Duration::from_millis(1500)).await;
    let limit = network.dir(1).join("no-threads");
    fs::write(&limit, "").unwrap();
    tokio::time::sleep(Duration::from_millis(1500)).await;

    let client = network.client(1);
    let (account, ()) = tokio::join!(client.call::<Value>(ledgers[1], "balance", &(1,)), async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(network.exit_status(1), None);
        fs::remove_file(limit).unwrap();
    });

    assert_eq!(account.unwrap()["balance"], 1_000_000_000);
}

/// The fault strikes the escrow's leader while a settlement is open. The other copies' clocks are off by so much.
async fn commits_through(skew_s: i64, fault: impl AsyncFnOnce(&Bank, Slot)) {
    // The escrow's first process begins as its only copy, as an operator's does.
    let (network, mut copies) = (odd_network(3), None);
    network.configure(0, |config| copies = config.copies.take()).unwrap();
    network.start(0).unwrap();
    network.ready(0).await.unwrap();
    network.configure(0, |config| config.copies = copies).unwrap();
    network.reload(0);
    let bank = bank_on(network).await;
    bank.pay().await;
    let leader = whole(&bank, 0).await;
    let (own, remote): (Vec<_>, Vec<_>) = bank.network.slots().into_iter().partition(|slot| slot.kernel == 0);
    own.iter().filter(|&&slot| slot != leader).for_each(|&slot| skew_clock(&bank.network, slot, skew_s));
    remote.iter().for_each(|&slot| bank.network.kill(slot));
    let client = bank.network.client(0);
    let leg = |ledger: Ref, amount: i64| json!({ "ledger": ledger, "account": 1, "amount": amount });
    let legs = [leg(bank.remote_ledger, 1), leg(bank.ledgers[0], -1)];
    let settlement = (json!({ "id": "open", "legs": legs, "timeout_ms": 600_000 }),);
    let fail_over = async {
        let holds = async || client.call::<Value>(bank.ledgers[0], "holds", &json!([])).await.unwrap();
        until(holds, |page| page["rows"][0].is_object()).await;
        fault(&bank, leader).await;
        remote.iter().for_each(|&slot| bank.network.start(slot).unwrap());
    };
    let (status, ()) = tokio::join!(client.call::<Value>(bank.escrow, "settle", &settlement), fail_over);
    assert_eq!(status.unwrap()["outcome"], "committed");
}

#[tokio::test]
async fn an_open_settlement_commits_after_a_failover_to_a_machine_with_another_clock() {
    commits_through(HOUR_S, async |bank, leader| bank.network.kill(leader)).await;
}

#[tokio::test]
async fn an_open_settlement_commits_after_all_copies_restart_and_another_leads() {
    commits_through(-HOUR_S, async |bank, leader| {
        for _ in 0..50 {
            (0..3).for_each(|copy| bank.network.kill(Slot { copy, ..leader }));
            (0..3).for_each(|copy| bank.network.start(Slot { copy, ..leader }).unwrap());
            if whole(bank, 0).await != leader {
                return;
            }
        }
        panic!("the same copy led each time");
    })
    .await;
}

#[tokio::test]
async fn a_copy_that_is_elected_while_it_cannot_read_its_files_tries_again() {
    let bank = bank_on(odd_network(3)).await;
    let (network, leader) = (&bank.network, whole(&bank, 1).await);
    let followers = [1, 2].map(|step| Slot { copy: (leader.copy + step) % 3, ..leader });
    let paths = |slot| ["incarnation", "kept"].map(|name| network.dir(slot).join(name));
    for [file, kept] in followers.map(paths) {
        until(async || fs::rename(&file, &kept), Result::is_ok).await.unwrap();
        // Reading that gives `EIO`.
        symlink("/proc/self/mem", file).unwrap();
    }

    network.kill(leader);
    let has_tried = |slot| {
        let log = fs::read_to_string(network.log(slot)).unwrap();
        log.contains("no longer leads: the disk failed: cannot read") || network.exit_status(slot).is_some()
    };
    until(async || followers.map(has_tried), |tried| tried.contains(&true)).await;
    followers.map(paths).into_iter().for_each(|[file, kept]| fs::rename(kept, file).unwrap());

    assert_eq!(followers.map(|slot| network.exit_status(slot)), [None; 2]);
    network.start(leader).unwrap();
    whole(&bank, 1).await;
    bank.pay().await;
}
