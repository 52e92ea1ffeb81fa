//! A slow vat finishes calls that have begun ahead of clients' new ones, within every promised order.

use std::{cell::RefCell, rc::Rc};

use vatkeep_kernel::Reply;
use vatkeep_sim::Url;

use crate::*;

/// The numbers of the calls that have run, in order, and how many of clients' calls have ended otherwise.
#[derive(Clone, Default)]
struct Runs(Rc<RefCell<(Vec<usize>, usize)>>);

impl Runs {
    fn task(&self, world: &mut World, number: usize) -> Task {
        let runs = self.clone();
        world.script(move |_| {
            let order = &mut runs.0.borrow_mut().0;
            // A crank may be dropped and run again.
            if order.last() != Some(&number) {
                order.push(number);
            }
            Finish::DONE
        })
    }

    fn call(&self, world: &mut World, kernel: usize, target: Url, numbers: std::ops::Range<usize>) {
        for number in numbers {
            let (task, runs) = (self.task(world, number), self.clone());
            let (id, request) = world.prepare_call(target, &[], task, true);
            world.submit(kernel, request, move |world, reply, _| {
                runs.0.borrow_mut().1 += usize::from(!matches!(reply, Reply::Outcome(Ok(_))));
                world.read_reply(kernel, id, reply, false);
            });
        }
    }

    fn assert_ran_in_order(&self, count: usize) {
        assert_eq!(*self.0.borrow(), (Vec::from_iter(0..count), 0));
    }
}

/// A slow vat with so many of clients' calls queued, another vat, and what that holds of the first.
fn backlog(calls: usize) -> (World, [Vat; 2], Id, Runs) {
    // A crank then takes about 2 ms.
    let (mut world, [quick]) = World::with_setup(1, Setup { budget_us: 6000, ..large(Limits::default()) });
    let (slow, runs) = (world.deploy_slow(0), Runs::default());
    let (root, url) = (world.introduce(slow, quick), world.root(slow));
    runs.call(&mut world, 0, url, 0..calls);
    world.run_for_ms(500);
    let queued = world.status(0).expect("it is running").queued;
    assert!(queued > calls as u64 / 2, "only {queued} calls wait");
    (world, [slow, quick], root, runs)
}

/// Awaits so many calls to `target`, one after another.
fn relay(world: &mut World, target: Id, calls: usize) -> Task {
    (0..calls).fold(Task::Nothing, |then, _| {
        world.script(move |vat| {
            let target = vat.get(target);
            Finish::wait_for(&[vat.call(target, "step", &[], Task::Nothing)], then)
        })
    })
}

#[test]
fn a_call_that_has_begun_does_not_wait_again_and_again_behind_clients() {
    let (mut world, [_, quick], root, runs) = backlog(2000);
    let (relay, since_ms) = (relay(&mut world, root, 24), world.now_ms());

    let (_, reply) = world.call(world.root(quick), &[], relay);

    let took_ms = world.now_ms() - since_ms;
    assert!(matches!(reply, Reply::Outcome(Ok(_))) && took_ms < 2000, "{reply:?} after {took_ms} ms");
    world.run_until_settled();
    runs.assert_ran_in_order(2000);
    world.assert_all_is_collected();
}

/// Whether a call at that kernel can await 24 calls to a slow vat at the first in 60 s, while the second keeps its queue long.
fn gets_past_a_peers_queue(kernel: usize) -> bool {
    let (mut world, vats @ [near, far, _]) =
        World::with_setup(1, Setup { budget_us: 6000, ..large(Limits::default()) });
    let (slow, caller) = (world.deploy_slow(near.kernel), vats[kernel]);
    let [root, far_root] = [caller, far].map(|vat| world.introduce(slow, vat));
    let (relay, is_done) = (relay(&mut world, root, 24), Rc::new(std::cell::Cell::new(false)));
    let (id, request) = world.prepare_call(world.root(caller), &[], relay, true);
    let mut relayed = Some((request, is_done.clone()));

    // The peer keeps 2,000 calls queued, which are about 4 s of work.
    for _ in 0..300 {
        let wanted = 2000_u64.saturating_sub(world.status(near.kernel).expect("it is running").queued);
        world.crank(far, move |vat| {
            let root = vat.get(far_root);
            (0..wanted.min(1000)).for_each(|_| _ = vat.notify(root, "more", &[], Task::Nothing));
        });
        world.run_for_ms(200);
        if let Some((request, is_done)) = relayed.take() {
            world.submit(caller.kernel, request, move |world, reply, _| {
                assert!(matches!(reply, Reply::Outcome(Ok(_))), "{reply:?}");
                is_done.set(true);
                world.read_reply(caller.kernel, id, reply, false);
            });
        }
        if is_done.get() {
            return true;
        }
    }
    false
}

#[test]
fn a_call_that_has_begun_does_not_wait_again_and_again_behind_another_kernels_calls() {
    assert_eq!([0, 2].map(gets_past_a_peers_queue), [true; 2]);
}

/// A vat must run one kernel's calls in the order sent.
#[test]
#[should_panic(expected = "it waited again and again")]
fn known_issue_a_call_that_has_begun_waits_again_and_again_behind_its_own_kernels_calls() {
    assert!(gets_past_a_peers_queue(1), "it waited again and again");
}

#[test]
fn nothing_that_a_peer_has_caused_overtakes_its_earlier_calls() {
    for by_resolution in [false, true] {
        let (mut world, [near, far]) =
            World::with_setup(1, Setup { budget_us: 6000, ..large(Limits::default()) });
        let (slow, runs) = (world.deploy_slow(near.kernel), Runs::default());
        let [root, _] = [near, far].map(|vat| world.introduce(slow, vat));
        let near_root = world.introduce(near, far);
        let (mut tasks, promise) =
            (Vec::from_iter((0..501).map(|it| runs.task(&mut world, it))), open(&mut world, far, None));
        let last = tasks.pop().expect("there are some");
        let mut cause = world.script(move |vat| {
            let root = vat.get(root);
            vat.notify(root, "last", &[], last);
            Finish::DONE
        });
        if by_resolution {
            cause = world.script(move |vat| Finish::wait_for(&vat.args, cause));
            world.send(far, near_root, "wait", &[promise], cause);
            world.run_for_ms(100);
        }

        world.crank(far, move |vat| {
            let root = vat.get(root);
            tasks.iter().for_each(|task| _ = vat.notify(root, "more", &[], *task));
        });
        world.run_for_ms(200);
        assert!(runs.0.borrow().0.len() < 400);
        if by_resolution {
            fulfil(&mut world, far, promise, None);
        } else {
            world.send(far, near_root, "go", &[], cause);
        }
        world.run_for_ms(10_000);

        runs.assert_ran_in_order(501);
    }
}

#[test]
fn a_burst_of_clients_is_served_however_much_would_overtake_it() {
    let (mut world, [_, quick], root, runs) = backlog(8000);

    for _ in 0..300 {
        world.crank(quick, move |vat| {
            let root = vat.get(root);
            (0..40).for_each(|_| _ = vat.notify(root, "more", &[], Task::Nothing));
        });
        world.run_for_ms(70);
    }
    world.run_until_settled();

    runs.assert_ran_in_order(8000);
}

/// The oracle checks that each runs once, and in order.
#[test]
fn sends_that_overtake_keep_their_own_order_through_restarts() {
    let (mut world, [_, quick], root, _) = backlog(2000);

    let mut sends = Vec::new();
    for round in 0..40 {
        sends.extend((0..3).map(|_| world.send(quick, root, "step", &[], Task::Nothing)));
        if round == 20 {
            assert_eq!(world.outcome(sends[0]), FULFILLED);
            world.lose_power_and_recover(0);
        }
        world.run_for_ms(20);
    }
    world.run_until_settled();

    assert!(sends.into_iter().all(|send| world.outcome(send) == FULFILLED));
    world.assert_all_is_collected();
}

#[test]
fn a_clients_call_to_an_open_promise_overtakes_none_of_its_earlier_calls() {
    let (mut world, [_, quick], root, runs) = backlog(1000);
    let (promise, url) = open_for_clients(&mut world, quick);

    runs.call(&mut world, 0, url, 1000..1001);
    world.run_for_ms(100);
    fulfil(&mut world, quick, promise, Some(root));
    world.run_until_settled();

    runs.assert_ran_in_order(1001);
}

#[test]
fn what_a_clients_call_sends_to_its_own_vat_overtakes_later_calls_and_reorders_none() {
    let (mut world, [slow, _], _, runs) = backlog(1000);
    let step = world
        .script(|vat| Finish::wait_for(&[vat.call(vat.root, "step", &[], Task::Nothing)], Task::Nothing));
    let (call, request) = world.prepare_call(world.root(slow), &[], step, true);
    world.submit(0, request, move |world, reply, _| _ = world.read_reply(0, call, reply, false));
    let url = world.root(slow);
    runs.call(&mut world, 0, url, 1000..2000);

    world.run_until(60_000, |world| world.outcome(call).is_some());

    assert!(runs.0.borrow().0.len() < 1100, "it ended after {} calls", runs.0.borrow().0.len());
    world.run_until_settled();
    runs.assert_ran_in_order(2000);
}

fn open_for_clients(world: &mut World, quick: Vat) -> (Id, Url) {
    let promise = open(world, quick, None);
    let give = world.script(move |vat| Finish::Return(Answer::Value(vec![vat.get(promise)])));
    let (id, request) = world.prepare_call(world.root(quick), &[], give, false);
    let reply = world.ask(0, request);
    (promise, world.read_reply(0, id, reply, false).unwrap()[0])
}

#[test]
fn a_clients_call_to_an_open_promise_holds_back_no_call_but_itself() {
    let (mut world, [_, quick], root, _) = backlog(2000);
    let (_, url) = open_for_clients(&mut world, quick);
    Runs::default().call(&mut world, 0, url, 0..1);
    world.run_for_ms(50);
    let (relay, since_ms) = (relay(&mut world, root, 24), world.now_ms());

    let (_, reply) = world.call(world.root(quick), &[], relay);

    let took_ms = world.now_ms() - since_ms;
    assert!(matches!(reply, Reply::Outcome(Ok(_))) && took_ms < 2000, "{reply:?} after {took_ms} ms");
}
