//! Large reads from a socket under TLS, which by itself reads one record with each system call.

use std::{
    io::{self, IoSlice},
    ops::Range,
    pin::{Pin, pin},
    task::{Context, Poll, ready},
};

use halocline_platform::Buffer;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    task::yield_now,
};

/// It fits in a core's cache, and takes about 0.2 ms to decrypt.
const READ_BYTES: usize = 256 << 10;

/// A socket that can read ahead. It holds a buffer only while that has bytes.
pub struct ReadAhead {
    pub(crate) socket: TcpStream,
    /// Only for a reader that takes all that comes at once, as a peer's does.
    pub(crate) is_on: bool,
    buffer: Buffer,
    unread: Range<usize>,
    bytes_since_yield: usize,
}

impl ReadAhead {
    pub(crate) fn new(socket: TcpStream, is_on: bool) -> Self {
        Self { socket, is_on, buffer: Buffer::default(), unread: 0..0, bytes_since_yield: 0 }
    }

    fn poll_fill(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        // Tokio would let a fast connection hold the thread for megabytes.
        if self.bytes_since_yield >= READ_BYTES {
            self.bytes_since_yield = 0;
            ready!(pin!(yield_now()).poll(context));
        }
        ready!(self.socket.poll_read_ready(context))?;
        let mut buffer = Buffer::take(READ_BYTES);
        let mut room = ReadBuf::new(&mut buffer);
        ready!(Pin::new(&mut self.socket).poll_read(context, &mut room))?;
        (self.unread, self.buffer) = (0..room.filled().len(), buffer);
        self.bytes_since_yield += self.unread.len();
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for ReadAhead {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if !self.is_on {
            return Pin::new(&mut self.socket).poll_read(context, into);
        }
        if self.unread.is_empty() {
            ready!(self.poll_fill(context))?;
        }
        let len = self.unread.len().min(into.remaining());
        into.put_slice(&self.buffer[self.unread.start..][..len]);
        self.unread.start += len;
        if self.unread.is_empty() {
            self.buffer = Buffer::default();
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for ReadAhead {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
