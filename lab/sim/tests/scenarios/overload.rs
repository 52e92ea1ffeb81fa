//! A kernel that is slow for any reason refuses what it cannot do in time, and does the rest.

use std::{cell::RefCell, rc::Rc};

use vatkeep_kernel::{Refusal, Reply};
use vatkeep_sim::Crank;

use crate::*;

#[derive(Default)]
struct Tally {
    ran: u64,
    refused: u64,
    longest_wait_ms: u64,
}

#[derive(Clone, Default)]
struct Clients(Rc<RefCell<Tally>>);

impl Clients {
    fn call(&self, world: &mut World, vat: Vat, count: u64) {
        self.call_for(world, vat, count, Task::Nothing);
    }

    fn call_for(&self, world: &mut World, vat: Vat, count: u64, task: Task) {
        for _ in 0..count {
            let (id, request) = world.prepare_call(world.root(vat), &[], task, true);
            let (tally, since_ms) = (self.0.clone(), world.now_ms());
            world.submit(vat.kernel, request, move |world, reply, _| {
                let tally = &mut *tally.borrow_mut();
                match reply {
                    Reply::Outcome(Ok(_)) => tally.ran += 1,
                    Reply::Refused(Refusal::Busy(_)) => tally.refused += 1,
                    _ => panic!("{id:?} was answered with {reply:?}"),
                }
                tally.longest_wait_ms = tally.longest_wait_ms.max(world.now_ms() - since_ms);
                world.read_reply(vat.kernel, id, reply, false);
            });
        }
    }

    /// Every call must be answered within 60 s.
    fn wait(self, world: &mut World) -> Tally {
        world.run_until_settled();
        self.0.take()
    }
}

/// It runs a few hundred calls a second, and is stalled nearly all the time.
fn held_up_by_checkpoints(seed: u64) -> (World, [Vat; 1]) {
    let limits = Limits { checkpoint_bytes: 2000, ..Limits::default() };
    World::with_setup(
        seed,
        Setup { checkpoint_us: 200_000, budget_us: 20, trace: false, limits, ..Setup::default() },
    )
}

/// The longest that the kernel's vats' queues are in the next 20 s.
fn most_queued(world: &mut World, vat: Vat) -> u64 {
    let look = |_| {
        world.run_for_ms(100);
        world.status(vat.kernel).expect("it is running").queued
    };
    (0..200).map(look).fold(0, u64::max)
}

#[test]
fn a_kernel_held_up_by_checkpoints_refuses_only_the_part_of_a_burst_that_would_be_late() {
    let (mut world, [vat]) = held_up_by_checkpoints(1);
    let (small, large) = (Clients::default(), Clients::default());

    small.call(&mut world, vat, 1000);
    let small = small.wait(&mut world);
    large.call(&mut world, vat, 20_000);
    let large = large.wait(&mut world);

    assert_eq!(small.refused, 0);
    assert!(large.ran > 1000 && large.refused > 0, "{} ran", large.ran);
}

#[test]
fn a_kernel_held_up_by_checkpoints_soon_refuses_lasting_overload() {
    (1..=8).for_each(overload_for_20_s);
}

fn overload_for_20_s(seed: u64) {
    let (world, [vat]) = held_up_by_checkpoints(seed);
    overload(world, vat, seed);
}

fn overload(mut world: World, vat: Vat, seed: u64) {
    let clients = Clients::default();

    for _ in 0..2000 {
        clients.call(&mut world, vat, 7);
        world.run_for_ms(10);
    }
    let tally = clients.wait(&mut world);

    assert!(tally.longest_wait_ms < 5000, "seed {seed}: a call waited {} ms", tally.longest_wait_ms);
}

#[test]
fn the_last_calls_of_an_overload_are_refused_in_a_long_stall_though_nothing_else_happens() {
    let (mut world, [vat]) = held_up_by_checkpoints(1);
    let clients = Clients::default();
    for round in 0..1100 {
        if round == 1000 {
            world.setup.checkpoint_us = 1_000_000_000;
        }
        clients.call(&mut world, vat, 7);
        world.run_for_ms(10);
    }
    let unanswered = || 7700 - clients.0.borrow().ran - clients.0.borrow().refused;
    let at_first = unanswered();

    world.run_for_ms(3000);

    assert!(unanswered() < at_first / 2, "{} of {at_first} calls still wait", unanswered());
}

/// Overload is found only after three stalls, however long each is.
#[test]
#[should_panic(expected = "a call waited")]
fn known_issue_overload_is_refused_late_if_the_first_stalls_are_long() {
    for seed in 1..=8 {
        let (mut world, [vat]) = held_up_by_checkpoints(seed);
        world.setup.checkpoint_us = 3_000_000;
        overload(world, vat, seed);
    }
}

#[test]
fn overdue_merges_do_not_put_off_the_refusal_of_an_overload() {
    (9..=100).for_each(overload_for_20_s);
}

#[test]
fn a_kernel_held_up_by_checkpoints_keeps_calls_at_its_door_while_their_module_compiles() {
    let limits = Limits { checkpoint_bytes: 2000, ..Limits::default() };
    let setup = Setup { checkpoint_us: 200_000, budget_us: 20, cold_percent: 1, ..large(limits) };
    let (mut world, [vat]) = World::with_setup(1, setup);
    let clients = Clients::default();
    world.kill(vat.kernel);
    world.setup.read_us = 1_000_000;
    world.start(vat.kernel);

    clients.call(&mut world, vat, 3000);
    let most_queued = most_queued(&mut world, vat);

    assert!(most_queued < 200, "{most_queued} calls had been admitted and not run");
}

#[test]
fn a_kernel_held_up_by_checkpoints_stores_no_long_queue_for_a_slow_vat() {
    let (mut world, [_]) = held_up_by_checkpoints(1);
    let (vat, clients) = (world.deploy_slow(0), Clients::default());

    clients.call(&mut world, vat, 5000);
    let most_queued = most_queued(&mut world, vat);

    assert!(most_queued < 400, "{most_queued} calls had been admitted and not run");
}

/// Each call has the vat queue twenty more. Returns the longest that the queue has been.
fn most_queued_through_restarts(seed: u64) -> u64 {
    let (mut world, [vat]) = held_up_by_checkpoints(seed);
    let fan_out = world.script(|vat| {
        (0..20).for_each(|_| _ = vat.notify(vat.root, "more", &[], Task::Nothing));
        Finish::DONE
    });
    (world.setup.cold_percent, world.setup.checkpoint_us) = (50, 400_000);
    let mut most = 0;
    for round in 0..40 {
        for _ in 0..50 {
            let (_, request) = world.prepare_call(world.root(vat), &[], fan_out, true);
            world.submit(vat.kernel, request, |_, _, _| {});
        }
        world.run_for_ms(1500);
        most = most.max(world.status(vat.kernel).expect("it is running").queued);
        if round > 0 {
            world.kill(vat.kernel);
            world.start(vat.kernel);
        }
    }
    most
}

#[test]
fn a_kernel_that_keeps_restarting_remembers_that_checkpoints_hold_it_up() {
    let most = Vec::from_iter((1..=8).map(most_queued_through_restarts));
    assert!(most.iter().all(|most| *most < 1000), "the queues grew to {most:?}");
}

/// One crank queues calls at a quick vat, which each store an object of so many bytes. Returns how many ran, and how long that took.
fn drain_through_stalls(seed: u64, calls: usize, padding: u32) -> (usize, u64) {
    // The oracle expects no quick vat to shed under the shipped limits.
    let limits = Limits { checkpoint_bytes: 2000, vat_queue_entries: 99_000, ..Limits::default() };
    let (mut world, [vat]) = World::with_setup(seed, Setup { trace: false, limits, ..Setup::default() });
    let (object, since_ms) = (create(&mut world, vat), world.now_ms());
    let store = world.script(move |vat| {
        vat.padding = padding;
        let new = vat.create(&[]);
        vat.keep(new);
        Finish::DONE
    });
    world.setup.checkpoint_us = 500_000;
    world.crank(vat, move |vat| {
        let object = vat.get(object);
        (0..calls).for_each(|_| _ = vat.notify(object, "store", &[], store));
    });
    assert!(world.run_until(600_000, |world| world.status(vat.kernel).is_some_and(|it| it.queued == 0)));
    (world.deliveries(object).len(), world.now_ms() - since_ms)
}

#[test]
fn stalls_make_a_quick_vat_shed_only_calls_that_write_much_more_than_a_refusal() {
    for seed in 1..=6 {
        let ((light, light_ms), (heavy, _)) =
            (drain_through_stalls(seed, 5000, 0), drain_through_stalls(seed, 400, 8000));

        assert!(light == 5000 && light_ms > 35_000, "seed {seed}: {light} ran in {light_ms} ms");
        assert!(heavy < 400, "seed {seed}: no heavy call was shed");
    }
}

#[test]
fn a_leader_makes_checkpoints_while_it_sends_one_to_a_copy() {
    call_during_a_refill(1);
}

/// Steps of merges that are owed come before a checkpoint, and take turns with the pieces of a refill.
#[test]
#[should_panic(expected = "a call waited")]
fn known_issue_calls_wait_for_merges_that_share_a_slow_disk_with_a_refill() {
    (2..=30).for_each(call_during_a_refill);
}

fn call_during_a_refill(seed: u64) {
    let limits = Limits { checkpoint_bytes: 2000, ..Limits::default() };
    let (mut world, [vat]) =
        World::with_setup(seed, Setup { copies: 3, trace: false, limits, ..Setup::default() });
    let (early, late) = (Clients::default(), Clients::default());
    early.call(&mut world, vat, 4000);
    early.wait(&mut world);
    world.setup.checkpoint_us = 200_000;
    let follower = (world.machine_of(vat.kernel) + 1) % 3;

    world.swap_disk(follower, None);
    world.start_machine(follower);
    world.run_for_ms(1000);
    late.call(&mut world, vat, 250);
    let tally = late.wait(&mut world);

    assert_eq!(tally.ran, 250);
    assert!(tally.longest_wait_ms < 2000, "a call waited {} ms", tally.longest_wait_ms);
    assert!(!world.has_sound_copies(vat.kernel), "the copy was refilled too soon to be in the way");
}

/// How long a kernel that checkpoints hold up takes over the calls that a cut left it.
fn drain_ms(is_refilling: bool) -> u64 {
    let limits = Limits { checkpoint_bytes: 2000, ..Limits::default() };
    let (mut world, [a, b]) =
        World::with_setup(1, Setup { copies: 3, trace: false, limits, ..Setup::default() });
    let (root, early) = (world.introduce(b, a), Clients::default());
    early.call(&mut world, b, 20_000);
    early.wait(&mut world);
    let storing = world.script(|vat| {
        let object = vat.create(&[]);
        vat.keep(object);
        Finish::DONE
    });
    world.cut(a.kernel, b.kernel);
    for _ in 0..100 {
        world.crank(a, move |vat| {
            let root = vat.get(root);
            (0..100).for_each(|_| _ = vat.notify(root, "go", &[], storing));
        });
    }
    let last = world.send(a, root, "ping", &[], Task::Nothing);
    world.setup.checkpoint_us = 200_000;

    if is_refilling {
        let follower = world.copies_of(b.kernel).find(|&it| it != world.machine_of(b.kernel)).unwrap();
        world.swap_disk(follower, None);
        world.start_machine(follower);
    }
    world.join(a.kernel, b.kernel);
    let healed_ms = world.now_ms();
    world.run_until(600_000, |world| world.outcome(last).is_some());

    assert_eq!(world.outcome(last), FULFILLED);
    world.now_ms() - healed_ms
}

/// Nothing that has been admitted is given up, and a refill takes half or more of the store's background work.
#[test]
#[should_panic(expected = "beside a refill")]
fn known_issue_a_backlog_is_late_if_its_checkpoints_share_a_slow_disk_with_a_refill() {
    let (alone_ms, shared_ms) = (drain_ms(false), drain_ms(true));

    assert!(alone_ms < 60_000, "the backlog took {alone_ms} ms by itself");
    assert!(shared_ms < 60_000, "the backlog took {shared_ms} ms beside a refill");
}

#[test]
fn a_slow_vat_whose_cranks_wait_for_another_thread_sheds_the_calls_that_would_be_late() {
    let setup = Setup { cold_percent: 1, read_us: 3000, ..large(Limits::default()) };
    let (mut world, [_]) = World::with_setup(1, setup);
    let (vat, clients) = (world.deploy_slow(0), Clients::default());

    clients.call(&mut world, vat, 4000);
    let tally = clients.wait(&mut world);

    assert!(tally.ran > 500 && tally.refused > 0, "{} ran", tally.ran);
}

#[test]
fn a_vat_whose_cranks_are_only_just_long_enough_to_run_aside_sheds_late_calls_too() {
    let setup = Setup { cold_percent: 1, read_us: 3000, ..large(Limits::default()) };
    let ((mut world, [vat]), clients) = (World::with_setup(1, setup), Clients::default());
    let task = world.script(|vat| {
        vat.fuel = 2_100_000;
        Finish::DONE
    });

    clients.call_for(&mut world, vat, 5000, task);
    let tally = clients.wait(&mut world);

    assert!(tally.ran > 500 && tally.refused > 0, "{} ran", tally.ran);
}

#[test]
fn a_few_endless_loops_make_a_vat_shed_none_of_the_short_calls_behind_them() {
    let (mut world, [vat]) =
        World::with_setup(1, large(Limits { crank_fuel: 400_000_000, ..Limits::default() }));
    let (endless, clients) = (world.script(|_| Finish::Fail(Code::OutOfFuel)), Clients::default());

    for _ in 0..3 {
        let (_, request) = world.prepare_call(world.root(vat), &[], endless, false);
        world.submit(vat.kernel, request, |_, _, _| {});
    }
    clients.call(&mut world, vat, 3000);

    assert_eq!(clients.wait(&mut world).ran, 3000);
}

#[test]
fn a_pause_makes_a_slow_vat_shed_nothing() {
    let (mut world, [_]) = World::with_setup(1, large(Limits::default()));
    let (vat, clients) = (world.deploy_slow(0), Clients::default());

    clients.call(&mut world, vat, 4000);
    world.run_for_ms(1000);
    world.pause_machine(0);
    world.run_for_ms(20_000);
    world.resume_machine(0);

    assert_eq!(clients.wait(&mut world).ran, 4000);
}

#[test]
fn a_passing_shortage_of_processor_time_makes_a_slow_vat_shed_nothing() {
    let (mut world, [_]) = World::with_setup(1, large(Limits::default()));
    let (vat, clients) = (world.deploy_slow(0), Clients::default());

    clients.call(&mut world, vat, 4000);
    world.run_for_ms(100);
    for _ in 0..60 {
        world.pause_machine(0);
        world.run_for_ms(100);
        world.resume_machine(0);
        world.run_for_ms(2);
    }

    assert_eq!(clients.wait(&mut world).ran, 4000);
}

#[test]
fn a_peer_that_keeps_up_over_a_long_round_trip_is_not_held_to_a_short_outbox() {
    let (mut world, [a, b]) = World::with_setup(1, Setup { latency_us: 500_000, ..large(Limits::default()) });
    let (ledger, fulfilled) = (world.share_object(b, a), Rc::new(RefCell::new(0)));
    let pay = world.script(move |vat| {
        let ledger = vat.get(ledger);
        let reserve = vat.call_expiring(ledger, "reserve", &[], Task::Nothing, 60_000);
        if vat.outcome(reserve).is_some() { Finish::Fail(Code::Threw) } else { Finish::with(reserve) }
    });

    // The rate rises, so that the outbox never shrinks.
    for is_last in (500..2600).flat_map(|tick| (1..=tick / 50).rev().map(|left| left == 1)) {
        let ((_, request), fulfilled) =
            (world.prepare_call(world.root(a), &[], pay, false), fulfilled.clone());
        world.submit(a.kernel, request, move |_, reply, _| {
            *fulfilled.borrow_mut() += u64::from(matches!(reply, Reply::Outcome(Ok(_))));
        });
        if is_last {
            world.run_for_ms(10);
        }
    }
    world.run_until_settled();

    assert!(*fulfilled.borrow() > 40_000, "{fulfilled:?}");
}

#[test]
fn slow_syncs_get_no_call_refused_while_the_window_widens() {
    for (sync_us, padding, lone_calls, each_tick, ticks) in
        [(400_000, 1500, 0, 6, 2000), (200_000, 5000, 30, 20, 1500)]
    {
        let (mut world, [a, b]) = World::with_setup(1, Setup { sync_us, ..large(Limits::default()) });
        let (ledger, clients) = (world.share_object(b, a), Clients::default());
        let pay = world.script(move |vat| {
            let ledger = vat.get(ledger);
            vat.padding = padding;
            vat.notify(ledger, "reserve", &[], Task::Nothing);
            vat.padding = 0;
            Finish::DONE
        });

        for _ in 0..lone_calls {
            clients.call_for(&mut world, a, 1, pay);
            world.run_for_ms(100);
        }
        for _ in 0..ticks {
            clients.call_for(&mut world, a, each_tick, pay);
            world.run_for_ms(10);
        }
        clients.wait(&mut world);

        assert_eq!(world.deliveries(ledger).len() as u64, lone_calls + each_tick * ticks);
    }
}

#[test]
fn a_peer_that_falls_behind_with_batches_has_their_senders_refused_though_they_are_few() {
    let (mut world, [a, b]) = World::with_setup(1, Setup { budget_us: 8000, ..large(Limits::default()) });
    let (ledger, waits_ms) = (world.share_object(b, a), Rc::new(RefCell::new(Vec::new())));
    let batch = world.script(|vat| {
        (0..400).for_each(|number| vat.set_numbered(vat.this, number, Some(&[])));
        vat.burn(24_000_000);
        Finish::DONE
    });
    let pay = world.script(move |vat| {
        let ledger = vat.get(ledger);
        vat.padding = 8000;
        let reserve = vat.call_expiring(ledger, "reserve", &[], batch, 60_000);
        vat.padding = 0;
        if vat.outcome(reserve).is_some() { Finish::Fail(Code::Threw) } else { Finish::with(reserve) }
    });

    for _ in 0..5000 {
        let (_, request) = world.prepare_call(world.root(a), &[], pay, false);
        let (waits_ms, since_ms) = (waits_ms.clone(), world.now_ms());
        world.submit(a.kernel, request, move |world, reply, _| {
            waits_ms
                .borrow_mut()
                .extend(matches!(reply, Reply::Outcome(Ok(_))).then(|| world.now_ms() - since_ms));
        });
        world.run_for_ms(1);
    }
    assert_eq!(world.peer(0, 1).unwrap().outbox_percent, 100, "an outbox that refuses calls shows as full");
    world.run_until_settled();
    assert_eq!(world.peer(0, 1).unwrap().outbox_percent, 0);

    let waits_ms = waits_ms.take();
    assert!(
        waits_ms.len() > 500 && waits_ms.last() < Some(&400),
        "{}, {:?}",
        waits_ms.len(),
        waits_ms.last()
    );
}

/// For 10 s its members fill a hub, and its clients ask for calls that take so much fuel to begin and to end.
fn call_at_a_full_hub(begin_fuel: u64, end_fuel: u64) -> Tally {
    let setup = Setup { budget_us: 20_000, ..large(Limits::default()) };
    let (mut world, [hub, bank, members @ ..]) = World::with_setup::<18>(1, setup);
    let burning = |world: &mut World, fuel| {
        world.script(move |vat| {
            vat.burn(fuel);
            Finish::DONE
        })
    };
    let (leg, end) = (burning(&mut world, 1_600_000), burning(&mut world, end_fuel));
    let (escrow, clients) = (world.deploy(hub.kernel), Clients::default());
    let (ledger, roots) = (world.share_object(bank, escrow), members.map(|it| world.introduce(hub, it)));
    let pay = world.script(move |vat| {
        let ledger = vat.get(ledger);
        vat.burn(begin_fuel);
        Finish::wait_for(&[vat.call(ledger, "reserve", &[], Task::Nothing)], end)
    });

    for _ in 0..1000 {
        for (member, root) in members.into_iter().zip(roots) {
            let send = world.script(move |vat| {
                let root = vat.get(root);
                (0..3).for_each(|_| _ = vat.notify(root, "leg", &[], leg));
                Finish::DONE
            });
            begin(&mut world, member, send, 1);
        }
        clients.call_for(&mut world, escrow, 7, pay);
        world.run_for_ms(10);
    }
    clients.wait(&mut world)
}

#[test]
fn a_hubs_own_clients_are_served_while_its_members_keep_it_full() {
    let tally = call_at_a_full_hub(1_200_000, 0);

    assert_eq!((tally.ran, tally.refused), (7000, 0));
}

#[test]
fn a_hubs_own_calls_end_while_its_members_keep_it_full() {
    let tally = call_at_a_full_hub(0, 4_000_000);

    assert!(tally.longest_wait_ms < 4000, "a call waited {} ms", tally.longest_wait_ms);
    assert!(tally.ran > 3000, "{} ran", tally.ran);
}

/// A kernel restarts behind so many thousand calls, each as costly as it is to begin the payment that is returned.
fn restarted_behind(thousands: u64) -> (World, Vat, Task, Id) {
    let (mut world, [a, b]) = World::with_setup(1, Setup { budget_us: 2000, ..large(Limits::default()) });
    let (ledger, root) = (world.share_object(b, a), world.introduce(a, b));
    let leg = world.script(|vat| {
        vat.burn(1_600_000);
        Finish::DONE
    });
    let pay = world.script(move |vat| {
        vat.burn(1_600_000);
        let ledger = vat.get(ledger);
        Finish::with(vat.call(ledger, "reserve", &[], Task::Nothing))
    });
    world.kill(a.kernel);
    for _ in 0..thousands {
        world.crank(b, move |vat| {
            let root = vat.get(root);
            (0..1000).for_each(|_| _ = vat.notify(root, "go", &[], leg));
        });
    }
    let last = world.send(b, root, "ping", &[], Task::Nothing);
    world.start(a.kernel);
    world.run_for_ms(100);
    (world, a, pay, last)
}

fn begin(world: &mut World, vat: Vat, task: Task, count: u64) {
    for _ in 0..count {
        let (_, request) = world.prepare_call(world.root(vat), &[], task, false);
        world.submit(vat.kernel, request, |_, _, _| {});
    }
}

#[test]
fn a_crowd_that_queues_at_the_door_yields_to_the_backlog_that_holds_up_its_answers() {
    let (mut world, vat, pay, last) = restarted_behind(6);

    begin(&mut world, vat, pay, 10_000);
    world.run_until(60_000, |world| world.outcome(last).is_some());

    let begun = world.status(vat.kernel).expect("it is running").counters.calls_sent;
    assert!((256..3000).contains(&begun), "{begun} calls began while their answers were behind the backlog");
}

/// How long that backlog takes while payments would have about two thirds of the thread.
fn drain_beside_payments_ms(thousands: u64) -> u64 {
    let (mut world, vat, pay, last) = restarted_behind(thousands);
    let began_ms = world.now_ms();
    while world.outcome(last).is_none() {
        begin(&mut world, vat, pay, 35);
        world.run_for_ms(10);
    }
    world.now_ms() - began_ms
}

#[test]
fn a_crowd_yields_at_once_to_the_short_backlog_of_a_restart() {
    let took_ms = drain_beside_payments_ms(4);
    assert!(took_ms < 2500, "the backlog took {took_ms} ms");
}

#[test]
fn a_crowd_that_stays_stuck_yields_to_a_long_backlog() {
    let took_ms = drain_beside_payments_ms(20);
    assert!(took_ms < 10_000, "the backlog took {took_ms} ms");
}

/// A peer makes so many calls to one vat, each with the task for its number. Returns what has become of one more after 60 s.
fn ping_behind(
    calls: usize,
    crank_fuel: u64,
    task: impl Fn(usize, &mut Crank<'_>) -> Finish + Copy + 'static,
) -> Option<Result<(), (Code, Effect)>> {
    // A long crank then takes about 100 ms.
    let setup = Setup { budget_us: 200_000, ..large(Limits { crank_fuel, ..Limits::default() }) };
    let (mut world, [a, b]) = World::with_setup(1, setup);
    let root = world.introduce(b, a);
    let tasks = Vec::from_iter((0..calls).map(|number| world.script(move |vat| task(number, vat))));
    for tasks in tasks.chunks(1000).map(<[Task]>::to_vec) {
        world.crank(a, move |vat| {
            let root = vat.get(root);
            tasks.iter().for_each(|task| _ = vat.notify(root, "go", &[], *task));
        });
    }
    ping(&mut world, a, root)
}

#[test]
fn throttles_for_endless_loops_leave_time_for_the_call_behind_them() {
    assert_eq!(ping_behind(30, 1_000_000_000, |_, _| Finish::Fail(Code::OutOfFuel)), FULFILLED);
}

#[test]
fn quick_calls_between_slow_ones_do_not_end_shedding() {
    let outcome = ping_behind(20_000, 50_000_000, |number, vat| {
        vat.burn(if number % 21 == 0 { 2_000_000_000 } else { 0 });
        Finish::DONE
    });

    assert_eq!(outcome, rejected(Code::QueueFull, Effect::DidNotRun));
}

/// How many payments begin while a live peer's batches, which write nothing, wait to be taken.
fn begun_beside_batches(items: u32) -> u64 {
    let (mut world, [a, b]) = World::with_setup(1, Setup { budget_us: 2000, ..large(Limits::default()) });
    let (ledger, root) = (world.share_object(b, a), world.introduce(a, b));
    let batch = world.script(move |vat| {
        vat.declare_items(items);
        vat.burn(16_000_000);
        Finish::DONE
    });
    let pay = world.script(move |vat| {
        vat.burn(1_600_000);
        let ledger = vat.get(ledger);
        Finish::with(vat.call(ledger, "reserve", &[], Task::Nothing))
    });
    world.crank(b, move |vat| {
        let root = vat.get(root);
        (0..200).for_each(|_| _ = vat.notify(root, "batch", &[], batch));
    });
    let last = world.send(b, root, "ping", &[], Task::Nothing);
    while world.outcome(last).is_none() {
        begin(&mut world, a, pay, 50);
        world.run_for_ms(10);
    }
    world.status(a.kernel).expect("it is running").counters.calls_sent
}

#[test]
fn batches_that_declare_their_items_are_not_put_last_though_they_write_nothing() {
    let [declared, undeclared] = [200, 0].map(begun_beside_batches);
    assert!(3 * declared < 2 * undeclared, "{declared} calls began before them, against {undeclared}");
}
