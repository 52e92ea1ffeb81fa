//! `absent DIR MILLIONS`: grows an escrow's rows, and times gets of new random keys at each doubling.
//!
//! Between two gets it touches as much other memory as a swap does, so that they find the processor's cache as a
//! kernel leaves it. The floor is one read of an array with two bytes for each key.

use std::{hint::black_box, sync::Arc, time::Instant};

use vatkeep_store::{Options, RealDisk, Store};
use vatkeep_wire::record::{Change, Writer};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const SWAPS_PER_CHECKPOINT: u64 = 14_000;
const TIMED_CHECKPOINTS: u64 = 12;

fn random_keys(number: u64) -> [Vec<u8>; 2] {
    let mut rng = fastrand::Rng::with_seed(number);
    [[&[27][..], &rng.u128(..).to_le_bytes()].concat(), [&[8; 21][..], &rng.u128(..).to_le_bytes()].concat()]
}

fn main() {
    let [_, directory, millions] = &std::env::args().collect::<Vec<_>>()[..] else { panic!("DIR MILLIONS") };
    let options = Options { cache_bytes: 4 << 30, ..Options::default() };
    let store = Store::open(Arc::new(RealDisk::open(directory).unwrap()), options).unwrap();
    let (reader, mut rng, other) = (store.recover().0, fastrand::Rng::with_seed(1), vec![1u8; 32 << 20]);
    let (mut next, mut goal) = (0, 1_000_000);
    let mut maintenance_s = 0.0;
    let maintain = || {
        let start = Instant::now();
        while store.maintain().unwrap() {
            reader.advance();
        }
        start.elapsed().as_secs_f64()
    };
    while goal <= millions.parse::<u64>().unwrap() * 1_000_000 {
        let (array, mut seconds, mut gets) = (vec![1u8; 4 * goal as usize], [0.0; 3], 0);
        while next < goal {
            let mut writer = Writer::with_capacity(4 << 20);
            for number in next..next + SWAPS_PER_CHECKPOINT {
                let [outcome, id] = random_keys(number);
                let is_timed = next + TIMED_CHECKPOINTS * SWAPS_PER_CHECKPOINT >= goal;
                for key in [&outcome, &id] {
                    let mut time = |nth: usize, work: &dyn Fn(usize)| {
                        let count = if is_timed { 100 } else { 0 };
                        black_box((0..count).fold(0, |all, _| all ^ other[rng.usize(..other.len())]));
                        let (place, start) = (rng.usize(..array.len()), Instant::now());
                        work(place);
                        seconds[nth] += if is_timed { start.elapsed().as_secs_f64() } else { 0.0 };
                    };
                    if is_timed {
                        time(0, &|_| {});
                        time(1, &|place| _ = black_box(array[place]));
                    }
                    time(2, &|_| reader.get(key, &mut |_| panic!("it is there")).unwrap());
                    gets += u32::from(is_timed);
                }
                if number % 500 == 0 && store.needs_maintenance() {
                    maintenance_s += maintain();
                }
                let record = [&[8; 20][..], &[9], &number.to_be_bytes()].concat();
                for (key, value) in [(&outcome, &[1; 60][..]), (&id, &[2; 6]), (&record, &[3; 150])] {
                    writer.push(Change::Create { key, value });
                }
            }
            next += SWAPS_PER_CHECKPOINT;
            store.append_record(writer.finish(true));
            store.commit(store.sync().unwrap());
            maintenance_s += maintain();
        }
        let [clock, floor, get] = seconds.map(|seconds| seconds * 1e9 / f64::from(gets));
        let (runs, maintenance_us) = (store.stats().runs, maintenance_s * 1e6 / next as f64);
        println!(
            "{goal} swaps, {runs} runs: {:.0} ns a get, floor {:.0}; {maintenance_us:.2} us of maintenance a swap",
            get - clock,
            floor - clock
        );
        goal *= 2;
    }
}
