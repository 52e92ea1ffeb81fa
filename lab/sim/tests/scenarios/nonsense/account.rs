//! What a member leaves behind is charged to it, and past its bounds only it waits.

use vatkeep_sim::Restore;
use vatkeep_wire::{Question, Target};

use super::{
    bounds::{call, forged, passed, say, value, wide_with},
    *,
};

/// Returns how many of the entries were taken.
fn offer(world: &mut World, to: Vat, entries: impl Iterator<Item = Entry<'static>>) -> u64 {
    let before = world.taken_from_rogue(to.kernel);
    let entries = Vec::from_iter(entries.map(|entry| encode(&entry)));
    world.speak_as_rogue(to.kernel, &[batch(before + 1, &entries)], &[]);
    world.run_for_ms(500);
    world.taken_from_rogue(to.kernel) - before
}

#[test]
fn a_member_that_calls_and_never_acknowledges_waits_until_it_does() {
    let (mut world, [a, b]) = wide_with(Limits { peer_outbox_entries: 400, ..Limits::default() });
    let object = world.share_object(a, b);
    let calls = || (0..1000).map(|result| call(Target::Object(forged(1, 0)), "x", value([]), result));

    let first = offer(&mut world, a, calls());
    assert!((100..200).contains(&first));
    assert_eq!(ping(&mut world, b, object), FULFILLED);
    // Each greeting acknowledges all that it has heard: the answers, and a marker. That earns it one more share, once.
    let mut last = first + 100;
    for round in 1..4 {
        let calls =
            (0..1000).map(|nth| call(Target::Object(forged(1, 0)), "x", value([]), 1000 * round + nth));
        let taken = offer(&mut world, a, calls);
        assert!((last..=last + 1).contains(&taken), "{taken} were taken after {last}");
        last = taken;
    }
}

#[test]
fn two_kernels_whose_answers_are_both_past_their_share_finish() {
    let mut limits = Limits { peer_outbox_bytes: 100_000, ..Limits::default() };
    limits.peer_outbox_entries = 1000;
    let (mut world, [a, b]) = World::with_setup(1, large(limits));
    let targets = [(a, world.share_object(b, a)), (b, world.share_object(a, b))];
    world.run_until_settled();
    world.cut(a.kernel, b.kernel);
    for (vat, target) in targets {
        world.crank(vat, move |vat| {
            let target = vat.get(target);
            (0..900).for_each(|_| _ = vat.call(target, "go", &[], Task::Nothing));
        });
    }

    world.heal();
    world.run_for_ms(10_000);

    assert_eq!(targets.map(|(_, target)| world.deliveries(target).len()), [900; 2]);
    world.assert_all_is_collected();
}

#[test]
fn two_kernels_that_come_to_owe_each_other_many_answers_in_a_cut_settle_them_in_time() {
    let limits = Limits { peer_outbox_entries: 80_000, ..Limits::default() };
    let (mut world, [a, b]) = World::with_setup(1, Setup { latency_us: 150_000, ..large(limits) });
    let sides = [(a, b), (b, a)].map(|(caller, callee)| {
        let (root, release) = (world.introduce(callee, caller), open(&mut world, callee, Some(DAY_S)));
        let hold = world.script(move |vat| Finish::with(vat.get(release)));
        for _ in 0..5 {
            world.crank(caller, move |vat| {
                let root = vat.get(root);
                (0..10_000).for_each(|_| _ = vat.call(root, "hold", &[], hold));
            });
            world.run_until_quiet();
        }
        (callee, release)
    });
    world.cut(a.kernel, b.kernel);
    sides.into_iter().for_each(|(callee, release)| _ = fulfil(&mut world, callee, release, None));
    world.run_for_ms(5000);

    world.heal();

    world.run_until_settled();
}

#[test]
fn a_moved_store_is_confirmed_by_a_member_that_waits_for_its_acknowledgements() {
    let limits = Limits { peer_outbox_entries: 1000, ..Limits::default() };
    let (mut world, [a, b]) = World::with_setup(1, large(limits));
    let target = world.share_object(a, b);
    world.run_until_settled();
    world.run_for_ms(1000);
    world.cut_one_way(a.kernel, b.kernel);
    world.crank(b, move |vat| {
        let target = vat.get(target);
        (0..900).for_each(|_| _ = vat.call(target, "go", &[], Task::Nothing));
    });
    world.run_for_ms(5000);
    assert!((250..400).contains(&world.deliveries(target).len()));

    let store = world.image(b.kernel).expect("it is running");
    world.restore(b.kernel, &store, Restore::Copied);
    world.heal();
    world.start(b.kernel);
    world.run_for_ms(10_000);

    assert_eq!(world.deliveries(target).len(), 900);
}

#[test]
fn forged_handoffs_take_only_a_share_of_the_outbox_to_a_home_that_is_away() {
    let (mut world, [a, home]) = wide_with(Limits { peer_outbox_entries: 200_000, ..Limits::default() });
    let ((_, real), object) = (name_of_root(&mut world, home), world.share_object(home, a));
    world.run_until_settled();
    world.cut(a.kernel, home.kernel);
    world.run_for_ms(70_000);
    let names = |nth: u64| {
        let name = move |number| Name { number: 1 << 40 | nth << 16 | number, ..real };
        value((0..16_384).map(move |number| Reference::Third { name: name(number), pin: 0, has_met: false }))
    };

    for nth in 0..7 {
        say(&mut world, a, &[call(Target::Object(forged(1, 0)), "x", names(nth), 1)]);
    }
    say(&mut world, a, &[call(Target::Object(forged(1, 0)), "x", value([passed(0, real)]), 1)]);
    let resolve = Entry::Resolve { question: Question::Passed(0), outcome: Ok(names(7)), keep: false };
    assert_eq!(offer(&mut world, a, [resolve].into_iter()), 1, "no stream may wait for a third kernel");

    let send = world.send(a, object, "pay", &[], Task::Nothing);
    world.heal();
    assert!(world.run_until(60_000, |world| world.outcome(send).is_some()));
    assert_eq!(world.outcome(send), FULFILLED);
}

#[test]
fn flushes_fill_a_vats_queue_only_to_twice_its_limit() {
    let (mut world, [a]) = wide_with(Limits { vat_queue_entries: 50, ..Limits::default() });
    let (root, name) = name_of_root(&mut world, a);
    world.set_sick(a.kernel, true);
    let (stuck, _) = world.rogue_call(root, name, "stuck", &[], Task::Nothing);
    world.speak_as_rogue(a.kernel, &[batch(1, &[stuck])], &[]);
    world.run_for_ms(100);

    let flushes = (0..1000).map(|result| call(Target::Object(export_of(name)), "", value([]), result));
    assert_eq!(offer(&mut world, a, flushes), 100);
}

#[test]
fn a_member_can_begin_only_so_many_incarnations() {
    let (mut world, [a]) = World::of(1);
    let begin = |world: &mut World, life| {
        let afresh = |hello| Hello { incarnation: Incarnation(life), received: 0, acknowledged: 0, ..hello };
        world.greet_as_rogue(a.kernel, afresh, &[], &[]);
        world.run_for_ms(10);
        world.peer(a.kernel, world.rogue()).expect("it has spoken").incarnation.0
    };

    assert_eq!((1..300).map(|life| begin(&mut world, life)).max(), Some(256));
    world.run_for_ms(600_000);
    assert_eq!(begin(&mut world, 300), 300);
}
