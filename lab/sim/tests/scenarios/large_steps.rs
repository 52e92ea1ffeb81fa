//! Small cranks with vast consequences. Each story would log 8 MB or more at once, if a step did all that it sets off.

use std::{cell::RefCell, rc::Rc};

use vatkeep_kernel::admin::{self, Command, Paging};
use vatkeep_sim::{Crank, Ref};

use crate::*;

const EPOCH_BYTES: usize = 128 << 10;
const VALUE_BYTES: u32 = 20_000;
const COUNT: usize = 400;

fn world<const N: usize>() -> (World, [Vat; N]) {
    World::with_setup(1, large(Limits { checkpoint_bytes: EPOCH_BYTES, ..Limits::default() }))
}

/// What was put off outlasts a restart, and the holds still add up.
fn assert_ends_in_short_records(mut world: World, kernel: usize) {
    world.lose_power_and_recover(kernel);
    world.assert_tables_agree();
    world.run_until_settled();
    let longest = world.longest_record_bytes();
    assert!(longest < 8 * EPOCH_BYTES, "a record has {longest} bytes");
    world.assert_all_is_collected();
}

fn fulfil_with_much(vat: &mut Crank<'_>, resolver: Ref, refs: &[Ref]) {
    vat.padding = VALUE_BYTES;
    vat.resolve(resolver, Some(Answer::Value(refs.to_vec())));
    vat.padding = 0;
}

fn settle_with_much(world: &mut World, vat: Vat, promise: Id, refs: Vec<Id>) {
    world.crank(vat, move |vat| {
        let (resolver, refs) = (vat.resolver(promise), Vec::from_iter(refs.iter().map(|id| vat.get(*id))));
        fulfil_with_much(vat, resolver, &refs);
    });
}

fn open_many(world: &mut World, vat: Vat, count: usize) -> Vec<Id> {
    (0..count).map(|_| open(world, vat, Some(DAY_S))).collect()
}

fn follow_all(world: &mut World, vat: Vat, links: Vec<(Id, Id)>) {
    world.crank(vat, move |vat| {
        for &(follower, leader) in &links {
            let (resolver, leader) = (vat.resolver(follower), vat.get(leader));
            vat.resolve(resolver, Some(Answer::Just(leader)));
        }
    });
}

#[test]
fn a_long_chain_of_followers_takes_a_large_value() {
    let (mut world, [a]) = world();
    let chain = open_many(&mut world, a, COUNT);
    follow_all(&mut world, a, chain.windows(2).map(|pair| (pair[0], pair[1])).collect());

    settle_with_much(&mut world, a, chain[COUNT - 1], vec![]);

    assert_ends_in_short_records(world, a.kernel);
}

#[test]
fn one_crank_has_many_promises_follow_a_large_value() {
    let (mut world, [a]) = world();
    let (leader, followers) = (open(&mut world, a, None), open_many(&mut world, a, COUNT));
    settle_with_much(&mut world, a, leader, vec![]);

    follow_all(&mut world, a, followers.into_iter().map(|follower| (follower, leader)).collect());

    assert_ends_in_short_records(world, a.kernel);
}

#[test]
fn many_calls_of_a_peer_wait_for_followers_of_a_large_value() {
    let (mut world, [a, b]) = world();
    let (root, last, middle) =
        (world.introduce(a, b), open(&mut world, a, Some(DAY_S)), open_many(&mut world, a, 4));
    let mut calls = Vec::new();
    for &promise in &middle {
        let follow = world.script(move |vat| Finish::with(vat.get(promise)));
        calls.extend((0..COUNT / 4).map(|_| world.send(b, root, "await", &[], follow)));
    }
    world.run_until_quiet();
    follow_all(&mut world, a, middle.into_iter().map(|follower| (follower, last)).collect());

    settle_with_much(&mut world, a, last, vec![]);

    world.run_until_settled();
    assert!(calls.into_iter().all(|call| world.outcome(call) == FULFILLED));
    assert_ends_in_short_records(world, a.kernel);
}

#[test]
fn one_crank_passes_a_large_settled_promise_many_times() {
    let (mut world, [a, b]) = world();
    let (root, promise) = (world.introduce(b, a), open(&mut world, a, None));
    settle_with_much(&mut world, a, promise, vec![]);
    let wait = world.script(|vat| Finish::wait_for(&vat.args, Task::Nothing));

    world.crank(a, move |vat| {
        let (root, promise) = (vat.get(root), vat.get(promise));
        (0..COUNT).for_each(|_| _ = vat.notify(root, "await", &[promise], wait));
    });

    assert_ends_in_short_records(world, a.kernel);
}

/// No step has room to go round the ring, so a later one must know where it began.
#[test]
fn one_message_passes_a_ring_of_large_settled_promises() {
    let (mut world, [a, b]) = world();
    let (root, ring) = (world.introduce(b, a), open_many(&mut world, a, COUNT));
    (0..COUNT).for_each(|nth| settle_with_much(&mut world, a, ring[nth], vec![ring[(nth + 1) % COUNT]]));
    let wait = world.script(|vat| Finish::wait_for(&vat.args, Task::Nothing));

    world.send(a, root, "await", &ring[..1], wait);

    assert_ends_in_short_records(world, a.kernel);
}

/// The oracle sees that each promise's calls keep their order.
#[test]
fn one_crank_sends_on_the_queues_of_many_promises() {
    let (mut world, [a, b]) = world();
    let (root, promises) = (world.introduce(b, a), open_many(&mut world, a, COUNT / 2));
    for &promise in promises.iter().chain(&promises) {
        world.crank(a, move |vat| {
            let promise = vat.get(promise);
            vat.padding = VALUE_BYTES;
            vat.notify(promise, "early", &[], Task::Nothing);
            vat.padding = 0;
        });
    }

    world.crank(a, move |vat| {
        for &promise in &promises {
            let (root, resolver, promise) = (vat.get(root), vat.resolver(promise), vat.get(promise));
            vat.resolve(resolver, Some(Answer::Just(root)));
            vat.notify(promise, "late", &[], Task::Nothing);
        }
    });

    assert_ends_in_short_records(world, a.kernel);
}

#[test]
fn one_crank_holds_exports_and_watches_many_large_objects() {
    let (mut world, [a, b]) = world();
    let (root, keep) = (world.introduce(b, a), world.keeping());
    let create_large = |vat: &mut Crank<'_>| {
        vat.padding = VALUE_BYTES;
        let object = vat.create(&[]);
        vat.padding = 0;
        vat.keep(object)
    };
    let objects: Vec<_> = (0..COUNT).map(|_| world.crank(a, create_large)).collect();

    world.crank(a, move |vat| {
        let (root, objects) = (vat.get(root), Vec::from_iter(objects.iter().map(|id| vat.get(*id))));
        vat.notify(root, "take", &objects, keep);
        objects.into_iter().for_each(|object| vat.watch(object));
    });

    assert_ends_in_short_records(world, a.kernel);
}

#[test]
fn no_send_overtakes_the_resolutions_of_a_full_step() {
    let (mut world, [a, b]) = world();
    let (root, promises) = (world.introduce(b, a), open_many(&mut world, a, COUNT / 8));
    promises.iter().for_each(|promise| give(&mut world, a, root, *promise));
    world.run_until_quiet();
    let (given, pending) = (promises.clone(), Rc::new(RefCell::new(Vec::new())));
    let seen = pending.clone();
    let count_pending = world.script(move |vat| {
        let promises = Vec::from_iter(given.iter().map(|id| vat.get(*id)));
        seen.borrow_mut().push(promises.into_iter().filter(|it| vat.outcome(*it).is_none()).count());
        Finish::Return(Answer::Value(vec![]))
    });

    world.crank(a, move |vat| {
        for &promise in &promises {
            let resolver = vat.resolver(promise);
            fulfil_with_much(vat, resolver, &[]);
        }
        let root = vat.get(root);
        vat.notify(root, "closed", &[], count_pending);
    });
    world.send(a, root, "later", &[], count_pending);

    world.run_until_quiet();
    assert_eq!(*pending.borrow(), [0, 0]);
    assert_ends_in_short_records(world, a.kernel);
}

#[test]
fn no_send_overtakes_the_values_of_promises_that_a_full_step_passed() {
    let (mut world, [a, b]) = world();
    let (root, promises) = (world.introduce(b, a), open_many(&mut world, a, COUNT / 8));
    let (keeping, pending) = (world.keeping(), Rc::new(RefCell::new(Vec::new())));
    let (given, seen) = (promises.clone(), pending.clone());
    let count_pending = world.script(move |vat| {
        let promises = Vec::from_iter(given.iter().map(|id| vat.get(*id)));
        seen.borrow_mut().push(promises.into_iter().filter(|it| vat.outcome(*it).is_none()).count());
        Finish::DONE
    });

    world.crank(a, move |vat| {
        let root = vat.get(root);
        for &id in &promises {
            let (promise, resolver) = (vat.get(id), vat.resolver(id));
            fulfil_with_much(vat, resolver, &[]);
            vat.notify(root, "ticket", &[promise], keeping);
        }
        vat.notify(root, "closed", &[], count_pending);
    });

    world.run_until_quiet();
    assert_eq!(*pending.borrow(), [0]);
    assert_ends_in_short_records(world, a.kernel);
}

#[test]
fn no_call_overtakes_the_queues_that_a_full_step_sends_on() {
    let (mut world, [a, b]) = world();
    let (root, promises) = (world.introduce(b, a), open_many(&mut world, a, COUNT / 8));
    for &promise in &promises {
        world.crank(a, move |vat| {
            let promise = vat.get(promise);
            vat.padding = VALUE_BYTES;
            vat.notify(promise, "deposit", &[], Task::Nothing);
            vat.padding = 0;
        });
    }
    let earlier = world.deliveries(root).len();

    world.crank(a, move |vat| {
        for &promise in &promises {
            let (root, resolver) = (vat.get(root), vat.resolver(promise));
            vat.resolve(resolver, Some(Answer::Just(root)));
            vat.notify(root, "withdraw", &[], Task::Nothing);
        }
    });

    world.run_until_quiet();
    assert_eq!(world.deliveries(root)[earlier..], ["deposit", "withdraw"].repeat(COUNT / 8));
    assert_ends_in_short_records(world, a.kernel);
}

/// Only the ends of the chain outlast their batch.
#[test]
fn a_long_chain_of_returned_promises_does_not_log_its_value_again_and_again() {
    let (mut world, [a]) = world();
    let (own, last) = (world.introduce(a, a), open(&mut world, a, Some(DAY_S)));
    let first = (0..COUNT).fold(world.script(move |vat| Finish::with(vat.get(last))), |next, _| {
        world.script(move |vat| Finish::with(vat.call(vat.root, "again", &[], next)))
    });
    let call = world.send(a, own, "again", &[], first);
    world.run_until_quiet();
    let before = world.status(a.kernel).unwrap().counters.record_bytes;

    settle_with_much(&mut world, a, last, vec![]);
    world.run_until_settled();

    let logged = world.status(a.kernel).unwrap().counters.record_bytes - before;
    assert_eq!(world.outcome(call), FULFILLED);
    assert!(logged < 10 * u64::from(VALUE_BYTES), "{logged} bytes were logged");
}

#[test]
fn no_command_runs_a_vat_ahead_of_what_a_full_step_left() {
    let (mut world, [a, b]) = world();
    let (root, promises) = (world.introduce(b, a), open_many(&mut world, a, COUNT / 8));
    promises.iter().for_each(|promise| give(&mut world, a, root, *promise));
    let hold = world.share_object(a, b);
    let tries = Rc::new(RefCell::new(0));
    let counted = tries.clone();
    // The vat checks each reference that it is handed, so it fails if the revoked one is still its own.
    let trap_once = world.script(move |_| {
        *counted.borrow_mut() += 1;
        if *counted.borrow() == 1 { Finish::Fail(Code::Trapped) } else { Finish::DONE }
    });
    let wait = world.script(move |_| Finish::wait_for(&[], trap_once));
    world.send(b, hold, "pay", &[], wait);
    world.run_until_quiet();
    let stuck = Command::Calls { vat: None, stuck: true, paging: Paging { from: 0, limit: 1 } };
    let admin::Answer::Calls(stuck) = world.admin(a.kernel, stuck) else { panic!("no calls") };

    let is_revoked = Rc::new(RefCell::new(false));
    let told = is_revoked.clone();
    let settle_and_revoke = world.script(move |vat| {
        for &promise in &promises {
            let resolver = vat.resolver(promise);
            fulfil_with_much(vat, resolver, &[]);
        }
        let hold = vat.args[0];
        vat.revoke(hold);
        *told.borrow_mut() = true;
        Finish::DONE
    });
    let root_of_a = world.introduce(a, b);
    world.send(b, root_of_a, "close", &[hold], settle_and_revoke);
    while !*is_revoked.borrow() {
        world.run_for_ms(1);
    }
    world.admin(a.kernel, Command::RetryCall { id: stuck.rows[0].id });

    world.run_until_quiet();
    assert_eq!((world.rows(a.kernel).trapped_calls, *tries.borrow()), (0, 2));
    assert_ends_in_short_records(world, a.kernel);
}

#[test]
fn followers_share_one_copy_of_a_large_value() {
    let (mut world, [a]) = world();
    let (leader, followers) = (open(&mut world, a, Some(DAY_S)), open_many(&mut world, a, COUNT));
    follow_all(&mut world, a, followers.into_iter().map(|follower| (follower, leader)).collect());
    let logged = |world: &mut World| world.status(a.kernel).unwrap().counters.record_bytes;
    let before = logged(&mut world);

    settle_with_much(&mut world, a, leader, vec![]);
    world.run_until_quiet();

    let copies = (logged(&mut world) - before) / u64::from(VALUE_BYTES);
    assert!(copies < 5, "it was logged {copies} times");
    assert_ends_in_short_records(world, a.kernel);
}

#[test]
fn answers_that_join_a_crowded_outbox_share_their_value() {
    let (mut world, [a, b]) =
        World::with_setup(1, Setup { socket_bytes: 1 << 20, ..large(Limits::default()) });
    let (root, promise) = (world.introduce(a, b), open(&mut world, a, Some(DAY_S)));
    let follow = world.script(move |vat| Finish::with(vat.get(promise)));
    let calls = [(); 300].map(|()| world.send(b, root, "await", &[], follow));
    world.run_until_quiet();
    world.cut(a.kernel, b.kernel);

    world.crank(a, move |vat| {
        let resolver = vat.resolver(promise);
        vat.padding = 500_000;
        vat.resolve(resolver, Some(Answer::Value(vec![])));
        vat.padding = 0;
    });
    world.run_for_ms(5000);

    let logged = world.status(a.kernel).unwrap().counters.record_bytes;
    assert!(logged < 80 << 20, "{logged} bytes were logged");
    world.lose_power_and_recover(a.kernel);
    world.heal();
    world.run_until_settled();
    assert!(calls.into_iter().all(|call| world.outcome(call) == FULFILLED));
}
