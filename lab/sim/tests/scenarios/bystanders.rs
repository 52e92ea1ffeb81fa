//! Callers who wait on one peer, or flood one vat, do not hold up others at the door.

use std::{cell::RefCell, rc::Rc};

use vatkeep_kernel::{Reply, StreamId};

use crate::*;

/// About 100 µs of a kernel's thread.
const FUEL: u64 = 800_000;
const SPAN_MS: u64 = 2000;

/// How long each call took, and whether it was fulfilled.
#[derive(Clone, Default)]
struct Callers(Rc<RefCell<Vec<(u64, bool)>>>);

impl Callers {
    fn call(&self, world: &mut World, vat: Vat, task: Task, count: u64) {
        self.call_on(StreamId::default(), world, vat, task, count);
    }

    fn call_on(&self, stream: StreamId, world: &mut World, vat: Vat, task: Task, count: u64) {
        for _ in 0..count {
            let (id, request) = world.prepare_call(world.root(vat), &[], task, true);
            let (ends, since_ms) = (self.0.clone(), world.now_ms());
            world.submit_on(stream, vat.kernel, request, move |world, reply, _| {
                ends.borrow_mut().push((world.now_ms() - since_ms, matches!(reply, Reply::Outcome(Ok(_)))));
                world.read_reply(vat.kernel, id, reply, false);
            });
        }
    }

    fn fulfilled(&self) -> usize {
        self.0.borrow().iter().filter(|end| end.1).count()
    }

    #[track_caller]
    fn assert_prompt(&self) {
        let ends = self.0.borrow();
        let longest_ms = ends.iter().map(|end| end.0).max().unwrap();
        assert!(self.fulfilled() == ends.len() && longest_ms < 50, "one waited {longest_ms} ms");
    }
}

fn burning(world: &mut World, fuel: u64) -> Task {
    world.script(move |vat| {
        vat.burn(fuel);
        Finish::Return(Answer::Value(vec![]))
    })
}

fn two_kernels() -> (World, [Vat; 2]) {
    World::with_setup(1, large(Limits::default()))
}

/// A cut strands 5,000 payments, and then heals. Each takes `FUEL` to begin, and twice that to end.
fn heal_after(cut_ms: u64, span_ms: u64) -> (World, Vat, Task) {
    let (mut world, [a, b]) = two_kernels();
    let (ledger, end) = (world.share_object(b, a), burning(&mut world, 2 * FUEL));
    let pay = world.script(move |vat| {
        let ledger = vat.get(ledger);
        let reserve = vat.call_expiring(ledger, "reserve", &[], Task::Nothing, span_ms);
        if vat.outcome(reserve).is_some() {
            return Finish::Fail(Code::Threw);
        }
        vat.burn(FUEL);
        Finish::wait_for(&[reserve], end)
    });
    world.cut(a.kernel, b.kernel);
    Callers::default().call(&mut world, a, pay, 5000);
    world.run_for_ms(cut_ms);
    world.heal();
    world.run_until(60_000, |world| world.peer(0, 1).unwrap().outbox_entries == 0);
    (world, a, pay)
}

/// For 3 s, so many payments come each 10 ms. Returns them, and a bystander's calls to the same vat.
fn surge(world: &mut World, vat: Vat, pay: Task, count: u64) -> (Callers, Callers) {
    surge_for(3000, world, vat, pay, count)
}

fn surge_for(ms: u64, world: &mut World, vat: Vat, pay: Task, count: u64) -> (Callers, Callers) {
    let (payers, bystanders) = (Callers::default(), Callers::default());
    for _ in 0..ms / 10 {
        payers.call(world, vat, pay, count);
        bystanders.call(world, vat, Task::Nothing, 1);
        world.run_for_ms(10);
    }
    world.run_until_settled();
    (payers, bystanders)
}

#[test]
fn clients_do_not_yield_to_a_peer_that_is_catching_up() {
    let (mut world, vat, pay) = heal_after(3000, 60_000);
    let (payers, bystanders) = surge(&mut world, vat, pay, 40);
    bystanders.assert_prompt();
    assert_eq!(payers.fulfilled(), 12_000);
}

/// They lie on both sides of the scheduler's brief absence, and of the time for which a crowd may be stuck.
#[test]
fn no_length_of_cut_or_surge_starves_a_bystander() {
    for (cut_ms, surge_ms) in [(1000, 8000), (2000, 1000), (2400, 5000), (3000, 8000), (10_000, 5000)] {
        let (mut world, vat, pay) = heal_after(cut_ms, 60_000);
        let (_, bystanders) = surge_for(surge_ms, &mut world, vat, pay, 40);

        let longest_ms = bystanders.0.borrow().iter().map(|end| end.0).max().unwrap();
        assert!(longest_ms < 2000, "one waited {longest_ms} ms, with {cut_ms} and {surge_ms}");
    }
}

#[test]
fn after_a_long_cut_a_call_is_refused_while_its_answer_would_wait_behind_old_ones() {
    let (mut world, vat, pay) = heal_after(2 * SPAN_MS, SPAN_MS);
    let payers = Callers::default();
    payers.call(&mut world, vat, pay, 1);
    world.run_until_settled();
    assert_eq!(payers.fulfilled(), 0);

    payers.call(&mut world, vat, pay, 1);
    world.run_until_settled();
    assert_eq!(payers.fulfilled(), 1);
}

#[test]
fn the_retries_that_follow_a_long_cut_are_refused_before_they_make_a_queue_for_everyone() {
    let (mut world, vat, pay) = heal_after(2 * SPAN_MS, SPAN_MS);
    let (payers, bystanders) = surge(&mut world, vat, pay, 60);
    bystanders.assert_prompt();
    assert!(payers.fulfilled() > 4000, "{}", payers.fulfilled());
}

#[test]
fn a_flood_of_calls_to_one_vat_neither_delays_those_to_another_nor_has_them_refused() {
    let (mut world, [flooded, _]) = two_kernels();
    let (other, work) = (world.deploy(flooded.kernel), burning(&mut world, FUEL));
    let (flood, bystanders) = (Callers::default(), Callers::default());
    for _ in 0..200 {
        flood.call(&mut world, flooded, work, 200);
        bystanders.call(&mut world, other, Task::Nothing, 1);
        world.run_for_ms(10);
    }
    world.run_until_settled();

    bystanders.assert_prompt();
    assert!(flood.fulfilled() < 39_000, "the door was not overloaded");
}

#[test]
fn a_call_to_a_promise_keeps_its_order_with_calls_to_the_object_that_it_stands_for() {
    let (mut world, [vat, _]) = two_kernels();
    let promise = promise_of_root(&mut world, vat);

    let order = Rc::new(RefCell::new(Vec::new()));
    for (number, target) in
        [world.root(vat), world.root(vat), promise, promise].repeat(3).into_iter().enumerate()
    {
        let order = order.clone();
        let note = world.script(move |_| {
            order.borrow_mut().push(number);
            Finish::Return(Answer::Value(vec![]))
        });
        let (_, request) = world.prepare_call(target, &[], note, false);
        world.submit(vat.kernel, request, |_, _, _| {});
    }
    world.run_until_settled();

    assert_eq!(order.take(), Vec::from_iter(0..12));
}

#[test]
fn a_vat_that_answers_a_peers_backlog_keeps_its_other_callers_prompt() {
    let (mut world, [a, b]) = two_kernels();
    let ledger = world.share_object(b, a);
    let commit = world.script(move |vat| {
        let ledger = vat.get(ledger);
        vat.notify(ledger, "commit", &[], Task::Nothing);
        Finish::DONE
    });
    let pay = world.script(move |vat| {
        let ledger = vat.get(ledger);
        Finish::wait_for(&[vat.call(ledger, "reserve", &[], Task::Nothing)], commit)
    });
    world.cut(a.kernel, b.kernel);
    for _ in 0..100 {
        world.crank(a, move |vat| (0..1000).for_each(|_| _ = vat.notify(vat.root, "pay", &[], pay)));
    }

    world.heal();
    let bystanders = Callers::default();
    for _ in 0..300 {
        bystanders.call(&mut world, a, Task::Nothing, 1);
        world.run_for_ms(10);
    }
    world.run_until_settled();

    bystanders.assert_prompt();
}

#[test]
fn a_peer_that_keeps_up_refuses_nothing_though_its_round_trip_has_grown_long() {
    let (mut world, [a, b]) = two_kernels();
    let (ledger, payers) = (world.share_object(b, a), Callers::default());
    let pay = world.script(move |vat| {
        let ledger = vat.get(ledger);
        let reserve = vat.call_expiring(ledger, "reserve", &[], Task::Nothing, 60_000);
        if vat.outcome(reserve).is_some() { Finish::Fail(Code::Threw) } else { Finish::with(reserve) }
    });

    for tick in 0..1000 {
        world.setup.latency_us = if tick < 10 { 1000 } else { 350_000 };
        payers.call(&mut world, a, pay, 10);
        world.run_for_ms(10);
    }
    world.run_until_settled();

    assert_eq!(payers.fulfilled(), 10_000);
}

#[test]
fn a_door_that_one_vats_calls_have_filled_takes_those_to_another() {
    let (mut world, [flooded]) =
        World::with_setup(1, large(Limits { client_queue_entries: 1000, ..Limits::default() }));
    let (other, work) = (world.deploy(flooded.kernel), burning(&mut world, FUEL));
    let (flood, bystanders) = (Callers::default(), Callers::default());
    for _ in 0..50 {
        flood.call(&mut world, flooded, work, 300);
        bystanders.call(&mut world, other, Task::Nothing, 1);
        world.run_for_ms(10);
    }
    world.run_until_settled();

    bystanders.assert_prompt();
    assert!(flood.fulfilled() < 14_000, "the door was never full");
}

fn promise_of_root(world: &mut World, vat: Vat) -> vatkeep_sim::Url {
    let promise = world.script(|vat| {
        let (promise, resolver) = vat.open(None);
        vat.resolve(resolver, Some(Answer::Just(vat.root)));
        Finish::Return(Answer::Value(vec![promise]))
    });
    let (id, request) = world.prepare_call(world.root(vat), &[], promise, false);
    let reply = world.ask(vat.kernel, request);
    world.read_reply(vat.kernel, id, reply, false).unwrap()[0]
}

#[test]
fn one_streams_requests_for_a_promise_put_no_other_stream_behind_a_flood() {
    let (mut world, [flooded, _]) = two_kernels();
    let (other, work) = (world.deploy(flooded.kernel), burning(&mut world, FUEL));
    let promise = promise_of_root(&mut world, other);
    let (flood, bystanders) = (Callers::default(), Callers::default());
    for _ in 0..200 {
        flood.call(&mut world, flooded, work, 200);
        let (id, request) = world.prepare_call(promise, &[], Task::Nothing, true);
        world.submit_on(StreamId(1), 0, request, move |world, reply, _| {
            _ = world.read_reply(0, id, reply, false)
        });
        bystanders.call_on(StreamId(2), &mut world, other, Task::Nothing, 1);
        world.run_for_ms(10);
    }
    world.run_until_settled();

    bystanders.assert_prompt();
    assert!(flood.fulfilled() < 39_000, "the door was not overloaded");
}

#[test]
fn a_flood_that_queues_at_its_vat_is_refused_until_the_rest_wait_little() {
    let (mut world, [_]) = World::with_setup(1, Setup { budget_us: 6000, ..large(Limits::default()) });
    let slow = world.deploy_slow(0);
    let (flood, bystanders) = (Callers::default(), Callers::default());
    for tick in 0..1500 {
        flood.call(&mut world, slow, Task::Nothing, 15);
        bystanders.call_on(
            StreamId(1),
            &mut world,
            slow,
            Task::Nothing,
            (tick >= 1000 && tick % 10 == 0).into(),
        );
        world.run_for_ms(10);
    }
    world.run_until_settled();

    let longest_ms = bystanders.0.borrow().iter().map(|end| end.0).max().unwrap();
    assert!(longest_ms < 2000, "one waited {longest_ms} ms");
    assert_eq!(bystanders.fulfilled(), 50);
}
