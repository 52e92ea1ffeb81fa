//! Where new connections wait while the port has no place for them.
//!
//! The newest goes first. Clients that hang up after a while would otherwise each get a place just as they left, and connect
//! again, so that the queue never ended.

use std::{collections::VecDeque, net::IpAddr};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::{net::TcpStream, time::Instant};

use crate::patience::PATIENCE;

pub(crate) struct Lobby {
    waiting: VecDeque<(TcpStream, IpAddr, Instant)>,
    limit: usize,
}

fn has_hung_up(socket: &TcpStream) -> bool {
    poll(&mut [PollFd::new(socket, PollFlags::RDHUP)], Some(&Timespec::default()))
        .is_ok_and(|ready| ready > 0)
}

impl Lobby {
    pub fn new(limit: usize) -> Self {
        Self { waiting: VecDeque::new(), limit: limit.max(1) }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn has_room(&self) -> bool {
        self.waiting.len() < self.limit
    }

    pub fn join(&mut self, socket: TcpStream, from: IpAddr) {
        self.waiting.push_back((socket, from, Instant::now()));
    }

    /// Closes the oldest, as far as they have hung up or waited too long.
    pub fn sweep(&mut self) {
        let is_over =
            |(socket, _, since): &mut (_, _, Instant)| since.elapsed() > PATIENCE || has_hung_up(socket);
        while self.waiting.pop_front_if(is_over).is_some() {}
    }

    pub fn take(&mut self) -> Option<(TcpStream, IpAddr)> {
        std::iter::from_fn(|| self.waiting.pop_back())
            .map(|(socket, from, _)| (socket, from))
            .find(|(socket, _)| !has_hung_up(socket))
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn the_newest_that_has_not_hung_up_goes_first() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (mut lobby, mut clients) = (Lobby::new(4), Vec::new());
        while lobby.has_room() {
            clients.push(TcpStream::connect(listener.local_addr().unwrap()).await.unwrap());
            let (socket, from) = listener.accept().await.unwrap();
            lobby.join(socket, from.ip());
        }
        drop((clients.pop(), clients.remove(0)));
        for hung_up in [0, 3] {
            lobby.waiting[hung_up].0.readable().await.unwrap();
        }

        lobby.sweep();

        assert!(lobby.has_room());
        let taken = std::iter::from_fn(|| lobby.take()).map(|(socket, _)| socket.peer_addr().unwrap());
        assert!(taken.eq(clients.iter().rev().map(|client| client.local_addr().unwrap())));
    }
}
