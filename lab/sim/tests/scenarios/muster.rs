//! A single copy greets its members before it runs or answers anything.

use vatkeep_kernel::Refusal;
use vatkeep_sim::{Backup, Restore};

use crate::*;

fn is_refused(world: &mut World, vat: Vat) -> bool {
    let (_, reply) = world.call(world.root(vat), &[], Task::Nothing);
    matches!(reply, vatkeep_kernel::Reply::Refused(Refusal::Unavailable(_)))
}

fn roll_back(world: &mut World, vat: Vat, old: &Backup) {
    world.restore(vat.kernel, old, Restore::Unnoticed);
    world.start(vat.kernel);
}

/// An image of `home` from before a call that `witness` makes to it.
fn image_before_a_call(world: &mut World, home: Vat, witness: Vat) -> Backup {
    let old = world.image(home.kernel).expect("it is running");
    let object = world.share_object(home, witness);
    assert_eq!(ping(world, witness, object), FULFILLED);
    old
}

#[test]
fn an_old_disk_answers_no_client_whether_or_not_it_has_met_the_member_that_saw_more() {
    for has_met in [true, false] {
        let (mut world, [home, witness, other]) = World::of(1);
        world.share_object(home, other);
        if has_met {
            world.share_object(home, witness);
        }
        let old = image_before_a_call(&mut world, home, witness);

        roll_back(&mut world, home, &old);

        assert!(is_refused(&mut world, home) && world.is_fenced(home.kernel));
    }
}

#[test]
fn an_old_disk_waits_past_its_second_for_a_member_that_is_slow_to_answer() {
    let (mut world, [home, witness]) = World::of(1);
    let old = image_before_a_call(&mut world, home, witness);
    world.set_disk_hung(world.machine_of(witness.kernel), true);
    world.order_vat(witness.kernel);

    roll_back(&mut world, home, &old);
    let cranks = world.counters().get("cranks");
    let (_, call) = world.prepare_call(world.root(home), &[], Task::Nothing, false);
    world.submit(home.kernel, call, |_, reply, _| {
        assert!(matches!(reply, vatkeep_kernel::Reply::Refused(Refusal::Unavailable(_))));
    });
    world.run_for_ms(3000);
    assert!(!world.is_fenced(home.kernel) && world.counters().get("cranks") == cranks);
    world.set_disk_hung(world.machine_of(witness.kernel), false);
    world.run_for_ms(100);

    assert!(world.is_fenced(home.kernel));
}

#[test]
fn an_old_disk_runs_nothing_and_leaves_no_mark_with_a_member_that_answers_first() {
    let (mut world, [home, witness, other]) = World::of(1);
    let object = world.share_object(home, other);
    open(&mut world, home, Some(20));
    world.run_for_ms(10_000);
    world.cut(home.kernel, other.kernel);
    let old = image_before_a_call(&mut world, home, witness);
    let call = world.send(other, object, "pay", &[], Task::Nothing);
    world.run_for_ms(20_000);
    let newer = world.image(home.kernel).expect("it is running");

    world.cut(home.kernel, witness.kernel);
    roll_back(&mut world, home, &old);
    world.reset(home.kernel, other.kernel);
    world.join(home.kernel, other.kernel);
    let cranks = world.counters().get("cranks");
    world.run_for_ms(300);
    world.heal();
    world.run_for_ms(2000);
    assert!(world.is_fenced(home.kernel));
    assert_eq!((world.counters().get("cranks"), world.deliveries(object)), (cranks, vec![]));

    roll_back(&mut world, home, &newer);
    world.run_for_ms(10_000);
    assert_eq!(world.outcome(call), FULFILLED);
}

#[test]
fn a_start_waits_a_second_for_silent_members_and_not_at_all_if_none_is() {
    for (silent, waits_ms) in [(0, 0..100), (1, 950..1050), (39, 950..1050)] {
        let (mut world, vats @ [home, partner, ..]) = World::of::<40>(1);
        world.order_retirement(home.kernel, world.rogue());
        world.share_object(home, partner);
        vats[1..=silent].iter().for_each(|vat| world.cut(home.kernel, vat.kernel));

        world.lose_power_and_recover(home.kernel);
        let began_ms = world.now_ms();
        assert!(!is_refused(&mut world, home));

        let waited_ms = world.now_ms() - began_ms;
        assert!(waits_ms.contains(&waited_ms), "{waited_ms} ms with {silent} silent");
        assert!(world.peer(home.kernel, 2).is_none() && world.peer(2, home.kernel).is_none());
    }
}

/// One of the members has lost power, and its disk has gone back to before it met one other. Returns those two, and all.
fn with_an_old_disk<const N: usize>(random: &mut fastrand::Rng) -> (World, [Vat; 2], [Vat; N]) {
    let (mut world, vats) = World::of::<N>(random.get_seed());
    vats.iter().for_each(|vat| world.order_retirement(vat.kernel, world.rogue()));
    let [home, witness] = random.choose_multiple(vats, 2)[..] else { unreachable!() };
    let old = image_before_a_call(&mut world, home, witness);
    world.run_for_ms(1000);
    world.lose_power(home.kernel);
    world.restore(home.kernel, &old, Restore::Unnoticed);
    (world, [home, witness], vats)
}

fn dials_when_all_start_together<const N: usize>(seed: u64) -> usize {
    let (mut world, [home, _], vats) = with_an_old_disk::<N>(&mut fastrand::Rng::with_seed(seed));
    vats.iter().for_each(|vat| world.lose_power(vat.kernel));

    let before = world.counters().get("dials");
    vats.iter().for_each(|vat| world.start(vat.kernel));
    assert!(is_refused(&mut world, home) && world.is_fenced(home.kernel), "seed {seed}");
    world.run_for_ms(150);
    (world.counters().get("dials") - before) as usize
}

#[test]
fn members_that_start_together_greet_once_and_an_old_disk_among_them_is_fenced() {
    const MEMBERS: usize = 100;
    for seed in 0..3 {
        let (dials, pairs) = (dials_when_all_start_together::<MEMBERS>(seed), MEMBERS * (MEMBERS - 1) / 2);
        assert!(dials < pairs * 3 / 2, "seed {seed}: {dials} dials for {pairs} pairs");
    }
}

/// W58. The workload `all-restart` has time for a handshake between about half of its pairs.
#[test]
#[should_panic(expected = "nearly every pair")]
fn known_issue_members_that_start_together_make_a_handshake_for_every_pair() {
    const MEMBERS: usize = 60;
    let (dials, pairs) = (dials_when_all_start_together::<MEMBERS>(0), MEMBERS * (MEMBERS - 1) / 2);
    assert!(dials < pairs / 2, "nearly every pair greeted: {dials} dials for {pairs}");
}

#[test]
fn an_old_disk_is_fenced_by_one_stranger_among_hundreds_whatever_the_rest_do() {
    for seed in 0..4 {
        let mut random = fastrand::Rng::with_seed(seed);
        let (mut world, [home, witness], vats) = with_an_old_disk::<250>(&mut random);
        let usual_fate = seed;
        for vat in vats.into_iter().filter(|vat| ![home, witness].contains(vat)) {
            match if random.u8(..10) == 0 { random.u64(..5) } else { usual_fate } {
                0 => world.lose_power_and_recover(vat.kernel),
                1 => world.kill(vat.kernel),
                2 => world.cut(home.kernel, vat.kernel),
                // It takes the connection, and says nothing.
                3 => {
                    world.set_disk_hung(world.machine_of(vat.kernel), true);
                    world.order_vat(vat.kernel);
                }
                _ => {}
            }
        }

        world.start(home.kernel);

        assert!(is_refused(&mut world, home) && world.is_fenced(home.kernel), "seed {seed}");
    }
}
