//! Opens a listening socket, for any of a kernel's ports.

use std::{
    io,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
};

use socket2::{Domain, Socket, Type};

const BACKLOG: i32 = 4096;

/// The socket does not block. `0.0.0.0` means every address that the machine has, since a kernel's host name may have
/// only IPv6 ones.
pub fn listen(address: SocketAddr) -> io::Result<Socket> {
    let open = |address| Socket::new(Domain::for_address(address), Type::STREAM, None);
    let every = SocketAddr::from((Ipv6Addr::UNSPECIFIED, address.port()));
    let (socket, address) = if address.ip() == Ipv4Addr::UNSPECIFIED
        && let Ok(socket) = open(every)
    {
        socket.set_only_v6(false)?;
        (socket, every)
    } else {
        (open(address)?, address)
    };
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(socket)
}
