//! TCP between peers, set up to notice a cut promptly and to recover from it promptly.

use std::{
    io,
    net::SocketAddr,
    os::fd::{AsFd, AsRawFd, RawFd},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::{
    net::TcpStream,
    runtime::Handle,
    time::{Instant, sleep, timeout},
};

/// The kernel waits ever longer to repeat a lost SYN, so another attempt is started this often.
const REDIAL: Duration = Duration::from_millis(500);
const DIALS: usize = 10;
/// How often a port that this node has a connection to is tried afresh.
const KNOCK_EVERY: Duration = Duration::from_secs(15);

/// A connection, and how long it took to make. A refusal is reported at once.
pub(crate) async fn dial(addr: &str) -> io::Result<(TcpStream, Duration)> {
    let mut attempts = FuturesUnordered::new();
    for _ in 0..DIALS {
        attempts.push(async {
            let start = Instant::now();
            Ok((TcpStream::connect(addr).await?, start.elapsed()))
        });
        if let Ok(Some(outcome)) = timeout(REDIAL, attempts.next()).await {
            return outcome;
        }
    }
    Err(io::ErrorKind::TimedOut.into())
}

/// Ends once a port takes no new connections. A firewall may let the old ones live, and its node
/// would then seem sound to the voters, although no new reader could reach its copies.
pub(crate) async fn until_shut(port: SocketAddr) -> io::Error {
    use io::ErrorKind::{ConnectionRefused, HostUnreachable, TimedOut};
    let addr = port.to_string();
    // Any other error is this node's own, as when it has run out of descriptors.
    let is_shut =
        |it: &io::Error| matches!(it.kind(), ConnectionRefused | HostUnreachable | TimedOut);
    loop {
        sleep(KNOCK_EVERY).await;
        if dial(&addr).await.is_err_and(|cause| is_shut(&cause)) {
            sleep(REDIAL).await;
            if let Some(cause) = dial(&addr).await.err().filter(is_shut) {
                return cause;
            }
        }
    }
}

/// Has another runtime watch a socket, in place of the one that accepted it.
pub(crate) fn move_to(runtime: &Handle, socket: &mut TcpStream) -> io::Result<()> {
    let _entered = runtime.enter();
    *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
    Ok(())
}

/// Sets the socket's options. If the kernel refuses one, the link still works, but more slowly.
#[cfg(target_os = "linux")]
pub(crate) fn tune(socket: &TcpStream, round_trip: Duration) {
    /// How long bytes may go unacknowledged. After that a new connection recovers sooner.
    const ACK_TIMEOUT: Duration = Duration::from_secs(4);

    let socket = socket2::SockRef::from(socket);
    _ = socket.set_tcp_user_timeout(Some(ACK_TIMEOUT + 8 * round_trip));
    _ = socket.set_tcp_thin_linear_timeouts(true);
    // A small message cannot overtake bytes that the kernel has queued, so that queue is kept short.
    _ = socket.set_tcp_notsent_lowat(4 * crate::frame::FRAME_BYTES as u32);
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn tune(_: &TcpStream, _: Duration) {}

/// The most that a socket's peer may have on its way. Use it only while the socket is open.
#[cfg_attr(not(target_os = "linux"), expect(dead_code))]
pub(crate) struct Window {
    socket: RawFd,
    is_narrow: bool,
}

impl Window {
    pub fn of(socket: &TcpStream) -> Self {
        Self { socket: socket.as_raw_fd(), is_narrow: false }
    }

    /// The kernel's own tuning lifts a limit, so it must be set again and again.
    #[cfg(target_os = "linux")]
    pub fn limit(&mut self, bytes: Option<usize>) {
        /// A far peer needs a window for the way itself, and is left alone.
        const FAR_MICROS: u32 = 1000;
        /// With room for fewer, a sender would wait for its timers.
        const LEAST_PACKETS: u32 = 4;
        const WIDE: u32 = 1 << 28;

        let narrow = bytes.and_then(|bytes| {
            let path = self.path().filter(|path| path.tcpi_min_rtt < FAR_MICROS)?;
            Some((bytes as u32).max(LEAST_PACKETS * path.tcpi_advmss))
        });
        if std::mem::replace(&mut self.is_narrow, narrow.is_some()) || self.is_narrow {
            let (bytes, option) = (narrow.unwrap_or(WIDE), libc::TCP_WINDOW_CLAMP);
            let (value, size) = ((&raw const bytes).cast(), size_of_val(&bytes) as _);
            // SAFETY: The option takes an integer, which outlives the call.
            unsafe { libc::setsockopt(self.socket, libc::IPPROTO_TCP, option, value, size) };
        }
    }

    #[cfg(not(target_os = "linux"))]
    pub fn limit(&mut self, _: Option<usize>) {}

    #[cfg(target_os = "linux")]
    fn path(&self) -> Option<libc::tcp_info> {
        // SAFETY: It holds only integers.
        let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
        let (mut size, to) = (size_of_val(&info) as _, (&raw mut info).cast());
        // SAFETY: The kernel writes at most `size` bytes.
        let outcome = unsafe {
            libc::getsockopt(self.socket, libc::IPPROTO_TCP, libc::TCP_INFO, to, &raw mut size)
        };
        (outcome == 0).then_some(info)
    }
}

/// Puts a socket's packets ahead of others in this machine's queue, and asks switches to do the same.
#[cfg(target_os = "linux")]
pub(crate) fn expedite(socket: &impl AsFd) {
    /// The class AF21, which is for data that needs low latency.
    const CLASS: u32 = 18 << 2;
    /// The highest priority that takes no privilege.
    const PRIORITY: u32 = 6;

    let socket = socket2::SockRef::from(socket);
    _ = socket.set_tos_v4(CLASS);
    _ = socket.set_tclass_v6(CLASS);
    // Setting the class resets the priority, so this comes last.
    _ = socket.set_priority(PRIORITY);
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn expedite(_: &impl AsFd) {}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::{
        io::{AsyncReadExt, copy, repeat},
        net::TcpListener,
    };

    use super::*;

    #[tokio::test]
    async fn a_window_narrows_and_widens_again_while_bytes_flow() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut far, _) = listener.accept().await.unwrap();
        tokio::spawn(async move { copy(&mut repeat(7), &mut far).await });
        let (mut window, mut frame) = (Window::of(&near), vec![0; 64 << 10]);
        for limit in [None, Some(1), None] {
            for _ in 0..200 {
                near.read_exact(&mut frame).await.unwrap();
                window.limit(limit);
            }
            let path = window.path().unwrap();
            assert_eq!(window.is_narrow, limit.is_some());
            assert!(limit.is_none() || path.tcpi_rcv_ssthresh <= 4 * path.tcpi_advmss);
        }
    }
}
