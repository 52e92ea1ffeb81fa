//! One proxied connection: two sockets and a pipe each way. It is dropped when both pipes have ended.

use std::{
    io,
    net::{Shutdown, SocketAddr},
    time::{Duration, Instant},
};

use mio::{Interest, Registry, Token, event::Event, net::TcpStream};
use rustix::io::Errno;
use socket2::{SockRef, Socket};

use crate::{
    End,
    pipe::{Ending, Pipe, Side},
    rules::{Ends, Rules},
};

/// Everything here is indexed by side: 0 is the dialler, 1 the upstream. A pipe carries what its side sends.
pub(crate) struct Connection {
    ends: [End; 2],
    /// Until it is dialled.
    upstream: Option<(Socket, SocketAddr)>,
    /// The upstream is not dialled while a cut would have lost the dialler's first packet.
    sides: Vec<Side>,
    pipes: [Pipe; 2],
    delivered: [bool; 2],
    /// This side lost power while the connection stood, so it knows nothing of it now.
    forgotten_by: Option<usize>,
    /// The poller's key for side 0; side 1 has the next.
    key: usize,
    pub timer: Option<Instant>,
}

pub(crate) enum Next {
    Event,
    At(Instant),
    Close,
}

impl Connection {
    pub fn new(ends: [End; 2], upstream: (Socket, SocketAddr), key: usize, rules: &mut Rules) -> Self {
        let pipes = [0, 1].map(|side| Pipe::new(rules.counter(ends[side], ends[1 - side]), Instant::now()));
        let sides = Vec::with_capacity(2);
        let mut connection = Self {
            ends,
            upstream: Some(upstream),
            sides,
            pipes,
            delivered: [false; 2],
            forgotten_by: None,
            key,
            timer: None,
        };
        connection.obey(rules);
        connection
    }

    pub fn attach(&mut self, mut stream: TcpStream, registry: &Registry) -> io::Result<()> {
        stream.set_nodelay(true)?;
        registry.register(
            &mut stream,
            Token(self.key + self.sides.len()),
            Interest::READABLE | Interest::WRITABLE,
        )?;
        self.sides.push(Side { stream, readable: false, writable: false, hung_up: false });
        Ok(())
    }

    fn dial_upstream(&mut self, registry: &Registry) -> io::Result<()> {
        let (socket, address) = self.upstream.take().expect("it is dialled once");
        match socket.connect(&address.into()) {
            Err(error) if error.raw_os_error() != Some(Errno::INPROGRESS.raw_os_error()) => Err(error),
            _ => self.attach(TcpStream::from_std(socket.into()), registry),
        }
    }

    pub fn has_any(&self, ends: &Ends) -> bool {
        self.ends.iter().any(|end| ends.has(*end))
    }

    pub fn obey(&mut self, rules: &Rules) {
        for side in 0..2 {
            let mut verdict = rules.verdict(self.ends[side], self.ends[1 - side]);
            verdict.strands |= self.pipes[side].verdict.strands;
            verdict.silent |= verdict.strands;
            self.pipes[side].verdict = verdict;
            if self.pipes[side].verdict.sender_off && side < self.sides.len() {
                self.forgotten_by = Some(side);
            }
        }
    }

    pub fn notice(&mut self, event: &Event) {
        if let Some(side) = self.sides.get_mut(event.token().0 - self.key) {
            side.hung_up |= event.is_read_closed() || event.is_error();
            side.readable |= event.is_readable() || side.hung_up;
            side.writable |= event.is_writable() || event.is_write_closed();
        }
    }

    pub fn advance(&mut self, registry: &Registry, buffer: &mut [u8], now: Instant) -> Next {
        if self.pipes[0].verdict.down {
            return Next::Close;
        }
        for (pipe, side) in self.pipes.iter_mut().zip(&mut self.sides) {
            pipe.fill(side, buffer, now);
        }
        if let Some(side) = self.forgotten_by {
            let survivor = &self.pipes[1 - side];
            let answered = !survivor.verdict.silent && !survivor.is_empty();
            let over = answered || survivor.has_ended() || self.sides.len() < 2;
            return if over { Next::Close } else { self.next(now, false) };
        }
        if self.sides.len() < 2 {
            if self.pipes[0].verdict.silent {
                return if self.pipes[0].has_ended() { Next::Close } else { self.next(now, false) };
            }
            if self.dial_upstream(registry).is_err() {
                return Next::Close;
            }
        }
        for side in 0..2 {
            if self.delivered[side] {
                continue;
            }
            match self.pipes[side].drain(&mut self.sides[1 - side], now) {
                None => {}
                Some(Ending::Reset) => return Next::Close,
                Some(Ending::Closed) => {
                    let _ = self.sides[1 - side].stream.shutdown(Shutdown::Write);
                    self.delivered[side] = true;
                }
            }
        }
        if self.delivered == [true; 2] { Next::Close } else { self.next(now, true) }
    }

    fn next(&self, now: Instant, forwarding: bool) -> Next {
        if self.pipes.iter().zip(&self.sides).any(|(pipe, side)| side.readable && pipe.has_room()) {
            return Next::At(now);
        }
        let open = (0..2).filter(|side| forwarding && !self.delivered[*side]);
        open.filter_map(|side| self.pipes[side].due_at(&self.sides[1 - side]))
            .min()
            .map_or(Next::Event, Next::At)
    }
}

/// Unless both directions ended cleanly, both sides get a reset.
impl Drop for Connection {
    fn drop(&mut self) {
        for side in self.sides.iter().filter(|_| self.delivered != [true; 2]) {
            let _ = SockRef::from(&side.stream).set_linger(Some(Duration::ZERO));
        }
    }
}
