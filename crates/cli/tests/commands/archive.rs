//! Continuous backup, to a directory and to a bucket.

use std::fs;

use rustix::process::{Pid, Signal, kill_process};
use vatkeep_local::{Network, Options, Slot};

use crate::harness::{At, VATKEEP, Workshop, World, eventually};
use crate::seaweed::{KEY_ID, SECRET, Seaweed};

const CAUGHT_UP: &str = "The archive has all that is confirmed.";

async fn accounts(at: &At) -> usize {
    at.call("ledger balances").await["rows"].as_array().unwrap().len()
}

fn objects(folder: &std::path::Path, kind: &str) -> Vec<std::path::PathBuf> {
    let paths =
        walkdir::WalkDir::new(folder).sort_by_file_name().into_iter().flatten().map(|it| it.into_path());
    paths.filter(|path| path.is_file() && path.ancestors().nth(2).unwrap().ends_with(kind)).collect()
}

#[tokio::test]
async fn a_kernel_comes_back_at_the_latest_point_or_at_a_time_and_a_bad_archive_changes_nothing() {
    let mut shop = Workshop::new();
    let (at, other) = (shop.init("bank").await, shop.init("other").await);
    let (vault, key) = (at.0.with_file_name("my vault"), at.0.join("archive.key"));
    at.refuses("restore --archive", "has no archive").await;
    at.ok("archive set 'my vault'").await;
    at.refuses("restore --archive", "has not finished sending").await;
    at.refuses("archive verify", "has not finished sending").await;
    let running = shop.run(&at).await;
    at.ok("vat deploy ledger example:ledger").await;
    at.call("ledger open_accounts 1 2 10").await;
    at.until("check", CAUGHT_UP).await;
    let early = at.json("archive verify").await["until"].take();
    at.call("ledger open_accounts 3 1 10").await;
    at.ok("stop").await;
    drop(running);

    let files = || ["rows", "log.0"].map(|name| fs::read(at.0.join("store").join(name)).unwrap());
    let (before, right_key) = (files(), fs::read(&key).unwrap());
    other.refuses(format_args!("archive set {vault:?}"), "its key is missing").await;
    other.ok("archive set its-own").await;
    fs::copy(other.0.join("archive.key"), &key).unwrap();
    at.refuses("restore --archive --yes", "made with another key").await;
    for holder in [&at, &other] {
        fs::write(holder.0.join("archive.key"), &right_key).unwrap();
    }
    other.refuses(format_args!("archive set {vault:?}"), "belongs to another kernel").await;
    let rows = objects(&vault, "rows").remove(0);
    let good = fs::read(&rows).unwrap();
    fs::write(&rows, &good[..good.len() - 1]).unwrap();
    at.refuses("archive verify", "000000000` is damaged").await;
    at.refuses("restore --archive --yes", "000000000` is damaged").await;
    assert!(files() == before && !at.0.join("store.replaced-1").exists());
    fs::write(&rows, good).unwrap();

    for (flags, expected) in [(String::new(), 3), (format!("--at {early}"), 2)] {
        at.ok(format_args!("restore --archive --yes {flags}")).await;
        let _running = shop.run(&at).await;
        assert_eq!(accounts(&at).await, expected);
        at.until("action list", "start on a backup").await;
    }
}

#[tokio::test]
async fn payments_go_on_while_the_archive_is_away_and_a_store_from_before_then_is_fenced() {
    let world = World::new().await;
    let (bank, vault) = (world.at(2), world.network.root().join("vault"));
    bank.ok("archive set vault").await;
    world.network.kill(2);
    world.restart(2).await;
    bank.until("check", CAUGHT_UP).await;
    fs::rename(vault.join("label"), vault.join("away")).unwrap();

    world.load(world.network.client(0)).finish(&world).await;

    assert_eq!(bank.until("check", "cannot be written: it is no longer there").await.code, Some(1));
    assert!(bank.until("--json check", "archive_lag_ms").await.out.contains("s behind"));
    world.network.wipe(2).unwrap();
    fs::rename(vault.join("away"), vault.join("label")).unwrap();
    bank.ok("restore --archive").await;
    world.restart(2).await;
    bank.until("check", "fenced").await;
    assert_eq!(bank.rows("archive list").await.len(), 1);
}

#[tokio::test]
async fn three_copies_send_their_rows_once_through_failovers_and_all_three_can_be_lost() {
    let network = Network::create(Options { copies: 3, ..World::options() }).unwrap();
    let slots = [0, 1, 2].map(|copy| Slot { kernel: 2, copy });
    for slot in slots {
        if slot.copy > 0 {
            fs::copy(network.dir(2).join("archive.key"), network.dir(slot).join("archive.key")).unwrap();
        }
        At(network.dir(slot)).ok("archive set vault").await;
        network.configure(slot, |config| config.limits.checkpoint_bytes = 8192).unwrap();
    }
    let world = World::on(network).await;
    let (network, load) = (&world.network, world.load(world.network.client(0)));
    world.at(2).until("archive verify", "is whole").await;
    let rows = objects(&network.root().join("vault"), "rows");

    let paused = network.ready(2).await.unwrap();
    world.at(paused).until("status", "3 of 3 are sound").await;
    let is_known = |slot| network.dir(slot).join("archive.end").exists();
    eventually("each copy knew the archive's end", async || slots.into_iter().all(is_known)).await;
    network.pause(paused);
    load.flows().await;
    network.resume(paused);
    load.flows().await;
    slots.into_iter().for_each(|slot| network.kill(slot));
    slots.into_iter().for_each(|slot| network.start(slot).unwrap());
    load.finish(&world).await;
    let account = world.account(1).await;
    let lag = async || network.operator(2).await.ok()?.info().await.ok()?.archive_lag_ms;
    eventually("the archive caught up", async || lag().await == Some(0)).await;

    slots.into_iter().for_each(|slot| network.wipe(slot).unwrap());
    world.at(2).ok("restore --archive").await;
    world.at(2).ok("incarnation new --yes").await;
    slots.into_iter().for_each(|slot| network.start(slot).unwrap());
    assert_eq!(world.account(1).await, account);
    eventually("the archive caught up again", async || lag().await == Some(0)).await;
    world.at(2).ok("archive verify").await;
    assert_eq!(objects(&network.root().join("vault"), "rows"), rows);
}

/// What `archive set` says against these credentials, if anything.
async fn set_with(at: &At, line: &str, credentials: &[(&str, &str)]) -> Result<(), String> {
    let mut command = tokio::process::Command::new(VATKEEP);
    command.env_clear().envs(credentials.iter().copied()).current_dir(&at.0);
    let output = command.args(["archive", "set"]).args(line.split(' ')).output().await.unwrap();
    output.status.success().then_some(()).ok_or_else(|| String::from_utf8(output.stderr).unwrap())
}

#[tokio::test]
async fn a_bucket_with_no_credentials_or_no_endpoint_is_refused_before_anything_is_asked() {
    let mut shop = Workshop::new();
    let (at, store) = (shop.init("bank").await, std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let line = format!("s3://vault --endpoint http://{}", store.local_addr().unwrap());
    for (line, why) in
        [(&*line, "no credentials"), ("s3://vault", "needs its store's address"), ("gs://vault", "s3://")]
    {
        let said = set_with(&at, line, &[]).await.unwrap_err();
        assert!(said.contains(why), "{said}");
    }
    store.set_nonblocking(true).unwrap();
    assert!(store.accept().is_err() && !at.0.join("archive.key").exists());
    at.refuses("archive list", "has no archive").await;
}

#[tokio::test]
async fn a_bucket_that_stops_answering_raises_an_alarm_catches_up_and_gives_back_every_payment() {
    let mut shop = Workshop::new();
    let ca = shop.dir.path().join("s3.crt");
    let Some(store) = Seaweed::start(&mut shop, &ca) else { return };
    let signal =
        |signal| kill_process(Pid::from_raw(store.process.id().cast_signed()).unwrap(), signal).unwrap();
    eventually("the store made a bucket", async || store.make_bucket("vault", &ca).await).await;
    let world = World::new().await;
    let (bank, untrusted) = (world.at(2), format!("s3://vault/south/bank --endpoint {}", store.endpoint));
    let line = format!("{untrusted} --ca {}", ca.display());
    let set = async |line, secret| {
        set_with(&bank, line, &[("AWS_ACCESS_KEY_ID", KEY_ID), ("AWS_SECRET_ACCESS_KEY", secret)]).await
    };
    eventually("the store took a label", async || {
        set(&line, SECRET).await.inspect_err(|why| eprint!("{why}")).is_ok()
    })
    .await;
    assert!(set(&line, "wrong").await.unwrap_err().contains("refused the credentials"));
    assert!(set(&untrusted, SECRET).await.unwrap_err().contains("certificate"));
    world.network.kill(2);
    world.restart(2).await;
    bank.until("check", CAUGHT_UP).await;

    let load = world.load(world.network.client(0));
    load.flows().await;
    signal(Signal::STOP);
    load.finish(&world).await;
    bank.until("check", "WARNING: the archive at s3://vault/south/bank is").await;
    signal(Signal::CONT);
    let account = world.account(1).await;
    bank.until("check", CAUGHT_UP).await;

    world.network.wipe(2).unwrap();
    bank.ok("archive verify").await;
    bank.ok("restore --archive").await;
    bank.ok("incarnation new --yes").await;
    world.restart(2).await;
    assert_eq!(world.account(1).await, account);
}

#[tokio::test]
async fn a_store_sends_nothing_while_it_waits_for_its_members_or_once_they_have_fenced_it() {
    let world = World::new().await;
    let (bank, image) = (world.at(2), world.network.root().join("image"));
    bank.ok("archive set vault").await;
    world.network.kill(2);
    world.network.save_disk(2, &image).unwrap();
    world.restart(2).await;
    world.settle("later", 1).await;
    bank.until("check", CAUGHT_UP).await;
    world.network.roll_back_disk(2, &image).unwrap();
    [0, 1, 3].into_iter().for_each(|peer| world.network.kill(peer));
    let (began, admin) = (std::time::Instant::now(), world.network.admin(2));
    let sends = async || admin.info().await.is_ok_and(|info| info.archive_lag_ms.is_some());
    world.network.start(2).unwrap();
    eventually("it gave up on its members", sends).await;
    assert!(began.elapsed().as_secs() >= 1);
    world.restart(0).await;
    let _refused = world.submit("fencing", 1);
    bank.until("check", "fenced").await;
    assert!(!sends().await);
}

#[tokio::test]
async fn a_kernel_that_has_lost_its_archives_settings_says_so_until_they_are_unset() {
    let mut shop = Workshop::new();
    let at = shop.init("bank").await;
    let settings = fs::read(at.0.join("kernel.toml")).unwrap();
    at.ok("archive set vault").await;
    let _running = shop.run(&at).await;
    at.until("check", CAUGHT_UP).await;
    at.ok("stop").await;
    fs::write(at.0.join("kernel.toml"), settings).unwrap();
    _ = fs::remove_file(at.0.join("archive.end"));
    let _running = shop.run(&at).await;
    assert_eq!(at.until("check", "should have an archive").await.code, Some(1));
    at.ok("archive unset").await;
    at.ok("check").await;
}

#[tokio::test]
async fn every_copy_says_so_if_one_has_no_archive() {
    let network = Network::create(Options { kernels: 1, copies: 3, ..World::options() }).unwrap();
    let at = |copy| At(network.dir(Slot { kernel: 0, copy }));
    at(1).ok("archive set vault").await;
    network.start_all().await.unwrap();
    for copy in 0..3 {
        assert_eq!(at(copy).until("check", "copy 2 has an archive, but copy").await.code, Some(1));
    }
}

#[tokio::test]
async fn a_restore_says_that_the_archive_was_far_behind_unless_it_has_caught_up() {
    let mut shop = Workshop::new();
    let at = shop.init("bank").await;
    at.ok("archive set vault").await;
    let (vault, away) = (at.0.with_file_name("vault"), at.0.with_file_name("away"));
    for catches_up in [true, false] {
        let running = shop.run(&at).await;
        at.until("check", CAUGHT_UP).await;
        fs::rename(&vault, &away).unwrap();
        at.ok(format_args!("vat deploy {catches_up} example:questions")).await;
        crate::harness::eventually("the lag was noted", async || at.0.join("archive.behind").exists()).await;
        if catches_up {
            fs::rename(&away, &vault).unwrap();
            crate::harness::eventually("it caught up", async || !at.0.join("archive.behind").exists()).await;
        }
        at.ok("stop").await;
        drop(running);
        if !catches_up {
            fs::rename(&away, &vault).unwrap();
        }
        let ran = at.run("restore --archive --new-incarnation --yes").await;
        assert!(
            ran.code == Some(0) && ran.err.contains("lacked all the work since") != catches_up,
            "{ran:?}"
        );
    }
}

#[tokio::test]
async fn a_rehearsal_in_another_directory_is_not_restored_unasked() {
    let mut shop = Workshop::new();
    let (at, twin) = (shop.init("bank").await, shop.init("twin").await);
    at.ok("archive set vault").await;
    for name in ["kernel.toml", "roster.toml", "key.pem", "archive.key"] {
        fs::copy(at.0.join(name), twin.0.join(name)).unwrap();
    }
    for (kernel, is_twin) in [(&at, false), (&twin, true)] {
        if is_twin {
            kernel.refuses("archive verify", "may have lost its newest objects").await;
            kernel.restore_unknown_end().await;
        }
        let _running = shop.run(kernel).await;
        kernel.until("check", CAUGHT_UP).await;
        kernel.ok("stop").await;
    }
    at.refuses("restore --archive --yes", "--stream").await;
    twin.ok("restore --archive --yes").await;
    fs::remove_file(at.0.join("incarnation")).unwrap();
    at.refuses("restore --archive --yes", "--stream").await;
}

#[tokio::test]
async fn a_start_that_must_search_the_archive_stops_confirming_but_not_for_good() {
    let mut shop = Workshop::new();
    let at = shop.init("bank").await;
    at.ok("archive set vault").await;
    let _running = shop.run(&at).await;
    let root = at.ok("vat deploy ledger example:ledger").await;
    at.until("check", CAUGHT_UP).await;
    at.ok("stop").await;
    fs::remove_file(at.0.join("archive.end")).unwrap();
    // The search hangs when it opens this.
    let start = objects(&at.0.with_file_name("vault"), "log")[0].ancestors().nth(3).unwrap().join("start");
    fs::remove_file(&start).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &start, rustix::fs::Mode::RWXU).unwrap();

    let account = std::cell::Cell::new(0);
    let is_confirmed = async || {
        let number = account.replace(account.get() + 1);
        at.run(format_args!("call {root} open_accounts {number} 1 5 --timeout 2")).await.code == Some(0)
    };
    // On a busy machine the archive may seem too slow to be waited for.
    for _ in 0..5 {
        let (_running, has_served) = (shop.start(&at), std::cell::Cell::new(false));
        let says_so = async || {
            has_served.set(is_confirmed().await);
            has_served.get() || at.run("check").await.out.contains("waiting until its archive")
        };
        eventually("it served, or said why not", says_so).await;
        if !has_served.get() {
            return eventually("it went on without the archive", is_confirmed).await;
        }
    }
    panic!("it confirmed work that the archive lacks");
}
