//! References that stand for a long time cost the collector nothing, and keep no new garbage waiting.

use crate::*;

fn world_of<const N: usize>() -> (World, [Vat; N]) {
    World::with_setup(1, large(Limits { checkpoint_bytes: 4 << 20, ..Limits::default() }))
}

/// Has `holder` fetch this many thousands of new objects from `home`. They are held `depth` objects below the one that is
/// returned, which a root holds. Each of those objects exists before they come.
fn stock(world: &mut World, holder: Vat, home: Vat, thousands: u32, depth: usize) -> Id {
    let root = world.introduce(home, holder);
    let top = world.crank(holder, move |vat| {
        let store = vat.create(&[]);
        let top = (0..depth).fold(store, |inner, _| vat.create(&[inner]));
        vat.keep(top)
    });
    let lend =
        world.script(|vat| Finish::Return(Answer::Value((0..1000).map(|_| vat.create(&[])).collect())));
    for batch in 0..thousands {
        let store = world.script(move |vat| {
            let top = vat.get(top);
            let store = (0..depth).fold(top, |outer, _| vat.held_by(outer)[0]);
            vat.set_numbered(store, batch, Some(&vat.held.clone()));
            Finish::DONE
        });
        let fetch = world.script(move |vat| {
            let root = vat.get(root);
            Finish::wait_for(&[vat.call(root, "lend", &[], lend)], store)
        });
        world.call(world.root(holder), &[], fetch);
    }
    world.run_until_quiet();
    top
}

fn entries_received(world: &mut World, kernel: usize) -> u64 {
    world.status(kernel).unwrap().counters.entries_received
}

#[test]
fn references_that_are_stored_in_something_that_a_root_holds_are_never_suspected() {
    let (mut world, [a, b]) = world_of();

    stock(&mut world, a, b, 5, 0);

    let rows = world.rows(a.kernel);
    assert_eq!((rows.imports, rows.suspects), (5001, 0));
}

#[test]
fn references_that_are_stored_deeper_are_traced_once_and_then_left_alone() {
    let (mut world, [a, b]) = world_of();
    stock(&mut world, a, b, 100, 2);
    assert!(world.rows(a.kernel).suspects >= 100_000);

    world.run_for_ms(20_000);
    assert_eq!(world.rows(a.kernel).suspects, 0);
    let before = entries_received(&mut world, b.kernel);
    world.run_for_ms(100_000);

    assert_eq!(entries_received(&mut world, b.kernel), before);
}

#[test]
fn a_cycle_that_was_never_suspected_is_collected_once_its_keeper_is_let_go() {
    let (mut world, [a, b]) = world_of();
    let (root, keeper) = (world.introduce(b, a), create(&mut world, a));
    let wrap = world.script(|vat| Finish::with(vat.create(&vat.args.clone())));
    world.crank(a, move |vat| {
        let (root, keeper, inner) = (vat.get(root), vat.get(keeper), vat.create(&[]));
        let wrapped = vat.call(root, "wrap", &[inner], wrap);
        vat.hold(inner, &[wrapped]);
        vat.hold(keeper, &[inner]);
    });
    world.run_for_ms(60_000);
    assert_eq!((world.rows(a.kernel).suspects, world.counters().get("cycle objects collected")), (0, 0));

    world.forget(a, keeper);
    world.run_for_ms(60_000);

    assert!(world.counters().get("cycle objects collected") > 0);
    world.assert_all_is_collected();
}

#[test]
fn a_new_cycle_is_collected_in_time_among_a_third_of_a_million_suspects_that_cannot_be_decided() {
    let (mut world, [hub, away, member]) = world_of();
    let root = world.introduce(member, hub);
    stock(&mut world, hub, away, 330, 2);
    world.isolate(away.kernel);
    // The member's part of the cycle is cleared while the hub keeps its own, so only the hub can find it.
    let wrap = world.script(|vat| Finish::with(vat.create(&vat.args.clone())));
    let inner = world.crank(hub, move |vat| {
        let (root, inner) = (vat.get(root), vat.create(&[]));
        let wrapped = vat.call(root, "wrap", &[inner], wrap);
        vat.hold(inner, &[wrapped]);
        vat.keep(inner)
    });
    world.run_for_ms(30_000);
    assert!(world.rows(hub.kernel).suspects > 250_000 && world.rows(member.kernel).suspects == 0);

    world.forget(hub, inner);
    world.run_for_ms(15_000);

    assert_eq!(world.rows(member.kernel).objects, 1);
}

#[test]
fn an_object_that_holds_only_what_a_root_holds_is_not_suspected_until_that_root_lets_go() {
    let (mut world, [a, b]) = world_of();
    let (root, ledger) = (world.introduce(a, b), create(&mut world, a));
    let reserve = world.script(move |vat| {
        let ledger = vat.get(ledger);
        Finish::with(vat.create(&[ledger]))
    });
    let hold = world.send(b, root, "reserve", &[], reserve);
    world.run_until_settled();
    assert_eq!(world.rows(a.kernel).suspects, 0);
    let close = world.script(|vat| {
        vat.hold(vat.held[0], &[vat.this]);
        Finish::DONE
    });
    let call = world.send(b, hold, "close the cycle", &[], close);
    world.run_until_settled();
    [hold, call].into_iter().for_each(|id| world.forget(b, id));
    world.run_for_ms(60_000);

    world.forget(a, ledger);
    world.run_for_ms(60_000);

    assert_eq!(world.rows(a.kernel).objects, 1);
}
