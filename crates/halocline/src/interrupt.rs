//! Ctrl-C and SIGTERM, for commands that must tidy up before they exit.

use std::io;

use tokio::signal::unix::{Signal, SignalKind, signal};

/// The signals that ask this process to stop.
pub(crate) struct Interrupt([Signal; 2]);

impl Interrupt {
    /// From now on, these signals no longer end the process.
    pub fn catch() -> io::Result<Self> {
        Ok(Self([signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?]))
    }

    /// The work's result, or `None` if a signal came first.
    pub async fn or<T>(self, work: impl Future<Output = T>) -> Option<T> {
        let [mut interrupt, mut terminate] = self.0;
        tokio::select! {
            biased;
            _ = interrupt.recv() => None,
            _ = terminate.recv() => None,
            result = work => Some(result),
        }
    }
}
