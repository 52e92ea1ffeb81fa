//! One open connection to another copy, which any thread may read or write without waiting for the socket.
//!
//! Each message is a kind, a length and its bytes. Messages are queued under the copy's lock, which keeps their order, and
//! are encrypted and written after it. A writer never waits for another: whoever lets go of TLS looks at the queue again.

use std::{
    io::{self, BufRead, ErrorKind, Write},
    mem::{replace, take},
    net::{Shutdown, TcpStream},
    os::fd::{AsFd, AsRawFd, OwnedFd},
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use rustix::{
    buffer::spare_capacity,
    event::epoll::{self, EventData, EventFlags},
    io::Errno,
    net::{RecvFlags, recv, sockopt::set_tcp_user_timeout},
};
use tokio::sync::SetOnce;
use tokio_rustls::TlsStream;
use vatkeep_copies::Packets;

use crate::{connect::Stream, pipe::Congestion, shared::lock};

/// A connection whose bytes go unacknowledged for this long is replaced, rather than left to TCP's backoff. A new one
/// has as long to show that it works.
pub(crate) const STALL: Duration = Duration::from_secs(2);
const HEADER_BYTES: usize = 5;
const MAX_MESSAGE_BYTES: usize = 1 << 30;
/// Messages are dropped while this much is waiting.
const MAX_QUEUED_BYTES: usize = 32 << 20;
const READ_BYTES: usize = 64 << 10;
/// The copy is told each time that this much of a longer message has come.
const SIGN_OF_LIFE_BYTES: usize = 128 << 10;
const KEPT_BUFFER_BYTES: usize = 1 << 20;
const READING: EventFlags = EventFlags::IN.union(EventFlags::RDHUP);

pub(crate) struct Wire {
    /// The other end's number.
    pub copy: u64,
    socket: TcpStream,
    epoll: Arc<OwnedFd>,
    opened_at: Instant,
    queue: Mutex<Vec<(u8, Bytes)>>,
    tls: Mutex<Tls>,
    inbound: Mutex<Inbound>,
    packets: Mutex<Packets>,
    is_cut: AtomicBool,
    is_retired: AtomicBool,
    ended: SetOnce<()>,
}

struct Tls {
    session: rustls::Connection,
    /// About how much it holds for the socket.
    unsent_bytes: usize,
    /// The readers are to say when the socket has room.
    is_blocked: bool,
    congestion: Congestion,
}

struct Inbound {
    encrypted: Vec<u8>,
    plain: Vec<u8>,
}

/// What one read has brought.
pub(super) struct Arrivals<'a> {
    /// Whole messages, and their kinds.
    pub messages: &'a [(u8, &'a [u8])],
    /// So much more of a long message has come that its sender must be alive.
    pub is_arriving: bool,
}

impl Wire {
    /// `preface` goes ahead of all messages. Nothing is read or written until it is [watched](Self::watch).
    pub(super) fn new(copy: u64, stream: Stream, preface: &[u8], epoll: Arc<OwnedFd>) -> io::Result<Self> {
        let (socket, mut session) = match stream {
            TlsStream::Client(stream) => with_session(stream.into_inner()),
            TlsStream::Server(stream) => with_session(stream.into_inner()),
        };
        session.set_buffer_limit(None);
        session.writer().write_all(preface)?;
        let inbound = Inbound { encrypted: socket.buffer().to_vec(), plain: Vec::new() };
        let socket = socket.into_inner().into_std()?;
        // Without it a dead connection is still replaced, only later.
        let _ = set_tcp_user_timeout(&socket, STALL.as_millis() as u32);
        let tls = Tls { session, unsent_bytes: 0, is_blocked: true, congestion: Congestion::default() };
        Ok(Self {
            copy,
            socket,
            epoll,
            opened_at: Instant::now(),
            queue: Mutex::default(),
            tls: Mutex::new(tls),
            inbound: Mutex::new(inbound),
            packets: Mutex::default(),
            is_cut: false.into(),
            is_retired: false.into(),
            ended: SetOnce::new(),
        })
    }

    /// What its events carry.
    pub(super) fn token(&self) -> u64 {
        self.socket.as_raw_fd() as u64
    }

    /// Its first event comes at once, since the handshake may have read ahead.
    pub(super) fn watch(&self) -> io::Result<()> {
        Ok(epoll::add(
            &self.epoll,
            &self.socket,
            EventData::new_u64(self.token()),
            READING | EventFlags::OUT,
        )?)
    }

    pub fn queue(&self, kind: u8, message: Bytes) {
        lock(&self.queue).push((kind, message));
    }

    pub fn send(&self, kind: u8, message: Bytes) {
        self.queue(kind, message);
        self.flush();
    }

    pub fn flush(&self) {
        while !lock(&self.queue).is_empty()
            && let Ok(mut tls) = self.tls.try_lock()
        {
            let queue = take(&mut *lock(&self.queue));
            if tls.unsent_bytes < MAX_QUEUED_BYTES {
                let bytes = frame(&queue);
                tls.unsent_bytes += bytes.len();
                if tls.session.writer().write_all(&bytes).is_err() {
                    self.cut();
                }
            }
            if !tls.is_blocked {
                self.write(&mut tls);
            }
        }
    }

    /// The socket has room again.
    pub(super) fn resume(&self) {
        self.write(&mut lock(&self.tls));
        self.flush();
    }

    fn write(&self, tls: &mut Tls) {
        // Without it the connection is only slower at times.
        let _ = tls.congestion.review(self.socket.as_fd(), Instant::now());
        *lock(&self.packets) += take(&mut tls.congestion.packets);
        while tls.session.wants_write() {
            match tls.session.write_tls(&mut &self.socket) {
                Ok(bytes) => tls.unsent_bytes = tls.unsent_bytes.saturating_sub(bytes),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                // The readers see the end once they have read what came before it.
                Err(_) => return drop(self.socket.shutdown(Shutdown::Both)),
            }
        }
        let is_blocked = tls.session.wants_write();
        if replace(&mut tls.is_blocked, is_blocked) != is_blocked {
            let flags = if is_blocked { READING | EventFlags::OUT } else { READING };
            let _has_ended =
                epoll::modify(&self.epoll, &self.socket, EventData::new_u64(self.token()), flags);
        }
    }

    /// Reads the socket once, and returns whether it may hold more. The end of the stream is an error.
    pub(super) fn read(&self, hear: impl FnOnce(Arrivals) -> io::Result<()>) -> io::Result<bool> {
        let Inbound { encrypted, plain } = &mut *lock(&self.inbound);
        if self.is_cut.load(Relaxed) {
            return Err(ErrorKind::ConnectionAborted.into());
        }
        encrypted.reserve_exact(READ_BYTES);
        let received = match recv(&self.socket, spare_capacity(encrypted), RecvFlags::empty()) {
            Ok((0, _)) => Err(ErrorKind::UnexpectedEof.into()),
            Ok(_) | Err(Errno::AGAIN) => Ok(encrypted.len() == encrypted.capacity()),
            Err(error) => Err(error.into()),
        };
        let had_bytes = plain.len();
        let decrypted = self.decrypt(encrypted, plain);
        encrypted.clear();
        self.flush();
        let (mut messages, mut rest) = (Vec::new(), &plain[..]);
        while let Some(message) = unframe(&mut rest)? {
            messages.push(message);
        }
        let is_arriving =
            messages.is_empty() && had_bytes / SIGN_OF_LIFE_BYTES < rest.len() / SIGN_OF_LIFE_BYTES;
        hear(Arrivals { messages: &messages, is_arriving })?;
        if !messages.is_empty() {
            plain.drain(..plain.len() - rest.len());
            plain.shrink_to(KEPT_BUFFER_BYTES);
        }
        decrypted.and(received)
    }

    fn decrypt(&self, mut encrypted: &[u8], plain: &mut Vec<u8>) -> io::Result<()> {
        let session = &mut lock(&self.tls).session;
        loop {
            let mut reader = session.reader();
            match reader.fill_buf() {
                Ok([]) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(bytes) => {
                    let length = bytes.len();
                    plain.extend_from_slice(bytes);
                    reader.consume(length);
                }
                Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error),
                Err(_) if encrypted.is_empty() => return Ok(()),
                Err(_) => {
                    session.read_tls(&mut encrypted)?;
                    session.process_new_packets().map_err(io::Error::other)?;
                }
            }
        }
    }

    /// Those since the last call.
    pub fn take_packets(&self) -> Packets {
        take(&mut *lock(&self.packets))
    }

    pub fn is_new(&self) -> bool {
        self.opened_at.elapsed() < STALL
    }

    /// No more is read from it. The readers then see it end.
    pub fn cut(&self) {
        self.is_cut.store(true, Relaxed);
        let _has_ended = self.socket.shutdown(Shutdown::Both);
    }

    /// Another takes its place, so its end will say nothing of the other copy.
    pub fn retire(&self) {
        self.is_retired.store(true, Relaxed);
    }

    pub fn is_retired(&self) -> bool {
        self.is_retired.load(Relaxed)
    }

    /// For the readers, once they have seen it end.
    pub(super) fn end(&self) {
        let _never_added = epoll::delete(&self.epoll, &self.socket);
        let _already = self.ended.set(());
    }

    pub(super) async fn ended(&self) {
        self.ended.wait().await;
    }
}

fn with_session<T>((socket, session): (T, impl Into<rustls::Connection>)) -> (T, rustls::Connection) {
    (socket, session.into())
}

fn frame(messages: &[(u8, Bytes)]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(messages.iter().map(|(_, it)| HEADER_BYTES + it.len()).sum());
    for (kind, message) in messages {
        bytes.push(*kind);
        bytes.extend(u32::try_from(message.len()).expect("a record is far smaller").to_le_bytes());
        bytes.extend_from_slice(message);
    }
    bytes
}

/// Takes the first message off `bytes`, if all of it is there.
fn unframe<'a>(bytes: &mut &'a [u8]) -> io::Result<Option<(u8, &'a [u8])>> {
    let Some((&[kind, ref length @ ..], rest)) = bytes.split_first_chunk::<HEADER_BYTES>() else {
        return Ok(None);
    };
    let length = u32::from_le_bytes(*length) as usize;
    if length > MAX_MESSAGE_BYTES {
        return Err(ErrorKind::InvalidData.into());
    }
    let Some((message, rest)) = rest.split_at_checked(length) else { return Ok(None) };
    *bytes = rest;
    Ok(Some((kind, message)))
}
