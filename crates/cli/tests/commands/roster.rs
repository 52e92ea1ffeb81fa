//! A change to the roster holds for all of a kernel's copies.

use std::fs;
use std::time::Duration;

use serde_json::Value;
use vatkeep_local::{Network, Options, Slot};
use vatkeep_node::{Dir, Key};

use crate::harness::{At, Workshop, World, committed, eventually};

/// The second bank, whose key the escrow's kernel withdraws.
const ROBBED: usize = 2;

/// Each of the escrow's copies has a roster file of its own, as on separate machines.
async fn world() -> (World, [Slot; 3]) {
    let network = Network::create(Options { copies: 3, ..World::options() }).unwrap();
    let slots = [0, 1, 2].map(|copy| Slot { kernel: 0, copy });
    for slot in slots {
        fs::copy(network.root().join("roster.toml"), network.dir(slot).join("roster.toml")).unwrap();
        network.configure(slot, |config| config.roster = "roster.toml".into()).unwrap();
    }
    let world = World::on(network).await;
    world.settle("before", 5).await;
    world.at(slots[0]).ok("copies status --wait").await;
    (world, slots)
}

async fn lead_from(world: &World, slot: Slot) {
    let leader = world.at(world.network.ready(slot.kernel).await.unwrap());
    leader.ok("copies status --wait").await;
    let line = format!("copies hand-over {}", slot.copy + 1);
    leader.until(line, &format!("Copy {} leads", slot.copy + 1)).await;
}

async fn assert_locked_out(leader: &At) {
    leader.until(format_args!("peer show k{ROBBED}"), "its key is not on our roster").await;
}

#[tokio::test]
async fn a_withdrawn_key_stays_out_through_failovers_to_a_copy_that_was_down_and_restarts_with_old_files() {
    let (world, slots) = world().await;
    let key = world.at(ROBBED).ok("key show").await;
    let old = fs::read(world.network.dir(slots[0]).join("roster.toml")).unwrap();
    lead_from(&world, slots[0]).await;
    world.network.kill(slots[2]);
    world.at(slots[0]).ok(format_args!("member set k{ROBBED} --withdraw-key {key}")).await;
    let (client, escrow, terms) = (world.network.client(0), world.example.escrow, world.terms("after", 7));
    let settling = tokio::spawn(async move { client.call::<Value>(escrow, "settle", &(terms,)).await });

    world.network.start(slots[2]).unwrap();
    lead_from(&world, slots[2]).await;
    assert_locked_out(&world.at(slots[2])).await;
    for has_history in [true, false] {
        for slot in slots {
            world.network.kill(slot);
            fs::write(world.network.dir(slot).join("roster.toml"), &old).unwrap();
            if !has_history {
                fs::remove_file(world.network.dir(slot).join("roster.history")).unwrap();
            }
        }
        world.network.start_all().await.unwrap();
        assert_locked_out(&world.at(world.network.ready(0).await.unwrap())).await;
    }
    tokio::time::sleep(Duration::from_millis(500)).await;
    assert!(!settling.is_finished());
    assert_eq!(world.account(1).await, (5, 0));

    lead_from(&world, slots[1]).await;
    world.at(slots[0]).ok(format_args!("member set k{ROBBED} --add-key {key}")).await;
    // No copy ran through those restarts, so the first try may be dropped as perhaps late.
    match settling.await.unwrap() {
        Err(error) if error.message.contains("could not measure an outage") => world.settle("after", 7).await,
        end => assert_eq!(end, Ok(committed("after"))),
    }
    assert_eq!(world.account(1).await, (12, 0));
}

#[tokio::test]
async fn an_edit_of_a_follower_s_file_reaches_the_leader_and_the_old_file_does_not_undo_it() {
    let (world, slots) = world().await;
    lead_from(&world, slots[0]).await;
    let [leader, follower] = [slots[0], slots[1]].map(|slot| world.at(slot));
    let (old_key, new_key) = (world.at(ROBBED).ok("key show").await, Key::generate().public().to_string());
    let (path, is_changed) =
        (follower.0.join("roster.toml"), |list: String| list.contains(&new_key) && !list.contains(&old_key));
    let old = fs::read_to_string(&path).unwrap();
    fs::write(&path, old.replace(&old_key, &new_key)).unwrap();
    follower.ok("member reload").await;
    assert_locked_out(&leader).await;

    fs::write(&path, &old).unwrap();
    follower.refuses("member reload", "has gone back to an earlier version").await;
    follower.until("check", "has gone back to an earlier version").await;
    assert!(is_changed(follower.ok("member list").await) && is_changed(leader.ok("member list").await));

    fs::write(&path, old + "# On purpose.\n").unwrap();
    assert!(follower.run("member reload").await.err.contains("was withdrawn and stays so"));
    assert!(!follower.ok("member list").await.contains(&old_key));
}

#[tokio::test]
async fn a_change_that_no_second_copy_can_save_is_not_reported_as_done_and_spreads_later() {
    let (world, slots) = world().await;
    let key = world.at(ROBBED).ok("key show").await;
    slots[1..].iter().for_each(|&slot| world.network.pause(slot));
    let withdraw = format!("member set k{ROBBED} --withdraw-key {key}");
    world.at(slots[0]).refuses(withdraw, "no leader has saved it").await;
    slots[1..].iter().for_each(|&slot| world.network.resume(slot));
    lead_from(&world, slots[1]).await;
    assert_locked_out(&world.at(slots[1])).await;
}

#[tokio::test]
async fn an_empty_roster_is_refused_and_the_old_one_stays() {
    let mut shop = Workshop::new();
    let at = shop.init("north").await;
    let _running = shop.run(&at).await;
    fs::write(at.0.join("roster.toml"), "").unwrap();
    at.refuses("member reload", "holds no `[[member]]`").await;
    at.ok("stop").await;
    at.refuses("run", "holds no `[[member]]`").await;
}

#[tokio::test]
async fn apply_names_what_it_changes_and_an_old_network_file_does_not_bring_back_a_withdrawn_key() {
    let mut shop = Workshop::new();
    let north = shop.init("north").await;
    let [card, south] = [north.json("member card").await, shop.init("south").await.json("member card").await];
    let (stolen, next) = (south["keys"][0].as_str().unwrap(), Key::generate().public().to_string());
    let apply = async |south_key: Option<&str>, code| {
        let kernel = |name, id, key: &str, machines| {
            format!("[[kernel]]\nname = '{name}'\nid = {id}\nkeys = ['{key}']\n{machines}\n")
        };
        let mut text =
            "version = 1\nmachines = { a = '127.0.0.1', b = '127.0.0.2', c = '127.0.0.3' }\n".to_owned();
        text +=
            &kernel("north", &card["id"], card["keys"][0].as_str().unwrap(), "machines = ['a', 'b', 'c']");
        text.extend(
            south_key
                .map(|key| kernel("south", &south["id"], key, "machines = ['a']\ncopies = 1\nport = 7500")),
        );
        north.put("network.toml", text);
        let ran = north.run("apply network.toml --copy 1 --yes").await;
        assert_eq!(ran.code, Some(code), "{ran:#?}");
        ran
    };
    let out = apply(Some(stolen), 0).await.out;
    assert!(
        out.contains("Added member south") && out.contains(&format!("Added south's key {stolen}")),
        "{out}"
    );
    let out = apply(Some(&next), 0).await.out;
    assert!(out.contains(&format!("Withdrew south's key {stolen}")), "{out}");
    assert!(apply(Some(stolen), 3).await.err.contains("was withdrawn and stays so"));
    assert!(!north.ok("member list").await.contains(stolen));
    assert!(apply(None, 0).await.out.contains("Removed member south"));
}

/// A stopped kernel that knows two others, and the key of the first.
pub async fn north(shop: &mut Workshop) -> (At, String) {
    let north = shop.init("north").await;
    for name in ["south", "west"] {
        north.put("card", shop.init(name).await.ok("member card").await);
        north.ok("member add card").await;
    }
    (north, shop.home("south").ok("key show").await)
}

#[tokio::test]
async fn a_command_that_waits_for_its_input_undoes_no_change_that_was_made_meanwhile() {
    let mut shop = Workshop::new();
    let (north, key) = north(&mut shop).await;
    let card = shop.init("east").await.ok("member card").await;
    let pipe = north.0.with_file_name("pipe");
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());

    let withdraw = async {
        // It opens once the command has read the roster.
        let mut input = tokio::fs::OpenOptions::new().write(true).open(&pipe).await.unwrap();
        north.ok(format_args!("member set south --withdraw-key {key}")).await;
        tokio::io::AsyncWriteExt::write_all(&mut input, card.as_bytes()).await.unwrap();
    };
    tokio::join!(north.ok("member add pipe"), withdraw);

    let list = north.ok("member list").await;
    assert!(list.contains("east") && !list.contains(&key), "{list}");
}

#[tokio::test]
async fn with_one_copy_a_withdrawn_key_returns_by_no_file_and_a_new_copy_knows_of_it() {
    let mut shop = Workshop::new();
    let (north, key) = north(&mut shop).await;
    let old = fs::read_to_string(north.0.join("roster.toml")).unwrap();
    north.ok(format_args!("member set south --withdraw-key {key}")).await;
    north.ok("copies set 1 2=127.0.0.2:7400 3=127.0.0.3:7400".replace(" 1 ", &own_place(&north).await)).await;
    north.ok(format_args!("copies prepare 2 {}", shop.home("second").0.display())).await;

    for at in [north, shop.home("second")] {
        fs::write(at.0.join("roster.toml"), format!("# From a configuration tool.\n{old}")).unwrap();
        assert!(!at.ok("member list").await.contains(&key));
    }
}

pub async fn own_place(at: &At) -> String {
    format!(" 1={} ", at.json("member card").await["addresses"][0].as_str().unwrap())
}

#[tokio::test]
async fn a_key_that_is_withdrawn_while_the_kernel_starts_is_not_in_force() {
    let mut shop = Workshop::new();
    let (north, _) = north(&mut shop).await;
    let south = shop.home("south");
    south.put("card", north.ok("member card").await);
    south.ok("member add card").await;
    let running = shop.run(&north).await;
    north.ok("vat deploy ledger example:ledger").await;
    let shared = north.ok("ref share ledger").await;
    north.ok("stop").await;
    drop(running);
    // The key's file is read just after the roster, and before there is an admin socket. A pipe holds the kernel there.
    let (path, aside) = (north.0.join("key.pem"), north.0.join("key.aside"));
    fs::rename(&path, &aside).unwrap();
    assert!(std::process::Command::new("mkfifo").args(["-m", "600"]).arg(&path).status().unwrap().success());
    let _north = shop.start(&north);
    let mut pipe = tokio::fs::OpenOptions::new().write(true).open(&path).await.unwrap();
    fs::rename(&aside, &path).unwrap();
    north.ok(format_args!("member set south --withdraw-key {}", south.ok("key show").await)).await;
    tokio::io::AsyncWriteExt::write_all(&mut pipe, &fs::read(&path).unwrap()).await.unwrap();
    drop(pipe);

    let _south = shop.run(&south).await;
    south.ok(format_args!("ref import {shared}")).await;
    south.until("peer show north", "our key is not on its roster").await;
}

#[tokio::test]
async fn a_restore_admits_no_key_that_was_withdrawn_or_retired_after_the_backup() {
    let mut shop = Workshop::new();
    let (north, key) = north(&mut shop).await;
    let retired = shop.home("west").ok("key show").await;
    let _running = shop.run(&north).await;
    north.ok("backup backup").await;
    north.ok(format_args!("member set south --withdraw-key {key}")).await;
    north.ok("peer retire west --yes").await;
    north.ok("stop").await;

    for (has_history, barred) in [(true, &retired), (false, &key)] {
        if !has_history {
            fs::remove_file(north.0.join("roster.history")).unwrap();
        }
        north.ok("restore backup --yes").await;
        north.ok("incarnation new --yes").await;
        let _running = shop.run(&north).await;
        north.ok("vat list").await;
        north.ok("member reload").await;
        assert!(!north.ok("member list").await.contains(barred));
        north.ok("stop").await;
    }
}

#[tokio::test]
async fn a_retired_peer_is_given_no_new_key_at_any_copy_by_a_command_or_a_file() {
    let (world, slots) = world().await;
    let (old, new) = (world.at(ROBBED).ok("key show").await, Key::generate().public().to_string());
    let leader = world.network.ready(0).await.unwrap();
    world.at(leader).ok(format_args!("peer retire k{ROBBED} --yes")).await;
    for at in slots.map(|slot| world.at(slot)) {
        eventually("it had heard", async || !is_saved(&at, &old)).await;
        at.refuses(format_args!("member set k{ROBBED} --add-key {new}"), "has been retired").await;
        let path = at.0.join("roster.toml");
        fs::write(&path, fs::read_to_string(&path).unwrap().replace(&old, &new)).unwrap();
        at.ok("member reload").await;
        assert!(!at.ok("member list").await.contains(&new));
    }
}

#[tokio::test]
async fn a_name_never_passes_for_an_id() {
    let mut shop = Workshop::new();
    let (north, _) = north(&mut shop).await;
    let (own, id) = (north.ok("member card").await, north.json("member card").await["id"].to_string());
    let card = shop.init("east").await.ok("member card").await.replace("\"east\"", &id);
    north.put("card", &card);
    north.refuses("member add card", "another kernel's ID as its name").await;

    fs::write(north.0.join("roster.toml"), format!("{card}\n{own}")).unwrap();
    assert_eq!(north.ok("member card").await, own);
}

#[tokio::test]
async fn an_edit_that_leaves_a_member_no_key_withdraws_those_that_other_copies_added() {
    let (world, slots) = world().await;
    let [first, second] = [slots[0], slots[1]].map(|slot| world.at(slot));
    let (old, new) = (world.at(ROBBED).ok("key show").await, Key::generate().public().to_string());
    first.ok(format_args!("member set k{ROBBED} --add-key {new}")).await;
    second.until("member list", &new).await;
    let text = fs::read_to_string(second.0.join("roster.toml")).unwrap();
    fs::write(second.0.join("roster.toml"), text.replace(&format!("\"{old}\""), "")).unwrap();
    second.ok("member reload").await;
    assert!(!second.ok("member list").await.contains(&new));
}

#[tokio::test]
async fn a_stopped_copy_does_not_switch_to_a_key_that_the_others_may_refuse() {
    let (world, slots) = world().await;
    let stopped = world.at(slots[2]);
    stopped.ok("stop").await;
    stopped.ok("key prepare").await;
    stopped.refuses("key switch --yes", "the other copies may refuse the next key").await;
}

/// Whether the copy would admit the key after a restart.
fn is_saved(at: &At, key: &str) -> bool {
    Dir::new(&at.0).roster().unwrap().owners().contains_key(&key.parse().unwrap())
}

/// Until the file that it returns is removed.
pub fn keep_from_saving(at: &At) -> std::path::PathBuf {
    let lock = at.0.join("roster.lock");
    fs::remove_file(&lock).unwrap();
    std::os::unix::fs::symlink("no/such/file", &lock).unwrap();
    lock
}

#[tokio::test]
async fn a_key_is_not_switched_until_every_copy_has_saved_it() {
    let (world, slots) = world().await;
    let (at, stuck) = (world.at(slots[0]), world.at(slots[2]));
    let lock = keep_from_saving(&stuck);
    at.ok("key prepare").await;
    at.refuses("key switch --yes", "has not saved the next key").await;
    fs::remove_file(&lock).unwrap();
    eventually("it was switched", async || at.run("key switch --yes").await.code == Some(0)).await;
    world.network.kill(slots[2]);
    world.network.start(slots[2]).unwrap();
    stuck.until("status", "3 of 3 are sound").await;
}

#[tokio::test]
async fn a_copy_that_could_not_save_a_change_says_so_and_saves_it_once_it_can() {
    let (world, slots) = world().await;
    let stuck = world.at(slots[2]);
    let lock = keep_from_saving(&stuck);
    let key = world.at(ROBBED).ok("key show").await;
    world.at(slots[0]).ok(format_args!("member set k{ROBBED} --withdraw-key {key}")).await;
    stuck.until("check", "not saved at this copy").await;
    fs::remove_file(&lock).unwrap();
    eventually("it was saved", async || !is_saved(&stuck, &key)).await;
}

#[tokio::test]
async fn an_old_image_of_the_store_admits_no_key_that_the_file_lacks() {
    let mut shop = Workshop::new();
    let (north, key) = north(&mut shop).await;
    let _running = shop.run(&north).await;
    north.ok("stop").await;
    let image = north.0.with_file_name("image");
    let copy = std::process::Command::new("cp").arg("-a").args([&north.0.join("store"), &image]).status();
    assert!(copy.unwrap().success());
    north.ok(format_args!("member set south --withdraw-key {key}")).await;

    fs::remove_file(north.0.join("roster.history")).unwrap();
    fs::remove_dir_all(north.0.join("store")).unwrap();
    fs::rename(image, north.0.join("store")).unwrap();
    north.ok("incarnation new --yes").await;
    let _running = shop.run(&north).await;
    north.ok("member reload").await;
    assert!(!north.ok("member list").await.contains(&key));
}

#[tokio::test]
async fn with_one_copy_an_edit_can_be_undone() {
    let mut shop = Workshop::new();
    let (north, _) = north(&mut shop).await;
    let _running = shop.run(&north).await;
    let path = north.0.join("roster.toml");
    let old = fs::read_to_string(&path).unwrap();
    let new = format!("{old}\n{}", shop.init("east").await.ok("member card").await);
    for text in [&new, &old, &new] {
        fs::write(&path, text).unwrap();
        north.ok("member reload").await;
        assert_eq!(north.ok("member list").await.contains("east"), *text == new);
    }
}

#[tokio::test]
async fn a_retirement_does_not_spread_through_a_shared_file() {
    let mut shop = Workshop::new();
    let (north, key) = north(&mut shop).await;
    let _running = shop.run(&north).await;
    north.ok("peer retire south --yes").await;
    north.ok("member remove west --yes").await;
    assert!(fs::read_to_string(north.0.join("roster.toml")).unwrap().contains(&key));
    assert!(!north.ok("member list").await.contains(&key));
}

#[tokio::test]
async fn a_prepared_copy_may_be_given_its_own_way_to_a_peer() {
    let mut shop = Workshop::new();
    let (north, _) = north(&mut shop).await;
    let second = shop.home("second");
    north.ok(format_args!("copies set {} 2=127.0.0.2:7400 3=127.0.0.3:7400", own_place(&north).await)).await;
    north.ok(format_args!("copies prepare 2 {}", second.0.display())).await;
    let (path, south) = (second.0.join("roster.toml"), shop.home("south").json("member card").await);
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, text.replace(south["addresses"][0].as_str().unwrap(), "proxy:1")).unwrap();
    second.ok("member remove west --yes").await;

    assert!(second.ok("member list").await.contains("proxy:1"));
    let history: toml::Table = fs::read_to_string(second.0.join("roster.history")).unwrap().parse().unwrap();
    assert!(!history["amendments"].to_string().contains("proxy:1"));
}

#[tokio::test]
async fn a_prepared_copy_knows_an_earlier_text_of_the_roster_for_what_it_is() {
    let mut shop = Workshop::new();
    let (north, _) = north(&mut shop).await;
    let (second, earlier) = (shop.home("second"), fs::read(north.0.join("roster.toml")).unwrap());
    north.ok(format_args!("copies set {} 2=127.0.0.2:7400 3=127.0.0.3:7400", own_place(&north).await)).await;
    north.ok("member remove west --yes").await;
    north.ok(format_args!("copies prepare 2 {}", second.0.display())).await;
    fs::write(second.0.join("roster.toml"), earlier).unwrap();
    assert!(!second.ok("member list").await.contains("west"));
}

#[tokio::test]
async fn a_withdrawn_key_returns_by_no_card_and_only_by_add_key() {
    let mut shop = Workshop::new();
    let (north, stolen) = north(&mut shop).await;
    let south = shop.home("south");
    north.ok(format_args!("member set south --withdraw-key {stolen}")).await;
    let next = south.ok("key prepare").await;
    north.put("card", south.ok("member card").await);

    for _ in 0..2 {
        let ran = north.run("member add card --yes").await;
        let list = north.ok("member list").await;
        assert!(list.contains(&next) && !list.contains(&stolen), "{list}");
        assert!(ran.code == Some(0) && ran.err.contains("was withdrawn and stays so"), "{ran:?}");
        north.ok("member remove south --yes").await;
    }
    north.ok("member add card").await;
    north.ok(format_args!("member set south --add-key {stolen}")).await;
    assert!(north.ok("member list").await.contains(&stolen));
}

#[tokio::test]
async fn a_withdrawn_next_key_is_not_prepared_again() {
    let mut shop = Workshop::new();
    let north = shop.init("north").await;
    let stolen = north.ok("key prepare").await;
    north.ok(format_args!("member set north --withdraw-key {stolen}")).await;
    north.refuses("key prepare", "was withdrawn").await;
    assert!(!north.ok("member list").await.contains(&stolen));
}
