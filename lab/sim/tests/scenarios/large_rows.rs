//! Many large nodes that are stored already, and one step that concerns them all.

use crate::*;

const EPOCH_BYTES: usize = 128 << 10;
const VALUE_BYTES: u32 = 20_000;
const COUNT: usize = 400;

fn setup() -> Setup {
    large(Limits { checkpoint_bytes: EPOCH_BYTES, ..Limits::default() })
}

/// A folder that holds large settled promises, each of which names it.
#[test]
fn a_garbage_cycle_has_many_large_settled_promises() {
    let (mut world, [a]) = World::with_setup(1, setup());
    let documents = Vec::from_iter((0..COUNT).map(|_| open(&mut world, a, Some(DAY_S))));
    let folder = world.crank(a, {
        let documents = documents.clone();
        move |vat| {
            let held = Vec::from_iter(documents.iter().map(|id| vat.get(*id)));
            let folder = vat.create(&held);
            vat.keep(folder)
        }
    });
    for document in documents {
        world.crank(a, move |vat| {
            let (resolver, folder) = (vat.resolver(document), vat.get(folder));
            vat.padding = VALUE_BYTES;
            vat.resolve(resolver, Some(Answer::Value(vec![folder])));
            vat.padding = 0;
        });
    }
    world.lose_power_and_recover(a.kernel);
    world.run_until_settled();

    world.assert_all_is_collected();

    let longest = world.longest_record_bytes();
    assert!(longest < 8 * EPOCH_BYTES, "a record has {longest} bytes");
}

#[test]
fn one_crank_settles_promises_whose_queues_outweigh_the_row_cache() {
    for cold_percent in [0, 100] {
        let (mut world, [a]) = World::with_setup(1, Setup { cold_percent, ..setup() });
        let own = world.introduce(a, a);
        let promises = Vec::from_iter((0..COUNT).map(|_| {
            world.crank(a, |vat| {
                let deadline = vat.in_s(DAY_S);
                let (promise, resolver) = vat.open(Some(deadline));
                vat.padding = VALUE_BYTES;
                vat.call(promise, "deposit", &[], Task::Nothing);
                vat.padding = 0;
                vat.keep(resolver)
            })
        }));
        world.run_for_ms(10_000);
        world.lose_power_and_recover(a.kernel);
        world.set_row_cache_bytes(a.kernel, 4 * EPOCH_BYTES);
        let reject = world.script(move |vat| {
            for &promise in &promises {
                let resolver = vat.resolver(promise);
                vat.resolve(resolver, None);
            }
            Finish::DONE
        });

        let (call, mut most) = (world.send(a, own, "reject", &[], reject), 0);
        world.run_until(60_000, |world| {
            most = world.cached_row_bytes(a.kernel).max(most);
            world.outcome(call).is_some()
        });

        assert_eq!(world.outcome(call), FULFILLED);
        assert!(most < COUNT * VALUE_BYTES as usize / 2, "rows took {most} bytes");
        world.assert_all_is_collected();
    }
}

#[test]
fn one_crank_lists_objects_that_outweigh_the_row_cache() {
    const CACHE_BYTES: usize = 4 * EPOCH_BYTES;
    for cold_percent in [0, 100] {
        let (mut world, [a, b]) = World::with_setup(1, Setup { cold_percent, ..setup() });
        let root = world.introduce(a, b);
        let objects = Vec::from_iter((0..COUNT).map(|_| {
            world.crank(a, |vat| {
                vat.padding = VALUE_BYTES;
                let object = vat.create(&[]);
                vat.padding = 0;
                vat.keep(object)
            })
        }));
        world.run_for_ms(10_000);
        world.lose_power_and_recover(a.kernel);
        world.set_row_cache_bytes(a.kernel, CACHE_BYTES);
        let list = world.script(move |vat| {
            Finish::Return(Answer::Value(objects.iter().map(|id| vat.get(*id)).collect()))
        });

        let (call, mut most) = (world.send(b, root, "list", &[], list), 0);
        world.run_until(60_000, |world| {
            most = world.cached_row_bytes(a.kernel).max(most);
            world.outcome(call).is_some()
        });

        assert_eq!(world.outcome(call), FULFILLED);
        assert!(most < 3 * CACHE_BYTES, "rows took {most} bytes");
        world.assert_tables_agree();
        world.assert_all_is_collected();
    }
}

#[test]
fn a_vat_that_keeps_adding_rows_does_not_outrun_their_eviction() {
    const ROWS: u32 = 4000;
    let limits = Limits { checkpoint_bytes: 512 << 10, ..Limits::default() };
    let (mut world, [a]) = World::with_setup(1, Setup { cores: 3, ..large(limits) });
    let (own, mut most) = (world.introduce(a, a), 0);
    let calls = Vec::from_iter((0..100).map(|nth| {
        let add = world.script(move |vat| {
            let root = vat.get(own);
            (nth * ROWS..(nth + 1) * ROWS).for_each(|row| vat.set_numbered(root, 1000 + row, Some(&[])));
            Finish::DONE
        });
        world.send(a, own, "add", &[], add)
    }));
    world.run_until(600_000, |world| {
        most = world.cached_row_bytes(a.kernel).max(most);
        world.outcome(calls[99]).is_some()
    });

    assert_eq!(world.outcome(calls[99]), FULFILLED);
    assert!(most < 12 * limits.checkpoint_bytes, "rows took {most} bytes");
}
