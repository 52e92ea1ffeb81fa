//! Loopback ports that stay ours while their process is down.
//!
//! They lie below the range that the system gives to outgoing connections, so no client takes one by chance.
//! A block of them belongs to whoever has bound the UDP port with the block's first number, which keeps parallel
//! tests apart and lasts exactly as long as the owner's process.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;

use anyhow::{Context, Result};
use tokio::net::TcpSocket;

const PORTS: Range<u16> = 10_240..32_768;
const BLOCK: u16 = 64;

/// Hands out TCP addresses, which are reserved until it is dropped.
#[derive(Default)]
pub struct Ports {
    claims: Vec<UdpSocket>,
    unused: Range<u16>,
}

impl Ports {
    pub fn take(&mut self) -> Result<SocketAddr> {
        loop {
            if let Some(address) = self.unused.by_ref().map(loopback).find(|address| probe(*address).is_ok())
            {
                return Ok(address);
            }
            let (first, claim) = (self.unused.end.max(PORTS.start)..PORTS.end)
                .step_by(BLOCK.into())
                .find_map(|first| Some((first, UdpSocket::bind(loopback(first)).ok()?)))
                .with_context(|| format!("no loopback port from {} to {} is free", PORTS.start, PORTS.end))?;
            self.claims.push(claim);
            self.unused = first..first + BLOCK;
        }
    }
}

/// It must not listen: a child that another thread is starting shares the socket for a moment, and would block the
/// real listener.
fn probe(address: SocketAddr) -> std::io::Result<()> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)
}

fn loopback(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn two_owners_never_get_the_same_port_though_nothing_listens() {
        let (mut a, mut b) = (Ports::default(), Ports::default());
        let taken: BTreeSet<_> = (0..100).flat_map(|_| [a.take().unwrap(), b.take().unwrap()]).collect();
        assert_eq!(taken.len(), 200);
    }
}
