//! What each of a kernel's clients is told, and in what order their calls run.

use std::{cell::RefCell, rc::Rc};

use vatkeep_abi::{Code, Effect};
use vatkeep_kernel::{Refusal, Reply, Request};
use vatkeep_sim::{Backup, Restore, Url};
use vatkeep_wire::Token;

use super::outcome;
use crate::{Answer, Finish, Id, Limits, Setup, Task, Vat, World, create, fulfil, open, with_limits};

type Replies = Rc<RefCell<Vec<Reply>>>;

/// Sends the requests at one instant. Their replies gather in the order that they come.
fn submit(world: &mut World, kernel: usize, requests: impl IntoIterator<Item = Request>) -> Replies {
    let replies = Replies::default();
    for request in requests {
        let replies = replies.clone();
        world.submit(kernel, request, move |_, reply, _| replies.borrow_mut().push(reply));
    }
    replies
}

fn look_up(call: &Request) -> Request {
    let Request::Call { target, key: Some(key), .. } = call.clone() else { panic!("it has no key") };
    Request::Outcome { target, key, wait: false }
}

/// A new URL for something that the vat keeps.
fn url_of(world: &mut World, vat: Vat, id: Id) -> Url {
    let task = world.script(move |vat| Finish::Return(Answer::Value(vec![vat.get(id)])));
    let (call, reply) = world.call(world.root(vat), &[], task);
    world.read_reply(vat.kernel, call, reply, false).unwrap()[0]
}

fn only_url(reply: &Reply) -> Token {
    outcome(reply.clone()).unwrap().refs[0]
}

#[test]
fn a_pending_call_that_is_turned_back_keeps_its_refusal_until_it_is_repeated() {
    let (mut world, [a, b]) =
        with_limits(|limits| (limits.promise_queue_entries, limits.outcome_retention_ms) = (1, 20_000));
    let object = create(&mut world, b);
    let (result, promise) = crate::await_open_promise(&mut world, a, b, Some(100));
    let target = url_of(&mut world, a, result);
    for _ in 0..20 {
        world.notify(a, result, "filler");
        world.run_for_ms(50);
    }
    world.cut(a.kernel, b.kernel);
    let (_, call) = world.prepare_call(target, &[], Task::Nothing, true);
    let first = world.submit(a.kernel, call.clone(), |_, _, _| {});
    assert!(matches!(world.ask(a.kernel, look_up(&call)), Reply::Pending));
    world.hang_up(first);

    world.heal();
    world.run_for_ms(10_000);
    world.lose_power_and_recover(a.kernel);
    let told = world.ask(a.kernel, look_up(&call));
    assert!(matches!(told, Reply::Refused(Refusal::Busy(_))), "{told:?}");

    fulfil(&mut world, b, promise, Some(object));
    world.run_for_ms(5000);
    let ran = outcome(world.ask(a.kernel, call.clone()));
    assert!(ran.is_ok());
    // The refusal's time to expire passes, and the outcome's does not.
    world.run_for_ms(18_000);
    assert_eq!(outcome(world.ask(a.kernel, call)), ran);
}

/// Puts the backup back, and begins an incarnation on it if it `is_new`.
fn restore(world: &mut World, kernel: usize, backup: &Backup, is_new: bool) {
    world.restore(kernel, backup, Restore::Copied);
    if is_new {
        world.order_new_incarnation(kernel);
    }
    world.start(kernel);
    world.run_for_ms(5000);
}

fn effect(reply: Reply) -> Effect {
    outcome(reply).unwrap_err().effect
}

#[test]
fn a_call_that_was_open_in_a_backup_is_never_told_that_it_did_not_run() {
    for is_new in [false, true] {
        let (mut world, [vat]) = World::of(1);
        world.order_retirement(vat.kernel, world.rogue());
        let (object, promise) = (create(&mut world, vat), open(&mut world, vat, Some(100)));
        let (target, refuse) =
            (url_of(&mut world, vat, promise), world.script(|_| Finish::Fail(Code::Threw)));
        let (_, ended) = world.prepare_call(world.root(vat), &[], refuse, true);
        assert_eq!(effect(world.ask(vat.kernel, ended.clone())), Effect::DidNotRun);
        let (_, call) = world.prepare_call(target, &[], Task::Nothing, true);
        let first = world.submit(vat.kernel, call.clone(), |_, _, _| {});
        assert!(matches!(world.ask(vat.kernel, look_up(&call)), Reply::Pending));
        world.hang_up(first);
        let backup = world.back_up(vat.kernel).expect("it is running");
        fulfil(&mut world, vat, promise, Some(object));
        assert!(outcome(world.ask(vat.kernel, call.clone())).is_ok());

        restore(&mut world, vat.kernel, &backup, is_new);
        world.lose_power_and_recover(vat.kernel);
        fulfil(&mut world, vat, promise, None);

        for request in [look_up(&call), call] {
            assert_eq!(effect(world.ask(vat.kernel, request)), Effect::InDoubt);
        }
        let (_, later) = world.prepare_call(world.root(vat), &[], refuse, true);
        for request in [look_up(&ended), later] {
            assert_eq!(effect(world.ask(vat.kernel, request)), Effect::DidNotRun);
        }
    }
}

#[test]
fn a_refusal_in_a_backup_is_forgotten_since_the_call_may_have_been_repeated() {
    let (mut world, [a, b]) = with_limits(|limits| limits.promise_queue_entries = 1);
    let (result, _) = crate::await_open_promise(&mut world, a, b, Some(100));
    let target = url_of(&mut world, a, result);
    for _ in 0..20 {
        world.notify(a, result, "filler");
        world.run_for_ms(50);
    }
    world.cut(a.kernel, b.kernel);
    let (_, call) = world.prepare_call(target, &[], Task::Nothing, true);
    let first = world.submit(a.kernel, call.clone(), |_, _, _| {});
    assert!(matches!(world.ask(a.kernel, look_up(&call)), Reply::Pending));
    world.hang_up(first);
    world.heal();
    world.run_for_ms(10_000);
    assert!(matches!(world.ask(a.kernel, look_up(&call)), Reply::Refused(Refusal::Busy(_))));

    let backup = world.back_up(a.kernel).expect("it is running");
    restore(&mut world, a.kernel, &backup, true);

    let told = world.ask(a.kernel, look_up(&call));
    assert!(matches!(told, Reply::Refused(Refusal::KeyMayBeLost { .. })), "{told:?}");
}

#[test]
fn each_client_that_waits_for_a_promise_gets_a_url_of_its_own() {
    let (mut world, [vat]) = World::of(1);
    let (object, promise) = (create(&mut world, vat), open(&mut world, vat, None));
    let urls = [(); 2].map(|()| url_of(&mut world, vat, promise).token);
    let replies =
        submit(&mut world, vat.kernel, urls.map(|promise| Request::Promise { promise, wait: true }));
    world.run_for_ms(100);

    fulfil(&mut world, vat, promise, Some(object));
    world.run_for_ms(100);

    assert_ne!(only_url(&replies.borrow()[0]), only_url(&replies.borrow()[1]));
}

#[test]
fn copies_of_a_large_result_are_counted_before_they_are_made() {
    let (mut world, [vat]) = World::with_setup(1, crate::large(Limits::default()));
    let large = world.script(|vat| {
        vat.padding = 1_000_000;
        Finish::Return(Answer::Value(vec![]))
    });
    let (_, call) = world.prepare_call(world.root(vat), &[], large, true);

    for request in [call.clone(), look_up(&call), call] {
        let (_, write) = world.prepare_call(world.root(vat), &[], Task::Nothing, true);
        world.set_disk_hung(world.machine_of(vat.kernel), true);
        let replies = submit(&mut world, vat.kernel, [write].into_iter().chain(vec![request; 300]));
        world.run_for_ms(1000);
        world.set_disk_hung(world.machine_of(vat.kernel), false);
        world.run_for_ms(5000);
        let count = |is: fn(&Reply) -> bool| replies.borrow().iter().filter(|reply| is(reply)).count();
        let whole = count(|reply| matches!(reply, Reply::Outcome(Ok(value)) if value.body.len() > 1_000_000));
        assert!((60..=70).contains(&whole), "{whole} copies were made at once");
        assert_eq!(count(|reply| matches!(reply, Reply::Refused(Refusal::InDoubt(_)))), 300 - whole);
    }
}

#[test]
fn a_revocation_ends_the_waits_and_the_outcomes_behind_it_for_good() {
    // The call ends before the revocation would be forgotten, or long after.
    for open_ms in [1500, 7000] {
        let (mut world, [vat]) =
            with_limits(|limits| (limits.lease_ms, limits.outcome_retention_ms) = (2000, 2000));
        let (object, promise) = (create(&mut world, vat), open(&mut world, vat, None));
        let [target, awaited] = [object, promise].map(|id| url_of(&mut world, vat, id));
        let follow = world.script(move |vat| Finish::with(vat.get(promise)));
        let (_, call) = world.prepare_call(target, &[], follow, true);
        let wait = Request::Promise { promise: awaited.token, wait: true };
        let replies = submit(&mut world, vat.kernel, [call.clone(), wait]);
        world.run_for_ms(100);

        for url in [target, awaited] {
            world.ask(vat.kernel, Request::Revoke(url.token));
        }
        let told = replies.take();
        assert!(
            matches!(told[..], [Reply::Refused(Refusal::InDoubt(_)), Reply::Refused(Refusal::UrlRevoked)]),
            "{told:?}"
        );
        let is_refused = |world: &mut World, ms| {
            (0..ms / 100).all(|_| {
                world.run_for_ms(100);
                let reply = world.ask(vat.kernel, look_up(&call));
                matches!(reply, Reply::Refused(Refusal::UrlRevoked | Refusal::UnknownUrl))
            })
        };
        assert!(is_refused(&mut world, open_ms));
        fulfil(&mut world, vat, promise, Some(object));
        assert!(is_refused(&mut world, 5000));
        assert!(matches!(world.ask(vat.kernel, look_up(&call)), Reply::Refused(Refusal::UnknownUrl)));
    }
}

#[test]
fn a_full_door_does_not_refuse_a_repeat_while_an_earlier_try_waits() {
    let (mut world, [vat]) =
        with_limits(|limits| (limits.client_queue_entries, limits.promise_queue_entries) = (20, 1));
    let promise = open(&mut world, vat, None);
    let [target, spare] = [(); 2].map(|()| url_of(&mut world, vat, promise));
    let (_, filler) = world.prepare_call(target, &[], Task::Nothing, false);
    submit(&mut world, vat.kernel, [filler]);
    world.run_for_ms(100);
    let slow = world.script(|vat| {
        vat.burn(1_500_000);
        vat.create(&[]);
        Finish::DONE
    });
    let work = move |world: &mut World, count| {
        Vec::from_iter((0..count).map(|_| world.prepare_call(world.root(vat), &[], slow, false).1))
    };
    let (_, call) = world.prepare_call(target, &[], Task::Nothing, true);

    // The first try is refused for the promise's queue. The third comes while the second waits behind the work.
    let (third, again) = (Rc::new(RefCell::new(None)), call.clone());
    let slot = third.clone();
    world.submit(vat.kernel, call.clone(), move |world, _, _| {
        let more = work(world, 40);
        submit(world, vat.kernel, more);
        *slot.borrow_mut() = Some(submit(world, vat.kernel, [again]));
    });
    let between = work(&mut world, 17);
    submit(&mut world, vat.kernel, [Request::Revoke(spare.token)].into_iter().chain(between).chain([call]));
    world.run_for_ms(5000);

    let told = third.take().unwrap().take();
    let is_queue_full = |busy: &vatkeep_kernel::Busy| busy.cause == vatkeep_kernel::Shortage::QueueFull;
    assert!(matches!(&told[..], [Reply::Refused(Refusal::Busy(busy))] if is_queue_full(busy)), "{told:?}");
}

#[test]
fn calls_to_one_vat_keep_their_order_while_the_first_waits_for_a_row() {
    for is_by_promise in [false, true] {
        let limits = Limits { checkpoint_bytes: 2000, ..Limits::default() };
        let (mut world, [vat]) =
            World::with_setup(1, Setup { cold_percent: 100, limits, ..Setup::default() });
        let cold = world.deploy(vat.kernel);
        for _ in 0..40 {
            let (_, call) = world.prepare_call(world.root(vat), &[], Task::Nothing, true);
            world.ask(vat.kernel, call);
        }
        world.run_for_ms(10_000);
        world.kill(vat.kernel);
        world.start(vat.kernel);
        world.run_for_ms(5000);
        let (object, promise) = (create(&mut world, vat), open(&mut world, vat, None));
        let [by_object, by_promise] = [object, promise].map(|id| url_of(&mut world, vat, id));
        fulfil(&mut world, vat, promise, Some(object));

        world.hold_errands(vat.kernel);
        let target = if is_by_promise { by_promise } else { world.root(vat) };
        let (_, first) = world.prepare_call(target, &[world.root(cold)], Task::Nothing, false);
        let (_, second) = world.prepare_call(by_object, &[], Task::Nothing, false);
        let [first, second] = [first, second].map(|call| submit(&mut world, vat.kernel, [call]));
        world.run_for_ms(1000);
        assert_eq!([first.borrow().len(), second.borrow().len()], [0, 0]);

        world.release_errands(vat.kernel, false);
        world.run_for_ms(1000);
        assert_eq!([first.borrow().len(), second.borrow().len()], [1, 1]);
    }
}

#[test]
fn whoever_waits_for_a_call_past_its_url_s_lease_is_no_stranger() {
    let (mut world, [vat]) = with_limits(|limits| limits.lease_ms = 1000);
    let (object, promise) = (create(&mut world, vat), open(&mut world, vat, None));
    let target = url_of(&mut world, vat, object);
    let follow = world.script(move |vat| Finish::with(vat.get(promise)));
    let (_, call) = world.prepare_call(target, &[], follow, true);
    submit(&mut world, vat.kernel, [call]);
    world.run_for_ms(3000);
    assert!(world.knows_url(target));

    fulfil(&mut world, vat, promise, None);
    assert!(!world.knows_url(target));
}

#[test]
fn a_url_can_be_revoked_past_its_lease_while_its_keys_give_anything() {
    for (has_ended, is_revoked) in [(false, true), (true, true), (true, false)] {
        let (mut world, [vat]) =
            with_limits(|limits| (limits.lease_ms, limits.outcome_retention_ms) = (1000, 3000));
        let (object, promise) = (create(&mut world, vat), open(&mut world, vat, None));
        let target = url_of(&mut world, vat, object);
        let follow = world.script(move |vat| Finish::with(vat.get(promise)));
        let (_, call) = world.prepare_call(target, &[], follow, true);
        submit(&mut world, vat.kernel, [call.clone()]);
        world.run_for_ms(6000);
        if has_ended {
            fulfil(&mut world, vat, promise, Some(object));
            world.run_for_ms(2000);
            assert!(outcome(world.ask(vat.kernel, look_up(&call))).is_ok());
        }

        let revoke = Request::Revoke(target.token);
        if is_revoked {
            assert!(matches!(world.ask(vat.kernel, revoke.clone()), Reply::Done));
            for _ in 0..if has_ended { 20 } else { 100 } {
                let reply = world.ask(vat.kernel, look_up(&call));
                assert!(matches!(reply, Reply::Refused(Refusal::UrlRevoked)), "{reply:?}");
                world.run_for_ms(100);
            }
        }
        if !has_ended {
            fulfil(&mut world, vat, promise, Some(object));
        }
        world.run_for_ms(7000);
        for request in [look_up(&call), revoke] {
            assert!(matches!(world.ask(vat.kernel, request), Reply::Refused(Refusal::UnknownUrl)));
        }
    }
}

#[test]
fn a_revocation_outlasts_outcomes_that_were_kept_under_longer_limits() {
    let (mut world, [vat]) = with_limits(|limits| limits.outcome_retention_ms = 20_000);
    let object = create(&mut world, vat);
    let target = url_of(&mut world, vat, object);
    let (_, call) = world.prepare_call(target, &[], Task::Nothing, true);
    assert!(outcome(world.ask(vat.kernel, call.clone())).is_ok());
    (world.setup.limits.lease_ms, world.setup.limits.outcome_retention_ms) = (1000, 1000);
    world.lose_power_and_recover(vat.kernel);

    world.ask(vat.kernel, Request::Revoke(target.token));
    for _ in 0..100 {
        world.run_for_ms(300);
        let reply = world.ask(vat.kernel, look_up(&call));
        assert!(matches!(reply, Reply::Refused(Refusal::UrlRevoked | Refusal::UnknownUrl)), "{reply:?}");
    }
}
