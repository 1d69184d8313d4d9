//! TCP between peers, set up to notice a cut promptly and to recover from it promptly.

use std::{io, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::{
    net::TcpStream,
    time::{Instant, timeout},
};

/// The kernel waits ever longer to repeat a lost SYN, so another attempt is started this often.
const REDIAL: Duration = Duration::from_millis(500);
const DIALS: usize = 10;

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
