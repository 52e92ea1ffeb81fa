//! What the machine itself takes: a sync, and the syncs and socket hops of a whole wait. It shares no code with a kernel.
//!
//! For a wait, a client sends to a front thread, which syncs. The front then visits a back thread some number of times, and
//! each syncs on every message that it receives. Last, the front answers the client.

pub mod rounds;

use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Barrier, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;

use crate::waits::{Waits, ms_since};

const MESSAGE_BYTES: usize = 256;
const BLOCK_BYTES: usize = 4096;
const BLOCKS: u64 = 1024;
/// The probe and the kernel take turns of this many trips, so that both see the same disk and load.
const TURN: u32 = 25;
/// How long [`sync_p99_ms`] measures, and with how small a file, since there may be a thousand.
const SYNC_SPAN: Duration = Duration::from_millis(400);
const SYNC_BLOCKS: u64 = 64;
const LEAST_SYNCS: usize = 10;

/// A zero-filled file, which is the cheapest kind to sync.
struct Log {
    file: File,
    blocks: u64,
    written: AtomicU64,
}

impl Log {
    fn new(dir: &Path, blocks: u64) -> io::Result<Self> {
        let mut file = tempfile::tempfile_in(dir)?;
        (0..blocks).try_for_each(|_| file.write_all(&[0; BLOCK_BYTES]))?;
        file.sync_all()?;
        Ok(Self { file, blocks, written: AtomicU64::new(0) })
    }

    fn save_from(&self, socket: &mut TcpStream) -> io::Result<()> {
        let mut message = [0; MESSAGE_BYTES];
        socket.read_exact(&mut message)?;
        self.save(&message)
    }

    fn save(&self, bytes: &[u8]) -> io::Result<()> {
        let written = self.written.fetch_add(bytes.len() as u64, Relaxed);
        self.file.write_all_at(bytes, written % (self.blocks * BLOCK_BYTES as u64))?;
        self.file.sync_data()
    }
}

/// Each writer overwrites and syncs one block after another of its own file.
pub fn sync_p99_ms(dir: &Path, writers: usize) -> io::Result<f64> {
    let filled = Barrier::new(writers);
    let write = || {
        let log = Log::new(dir, SYNC_BLOCKS);
        filled.wait();
        let (log, began, mut times) = (log?, Instant::now(), Vec::new());
        while began.elapsed() < SYNC_SPAN || times.len() < LEAST_SYNCS {
            let before = Instant::now();
            log.save(&[1; BLOCK_BYTES])?;
            times.push(ms_since(before));
        }
        // Deleting it would be in the way of the others' last syncs.
        Ok((times, log))
    };
    let times: io::Result<Vec<_>> = thread::scope(|scope| {
        let threads: Vec<_> = (0..writers).map(|_| scope.spawn(write)).collect();
        threads.into_iter().map(|thread| thread.join().expect("a writer does not panic")).collect()
    });
    Ok(times?.into_iter().flat_map(|(times, _)| times).collect::<Waits>().percentile(99.0))
}

fn send(socket: &mut TcpStream) -> io::Result<()> {
    socket.write_all(&[1; MESSAGE_BYTES])
}

fn connected() -> io::Result<[TcpStream; 2]> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let pair = [TcpStream::connect(listener.local_addr()?)?, listener.accept()?.0];
    pair.iter().try_for_each(|socket| socket.set_nodelay(true))?;
    Ok(pair)
}

/// Returns the client's socket. The threads end when it is closed.
fn start(dir: &Path, visits: u32) -> io::Result<TcpStream> {
    let ([client, mut to_client], [mut to_back, mut to_front]) = (connected()?, connected()?);
    let (front, back) = (Log::new(dir, BLOCKS)?, Log::new(dir, BLOCKS)?);
    thread::spawn(move || -> io::Result<()> {
        loop {
            back.save_from(&mut to_front)?;
            send(&mut to_front)?;
        }
    });
    thread::spawn(move || -> io::Result<()> {
        loop {
            front.save_from(&mut to_client)?;
            for _ in 0..visits {
                send(&mut to_back)?;
                front.save_from(&mut to_back)?;
            }
            send(&mut to_client)?;
        }
    });
    Ok(client)
}

/// The median milliseconds of `operation` alone, and of a probe with `2 * visits + 1` syncs and one more hop.
///
/// Each operation is timed inside a task of its own. Timed from here, it would also pay for waking a worker thread
/// and then this one, which the probe's client does not.
pub async fn medians<F: Future<Output = Result<()>> + Send + 'static>(
    dir: &Path,
    visits: u32,
    trips: u32,
    mut operation: impl FnMut() -> F,
) -> Result<(f64, f64)> {
    let mut probe = start(dir, visits)?;
    let (mut real, mut bare) = (Vec::new(), Vec::new());
    for _ in 0..trips.div_ceil(TURN) {
        for _ in 0..TURN {
            let operation = operation();
            let timed = async move {
                let start = Instant::now();
                operation.await.map(|()| ms_since(start))
            };
            real.push(tokio::spawn(timed).await??);
            // What follows an answer, such as receipts and drops, must not be in the next operation's way.
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        for _ in 0..TURN {
            let start = Instant::now();
            send(&mut probe)?;
            probe.read_exact(&mut [0; MESSAGE_BYTES])?;
            bare.push(ms_since(start));
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
    Ok((Waits::from_iter(real).percentile(50.0), Waits::from_iter(bare).percentile(50.0)))
}

/// A swap's probe, made a hundred times a second beside a benchmark. What slows it is the machine, not a kernel.
pub struct Beside(mpsc::Receiver<(Instant, f64)>);

impl Beside {
    pub fn start(dir: &Path) -> Result<Self> {
        let (mut probe, (trips, received)) = (start(dir, 2)?, mpsc::channel());
        thread::spawn(move || -> Result<()> {
            let mut due = Instant::now();
            loop {
                due += Duration::from_millis(10);
                thread::sleep(due.saturating_duration_since(Instant::now()));
                send(&mut probe)?;
                probe.read_exact(&mut [0; MESSAGE_BYTES])?;
                trips.send((due, ms_since(due)))?;
                // Trips that fell due meanwhile would have waited until now at least, and not for each other.
                while due + Duration::from_millis(10) < Instant::now() {
                    due += Duration::from_millis(10);
                    trips.send((due, ms_since(due)))?;
                }
            }
        });
        Ok(Self(received))
    }

    /// When each trip was due, and its wait in milliseconds.
    pub fn stop(self) -> Vec<(Instant, f64)> {
        self.0.try_iter().collect()
    }
}
