//! Four copies, which outlast two faults.

use vatkeep_client::node::NodeCommand;
use vatkeep_local::{Network, Options, Slot};
use vatkeep_node::Config;

use crate::harness::{At, Workshop, World};

const ALL_SOUND: &str = "4 of 4 are sound";

/// A paused process is the snapshot. Another, on a copy of its files, does what that machine will have forgotten.
#[tokio::test]
async fn beside_a_dead_machine_two_copies_crash_and_the_third_is_resumed_from_a_snapshot() {
    let world = World::on(Network::create(Options { copies: 4, ..World::options() }).unwrap()).await;
    let (network, shop) = (&world.network, Workshop::new());
    let slots @ [dead, resumed, lagging, holder] = [0, 1, 2, 3].map(|copy| Slot { kernel: 2, copy });
    world.settle("first", 5).await;
    for slot in slots {
        world.at(slot).until("status", ALL_SOUND).await;
    }
    network.pause(resumed);
    [dead, lagging, holder].into_iter().for_each(|slot| network.kill(slot));

    let future = shop.home("future");
    let copied = std::process::Command::new("cp").arg("-a").args([&network.dir(resumed), &future.0]).status();
    assert!(copied.unwrap().success());
    let mut config = Config::load(&future.0.join("kernel.toml")).unwrap();
    let [peers, clients, copies] = [(); 3].map(|()| network.spare_address().unwrap());
    (config.peer_listen, config.client_listen, config.copies.as_mut().unwrap().listen) =
        (peers, clients, copies);
    for path in [&mut config.roster, &mut config.code_cache] {
        *path = network.dir(resumed).join(&path);
    }
    config.save(&future.0.join("kernel.toml")).unwrap();
    let running = shop.start(&future);
    for slot in [dead, holder] {
        network.route(slot, resumed, copies);
        network.start(slot).unwrap();
    }
    for slot in [dead, holder] {
        world.at(slot).until("status", "waiting to hear from [3]").await;
    }
    future.until("status", "waiting to hear from [3]").await;
    future.ok("copies force-join --yes").await;
    for slot in [dead, holder] {
        network.admin(slot).node(NodeCommand::JoinWithoutTheOthers).await.unwrap();
    }
    world.settle("second", 7).await;

    drop(running);
    [dead, holder].into_iter().for_each(|slot| network.kill(slot));
    network.resume(resumed);
    network.start(lagging).unwrap();
    world.at(lagging).until("status", "waiting to hear from [1, 4]").await;
    network.route(holder, resumed, network.addresses(resumed).copies);
    network.start(holder).unwrap();
    for slot in [lagging, holder] {
        world.at(slot).until("status", "waiting to hear from [1]").await;
    }
    for slot in [holder, lagging] {
        network.admin(slot).node(NodeCommand::JoinWithoutTheOthers).await.unwrap();
    }
    world.settle("third", 9).await;
    assert_eq!(world.account(1).await, (21, 0));
    world.at(holder).until("check", "down to 3 of four copies; copy 1 is away").await;
}

#[tokio::test]
async fn three_copies_become_four_and_have_one_replaced_and_become_three_again() {
    let mut shop = Workshop::new();
    let ports = [(); 5].map(|()| shop.ports(3));
    let place = |number: usize| format!("{number}=127.0.0.1:{}", ports[number - 1]);
    let first = shop.home("copy1");
    let at = |number: usize| At(first.0.with_file_name(format!("copy{number}")));
    let has_copies = async |numbers: &[usize]| {
        for &number in numbers {
            at(number).until("status", &format!("{0} of {0} are sound", numbers.len())).await;
        }
        let card = first.ok("member card").await;
        let listed = (1..=5).filter(|number| card.contains(&format!(":{}", ports[number - 1])));
        assert_eq!(Vec::from_iter(listed), numbers);
    };
    first.ok(format_args!("init --address 127.0.0.1:{}", ports[0])).await;
    let mut running = vec![shop.run(&first).await];
    let mut add = async |number| {
        first.ok(format_args!("copies prepare {number} copy{number}")).await;
        running.push(shop.start(&at(number)));
    };
    first.ok(format_args!("copies set {} {} {}", place(1), place(2), place(3))).await;
    add(2).await;
    add(3).await;
    has_copies(&[1, 2, 3]).await;

    for stays in [2, 3, 1] {
        at(stays).ok(format_args!("copies set 1 2 3 {}", place(4))).await;
    }
    first.until("check", "copy 4 is away").await;
    add(4).await;
    has_copies(&[1, 2, 3, 4]).await;

    first.refuses(format_args!("copies set 1 3 {}", place(5)), "one copy at a time").await;
    at(2).ok("stop").await;
    for stays in [1, 3, 4] {
        at(stays).ok(format_args!("copies set 1 3 4 {}", place(5))).await;
    }
    add(5).await;
    has_copies(&[1, 3, 4, 5]).await;

    at(3).ok("stop").await;
    for stays in [1, 4, 5] {
        at(stays).ok("copies set 1 4 5").await;
    }
    has_copies(&[1, 4, 5]).await;
}
