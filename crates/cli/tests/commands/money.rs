//! The example escrow and ledger, as their clients and back offices meet them.

use std::cell::Cell;

use serde_json::{Value, json};
use vatkeep_client::{Client, Code, Ref};
use vatkeep_local::{Network, Options};

use crate::harness::World;

#[tokio::test]
async fn the_examples_tellers_can_do_nothing_but_stand_in_a_leg() {
    let world = World::new().await;
    let (client, teller) = (world.network.client(0), world.example.tellers[0]);
    let mint = ("mint", 0, 1, 1_000_000_000_000_000_i64, teller);
    assert_eq!(client.call::<Value>(teller, "reserve", &mint).await.unwrap_err().code, Code::NoSuchMethod);

    let mut terms = world.terms("mint", 5);
    let own = world.network.deploy(0, "own", vatkeep_vats::LEDGER, json!([])).await.unwrap();
    client.call::<u64>(Ref(own), "open_accounts", &(1, 1, 5)).await.unwrap();
    terms["legs"][0]["ledger"] = json!(Ref(own));
    assert!(client.call::<Value>(world.example.escrow, "settle", &(terms,)).await.is_err());
    assert_eq!([world.account(0).await, world.account(1).await], [(0, 0); 2]);
}

/// Follows and prunes until it is told to stop and has reached the end. Returns the rows that have an ID.
async fn export(client: &Client, root: Ref, listing: &str, stop: &Cell<bool>) -> Vec<Value> {
    let reader: Ref = client.call(root, "reader", &()).await.unwrap();
    let (mut rows, mut cursor) = (Vec::<Value>::new(), Value::Null);
    loop {
        let last = stop.get();
        let mut page: Value = client.call(reader, listing, &(&cursor,)).await.unwrap();
        let count = rows.len();
        rows.append(page["rows"].as_array_mut().unwrap());
        cursor = page["next"].take();
        // The escrow refuses while the newest settlements wait for their ledgers.
        let pruned = client.call::<Value>(root, "prune", &(&cursor,)).await;
        if last && rows.len() == count && pruned.unwrap()["done"] == true {
            assert!(rows.iter().zip(1..).all(|(row, number)| row["number"] == number));
            let left: Value = client.call(root, listing, &()).await.unwrap();
            assert_eq!(left["rows"], json!([]));
            rows.retain(|row| !row["id"].is_null());
            return rows;
        }
    }
}

#[tokio::test]
async fn everything_is_exported_once_and_pruned_under_load_and_a_failover() {
    let world = World::on(Network::create(Options { copies: 3, ..World::options() }).unwrap()).await;
    let (hub, escrow, stop) = (world.network.client(0), world.example.escrow, Cell::new(false));
    hub.call::<()>(escrow, "keep_for", &(0,)).await.unwrap();
    let settle = async {
        let load = world.load(world.network.client(0));
        for kernel in [2, 0] {
            load.flows().await;
            let leader = world.network.ready(kernel).await.unwrap();
            world.at(leader).until("status", "3 of 3").await;
            world.network.kill(leader);
        }
        load.finish(&world).await;
        stop.set(true);
    };
    let ((), outcomes, lines) = tokio::join!(
        settle,
        export(&hub, escrow, "outcomes", &stop),
        export(&world.banks[1], world.example.ledgers[1], "statement", &stop)
    );

    let ids = |rows: &[Value]| {
        let mut ids: Vec<_> = rows.iter().map(|row| row["id"].as_str().unwrap().to_owned()).collect();
        ids.sort();
        ids
    };
    assert_eq!(ids(&outcomes), ids(&lines));
    let repeat = hub.call::<Value>(escrow, "settle", &(world.terms(&ids(&lines)[0], 1),)).await.unwrap_err();
    assert!(repeat.message.ends_with("was committed, and is pruned"), "{repeat}");
    assert_eq!(world.account(1).await, (lines.len() as i64, 0));
}

/// No peer saw the lost lines, so the kernel goes on in the same incarnation.
#[tokio::test]
async fn a_cursor_is_refused_after_a_restore_that_lost_only_local_changes() {
    let world = World::new().await;
    let bank = world.at(2);
    world.quiet().await;
    world.network.kill(0);
    world.network.kill(3);
    bank.ok("backup old").await;
    world.open_unanswered((100, 3, 7)).await;
    let cursor = bank.call("ledger statement").await["next"].take();
    world.network.kill(2);
    bank.ok("restore old --yes").await;
    world.restart(2).await;
    world.restart(0).await;
    world.restart(3).await;
    bank.until("call ledger recovery", r#""open":true"#).await;

    // Before the numbers have been used again, and after.
    for first in [200, 300] {
        let lost = world.banks[1].call::<Value>(world.example.ledgers[1], "statement", &(&cursor,)).await;
        assert!(lost.unwrap_err().message.ends_with("the two part after number 10"));
        bank.ok(format_args!("call ledger open_accounts {first} 5 0")).await;
    }
}
