//! Clients who come faster than the kernel, or than its peer, can serve them.

use vatkeep_engine::Options;
use vatkeep_kernel::{Limits, Refusal, Reply, Request, RequestId, Shortage};
use vatkeep_wire::Token;

use crate::support::{World, no_arguments, now};

fn call(target: Token, method: &str, key: impl ToString) -> Request {
    Request::Call {
        target,
        method: method.into(),
        args: no_arguments(),
        key: Some(key.to_string()),
        predates_restore: false,
    }
}

impl World {
    /// Member 0 does no work for this long.
    fn stall(&mut self, ms: u64) {
        self.now_ms += ms;
        self.members[0].engine.set_time(now(self.now_ms));
    }

    fn queue_own(&mut self, method: &str, key: impl ToString) -> RequestId {
        self.queue(0, call(self.members[0].own_url, method, key))
    }

    /// A call that stays open while the other member is away.
    fn call_peer(&mut self, key: impl ToString) -> RequestId {
        self.request(0, call(self.members[0].url, "echo", key))
    }

    fn shortage(&self, id: RequestId) -> Option<Shortage> {
        if let Refusal::Busy(busy) = self.refusal(id)? { Some(busy.cause) } else { None }
    }

    fn heal(&mut self) {
        self.is_reachable = true;
        self.run(2000);
    }

    fn cranks(&mut self, member: usize) -> u64 {
        self.members[member].engine.status().counters.cranks
    }

    fn refusal(&self, id: RequestId) -> Option<&Refusal> {
        if let Some(Reply::Refused(refusal)) = self.members[0].replies.get(&id) {
            Some(refusal)
        } else {
            None
        }
    }
}

#[test]
fn repeats_of_waiting_calls_take_no_place_and_share_their_answers() {
    let mut world = World::connected();
    let (calls, before) = (Limits::default().client_queue_entries / 3, world.cranks(0));
    let mut tries = Vec::new();
    for _ in 0..5 {
        tries.extend((0..calls).map(|key| world.queue_own("echo", key)));
        world.stall(300);
    }
    world.turn(0);
    assert!(tries.iter().all(|&id| world.is_fulfilled(0, id)));
    assert_eq!(world.cranks(0) - before, calls);
}

#[test]
fn a_full_queue_refuses_a_new_call_and_not_the_repeat_of_one_that_it_holds() {
    let mut world = World::connected();
    (0..Limits::default().client_queue_entries).for_each(|key| _ = world.queue_own("echo", key));
    let (new, repeat) = (world.queue_own("echo", "new"), world.queue_own("echo", 0));
    world.turn(0);
    assert!(matches!(world.refusal(new), Some(Refusal::Busy(_))) && world.is_fulfilled(0, repeat));
}

#[test]
fn a_repeat_with_another_method_or_behind_a_revocation_does_not_share_the_answer() {
    let mut world = World::connected();
    world.queue_own("echo", "slow");
    world.stall(300);
    let (first, other) = (world.queue_own("echo", "key"), world.queue_own("other", "key"));
    world.queue(0, Request::Revoke(world.members[0].own_url));
    let late = world.queue_own("echo", "key");
    world.turn(0);
    assert!(world.is_fulfilled(0, first));
    assert_eq!(
        (world.refusal(other), world.refusal(late)),
        (Some(&Refusal::KeyReused), Some(&Refusal::UrlRevoked))
    );
}

#[test]
fn overload_refuses_new_calls_and_never_the_repeat_of_one_that_ran() {
    let mut world = World::connected();
    world.queue_own("echo", "ran");
    world.turn(0);
    let (mut calls, mut repeats) = (Vec::new(), Vec::new());
    for ms in 0..2000 {
        calls.extend((0..20).map(|number| world.queue_own("echo", ms * 20 + number)));
        repeats.push(world.queue_own("echo", "ran"));
        world.stall(1);
        let served = world.cranks(0) + 10;
        while world.cranks(0) < served && world.members[0].engine.work(1) {}
    }
    world.turn(0);
    let refused = calls.iter().filter(|&&id| matches!(world.refusal(id), Some(Refusal::Busy(_)))).count();
    assert!(refused > 1000 && repeats.iter().all(|&id| world.is_fulfilled(0, id)), "{refused}");
}

#[test]
fn a_full_disk_refuses_new_calls_and_never_a_repeat() {
    let mut world = World::new(Options::default());
    world.queue_own("echo", "ran");
    world.call_peer("open");
    world.members[0].engine.set_space_low(true);
    let [new, ran] = ["new", "ran"].map(|key| world.queue_own("echo", key));
    let open = world.call_peer("open");
    world.heal();
    assert_eq!(world.shortage(new), Some(Shortage::DiskFull));
    assert!(world.is_fulfilled(0, ran) && world.is_fulfilled(0, open));
}

#[test]
fn the_outcomes_of_one_batch_share_timers_and_are_all_forgotten_in_time() {
    let mut world = World::connected();
    let timers = |world: &mut World| world.members[0].engine.status().rows.timers;
    let before = timers(&mut world);
    (0..41).for_each(|key| _ = world.queue_own("echo", key));
    world.turn(0);
    assert_eq!(timers(&mut world) - before, 3);

    let kept = |world: &mut World| {
        world.turn(0);
        let target = world.members[0].own_url;
        let asks = Vec::from_iter(
            (0..41)
                .map(|key| world.request(0, Request::Outcome { target, key: key.to_string(), wait: false })),
        );
        asks.into_iter().filter(|&id| world.is_fulfilled(0, id)).count()
    };
    world.stall(Limits::default().outcome_retention_ms - 1);
    assert_eq!(kept(&mut world), 41);
    world.stall(1);
    assert_eq!(kept(&mut world), 0);
}

#[test]
fn a_full_outbox_says_so() {
    let limits = Limits { peer_outbox_entries: 10, ..Limits::default() };
    let mut world = World::with_limits(Options::default(), limits);
    let calls = Vec::from_iter((0..11).map(|key| world.call_peer(key)));
    assert_eq!(world.shortage(calls[10]), Some(Shortage::OutboxFull));
    let repeat = world.call_peer(0);
    world.heal();
    assert!(world.is_fulfilled(0, repeat));
}

#[test]
fn callers_who_wait_on_a_peer_give_up_their_places_and_keep_their_calls() {
    let mut world = World::with_limits(Options::default(), Limits { open_requests: 10, ..Limits::default() });
    let keyless = world.call(0);
    let stranded = Vec::from_iter((0..1000).map(|key| world.call_peer(key)));
    let bystanders = ["new", "new"].map(|key| world.queue_own("echo", key));
    world.turn(0);
    assert!(bystanders.iter().all(|&id| world.is_fulfilled(0, id)));
    assert!(stranded[..991].iter().all(|&id| world.refusal(id) == Some(&Refusal::Evicted)));

    let before = world.cranks(1);
    world.heal();
    let repeats = Vec::from_iter((0..991).map(|key| world.call_peer(key)));
    assert!(repeats.iter().chain(&stranded[991..]).chain([&keyless]).all(|&id| world.is_fulfilled(0, id)));
    assert_eq!(world.cranks(1) - before, 1001);
}

#[test]
fn the_repeat_of_a_call_that_ran_gets_its_outcome_while_every_place_is_taken() {
    let mut world = World::with_limits(Options::default(), Limits { open_requests: 10, ..Limits::default() });
    world.queue_own("echo", "ran");
    world.turn(0);
    let stranded = Vec::from_iter((0..11).map(|key| world.call_peer(key)));
    assert_eq!(world.refusal(stranded[0]), Some(&Refusal::Evicted));

    let (before, repeat) = (world.cranks(0), world.queue_own("echo", "ran"));
    world.turn(0);
    assert!(world.is_fulfilled(0, repeat));
    assert_eq!(world.cranks(0), before);
}

#[test]
fn requests_for_unknown_urls_cannot_fill_the_door() {
    let limits = Limits { client_queue_entries: 10, ..Limits::default() };
    let mut world = World::with_limits(Options::default(), limits);
    let strangers = Vec::from_iter((0..100).map(|key| world.queue(0, call(Token([7; 16]), "echo", key))));
    let member = world.queue_own("echo", "key");
    world.turn(0);
    assert!(strangers.iter().all(|&id| world.refusal(id) == Some(&Refusal::UnknownUrl)));
    assert!(world.is_fulfilled(0, member));
}

/// Each call is a stream and a key, and stream 0 only looks up. Returns their places in the list, in the order of their replies.
fn order_of_replies(calls: impl IntoIterator<Item = (u64, u64)>) -> Vec<u64> {
    let World { members: [mut member, _], .. } = World::connected();
    for (place, (stream, key)) in (0..).zip(calls) {
        let (target, key) = (member.own_url, key.to_string());
        let call = match stream {
            0 => Request::Outcome { target, key, wait: true },
            _ => Request::Call {
                target,
                method: "echo".into(),
                args: no_arguments(),
                key: Some(key),
                predates_restore: false,
            },
        };
        member.engine.request_on(vatkeep_kernel::StreamId(stream), vatkeep_kernel::RequestId(place), call);
    }
    while member.engine.work(1000) {}
    let number = member.engine.seal().unwrap().number;
    member.engine.durable(number);
    let place = |action| if let vatkeep_engine::Action::Reply(id, _) = action { Some(id.0) } else { None };
    std::iter::from_fn(|| member.engine.next_action()).filter_map(place).collect()
}

#[test]
fn a_call_does_not_wait_behind_another_streams_flood_of_the_same_vat() {
    let order = order_of_replies((0..1000).map(|key| (1, key)).chain([(2, 1000)]));
    assert_eq!(order, Vec::from_iter([0, 1000].into_iter().chain(1..1000)));
}

#[test]
fn a_client_that_repeats_a_call_on_a_new_stream_does_not_overtake_it() {
    let order = order_of_replies((0..100).map(|key| (1, key)).chain([(2, 99), (2, 100)]));
    assert_eq!(order, Vec::from_iter(0..102));
}

#[test]
fn a_look_up_passes_a_flood_but_not_the_call_that_has_its_key() {
    let order = order_of_replies((0..100).map(|key| (1, key)).chain([(0, 99), (0, 500)]));
    assert_eq!(order, Vec::from_iter([0, 1, 101].into_iter().chain(2..101)));
}
