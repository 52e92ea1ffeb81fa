//! What happens between a trace's two passes. Each story needs one of the graph's calls to the barrier.

use vatkeep_sim::Crank;

use crate::*;

/// A ring from A to B to C, on which C is called while A's trace waits for a kernel that does not answer. The call was
/// on its way when all three described themselves, and has been taken by the second pass. What `escape` does with it is
/// then all that keeps the ring alive.
///
/// It is given B's object, B's root, a promise whose value is B's object, and the task of keeping all that arrives.
fn the_ring_survives(escape: fn(&mut Crank<'_>, Task)) {
    let (mut world, [a, b, c, silent]) = with_limits(|limits| limits.suspect_ms = 50);
    let [x, y, z] = [a, b, c].map(|vat| create(&mut world, vat));
    let (b_root, elsewhere) = (world.introduce(b, c), world.introduce(silent, a));
    for (what, giver, taker) in [(x, a, c), (y, b, a), (y, b, c), (z, c, b)] {
        let root = world.introduce(taker, giver);
        give(&mut world, giver, root, what);
    }
    world.run_until_settled();
    world.crank(a, move |vat| {
        let [x, y, elsewhere] = [x, y, elsewhere].map(|id| vat.get(id));
        vat.hold(x, &[y, elsewhere]);
    });
    world.crank(b, move |vat| {
        let [y, z] = [y, z].map(|id| vat.get(id));
        vat.hold(y, &[z]);
    });
    world.crank(c, move |vat| {
        let [x, y, z, b_root] = [x, y, z, b_root].map(|id| vat.get(id));
        let (promise, resolver) = vat.open(None);
        vat.resolve(resolver, Some(Answer::Value(vec![y])));
        vat.hold(z, &[y, b_root, promise, x]);
    });
    for (vat, id) in [(a, y), (a, elsewhere), (b, y), (c, x), (c, y), (c, z)] {
        world.forget(vat, id);
    }
    world.run_for_ms(1000);
    let keep = world.script(|vat| {
        vat.keep(vat.this);
        vat.args.clone().into_iter().for_each(|arg| _ = vat.keep(arg));
        Finish::DONE
    });
    let escape = world.script(move |vat| {
        escape(vat, keep);
        Finish::DONE
    });

    world.cut(a.kernel, silent.kernel);
    world.cut_one_way(b.kernel, c.kernel);
    world.crank(b, move |vat| {
        let target = vat.get(z);
        vat.notify(target, "escape", &[], escape);
        vat.forget(z);
    });
    world.forget(a, x);
    assert!(world.run_until(1000, |world| world.peer(a.kernel, silent.kernel).unwrap().outbox_entries > 0));
    world.run_for_ms(100);
    world.join(b.kernel, c.kernel);
    world.cut_one_way(c.kernel, b.kernel);
    assert!(world.run_until(100, |world| world.deliveries(z) == ["escape"]));
    world.run_for_ms(10_000);
    world.heal();
    world.run_until_settled();

    assert_eq!(world.counters().get("cycle objects collected"), 0);
    world.assert_all_is_collected();
}

#[test]
fn a_ring_survives_if_a_root_takes_hold_of_one_of_its_objects_during_a_trace() {
    the_ring_survives(|vat, _| _ = vat.keep(vat.this));
}

#[test]
fn a_ring_survives_if_a_root_takes_hold_of_one_of_its_promises_during_a_trace() {
    the_ring_survives(|vat, _| _ = vat.keep(vat.held[2]));
}

#[test]
fn a_ring_survives_if_a_call_to_it_sets_out_during_a_trace() {
    the_ring_survives(|vat, keep| _ = vat.notify(vat.held[0], "keep", &[], keep));
}

#[test]
fn a_ring_survives_if_a_reference_to_it_sets_out_for_home_during_a_trace() {
    the_ring_survives(|vat, keep| _ = vat.notify(vat.held[1], "keep", &[vat.held[0]], keep));
}

#[test]
fn a_ring_survives_if_a_reference_to_it_sets_out_from_home_during_a_trace() {
    the_ring_survives(|vat, keep| _ = vat.notify(vat.held[1], "keep", &[vat.this], keep));
}

/// More is let go than one step collects, so the suspect is described with no holds, and is gone by the verdict.
#[test]
fn a_suspect_that_counting_frees_during_a_trace_is_not_condemned_as_well() {
    for moment_ms in (30..70).step_by(2) {
        let limits = Limits { checkpoint_bytes: 4 << 20, suspect_ms: 50, ..Limits::default() };
        let (mut world, [a, silent]) = World::with_setup(1, large(limits));
        let elsewhere = world.introduce(silent, a);
        world.run_until_quiet();
        world.cut(a.kernel, silent.kernel);
        let outer = world.crank(a, move |vat| {
            let elsewhere = vat.get(elsewhere);
            vat.forget(elsewhere.id());
            let mut held = Vec::from_iter((0..9000).map(|_| vat.create(&[])));
            let [suspect, outer] = [(); 2].map(|()| vat.open(None));
            vat.resolve(suspect.1, Some(Answer::Value(vec![elsewhere])));
            held.insert(0, suspect.0);
            vat.resolve(outer.1, Some(Answer::Value(held)));
            vat.keep(outer.0)
        });
        world.run_for_ms(moment_ms);

        world.forget(a, outer);
        world.run_for_ms(10_000);
        world.heal();

        world.assert_all_is_collected();
    }
}

/// A session is on a garbage cycle with its twin at B. While the trace waits for B, a call moves an item from the
/// session's basket to a shelf that lives on. The twin knows the item too, so B's answer leads the trace back to it.
#[test]
fn an_object_survives_if_it_moves_while_a_trace_is_at_its_limit() {
    for nodes in 1..12 {
        let (mut world, [a, b]) =
            with_limits(|limits| (limits.suspect_ms, limits.trace_nodes) = (500, nodes));
        let [session, item, shelf, twin] = [a, a, a, b].map(|vat| create(&mut world, vat));
        for (what, giver, taker) in [(session, a, b), (item, a, b), (twin, b, a)] {
            let root = world.introduce(taker, giver);
            give(&mut world, giver, root, what);
        }
        world.run_until_settled();
        world.crank(a, move |vat| {
            let [session, item, twin] = [session, item, twin].map(|id| vat.get(id));
            let [basket, label] = [(); 2].map(|()| vat.create(&[]));
            vat.hold(item, &[label]);
            vat.set_numbered(basket, 0, Some(&[item]));
            vat.hold(session, &[basket, twin]);
            [item, twin].into_iter().for_each(|it| vat.forget(it.id()));
        });
        world.crank(b, move |vat| {
            let [session, item, twin] = [session, item, twin].map(|id| vat.get(id));
            vat.hold(twin, &[session, item]);
            [item, twin].into_iter().for_each(|it| vat.forget(it.id()));
        });
        world.run_until_settled();
        let close = world.script(move |vat| {
            let (basket, shelf) = (vat.held[0], vat.get(shelf));
            let items = vat.numbered(basket, 0);
            vat.set_numbered(basket, 0, None);
            vat.set_numbered(shelf, 0, items.as_deref());
            Finish::DONE
        });

        world.cut_one_way(b.kernel, a.kernel);
        world.crank(b, move |vat| {
            let target = vat.get(session);
            vat.notify(target, "close", &[], close);
            vat.forget(session);
        });
        world.forget(a, session);
        world.run_for_ms(1500);
        world.heal();
        world.run_until_settled();

        world.crank(a, move |vat| {
            let shelf = vat.get(shelf);
            let item = vat.numbered(shelf, 0).unwrap()[0];
            assert_eq!(vat.held_by(item).len(), 1);
        });
        world.assert_all_is_collected();
    }
}
