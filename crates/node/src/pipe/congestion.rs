//! Which of the system's congestion controls a connection uses, and how many of its packets are lost.
//!
//! Every 10 s BBR narrows its window to four packets for 200 ms, which holds up a busy link of any length. Reno never
//! does, but it collapses under steady loss. So where the system uses BBR, a connection does only while it is losing
//! packets. journal/congestion.md has the figures.

use std::{
    io,
    os::fd::{AsRawFd, BorrowedFd},
    time::{Duration, Instant},
};

use rustix::net::sockopt::{set_tcp_congestion, tcp_congestion};
use vatkeep_copies::Packets;

const REVIEW_GAP: Duration = Duration::from_millis(100);
/// Less than BBR's 10 s, so that a single loss causes no pause.
const LOSS_MEMORY: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(crate) struct Congestion {
    reviewed_at: Option<Instant>,
    lost_at: Option<Instant>,
    /// The control in use, if the system's is BBR.
    control: Option<&'static str>,
    /// The socket's own counts, which wrap.
    sent: u32,
    resent: u32,
    /// Since they were last taken.
    pub packets: Packets,
}

impl Congestion {
    /// Before each write.
    pub fn review(&mut self, socket: BorrowedFd<'_>, now: Instant) -> io::Result<()> {
        if self.reviewed_at.is_some_and(|at| now < at + REVIEW_GAP) {
            return Ok(());
        }
        if self.reviewed_at.replace(now).is_none() && tcp_congestion(socket)? == "bbr" {
            self.control = Some("bbr");
        }
        let info = tcp_info(socket)?;
        // An acknowledgement that waits for an answer to ride on can cause a repeat, which the other end then reports.
        let resent = info.tcpi_total_retrans.wrapping_sub(info.tcpi_dsack_dups);
        let wanted = self.count(info.tcpi_data_segs_out, resent, now);
        if let Some(control) = self.control.as_mut().filter(|control| **control != wanted) {
            set_tcp_congestion(socket, wanted)?;
            *control = wanted;
        }
        Ok(())
    }

    /// Returns the control that suits the link.
    fn count(&mut self, sent: u32, resent: u32, now: Instant) -> &'static str {
        // It goes back when a repeat that was counted proves needless.
        let resent = if resent.wrapping_sub(self.resent).cast_signed() < 0 { self.resent } else { resent };
        if resent != self.resent {
            self.lost_at = Some(now);
        }
        self.packets.sent += u64::from(sent.wrapping_sub(self.sent));
        self.packets.lost += u64::from(resent.wrapping_sub(self.resent));
        (self.sent, self.resent) = (sent, resent);
        if self.lost_at.is_some_and(|at| now < at + LOSS_MEMORY) { "bbr" } else { "reno" }
    }
}

pub(super) fn tcp_info(socket: BorrowedFd<'_>) -> io::Result<libc::tcp_info> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the struct is all integers, and the system writes at most `length` bytes of it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        match libc::getsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &mut length,
        ) {
            0 => Ok(info),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        net::{TcpListener, TcpStream},
        os::fd::AsFd,
    };

    use super::*;

    #[test]
    fn a_link_uses_bbr_only_for_a_while_after_each_loss() {
        let (mut congestion, began) = (Congestion::default(), Instant::now());
        let chosen = [(0, 0), (1, 2), (8, 1), (10, 2)]
            .map(|(s, resent)| congestion.count(100, resent, began + Duration::from_secs(s)));
        assert_eq!((chosen, congestion.packets.lost), (["reno", "bbr", "bbr", "reno"], 2));
    }

    #[test]
    fn a_real_socket_has_its_packets_counted_and_leaves_bbr() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        socket.write_all(b"x").unwrap();
        listener.accept().unwrap().0.read_exact(&mut [0]).unwrap();
        let mut congestion = Congestion::default();
        congestion.review(socket.as_fd(), Instant::now()).unwrap();
        assert_eq!(congestion.packets.sent, 1);
        assert_ne!(tcp_congestion(&socket).unwrap(), "bbr");
    }
}
