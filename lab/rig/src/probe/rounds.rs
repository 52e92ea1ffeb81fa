//! A swap's rounds and hops, with no kernel.
//!
//! A trip goes from the client to the escrow, to both ledgers, to the escrow, to both ledgers, to the escrow and back.
//! Each of the five visits is a round: the first copy sends to the other copies, every copy syncs, and the trip goes on
//! once a majority has. No sync waits for another, so what slows them is the machines and the network.

use std::collections::HashMap;
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use super::{BLOCKS, Log, MESSAGE_BYTES};
use crate::waits::{Waits, ms_since};

/// The first is the escrow.
const KERNELS: usize = 3;
const LAST_VISIT: u8 = 4;
const GAP: Duration = Duration::from_millis(10);
/// They take turns to read, so that one is always free.
const THREADS_PER_SOCKET: usize = 6;
/// For a connection, and for a trip.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Kind {
    Visit,
    Append,
    Synced,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Message {
    kind: Kind,
    visit: u8,
    trip: u32,
}

impl Message {
    fn read(socket: &mut TcpStream) -> io::Result<Self> {
        let mut bytes = [0; MESSAGE_BYTES];
        socket.read_exact(&mut bytes)?;
        let kinds = [Kind::Visit, Kind::Append, Kind::Synced];
        let kind = *kinds.get(usize::from(bytes[0])).ok_or(io::ErrorKind::InvalidData)?;
        Ok(Self { kind, visit: bytes[1], trip: u32::from_le_bytes([2, 3, 4, 5].map(|at| bytes[at])) })
    }

    fn write(self, socket: &mut TcpStream) -> io::Result<()> {
        let mut bytes = [0; MESSAGE_BYTES];
        (bytes[0], bytes[1]) = (self.kind as u8, self.visit);
        bytes[2..6].copy_from_slice(&self.trip.to_le_bytes());
        socket.write_all(&bytes)
    }
}

/// Copy `c` of kernel `k` is party `k * copies + c`, and the client is the last.
pub struct Probe<'a> {
    pub copies: usize,
    /// Without one, a sync is only its delay.
    pub dir: Option<&'a Path>,
    pub sync_delay: Duration,
    /// Where one party dials another.
    pub address: &'a (dyn Fn(usize, usize) -> SocketAddr + Sync),
}

pub fn parties(copies: usize) -> usize {
    KERNELS * copies + 1
}

/// One copy of one kernel.
struct Party {
    number: usize,
    copies: usize,
    sync_delay: Duration,
    log: Option<Log>,
    sockets: HashMap<usize, Mutex<TcpStream>>,
    /// How many of each message have come, until all have.
    counts: Mutex<HashMap<Message, usize>>,
}

impl Probe<'_> {
    fn client(&self) -> usize {
        parties(self.copies) - 1
    }

    fn dial(&self, from: usize, to: usize) -> Result<TcpStream> {
        let (began, address) = (Instant::now(), (self.address)(from, to));
        loop {
            match TcpStream::connect_timeout(&address, PATIENCE) {
                Ok(socket) => return Ok(socket.set_nodelay(true).map(|()| socket)?),
                Err(_) if began.elapsed() < PATIENCE => thread::sleep(Duration::from_millis(100)),
                Err(error) => return Err(error).context(format!("cannot reach the probe at {address}")),
            }
        }
    }

    /// Those that send to a copy, which are also those that it sends to.
    fn neighbours(&self, party: usize) -> Vec<usize> {
        let followers = party + 1..party + self.copies;
        match (party / self.copies, party % self.copies) {
            (0, 0) => followers.chain([self.copies, 2 * self.copies, self.client()]).collect(),
            (_, 0) => followers.chain([0]).collect(),
            (kernel, _) => vec![kernel * self.copies],
        }
    }

    /// Plays these parties until the client has finished. Returns its waits, if it is one of them.
    pub fn play(
        &self,
        parties: impl IntoIterator<Item = (usize, TcpListener)>,
        time: Duration,
    ) -> Result<Option<Waits>> {
        thread::scope(|scope| {
            let play = |(party, listener)| {
                scope.spawn(move || match party == self.client() {
                    true => self.make_trips(listener, time).map(Some),
                    false => self.play_copy(party, listener).map(|()| None),
                })
            };
            let mut playing = Vec::from_iter(parties.into_iter().map(play)).into_iter();
            playing.try_fold(None, |waits, party| Ok(waits.or(party.join().expect("it does not panic")?)))
        })
    }

    /// It ends when any of its connections does, and so ends its neighbours.
    fn play_copy(&self, party: usize, listener: TcpListener) -> Result<()> {
        let dial = |other| Ok((other, Mutex::new(self.dial(party, other)?)));
        let this = Arc::new(Party {
            number: party,
            copies: self.copies,
            sync_delay: self.sync_delay,
            log: self.dir.map(|dir| Log::new(dir, BLOCKS)).transpose()?,
            sockets: self.neighbours(party).into_iter().map(dial).collect::<Result<_>>()?,
            counts: Mutex::default(),
        });
        let (ending, ended) = mpsc::channel();
        for socket in listener.incoming().take(this.sockets.len()) {
            for socket in std::iter::repeat_n(Arc::new(Mutex::new(socket?)), THREADS_PER_SOCKET) {
                let (this, ending) = (this.clone(), ending.clone());
                thread::spawn(move || ending.send(this.serve(&socket)));
            }
        }
        let ended = ended.recv()?;
        this.sockets.values().for_each(|socket| _ = socket.lock().unwrap().shutdown(Shutdown::Both));
        Ok(ended?)
    }

    fn make_trips(&self, listener: TcpListener, time: Duration) -> Result<Waits> {
        let (mut escrow, mut answers) = (self.dial(self.client(), 0)?, listener.accept()?.0);
        answers.set_read_timeout(Some(PATIENCE))?;
        let start = |trip| Message { kind: Kind::Visit, visit: 0, trip };
        // The first shows that every machine is ready.
        start(u32::MAX).write(&mut escrow)?;
        Message::read(&mut answers).context("the probe's first trip did not end")?;

        let began = Instant::now();
        let dues = Vec::from_iter((0..=time.div_duration_f64(GAP) as u32).map(|trip| began + GAP * trip));
        thread::scope(|scope| {
            scope.spawn(|| {
                dues.iter().zip(0..).try_for_each(|(due, trip)| {
                    thread::sleep(due.saturating_duration_since(Instant::now()));
                    start(trip).write(&mut escrow)
                })
            });
            let wait = |_| {
                let trip = Message::read(&mut answers).context("a trip of the probe did not end")?.trip;
                Ok(ms_since(*dues.get(trip as usize).context("the probe answered a trip that was not made")?))
            };
            dues.iter().map(wait).collect()
        })
    }
}

impl Party {
    fn serve(&self, socket: &Mutex<TcpStream>) -> io::Result<()> {
        loop {
            let read = Message::read(&mut socket.lock().unwrap());
            match read {
                Ok(message) => self.take(message)?,
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(()),
                Err(error) => return Err(error),
            }
        }
    }

    fn take(&self, message: Message) -> io::Result<()> {
        let synced = Message { kind: Kind::Synced, ..message };
        match message.kind {
            Kind::Visit => {
                let senders = if self.number == 0 && message.visit > 0 { KERNELS - 1 } else { 1 };
                if self.count(message, senders) == senders {
                    let followers = self.number + 1..self.number + self.copies;
                    self.send(followers, Message { kind: Kind::Append, ..message });
                    self.sync()?;
                    self.take(synced)?;
                }
            }
            Kind::Append => {
                self.sync()?;
                self.send([self.number - self.number % self.copies], synced);
            }
            Kind::Synced if self.count(message, self.copies) == self.copies / 2 + 1 => {
                let next = Message { kind: Kind::Visit, visit: message.visit.saturating_add(1), ..message };
                match (self.number, message.visit) {
                    (0, LAST_VISIT) => self.send([parties(self.copies) - 1], next),
                    (0, _) => self.send([self.copies, 2 * self.copies], next),
                    _ => self.send([0], next),
                }
            }
            Kind::Synced => {}
        }
        Ok(())
    }

    /// Returns how many of these have come, out of `all`.
    fn count(&self, message: Message, all: usize) -> usize {
        let mut counts = self.counts.lock().unwrap();
        let count = counts.remove(&message).unwrap_or(0) + 1;
        if count < all {
            counts.insert(message, count);
        }
        count
    }

    fn sync(&self) -> io::Result<()> {
        thread::sleep(self.sync_delay);
        self.log.as_ref().map_or(Ok(()), |log| log.save(&[1; MESSAGE_BYTES]))
    }

    /// A party that has gone has seen the probe end. Otherwise the client misses a trip, and says so.
    fn send(&self, to: impl IntoIterator<Item = usize>, message: Message) {
        for socket in to.into_iter().filter_map(|party| self.sockets.get(&party)) {
            _ = message.write(&mut socket.lock().unwrap());
        }
    }
}
