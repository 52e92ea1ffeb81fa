//! What an operator changes on a busy network. None of it may fail a settlement.

use std::fs;

use vatkeep_local::Network;

use crate::harness::{Workshop, World};
use crate::operators::{exchange_cards, open_bank, pay};

/// Each kernel has a roster of its own, as it would with an operator of its own.
async fn independent_members() -> World {
    let network = Network::create(World::options()).unwrap();
    for kernel in 0..3 {
        fs::copy(network.root().join("roster.toml"), network.dir(kernel).join("roster.toml")).unwrap();
        network.configure(kernel, |config| config.roster = "roster.toml".into()).unwrap();
    }
    World::on(network).await
}

#[tokio::test]
async fn a_key_rotation_fails_no_settlement_and_needs_no_restart() {
    let world = independent_members().await;
    let (load, bank, pid) = (world.load(world.network.client(0)), world.at(1), world.network.pid(1));
    load.flows().await;

    let (old, new) = (bank.ok("key show").await, bank.ok("key prepare").await);
    for other in [0, 2] {
        world.at(other).ok(format_args!("member set k1 --add-key {new}")).await;
    }
    load.flows().await;
    assert_eq!(bank.ok("key switch --yes").await, new);
    for member in 0..3 {
        load.flows().await;
        world.at(member).ok(format_args!("member set k1 --withdraw-key {old}")).await;
    }

    load.finish(&world).await;
    assert!(!world.at(0).ok("member list").await.contains(&old));
    assert_eq!(world.network.pid(1), pid);
}

#[tokio::test]
async fn withdrawing_a_key_closes_its_connection_and_loses_nothing() {
    let world = independent_members().await;
    let (load, escrow, key) =
        (world.load(world.network.client(0)), world.at(0), world.at(1).ok("key show").await);
    load.flows().await;

    escrow.ok(format_args!("member set k1 --withdraw-key {key}")).await;
    escrow.until("--json peer show k1", r#""state":"away""#).await;
    escrow.ok(format_args!("member set k1 --add-key {key}")).await;
    load.finish(&world).await;
}

#[tokio::test]
async fn a_member_joins_trades_and_leaves_and_no_settlement_fails() {
    let (world, mut shop) = (independent_members().await, Workshop::new());
    let (load, hub) = (world.load(world.network.client(0)), world.at(0));
    load.flows().await;

    let newcomer = shop.init("newcomer").await;
    let _running = shop.run(&newcomer).await;
    exchange_cards(&hub, &newcomer).await;
    let reference = newcomer.ok(format_args!("ref share {}", open_bank(&newcomer).await)).await;
    let theirs = hub.ok(format_args!("ref import {reference}")).await;
    pay(&hub, "welcome", &open_bank(&hub).await, &theirs).await;
    assert_eq!(newcomer.call("ledger balance 1").await["balance"], 700);

    hub.ok("peer retire newcomer --yes").await;
    hub.ok("member remove newcomer --yes").await;
    hub.refuses(format_args!("call {theirs} receipt '\"x\"' 0"), "PeerRetired").await;
    load.finish(&world).await;
}

#[tokio::test]
async fn a_backup_fails_no_settlement_and_holds_a_whole_ledger() {
    let world = World::new().await;
    let (load, bank) = (world.load(world.network.client(0)), world.at(2));
    load.flows().await;
    let (before, _) = world.account(1).await;
    bank.ok("backup bank.backup").await;
    let (after, _) = world.account(1).await;
    world.at(0).ok("backup escrow.backup").await;
    load.finish(&world).await;

    // With its escrow up, the ledger would get back the rest.
    world.network.kill(0);
    world.network.kill(2);
    bank.ok("restore bank.backup --yes").await;
    bank.ok("incarnation new --yes").await;
    world.restart(2).await;
    let (restored, _) = world.account(1).await;
    assert!((before..=after).contains(&restored), "{restored} is not within {before}..={after}");
    // Each settlement is one unit and one line of the statement, after the ten opening lines.
    assert_eq!(bank.call("ledger summary").await["entries"], 10 + restored);
    world.restart(0).await;
    world.insist("after", 1).await;
    assert_eq!(bank.json("audit").await["difference_count"], 0);
}
