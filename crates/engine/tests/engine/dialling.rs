use vatkeep_engine::{Closing, Options, Side};
use vatkeep_wire::{KernelId, Protocol};

use crate::support::{IDS, World};

#[test]
fn dials_that_cross_leave_one_link_in_whatever_order_their_bytes_arrive() {
    // Each of four deliveries is one of two wires, in one of two directions.
    for order in 0..4usize.pow(4) {
        let mut world = World::new(Options::default());
        let calls = [world.call(0), world.call(1)];
        let wires = [world.open(0).unwrap(), world.open(1).unwrap()];
        for step in 0..4 {
            let choice = order >> (2 * step);
            world.carry(wires[choice & 1], choice >> 1 & 1);
        }
        world.run(20);
        assert!(world.is_fulfilled(0, calls[0]) && world.is_fulfilled(1, calls[1]), "order {order}");
        assert_eq!(world.handshakes(), [1, 1], "order {order}");
    }
}

#[test]
fn a_greeting_from_the_losing_dial_that_arrives_late_replaces_nothing() {
    let mut world = World::new(Options::default());
    let loser = world.open(1).unwrap();
    let late = world.intercept(loser, 1);
    world.open(0).unwrap();
    world.run(20);

    world.deliver(loser, 0, &late);
    let call = world.call(0);
    world.run(20);
    assert!(world.is_fulfilled(0, call));
    assert_eq!((world.handshakes(), world.members[0].engine.counters().dials_crossed), ([1, 1], 1));
}

#[test]
fn a_peer_that_lost_its_connection_replaces_the_one_that_we_still_hold() {
    for dialler in [0, 1] {
        let mut world = World::connected();
        world.lose_wires();
        world.members[dialler].engine.close_all(IDS[1 - dialler], "reset");
        let call = world.call(dialler);
        world.run(100);
        assert!(world.is_fulfilled(dialler, call));
        assert_eq!(world.members[1 - dialler].closings.last(), Some(&Closing::Replaced));
    }
}

#[test]
fn a_silent_cut_is_found_and_a_new_link_carries_the_call() {
    for is_behind_relay in [false, true] {
        let mut world = World::connected();
        world.is_delivering = is_behind_relay;
        world.lose_wires();
        let call = world.call(0);
        world.run(1100);
        assert!(world.is_fulfilled(0, call));
        assert_eq!(world.members[0].engine.counters().silent_links, 1);
    }
}

#[test]
fn a_peer_that_is_only_late_keeps_its_link_though_no_dial_gets_through() {
    for (late_ms, is_kept) in [(4000, true), (6000, false)] {
        let mut world = World::connected();
        (world.is_reachable, world.is_delivering) = (false, true);
        let first = world.call(0);
        world.stall_wires(late_ms);
        let calls = [first, world.call(0)];
        world.run(10);
        world.members[0].dials_ms.clear();
        world.run(1000);
        assert_eq!(calls.map(|call| world.is_fulfilled(0, call)), [is_kept; 2]);
        assert_eq!(world.members[0].dials_ms.is_empty(), is_kept);
    }
}

#[test]
fn the_outage_of_a_late_peer_counts_from_when_it_was_excused() {
    let mut world = World::connected();
    (world.is_reachable, world.is_delivering) = (false, true);
    world.call(0);
    let first_down_ms = (0..1000).find_map(|_| {
        world.stall_wires(1);
        world.members[0].engine.links()[0].down_ms
    });
    assert_eq!(first_down_ms, Some(0));
}

#[test]
fn giving_up_slows_dialling_and_discards_nothing() {
    let mut world = World::new(Options::default());
    let call = world.call(0);
    world.run(120_000);
    let member = &world.members[0];
    for dials in member.dials_ms.windows(2) {
        let gap_ms = dials[1] - dials[0];
        let allowed_ms = if dials[0] < 60_000 { 1..=500 } else { 2000..=5001 };
        assert!(allowed_ms.contains(&gap_ms), "{gap_ms} ms after the dial at {} ms", dials[0]);
    }
    assert!(member.give_ups == 1 && member.engine.links()[0].given_up);

    world.is_reachable = true;
    world.run(5100);
    assert!(world.is_fulfilled(0, call) && !world.members[0].engine.links()[0].given_up);
}

#[test]
fn nonsense_costs_a_member_its_connection_and_no_call() {
    let mut world = World::connected();
    let call = world.call(0);
    world.deliver(world.last_wire(), 0, &[0xff; 64]);
    assert!(matches!(world.members[0].closings.last(), Some(Closing::Violation(_))));
    world.run(1000);
    assert!(world.is_fulfilled(0, call));
}

#[test]
fn only_members_get_a_connection_and_one_that_leaves_loses_it() {
    let mut world = World::connected();
    assert_eq!(world.members[0].engine.opened(KernelId([9; 8]), Side::Accepted, Protocol::NEWEST), None);
    world.members[0].engine.set_roster(&[]);
    assert!(!world.members[0].engine.links()[0].connected);
    assert_eq!(world.members[0].engine.opened(IDS[1], Side::Accepted, Protocol::NEWEST), None);
}

#[test]
fn an_idle_pair_sleeps() {
    let mut world = World::connected();
    world.call(0);
    world.run(120_000);
    let mut wake_ups = 0;
    while let Some(at_us) = world.members[0].engine.wake_at().filter(|&at_us| at_us < 720_000_000) {
        world.run((at_us.div_ceil(1000).saturating_sub(world.now_ms)).max(1));
        wake_ups += 1;
    }
    assert!(wake_ups <= 40, "{wake_ups} wake-ups in ten minutes");
    assert!(world.members[0].engine.links()[0].connected);
}

#[test]
fn a_new_incarnation_greets_hundreds_of_members_a_few_at_a_time() {
    let mut world = World::connected();
    let roster = Vec::from_iter((2..=200).map(|number| KernelId([number; 8])));
    world.is_reachable = false;
    world.members[0].dials_ms.clear();

    world.members[0].engine.set_roster(&roster);
    world.members[0].engine.greet_every_member();
    world.turn(0);
    world.run(300);
    assert!(world.members[0].dials_ms.len() < 10);

    world.run(50_000);
    assert!(world.members[0].dials_ms.len() >= roster.len());
}
