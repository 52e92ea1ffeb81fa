//! What is listed is what is in force, and a change is whole, whatever kind of file holds it and however it ends.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;

use tokio::process::Command;
use vatkeep_local::{Network, Options, Process, Program};
use vatkeep_node::Key;

use crate::harness::{At, VATKEEP, Workshop, eventually};
use crate::roster::{keep_from_saving, north, own_place};

fn new_key() -> String {
    Key::generate().public().to_string()
}

/// South has a reference to a ledger of north's, and both run.
struct Neighbours {
    shop: Workshop,
    north: At,
    south: At,
    key: String,
    url: String,
    _running: [Process; 2],
}

impl Neighbours {
    async fn new() -> Self {
        let mut shop = Workshop::new();
        let ((north, key), south) = (north(&mut shop).await, shop.home("south"));
        south.put("card", north.ok("member card").await);
        south.ok("member add card").await;
        let _running = [shop.run(&north).await, shop.run(&south).await];
        north.ok("vat deploy ledger example:ledger").await;
        let url = south.ok(format_args!("ref import {}", north.ok("ref share ledger").await)).await;
        Self { shop, north, south, key, url, _running }
    }

    async fn assert_admitted(&self) {
        assert!(self.north.ok("member list").await.contains(&self.key));
        self.south.ok(format_args!("call {} summary", self.url)).await;
    }

    async fn assert_locked_out(&self) {
        assert!(!self.north.ok("member list").await.contains(&self.key));
        assert_ne!(self.south.run(format_args!("call {} summary --timeout 1", self.url)).await.code, Some(0));
        self.south.until("peer show north", "our key is not on its roster").await;
    }
}

/// Moves a file out of the kernel's directory, and leaves a relative link to it.
fn link_out(at: &At, name: &str) -> PathBuf {
    let target = at.0.with_file_name(name);
    fs::rename(at.0.join(name), &target).unwrap();
    symlink(format!("../{name}"), at.0.join(name)).unwrap();
    target
}

#[tokio::test]
async fn a_change_that_is_killed_or_fills_the_disk_at_any_step_is_in_force_whole_or_not_at_all() {
    let library = format!("{}/cut_short.so", env!("CARGO_TARGET_TMPDIR"));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/commands/cut_short.c");
    assert!(
        Command::new("cc")
            .args(["-shared", "-fPIC", "-o", &library, source])
            .status()
            .await
            .unwrap()
            .success()
    );
    for copies in [1, 3] {
        let network =
            Network::create(Options { copies, ..Options::new(Program::new(VATKEEP, &["run"]), 2) }).unwrap();
        let slots = Vec::from_iter(network.slots().into_iter().filter(|slot| slot.kernel == 0));
        for &slot in &slots {
            fs::copy(network.root().join("roster.toml"), network.dir(slot).join("roster.toml")).unwrap();
            network.configure(slot, |config| config.roster = "roster.toml".into()).unwrap();
            network.start(slot).unwrap();
        }
        network.ready(0).await.unwrap();
        let all = Vec::from_iter(slots.iter().map(|&slot| At(network.dir(slot))));
        // Each swap gives back a withdrawn key, which no edit of the file could do.
        let (at, mut old, mut new) = (&all[0], new_key(), new_key());
        at.ok(format_args!("member set k1 --add-key {old}")).await;
        for fault in ["KILLED_AT", "FULL_AT"] {
            let mut outcomes = Vec::new();
            for step in 1..=7 {
                let mut command = Command::new(VATKEEP);
                command.args(["member", "set", "k1", "--withdraw-key", &old, "--add-key", &new]);
                command.env("VATKEEP_DIR", &at.0).env("LD_PRELOAD", &library).env(fault, step.to_string());
                let has_succeeded = command.output().await.unwrap().status.success();
                let is_made = fs::read_to_string(at.0.join("roster.toml")).unwrap().contains(&new);
                if is_made {
                    std::mem::swap(&mut old, &mut new);
                }
                outcomes.push((has_succeeded, is_made));
                for at in &all {
                    // A note on stderr would say that the next start gives another roster.
                    let agrees = async || {
                        let list = at.run("member list").await;
                        list.out.contains(&old) && !list.out.contains(&new) && list.err.is_empty()
                    };
                    eventually(&format!("{copies} copies agreed with the file after {fault} {step}"), agrees)
                        .await;
                }
            }
            outcomes.dedup();
            assert_eq!(outcomes, [(false, false), (false, true), (true, true)], "{fault}");
        }
    }
}

#[tokio::test]
async fn a_file_that_cannot_be_replaced_refuses_the_whole_change_and_can_be_edited() {
    let pair = Neighbours::new().await;
    let (north, withdraw) = (&pair.north, format!("member set south --withdraw-key {}", pair.key));
    fs::create_dir(north.0.join("settings")).unwrap();
    fs::rename(north.0.join("roster.toml"), north.0.join("settings/roster.toml")).unwrap();
    symlink("settings/roster.toml", north.0.join("roster.toml")).unwrap();

    let may_mount = Command::new("unshare").args(["-rm", "true"]).status().await.is_ok_and(|it| it.success());
    let mounts = [("-o ro settings settings", "Read-only"), ("roster.toml roster.toml", "mount point")];
    for (mount, why) in mounts.into_iter().filter(|_| may_mount) {
        let script = format!("mount --bind {mount} && exec \"$0\" {withdraw}");
        let ran = Command::new("unshare")
            .args(["-rm", "sh", "-c", &script, VATKEEP])
            .current_dir(&north.0)
            .output();
        let ran = ran.await.unwrap();
        assert!(!ran.status.success() && String::from_utf8_lossy(&ran.stderr).contains(why), "{ran:?}");
    }
    let other_name = north.0.with_file_name("shared.toml");
    fs::hard_link(north.0.join("settings/roster.toml"), &other_name).unwrap();
    north.refuses(&withdraw, "hard link").await;
    north.ok("member reload").await;
    pair.assert_admitted().await;

    let text = fs::read_to_string(&other_name).unwrap();
    fs::write(&other_name, text.replace(&pair.key, &new_key())).unwrap();
    assert!(north.run("member list").await.err.contains("Withdrew south's key"));
    pair.assert_admitted().await;
    north.ok("member reload").await;
    pair.assert_locked_out().await;
}

#[tokio::test]
async fn commands_write_through_symbolic_links() {
    let mut shop = Workshop::new();
    let (north, key) = north(&mut shop).await;
    let names = ["roster.toml", "roster.history", "kernel.toml", "key.pem"];
    let before = names.map(|name| fs::read(link_out(&north, name)).unwrap());
    north.ok(format_args!("member set south --withdraw-key {key}")).await;
    let next = north.ok("key prepare").await;
    north.ok("key switch --yes").await;
    north.ok(format_args!("copies set {} 2=127.0.0.2:7400 3=127.0.0.3:7400", own_place(&north).await)).await;

    for (name, before) in names.iter().zip(before) {
        assert!(north.0.join(name).is_symlink(), "{name}");
        assert_ne!(fs::read(north.0.with_file_name(name)).unwrap(), before, "{name}");
    }
    assert_eq!(north.ok("key show").await, next);
    // As a switch leaves it that is killed before its last step.
    fs::copy(north.0.join("key.pem"), north.0.join("key.next.pem")).unwrap();
    assert_ne!(north.ok("key prepare").await, next);
}

#[tokio::test]
async fn a_change_to_two_files_makes_neither_if_one_cannot_be_written() {
    let mut shop = Workshop::new();
    let (north, _) = north(&mut shop).await;
    let set = format!("copies set {} 2=127.0.0.2:7400 3=127.0.0.3:7400", own_place(&north).await);
    let state = async || (north.ok("member list").await, fs::read(north.0.join("kernel.toml")).unwrap());
    let before = state().await;
    for name in ["kernel.toml", "roster.toml"] {
        fs::hard_link(north.0.join(name), north.0.join("other")).unwrap();
        north.refuses(&set, "hard link").await;
        assert_eq!(state().await, before);
        fs::remove_file(north.0.join("other")).unwrap();
    }
}

#[tokio::test]
async fn a_member_is_locked_out_though_the_roster_has_moved_and_the_kernel_s_key_cannot_be_read() {
    let pair = Neighbours::new().await;
    let dir = &pair.north.0;
    fs::copy(dir.join("roster.toml"), dir.join("moved.toml")).unwrap();
    let config = fs::read_to_string(dir.join("kernel.toml")).unwrap();
    fs::write(dir.join("kernel.toml"), config.replace("roster.toml", "moved.toml")).unwrap();
    fs::write(dir.join("key.pem"), "").unwrap();
    pair.north.refuses("member remove south --yes", "took in only the roster").await;
    pair.assert_locked_out().await;
}

#[tokio::test]
async fn an_edit_undoes_an_earlier_one_that_could_not_be_saved() {
    let mut pair = Neighbours::new().await;
    let card = pair.shop.init("east").await.ok("member card").await;
    let (north, path) = (&pair.north, pair.north.0.join("roster.toml"));
    let (lock, old) = (keep_from_saving(north), fs::read_to_string(&path).unwrap());
    for text in [format!("{old}\n{card}"), old] {
        fs::write(&path, &text).unwrap();
        north.ok("member reload").await;
        assert_eq!(north.ok("peer list").await.contains("east"), text.contains("east"));
    }
    north.until("check", "not saved").await;
    fs::remove_file(lock).unwrap();
    eventually("it was saved", async || !north.run("check").await.out.contains("not saved")).await;
    north.ok("member reload").await;
    assert!(!north.ok("member list").await.contains("east"));
}

#[tokio::test]
async fn kernels_that_share_a_roster_lose_none_of_each_other_s_changes() {
    let mut shop = Workshop::new();
    let ((north, _), south) = (north(&mut shop).await, shop.home("south"));
    fs::remove_file(south.0.join("roster.toml")).unwrap();
    symlink(north.0.join("roster.toml"), south.0.join("roster.toml")).unwrap();
    let keys: [_; 16] = std::array::from_fn(|_| new_key());
    let turns = keys.iter().zip([&north, &south].into_iter().cycle());
    futures::future::join_all(turns.map(|(key, at)| at.ok(format!("member set west --add-key {key}")))).await;
    for at in [north, south] {
        let list = at.ok("member list").await;
        assert!(keys.iter().all(|key| list.contains(key)), "{list}");
    }
}
