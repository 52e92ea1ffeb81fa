//! A change to the roster holds for all of a kernel's copies.

use std::fs;
use std::time::Duration;

use vatkeep_local::{Network, Options, Slot};
use vatkeep_node::Key;

use crate::harness::{At, Workshop, World, committed};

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
    let settling = world.submit("after", 7);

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
    assert_eq!(settling.await.unwrap(), committed("after"));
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
    let apply = async |south_key: Option<&str>| {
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
        let ran = north.run("apply network.toml --copy 1").await;
        assert_eq!(ran.code, Some(0), "{ran:#?}");
        ran
    };
    let out = apply(Some(stolen)).await.out;
    assert!(
        out.contains("Added member south") && out.contains(&format!("Added south's key {stolen}")),
        "{out}"
    );
    let out = apply(Some(&next)).await.out;
    assert!(out.contains(&format!("Withdrew south's key {stolen}")), "{out}");
    assert!(apply(Some(stolen)).await.err.contains("was withdrawn and stays so"));
    assert!(!north.ok("member list").await.contains(stolen));
    assert!(apply(None).await.out.contains("Removed member south"));
}
