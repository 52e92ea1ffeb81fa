//! A TLS stream with a queue of bytes in front of it, which any thread may write out without blocking. Bytes leave
//! in the order queued, whichever thread writes them.

mod congestion;

use std::{
    io::{self, ErrorKind},
    os::fd::AsFd,
    pin::Pin,
    task::{Context, Poll, Waker, ready},
    time::Instant,
};

use tokio::{
    io::{AsyncBufRead, AsyncWrite},
    net::TcpStream,
    runtime::Handle,
};

pub(crate) use self::congestion::Congestion;
use crate::connect::Stream;

const KEPT_BUFFER_BYTES: usize = 32 << 10;

pub(crate) struct Pipe {
    stream: Box<Stream>,
    queued: Vec<u8>,
    written_bytes: usize,
    /// The queue, or TLS behind it, holds bytes that the socket has not taken.
    is_pending: bool,
    congestion: Congestion,
    /// Hears when a blocked write can go on, or there is something to read.
    pub waker: Waker,
}

/// Has this runtime watch the socket from now on.
pub(crate) fn move_stream(stream: &mut Stream, runtime: &Handle) -> io::Result<()> {
    let (socket, _runtime) = (stream.get_mut().0.get_mut(), runtime.enter());
    *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
    Ok(())
}

impl Pipe {
    pub fn new(stream: Box<Stream>) -> Self {
        Self {
            stream,
            queued: Vec::new(),
            written_bytes: 0,
            is_pending: false,
            congestion: Congestion::default(),
            waker: Waker::noop().clone(),
        }
    }

    pub fn move_to(&mut self, runtime: &Handle) -> io::Result<()> {
        move_stream(&mut self.stream, runtime)
    }

    pub fn push(&mut self, bytes: &[u8]) {
        self.queued.extend_from_slice(bytes);
        self.is_pending = true;
    }

    pub fn queued_bytes(&self) -> usize {
        self.queued.len() - self.written_bytes
    }

    pub fn is_pending(&self) -> bool {
        self.is_pending
    }

    /// Whether the other machine has acknowledged every packet.
    pub fn is_delivering(&self) -> bool {
        let info = congestion::tcp_info(self.stream.get_ref().0.get_ref().as_fd());
        info.is_ok_and(|info| info.tcpi_unacked == 0 && info.tcpi_probes == 0)
    }

    pub fn flush(&mut self) -> Poll<io::Result<()>> {
        // Without it the connection is only slower at times.
        let _ = self.congestion.review(self.stream.get_ref().0.get_ref().as_fd(), Instant::now());
        let mut context = Context::from_waker(&self.waker);
        while !self.queued.is_empty() {
            let rest = &self.queued[self.written_bytes..];
            match ready!(Pin::new(&mut *self.stream).poll_write(&mut context, rest))? {
                0 => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
                written => self.written_bytes += written,
            }
            if self.written_bytes >= self.queued.len() / 2 {
                self.queued.drain(..std::mem::take(&mut self.written_bytes));
            }
        }
        self.queued.shrink_to(KEPT_BUFFER_BYTES);
        ready!(Pin::new(&mut *self.stream).poll_flush(&mut context))?;
        self.is_pending = false;
        Poll::Ready(Ok(()))
    }

    /// Whether bytes have arrived that TLS has not seen. It gives none of a record until all of that has come.
    pub fn is_stirred(&mut self) -> bool {
        let socket = Pin::new(self.stream.get_mut().0);
        matches!(socket.poll_fill_buf(&mut Context::from_waker(&self.waker)), Poll::Ready(Ok([_, ..])))
    }

    /// Shows `take` the next bytes that have arrived, and says how many. The end of the stream is an error.
    pub fn read(&mut self, take: impl FnOnce(&[u8])) -> Poll<io::Result<usize>> {
        let mut context = Context::from_waker(&self.waker);
        let bytes = ready!(Pin::new(&mut *self.stream).poll_fill_buf(&mut context))?;
        let length = bytes.len();
        if length == 0 {
            return Poll::Ready(Err(ErrorKind::UnexpectedEof.into()));
        }
        take(bytes);
        Pin::new(&mut *self.stream).consume(length);
        Poll::Ready(Ok(length))
    }

    /// Writes what is queued, then discards input until the other end closes too. Closing with input unread would
    /// reset the connection, and the other end might lose our last bytes.
    pub fn poll_close(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.waker.clone_from(context.waker());
        ready!(self.flush())?;
        ready!(Pin::new(&mut *self.stream).poll_shutdown(context))?;
        loop {
            ready!(self.read(|_| {}))?;
        }
    }
}
