//! TCP between peers, set up to notice a cut promptly and to recover from it promptly.

use std::{io, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::{
    net::TcpStream,
    time::{Instant, timeout},
};

/// The kernel waits ever longer to repeat a lost SYN, so a fresh attempt joins in this often.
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

/// Asks for what the kernel can do to help. A link still works, more slowly, if it refuses.
#[cfg(target_os = "linux")]
pub(crate) fn tune(socket: &TcpStream, round_trip: Duration) {
    /// How long bytes may go unacknowledged. After that a new connection recovers sooner.
    const PATIENCE: Duration = Duration::from_secs(4);

    let socket = socket2::SockRef::from(socket);
    _ = socket.set_tcp_user_timeout(Some(PATIENCE + 8 * round_trip));
    _ = socket.set_tcp_thin_linear_timeouts(true);
    // What the kernel has queued can no longer be overtaken by a small message.
    _ = socket.set_tcp_notsent_lowat(4 * crate::frame::FRAME_BYTES as u32);
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn tune(_: &TcpStream, _: Duration) {}
