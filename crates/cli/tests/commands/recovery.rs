//! An escrow, a ledger or their directory loses its disk, and recovers by itself.

use std::cell::Cell;
use std::fs;

use futures::future::join_all;
use vatkeep_local::{Network, Options};

use crate::dropped::{pays, url};
use crate::example::DIRECTORY_KERNEL;
use crate::harness::{World, eventually};
use crate::network_file::entry;
use crate::reapply::{APPLY, Pair};

async fn lose(world: &World, kernel: usize) {
    world.network.wipe(kernel).unwrap();
    world.at(kernel).ok(format_args!("restore {kernel}.backup --new-incarnation --yes")).await;
    world.restart(kernel).await;
}

async fn backed_up() -> World {
    let world =
        World::on(Network::create(Options { kernels: DIRECTORY_KERNEL + 1, ..World::options() }).unwrap())
            .await;
    join_all(
        (0..=DIRECTORY_KERNEL)
            .map(async |kernel| world.at(kernel).ok(format_args!("backup {kernel}.backup")).await),
    )
    .await;
    world
}

#[tokio::test]
async fn each_kernel_in_turn_is_restored_under_load_and_every_payment_is_made_once() {
    let world = backed_up().await;
    let (begun, paid, is_over) = (Cell::new(0), Cell::new(0), Cell::new(false));
    let client = async |_| {
        while !is_over.get() {
            world.insist(&begun.replace(begun.get() + 1).to_string(), 1).await;
            paid.set(paid.get() + 1);
        }
    };
    let losses = async {
        for kernel in [1, 0, DIRECTORY_KERNEL, 2] {
            let goal = paid.get() + 30;
            eventually("settlements flowed", async || paid.get() >= goal).await;
            lose(&world, kernel).await;
            eventually("it had recovered", async || {
                world.network.status(kernel).await.unwrap().alarms.is_empty()
            })
            .await;
            let whole = async || {
                world.at(DIRECTORY_KERNEL).ok("call directory parties").await.matches("true").count()
            };
            eventually("the directory had every log", async || whole().await == 3).await;
        }
        is_over.set(true);
    };
    tokio::join!(join_all((0..4).map(client)), losses);

    world.insist("0", 1).await;
    assert_eq!((world.account(0).await, world.account(1).await), ((-paid.get(), 0), (paid.get(), 0)));
}

#[tokio::test]
async fn status_says_whom_a_closed_ledger_waits_for() {
    let world = backed_up().await;
    world.settle("lost twice", 7).await;
    world.network.kill(2);
    lose(&world, 0).await;
    lose(&world, 1).await;
    let absent = format!("was restored too, and waits for k2's {}/ledger", world.network.id(2));
    assert!(world.at(1).until("status", &absent).await.out.contains("closed_ledger"));

    world.restart(2).await;
    world.insist("new", 100).await;
    assert_eq!((world.account(0).await, world.account(1).await), ((-107, 0), (107, 0)));
}

fn directory_at(kernel: &str) -> String {
    format!("[[vat]]\nkernel = '{kernel}'\nname = 'directory'\nmodule = 'example:directory'\n")
}

#[tokio::test]
async fn a_network_file_enrols_no_party_beside_its_directory() {
    let pair = Pair::new().await;
    pair.alpha.put("network.toml", pair.file.clone() + &directory_at("alpha"));
    assert!(pair.alpha.run(APPLY).await.out.contains("one lost disk would take both"));
}

#[tokio::test]
async fn a_network_file_enrols_every_party_and_no_reference_is_passed_after_a_restore() {
    let mut pair = Pair::new().await;
    let (alpha, beta, gamma) = (pair.alpha.clone(), pair.beta.clone(), pair.shop.init("gamma").await);
    let kernel = entry(&gamma, &format!("machines = ['box']\nport = {}", pair.shop.ports(3))).await;
    let file = pair.file.clone() + &kernel + &directory_at("gamma");
    [&alpha, &beta, &gamma].iter().for_each(|at| at.put("network.toml", &file));
    gamma.run(APPLY).await;
    pair.running.push(pair.shop.run(&gamma).await);
    gamma.ok(APPLY).await;
    assert!(beta.run(format_args!("{APPLY} --yes")).await.out.contains("Enrolled ledger"));
    pair.join().await;
    beta.ok("backup saved").await;
    beta.ok("call ledger open_accounts 1 2 500").await;
    assert_eq!(beta.ok(APPLY).await, "Nothing to change.");
    let teller = url(&alpha, "beta-teller").await;
    assert!(pays(&alpha, &teller).await);

    beta.ok("stop").await;
    fs::remove_dir_all(beta.0.join("store")).unwrap();
    beta.ok("restore saved --new-incarnation --yes").await;
    pair.running.push(pair.shop.run(&beta).await);
    eventually("it paid again", async || pays(&alpha, &teller).await).await;
    assert_eq!(beta.call("ledger balance 1").await["balance"], 498);
}
