//! Stories whose shape and faults are drawn from a seed, and whose end is known beforehand.

use fastrand::Rng;
use vatkeep_abi::Until;
use vatkeep_sim::Restore;

use crate::*;

/// Gives every vat each root, and returns those.
fn introduce_all<const N: usize>(world: &mut World, vats: [Vat; N]) -> [Id; N] {
    vats.map(|owner| vats.map(|holder| world.introduce(owner, holder))[0])
}

/// A little later a kernel may lose power, or a link be reset.
fn trouble(world: &mut World, dice: &mut Rng) {
    world.run_for_ms(dice.u64(..8));
    let kernels = world.rogue();
    let kernel = dice.usize(..kernels);
    match dice.u8(..3) {
        0 => world.lose_power_and_recover(kernel),
        1 => world.reset(kernel, (kernel + 1) % kernels),
        _ => {}
    }
}

#[test]
fn a_watcher_hears_once_of_each_object_that_is_revoked_and_of_no_other() {
    for seed in 0..20 {
        let ((mut world, vats), mut dice) = (World::of::<4>(seed), Rng::with_seed(seed));
        let (roots, watcher, mut revoked) = (introduce_all(&mut world, vats), vats[0], Vec::new());
        let note = world.script(|vat| {
            vat.notify(vat.root, "broke", &[], Task::Nothing);
            Finish::DONE
        });
        world.on_notice(watcher, note);
        for _ in 0..12 {
            let home = dice.usize(..vats.len());
            let object = create(&mut world, vats[home]);
            for giver in (1..=home).rev() {
                give(&mut world, vats[giver], roots[giver - 1], object);
                trouble(&mut world, &mut dice);
                world.run_until_settled();
            }
            let mut steps = [false, true][..dice.usize(1..=2)].to_vec();
            dice.shuffle(&mut steps);
            for revokes in steps {
                world.crank(if revokes { vats[home] } else { watcher }, move |vat| {
                    let object = vat.get(object);
                    if revokes { vat.revoke(object) } else { vat.watch(object) }
                });
                revoked.extend(revokes.then_some((object, Code::Revoked)));
                trouble(&mut world, &mut dice);
            }
        }

        world.run_for_ms(60_000);

        // A crank that a crash has undone is among the breaks, but its note is not delivered.
        let breaks = world.breaks();
        assert!(breaks.iter().all(|it| revoked.contains(it)) && revoked.iter().all(|it| breaks.contains(it)));
        assert_eq!(world.deliveries(roots[0]).iter().filter(|it| **it == "broke").count(), revoked.len());
    }
}

/// The oracle checks their order.
#[test]
fn a_long_queue_keeps_its_order_as_it_moves_on_from_promise_to_promise() {
    for seed in 0..16 {
        let mut dice = Rng::with_seed(seed);
        let slice_rows = [2, 256][dice.usize(..2)];
        let (mut world, vats) = World::with_setup::<3>(
            seed,
            large(Limits { checkpoint_bytes: 64 << 10, slice_rows, ..Limits::default() }),
        );
        let roots = introduce_all(&mut world, vats);
        let [sender, holder, relay, owner] = [(); 4].map(|()| dice.usize(..vats.len()));
        let [first, second] = [holder, relay].map(|it| open(&mut world, vats[it], Some(DAY_S)));
        give(&mut world, vats[holder], roots[sender], first);
        give(&mut world, vats[relay], roots[holder], second);
        world.run_until_quiet();
        let post = |world: &mut World, count: u32, bytes: u32| {
            world.crank(vats[sender], move |vat| {
                let first = vat.get(first);
                vat.padding = bytes;
                (0..count).for_each(|_| _ = vat.notify(first, "post", &[], Task::Nothing));
                vat.padding = 0;
            })
        };
        let (tens, bytes) = [(90, 8), (90, 600), (20, 12_000), (4, 200_000)][seed as usize % 4];
        (0..tens).for_each(|_| post(&mut world, 10, bytes));

        let itself = world.script(|vat| Finish::with(vat.this));
        let mut steps = [(holder, first, second, false), (relay, second, roots[owner], dice.bool())];
        dice.shuffle(&mut steps);
        for (decider, promise, next, is_piped) in steps {
            world.crank(vats[decider], move |vat| {
                let (resolver, next) = (vat.resolver(promise), vat.get(next));
                let next = if is_piped { vat.call(next, "itself", &[], itself) } else { next };
                vat.resolve(resolver, Some(Answer::Just(next)));
            });
            trouble(&mut world, &mut dice);
            post(&mut world, 5, 8);
            trouble(&mut world, &mut dice);
        }

        world.run_for_ms(60_000);
        assert_eq!(world.deliveries(roots[owner]).iter().filter(|it| **it == "post").count(), 10 * tens + 10);
        world.assert_tables_agree();
    }
}

/// Draws a call that waits for others, which cross to a neighbour of the kernel `at`, down to naps and waits for its
/// argument. Returns it, and whether it can end if that argument never settles.
fn tree(world: &mut World, dice: &mut Rng, roots: [Id; 3], at: usize, size: u32) -> (Task, bool) {
    let wait = |promises, until, deadline| Finish::Wait {
        promises,
        until,
        deadline,
        keep: vec![],
        then: Task::Nothing,
    };
    if size == 0 {
        let nap_s = [0, 0, 0, 0, 0, 0, 1, 15, 70][dice.usize(..9)];
        let leaf =
            world.script(move |vat| wait(vat.args.clone(), Until::All, (nap_s > 0).then(|| vat.in_s(nap_s))));
        return (leaf, nap_s > 0);
    }
    let (share, until) =
        (dice.u32(..size), [Until::First, Until::First, Until::All, Until::AllOrRejection][dice.usize(..4)]);
    let sizes = if dice.u32(..=size) < 2 { vec![share, size - 1 - share] } else { vec![size - 1] };
    let parts = Vec::from_iter(sizes.into_iter().map(|size| {
        let next = if at == 1 { 2 * dice.usize(..2) } else { 1 };
        (roots[next], tree(world, dice, roots, next, size))
    }));
    let mut ends = parts.iter().map(|(_, (_, can_end))| *can_end);
    let can_end = if until == Until::First { ends.any(|it| it) } else { ends.all(|it| it) };
    let task = world.script(move |vat| {
        let calls = parts.iter().map(|&(root, (task, _))| {
            let (root, own) = (vat.get(root), vat.args[0]);
            vat.call(root, "wait", &[own], task)
        });
        wait(calls.collect(), until, None)
    });
    (task, can_end)
}

#[test]
fn a_tree_of_waits_is_rejected_as_a_cycle_exactly_if_it_has_no_way_out() {
    let ways_out = (0..40).filter(|&seed| {
        let (mut world, vats @ [a, b, c]) =
            World::with_setup(seed, Setup { latency_us: 100_000, ..large(Limits::default()) });
        let roots = [(a, b), (b, a), (c, b)].map(|(owner, holder)| world.introduce(owner, holder));
        world.introduce(b, c);
        world.cut(a.kernel, c.kernel);
        let (mut dice, size) = (Rng::with_seed(seed), [2, 4, 6, 10, 20, 40, 150][seed as usize % 7]);
        let home = dice.usize(..vats.len());
        let (task, can_end) = tree(&mut world, &mut dice, roots, home, size);
        let result = world.crank(vats[home], move |vat| {
            let (own, resolver) = vat.open(None);
            let result = vat.call(vat.root, "wait", &[own], task);
            vat.resolve(resolver, Some(Answer::Just(result)));
            vat.follow(result)
        });
        world.run_for_ms(dice.u64(..20_000));
        trouble(&mut world, &mut dice);

        assert!(world.run_until(200_000, |world| world.outcome(result).is_some()), "seed {seed} never ends");
        assert_eq!(world.counters().get("promise cycles") == 0, can_end, "seed {seed}");
        can_end
    });
    assert!((10..30).contains(&ways_out.count()));
}

#[test]
fn hundreds_of_references_outlive_a_retirement_between_their_home_and_two_kernels_that_handed_them_on() {
    for is_told in [false, true] {
        let (mut world, chain @ [home, _, taker, second, last]) =
            World::with_setup(1, large(Limits::default()));
        let roots = introduce_all(&mut world, chain);
        retire_rogue(&mut world);
        chain[2..].iter().for_each(|vat| world.cut(vat.kernel, home.kernel));
        let objects = Vec::from_iter((0..300).map(|_| create(&mut world, home)));
        for (giver, root) in chain.into_iter().zip(&roots[1..]) {
            objects.iter().for_each(|object| give(&mut world, giver, *root, *object));
            world.run_for_ms(1000);
            objects.iter().for_each(|object| world.forget(giver, *object));
        }
        let retire = |world: &mut World, is_by_home| {
            for vat in [taker, second] {
                let (one, other) = if is_by_home { (home, vat) } else { (vat, home) };
                world.order_retirement(one.kernel, other.kernel);
            }
            world.run_for_ms(5000);
        };

        retire(&mut world, is_told);
        [taker, second].iter().for_each(|vat| world.join(vat.kernel, home.kernel));
        chain[..4].iter().for_each(|vat| world.lose_power_and_recover(vat.kernel));
        world.run_for_ms(30_000);
        world.heal();
        for vat in &chain[1..] {
            world.run_for_ms(30_000);
            let store = world.image(vat.kernel).expect("it is running");
            world.restore(vat.kernel, &store, Restore::Copied);
            world.start(vat.kernel);
        }
        world.run_for_ms(30_000);

        assert!(objects.iter().all(|object| ping(&mut world, last, *object) == FULFILLED));
        retire(&mut world, !is_told);
        world.run_until_settled();
        assert_eq!(chain.map(|vat| world.rows(vat.kernel).in_flight), [0; 5]);
    }
}
