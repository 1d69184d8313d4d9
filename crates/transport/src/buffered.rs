//! A socket that is read in bursts, since TLS asks for at most one record at a time.

use std::{
    cell::Cell,
    io::{self, IoSlice},
    mem,
    pin::Pin,
    task::{Context, Poll, ready},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};
use tokio_util::io::poll_read_buf;

use crate::frame::BURST_BYTES;

thread_local! {
    /// A connection holds a buffer only while that has bytes, so idle ones cost no memory.
    static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// The socket under a TLS connection.
pub struct BufferedSocket {
    socket: TcpStream,
    is_peer: bool,
    buffer: Vec<u8>,
    taken: usize,
}

impl BufferedSocket {
    pub(crate) fn new(socket: TcpStream) -> Self {
        Self { socket, is_peer: false, buffer: Vec::new(), taken: 0 }
    }

    pub(crate) fn socket(&self) -> &TcpStream {
        &self.socket
    }

    /// Starts buffering. A client's bytes may be left unread for long, so they stay in the kernel.
    pub(crate) fn note_peer(&mut self) {
        self.is_peer = true;
    }

    fn poll_fill(&mut self, context: &mut Context) -> Poll<io::Result<usize>> {
        ready!(self.socket.poll_read_ready(context))?;
        (self.buffer, self.taken) = (SPARE.take(), 0);
        self.buffer.reserve_exact(BURST_BYTES);
        poll_read_buf(Pin::new(&mut self.socket), context, &mut self.buffer)
    }
}

impl AsyncRead for BufferedSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if !self.is_peer {
            return Pin::new(&mut self.socket).poll_read(context, into);
        }
        let filled = if self.buffer.is_empty() { self.poll_fill(context) } else { Ok(0).into() };
        let left = &self.buffer[self.taken..];
        let count = left.len().min(into.remaining());
        into.put_slice(&left[..count]);
        self.taken += count;
        if self.taken == self.buffer.len() && self.buffer.capacity() > 0 {
            self.buffer.clear();
            self.taken = 0;
            SPARE.set(mem::take(&mut self.buffer));
        }
        filled.map_ok(drop)
    }
}

impl AsyncWrite for BufferedSocket {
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
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, parts)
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
