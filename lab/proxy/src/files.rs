//! The proxy leaves some of its process's files to others. While it is short, new connections wait at their listeners.

use std::{net::SocketAddr, os::fd::AsRawFd};

use rustix::process::{Resource, getrlimit};
use socket2::{Domain, Socket, Type};

/// One in so many is left.
const LEFT_SHARE: u64 = 8;

/// Makes the socket for a connection's upstream before the connection is accepted, so that none is taken and then dropped.
#[derive(Default)]
pub(crate) struct Files {
    most: u64,
    pub unused: Option<(Socket, Domain)>,
}

impl Files {
    pub fn socket_for(&mut self, upstream: SocketAddr) -> Option<(Socket, Domain)> {
        let domain = Domain::for_address(upstream);
        if let Some(unused) = self.unused.take().filter(|unused| unused.1 == domain) {
            return Some(unused);
        }
        let socket = Socket::new(domain, Type::STREAM, None).ok()?;
        socket.set_nonblocking(true).ok()?;
        // A new file has the lowest number that is free.
        let number = socket.as_raw_fd() as u64;
        if number >= self.most {
            let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
            self.most = limit - limit / LEFT_SHARE;
        }
        (number < self.most).then_some((socket, domain))
    }
}
