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
