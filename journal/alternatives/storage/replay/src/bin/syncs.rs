//! `syncs TRACE DIRECTORY` times log syncs beside checkpoints, and then small ones alone, on two versions in turn.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

macro_rules! player {
    ($name:ident, $directory:expr) => {{
        let directory = format!("{}/{}", $directory, stringify!($name));
        let _ = std::fs::remove_dir_all(&directory);
        let store =
            $name::Store::open(Arc::new($name::RealDisk::open(directory).unwrap()), Default::default())
                .unwrap();
        Box::new(move |records: &[&[u8]], times: &mut Vec<u128>| {
            let done = AtomicBool::new(false);
            thread::scope(|scope| {
                scope.spawn(|| {
                    while store.maintain().unwrap() || !done.load(Relaxed) {
                        thread::sleep(Duration::from_millis(5))
                    }
                });
                for record in records {
                    store.append_record(record.to_vec());
                    let began = Instant::now();
                    store.commit(store.sync().unwrap());
                    times.push(began.elapsed().as_micros());
                    thread::sleep(Duration::from_micros(300));
                }
                done.store(true, Relaxed);
            });
        }) as Box<dyn Fn(&[&[u8]], &mut Vec<u128>)>
    }};
}

fn main() {
    let args: Vec<_> = std::env::args().collect();
    let trace = std::fs::read(&args[1]).unwrap();
    let (mut rest, mut records) = (&trace[..], Vec::new());
    while let Some(head) = rest.split_off(..5)
        && let Some(bytes) = rest.split_off(..u32::from_le_bytes(head[1..].try_into().unwrap()) as usize)
    {
        records.extend((head[0] == b'R').then_some(bytes));
    }
    let players = [player!(old, args[2]), player!(new, args[2])];
    let small = [&[0, 0, 1, 9, 0xd8, 4][..], &[7; 600]].concat();
    for (records, turn) in [(records, 2000), (vec![&small[..]; 3000], 100)] {
        let mut times = [Vec::new(), Vec::new()];
        for turn in records.chunks(turn) {
            players.iter().zip(&mut times).for_each(|(player, times)| player(turn, times));
        }
        for (name, mut times) in ["old", "new"].into_iter().zip(times) {
            times.sort();
            println!("{name}: {:?} µs", [500, 990, 999].map(|share| times[times.len() * share / 1000]));
        }
    }
}
