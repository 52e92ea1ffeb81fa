//! The floor under a wait: the same syncs and socket hops, with no kernel. It shares no code with one.
//!
//! A client sends to a front thread, which syncs. The front then visits a back thread some number of times, and
//! each syncs on every message that it receives. Last, the front answers the client.

use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;

use crate::waits::{Waits, ms_since};

const MESSAGE_BYTES: usize = 256;
const BLOCK_BYTES: usize = 4096;
const BLOCKS: u64 = 1024;
/// The probe and the kernel take turns of this many trips, so that both see the same disk and load.
const TURN: u32 = 25;

/// A zero-filled file, which is the cheapest kind to sync.
struct Log {
    file: File,
    written: u64,
}

impl Log {
    fn new(dir: &Path) -> io::Result<Self> {
        let mut file = tempfile::tempfile_in(dir)?;
        (0..BLOCKS).try_for_each(|_| file.write_all(&[0; BLOCK_BYTES]))?;
        file.sync_all()?;
        Ok(Self { file, written: 0 })
    }

    fn save_from(&mut self, socket: &mut TcpStream) -> io::Result<()> {
        let mut message = [0; MESSAGE_BYTES];
        socket.read_exact(&mut message)?;
        self.file.write_all_at(&message, self.written % (BLOCKS * BLOCK_BYTES as u64))?;
        self.written += MESSAGE_BYTES as u64;
        self.file.sync_data()
    }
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
    let (mut front, mut back) = (Log::new(dir)?, Log::new(dir)?);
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
