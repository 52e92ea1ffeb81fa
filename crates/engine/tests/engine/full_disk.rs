//! A kernel whose store is living on its reserve. No checkpoint ever comes.

use vatkeep_abi::Code;
use vatkeep_engine::Options;
use vatkeep_kernel::{ClientValue, Limits, Refusal, Reply, Request, RequestId, Shortage};
use vatkeep_wire::{
    Token,
    record::{self, Change},
};

use crate::support::{World, no_arguments, now};

fn stow(target: Token, bytes: usize) -> Request {
    let args = ClientValue { body: vec![0x80; bytes], refs: Vec::new() };
    Request::Call { target, method: "stow".into(), args, key: None, predates_restore: false }
}

impl World {
    fn fill_disk(&mut self, member: usize) {
        self.members[member].engine.set_space_low(true);
    }

    fn stow_at_peer(&mut self, bytes: usize) -> RequestId {
        let id = self.request(0, stow(self.members[0].url, bytes));
        self.run(100);
        id
    }
}

#[test]
fn a_peers_call_may_replace_a_row_on_a_full_disk_but_not_enlarge_it() {
    let mut world = World::connected();
    world.stow_at_peer(1000);
    world.fill_disk(1);
    let [same, longer, shorter] = [1001, 100_000, 10].map(|bytes| world.stow_at_peer(bytes));
    assert!(world.is_fulfilled(0, same) && world.is_fulfilled(0, shorter));
    let reply = &world.members[0].replies[&longer];
    assert!(matches!(reply, Reply::Outcome(Err(error)) if error.code == Code::QueueFull), "{reply:?}");
}

#[test]
fn a_kernel_that_gets_no_checkpoint_on_a_full_disk_stops_logging_and_still_refuses_calls() {
    let mut world = World::connected();
    world.stow_at_peer(100_000);
    world.fill_disk(1);
    (0..100).for_each(|_| _ = world.stow_at_peer(100_000));
    let logged: usize = world.members[1].records.iter().sum();
    assert!(logged < 3 << 20, "{logged} bytes");

    let id = world.request(1, stow(world.members[1].own_url, 1));
    let reply = world.members[1].replies.get(&id);
    assert!(matches!(reply, Some(Reply::Refused(Refusal::Busy(busy))) if busy.cause == Shortage::DiskFull));
}

#[test]
fn each_epoch_tells_the_store_what_the_open_calls_may_yet_add() {
    let owed_bytes = |calls: usize| {
        let mut world = World::with_limits(Options::default(), Limits::default());
        (0..calls).for_each(|_| _ = world.request(0, stow(world.members[0].url, 1)));
        // On a full disk, an epoch ends as soon as the kernel is quiet.
        world.fill_disk(0);
        let engine = &mut world.members[0].engine;
        engine.set_time(now(5000));
        let bytes = &engine.seal().unwrap().bytes;
        let owed = record::changes(bytes).find_map(|change| match change.unwrap() {
            Change::Put { key: record::OWED_KEY, value } => postcard::from_bytes::<u64>(value).ok(),
            _ => None,
        });
        owed.unwrap()
    };
    assert!(owed_bytes(100) > owed_bytes(0) + 100 * 200);
}

#[test]
fn reading_a_promise_makes_no_urls_on_a_full_disk() {
    let mut world = World::connected();
    let (target, args) = (world.members[0].own_url, no_arguments());
    let id = world.request(
        0,
        Request::Call { target, method: "promise".into(), args, key: None, predates_restore: false },
    );
    let Reply::Outcome(Ok(value)) = world.members[0].replies[&id].clone() else { panic!("no promise") };
    let read = || Request::Promise { promise: value.refs[0], wait: false };
    let before = world.request(0, read());
    world.fill_disk(0);
    let after = world.request(0, read());
    assert!(world.is_fulfilled(0, before));
    assert!(matches!(world.members[0].replies[&after], Reply::Refused(Refusal::Busy(_))));
}

#[test]
fn a_peers_call_may_renew_a_watch_or_an_alarm_on_a_full_disk_but_not_add_one() {
    for (method, was_set) in [("watch", false), ("watch", true), ("alarm", false), ("alarm", true)] {
        let mut world = World::connected();
        let call = |world: &mut World| {
            let (target, args) = (world.members[0].url, no_arguments());
            let id = world.request(
                0,
                Request::Call { target, method: method.into(), args, key: None, predates_restore: false },
            );
            world.run(100);
            world.is_fulfilled(0, id)
        };
        assert!(!was_set || call(&mut world));
        world.fill_disk(1);
        assert_eq!(call(&mut world), was_set, "{method}");
    }
}
