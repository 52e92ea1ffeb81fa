use vatkeep_engine::{Options, Waiting};
use vatkeep_kernel::{Request, admin::Command};

use crate::support::{World, no_arguments};

fn status() -> Request {
    Request::Admin(Box::new(Command::Status))
}

#[test]
fn a_call_its_result_and_its_reply_each_wait_for_their_own_sync() {
    let mut world = World::connected();
    let wire = world.last_wire();
    let sync = |world: &mut World, member: usize| {
        world.members[member].is_syncing = true;
        world.turn(member);
        world.members[member].is_syncing = false;
    };
    world.members.iter_mut().for_each(|member| member.is_syncing = false);

    let call = world.call(0);
    for member in [0, 1] {
        assert_eq!(world.intercept(wire, member), []);
        sync(&mut world, member);
        world.carry(wire, member);
    }
    assert!(!world.is_fulfilled(0, call));
    sync(&mut world, 0);
    assert!(world.is_fulfilled(0, call));
}

#[test]
fn a_greeting_and_a_status_wait_for_the_records_before_them() {
    let mut world = World::new(Options::default());
    world.members[0].is_syncing = false;
    world.call(0);
    let read = world.request(0, status());
    world.open(0).unwrap();
    world.run(100);
    assert!(world.handshakes() == [0, 0] && !world.members[0].replies.contains_key(&read));

    world.members[0].is_syncing = true;
    world.turn(0);
    world.run(10);
    assert!(world.handshakes() == [1, 1] && world.members[0].replies.contains_key(&read));
}

#[test]
fn with_copies_a_read_waits_for_a_record_of_its_own() {
    let mut world = World::new(Options { read_barrier: true, ..Options::default() });
    world.members[0].is_syncing = false;
    let read = world.request(0, status());
    assert!(!world.members[0].replies.contains_key(&read));
    assert_eq!(world.members[0].records.last(), Some(&0));
}

#[test]
fn cranks_stop_while_too_much_is_unsynced_and_start_again_by_themselves() {
    let mut world = World::new(Options { max_unsynced_bytes: 1, ..Options::default() });
    world.is_reachable = true;
    world.run(2000);
    world.members[1].is_syncing = false;
    let cranks = |world: &mut World| world.members[1].engine.status().counters.cranks;
    let before = cranks(&mut world);
    let calls = [(); 5].map(|()| {
        let call = world.call(0);
        world.run(5);
        call
    });
    assert_eq!(cranks(&mut world), before + 1);

    world.members[1].is_syncing = true;
    world.turn(1);
    world.run(5);
    assert!(calls.iter().all(|&call| world.is_fulfilled(0, call)));
}

#[test]
fn log_lines_that_wait_for_a_sync_count_as_unsynced() {
    let mut world = World::new(Options { max_unsynced_bytes: 100_000, ..Options::default() });
    world.members[0].is_syncing = false;
    let (target, args) = (world.members[0].own_url, no_arguments());
    world.request(
        0,
        Request::Call { target, method: "chatter".into(), args, key: None, predates_restore: false },
    );
    world.run(200);

    let cranks = world.members[0].engine.status().counters.cranks;
    assert!((50..3000).contains(&cranks), "{cranks} lines of 1,000 bytes wait");
}

#[test]
fn the_driver_is_told_when_no_one_waits_for_a_record() {
    let mut world = World::connected();
    world.call(0);
    world.run(10);
    world.members[0].is_syncing = false;
    let next = world.members[0].records.len() as u64 + 1;
    world.members[0].engine.record_action("something".into());
    world.turn(0);
    assert_eq!(
        (world.members[0].engine.is_synced(), world.members[0].engine.waiting_for(next)),
        (false, Waiting::NoOne)
    );
    world.request(0, status());
    assert_eq!(world.members[0].engine.waiting_for(next), Waiting::Someone);
}

#[test]
fn an_entry_that_only_tidies_the_peers_tables_does_not_ask_for_a_sync() {
    let mut world = World::connected();
    let (wire, target) = (world.last_wire(), world.members[0].url);
    let id = world.request(
        0,
        Request::Call {
            target,
            method: "make".into(),
            args: no_arguments(),
            key: Some("key".into()),
            predates_restore: false,
        },
    );
    world.members[0].engine.cancel_request(id);
    world.carry(wire, 0);
    world.members[0].is_syncing = false;
    let next = world.members[0].records.len() as u64 + 1;
    world.carry(wire, 1);
    assert_eq!(world.members[0].engine.waiting_for(next), Waiting::Bookkeeping);
}

fn keyless(world: &mut World, method: &str) -> vatkeep_kernel::RequestId {
    let (target, args) = (world.members[0].own_url, crate::support::no_arguments());
    world
        .request(0, Request::Call { target, method: method.into(), args, key: None, predates_restore: false })
}

#[test]
fn a_call_that_only_reads_stores_nothing_and_waits_for_what_it_may_have_read() {
    let mut world = World::new(Options::default());
    world.members[0].is_syncing = false;
    let records = world.members[0].records.len();
    let read = keyless(&mut world, "echo");
    assert!(world.is_fulfilled(0, read));
    assert_eq!(world.members[0].records.len(), records);

    let calls = [keyless(&mut world, "make"), keyless(&mut world, "echo")];
    assert!(calls.iter().all(|&id| !world.is_fulfilled(0, id)));
    assert_eq!(world.members[0].records.len(), records + 1);
    world.members[0].is_syncing = true;
    world.turn(0);
    assert!(calls.iter().all(|&id| world.is_fulfilled(0, id)));
}

#[test]
fn with_copies_a_call_that_only_reads_waits_for_an_empty_record() {
    let mut world = World::new(Options { read_barrier: true, ..Options::default() });
    world.members[0].is_syncing = false;
    let read = keyless(&mut world, "echo");
    assert!(!world.is_fulfilled(0, read));
    assert_eq!(world.members[0].records.last(), Some(&0));
}

#[test]
fn a_backlog_drains_though_seals_are_far_apart_and_each_has_callers() {
    let links = vatkeep_engine::Settings { base_window_bytes: 4 << 20, ..Default::default() };
    let mut world = World::new(Options { links, ..Options::default() });
    world.is_reachable = true;
    world.run(2000);
    let (target, wire) = (world.members[0].url, world.last_wire());

    for calls in [100].into_iter().chain([12; 20]) {
        world.now_ms += 8;
        for _ in 0..calls {
            let args = vatkeep_kernel::ClientValue { body: vec![0; 10_000], refs: Vec::new() };
            let call = vatkeep_kernel::Request::Call {
                target,
                method: "echo".into(),
                args,
                key: None,
                predates_restore: false,
            };
            world.queue(0, call);
        }
        let member = &mut world.members[0];
        member.engine.set_time(crate::support::now(world.now_ms));
        while member.engine.work(1000) {}
        member.records.extend(member.engine.seal().map(|record| record.bytes.len()));
        member.engine.durable(member.records.len() as u64);
        world.carry(wire, 0);
    }

    assert_eq!(world.members[1].engine.status().counters.resolutions_sent, 340);
}
