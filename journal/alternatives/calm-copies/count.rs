//! Prints what three copies do in each second, for settlements of three records 6 ms apart that begin at random.

use crate::world::World;

#[test]
fn count() {
    for rate in [0, 1, 3, 10, 30, 80] {
        let mut world = World::with_seed(rate);
        (world.is_busy, world.reading) = (true, false);
        (1..=3).for_each(|copy| world.machine(copy).sync_us = 0);
        world.run_ms(3000);
        let before = [world.confirmed.len() as u64, world.packets_sent, world.syncs, world.wakings];
        let mut due = 0u32;
        for _ in 0..30_000 {
            due = due >> 1 | if world.rng.u64(..500) < rate { 0b1001001 } else { 0 };
            world.reading = due & 1 == 1;
            world.run_ms(2);
        }
        let after = [world.confirmed.len() as u64, world.packets_sent, world.syncs, world.wakings];
        let [records, packets, syncs, wakings] = [0, 1, 2, 3].map(|nth| (after[nth] - before[nth]) as f64 / 60.0);
        println!("{rate}/s: {records:.1} records, {packets:.1} packets, {syncs:.1} syncs, {wakings:.1} clocks");
    }
}
