//! Replays a trace of one kernel's records and reads on two versions of the store, in turn, and prints their CPU.
//!
//! `replay TRACE DIRECTORY [old|new]`. `trace.patch`, on `495d660`, makes the trace. Caches are spoiled between batches
//! of reads, as a kernel's own work spoils them. A backlog's two traces are joined by an empty step tagged `Z`, and
//! the fill before it goes in longer batches.

use std::{hint::black_box, io::Read, sync::Arc, time::Instant};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

fn cpu_s() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

type Step = (u8, Vec<u8>);

macro_rules! player {
    ($name:ident, $directory:expr) => {{
        let directory = format!("{}/{}", $directory, stringify!($name));
        let _ = std::fs::remove_dir_all(&directory);
        let store = $name::Store::open(Arc::new($name::RealDisk::open(directory).unwrap()), Default::default()).unwrap();
        let (reader, _) = store.recover();
        let (mut read_s, mut sync_s, mut checkpoint_s, mut sum) = (0.0, 0.0, 0.0, 0u64);
        let mut since_cut = usize::MAX / 2;
        Box::new(move |steps: &[Step]| {
            if let [(b'Z', _)] = steps {
                println!("{}: so far reads {read_s:.3} sync {sync_s:.3} checkpoints {checkpoint_s:.3}", stringify!($name));
                return (read_s, sync_s, checkpoint_s) = (0.0, 0.0, 0.0);
            }
            if steps.is_empty() {
                reader.scan(&[], &mut |key, value| {
                    sum = key.iter().chain(value.iter().take(64)).fold(sum, |sum, &byte| sum.wrapping_mul(31) ^ u64::from(byte));
                    true
                }).unwrap();
                let (name, mib) = (stringify!($name), store.stats().checkpoint_bytes_written >> 20);
                return println!("{name}: reads {read_s:.3} sync {sync_s:.3} checkpoints {checkpoint_s:.3} wrote {mib} MiB, answers {sum:x}");
            }
            let mut see = |bytes: &[u8]| sum = sum.wrapping_mul(31) ^ (bytes.len() as u64 + u64::from(*bytes.last().unwrap_or(&0)));
            let began = cpu_s();
            for (tag, bytes) in steps {
                match tag {
                    b'G' => reader.get(bytes, &mut see).unwrap(),
                    b'S' => {
                        let mut left = u32::from_le_bytes(bytes[..4].try_into().unwrap());
                        reader.scan(&bytes[4..], &mut |_, value| { see(value); left = left.saturating_sub(1); left > 0 }).unwrap();
                    }
                                        _ => {}
                }
            }
            let read = cpu_s();
            steps.iter().filter(|step| step.0 == b'R').for_each(|step| _ = store.append_record(step.1.clone()));
            store.commit(store.sync().unwrap());
            let synced = cpu_s();
            // A checkpoint takes a while, and the log goes on meanwhile.
            let records = || steps.iter().filter(|step| step.0 == b'R');
            since_cut += records().map(|step| step.1.len()).sum::<usize>();
            if records().any(|step| vatkeep_wire::record::is_cut(&step.1)) {
                since_cut = 0;
            }
            if since_cut > 2 << 20 && store.needs_maintenance() {
                store.maintain().unwrap();
                reader.advance();
            }
            (read_s, sync_s, checkpoint_s) = (read_s + read - began, sync_s + synced - read, checkpoint_s + cpu_s() - synced);
        }) as Box<dyn FnMut(&[Step])>
    }};
}

fn main() {
    let args: Vec<_> = std::env::args().collect();
    let mut trace = std::io::BufReader::with_capacity(1 << 20, std::fs::File::open(&args[1]).unwrap());
    let mut players = vec![player!(old, args[2]), player!(new, args[2])];
    match args.get(3).map(String::as_str) {
        Some("old") => drop(players.pop()),
        Some("new") => drop(players.remove(0)),
        _ => {}
    }
    let (mut steps, mut head, began) = (Vec::new(), [0; 5], Instant::now());
    let (litter, mut at) = (vec![1u8; 128 << 20], 0);
    let mut hurry = if args[1].contains("backlog") { 10 } else { 1 };
    while trace.read_exact(&mut head).is_ok() {
        let mut bytes = vec![0; u32::from_le_bytes(head[1..].try_into().unwrap()) as usize];
        if trace.read_exact(&mut bytes).is_err() {
            break;
        }
        if head[0] == b'Z' {
            players.iter_mut().for_each(|player| player(&[(b'Z', Vec::new())]));
            hurry = 1;
            continue;
        }
        steps.push((head[0], bytes));
        if head[0] == b'R'
            && (steps.len() > 200 * hurry
                || steps.iter().map(|step| step.1.len()).sum::<usize>() > 60_000 * hurry)
        {
            players.reverse();
            for player in &mut players {
                for _ in 0..16_384 {
                    at = (at + 64 * 67) % litter.len();
                    black_box(litter[at]);
                }
                steps.iter().for_each(|step| _ = black_box(step.1.first().copied()));
                player(&steps);
            }
            steps.clear();
        }
    }
    players.iter_mut().for_each(|player| player(&[]));
    println!("{:?}", began.elapsed());
}
