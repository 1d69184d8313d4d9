//! One end of a connection: it writes the outbox, reads messages, and watches for a dead peer.
//!
//! While a call is in progress each end sends something every other [`TICK`], so silence means that
//! the other has gone. With no call in progress, nothing is sent and nothing ticks.

use std::{
    collections::HashMap,
    io::{self, IoSlice},
    mem,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt},
    sync::Notify,
    task::yield_now,
    time::{Instant, sleep, timeout},
};

use crate::{
    frame::{Assembler, Frame, Message},
    outbox::Outbox,
};

const TICK: Duration = Duration::from_secs(1);

/// How long a peer may be silent during a call. It is counted in ticks and not by the clock, so that
/// a pause of this process does not make its peers look dead.
const SILENT_TICKS: u32 = 15;
/// A link that works is heard from more often than this.
const STALLED_TICKS: u32 = 3;

/// Writes grow to this many turns of the outbox while each takes less than [`QUICK_WRITE`]. That saves
/// system calls on a fast link, and keeps small messages from waiting on a slow one.
const MOST_TURNS: usize = 4;
const QUICK_WRITE: Duration = Duration::from_millis(1);

/// `Call` is what this end keeps for each call in progress.
pub(crate) struct Link<Call> {
    state: Mutex<State<Call>>,
    wake_writer: Notify,
    wake_watch: Notify,
}

pub(crate) struct State<Call> {
    pub calls: HashMap<u64, Call>,
    pub outbox: Outbox,
    /// Why the link has closed, if it has.
    pub closed: Option<String>,
    /// Whether a call has made progress since the last tick.
    used: bool,
    /// Whether a frame has come since the last tick.
    heard: bool,
    /// The ticks in a row in which none has.
    silent: u32,
    /// When the last frame came.
    last_heard: Option<Instant>,
    /// Whether a frame has been sent since the last tick, in which case no ping is needed.
    spoke: bool,
}

impl<Call> Link<Call> {
    pub fn new() -> Self {
        let (calls, outbox) = Default::default();
        let state = State {
            calls,
            outbox,
            closed: None,
            used: false,
            heard: false,
            silent: 0,
            last_heard: None,
            spoke: false,
        };
        Self { state: Mutex::new(state), wake_writer: Notify::new(), wake_watch: Notify::new() }
    }

    /// Changes the state, and sends whatever that queues.
    pub fn update<T>(&self, change: impl FnOnce(&mut State<Call>) -> T) -> T {
        let mut state = self.state.lock();
        let result = change(&mut state);
        if !mem::replace(&mut state.used, true) {
            self.wake_watch.notify_one();
        }
        if state.outbox.has_frames() {
            self.wake_writer.notify_one();
        }
        result
    }

    pub fn last_heard(&self) -> Option<Instant> {
        self.state.lock().last_heard
    }

    /// Whether calls are open, and nothing has come for some seconds.
    pub fn has_stalled(&self) -> bool {
        let state = self.state.lock();
        state.silent >= STALLED_TICKS && !state.heard && !state.calls.is_empty()
    }

    /// Drops every call and message.
    pub fn close(&self, reason: String) {
        let _dropped_unlocked = self.update(|state| {
            state.closed = Some(reason);
            (mem::take(&mut state.calls), mem::take(&mut state.outbox))
        });
    }

    /// Carries messages until the connection fails, or has been unused for `idle`.
    pub async fn run(
        &self,
        stream: impl AsyncRead + AsyncWrite,
        idle: Duration,
        receive: impl FnMut(Message) -> io::Result<()>,
    ) -> io::Error {
        self.run_metered(stream, idle, receive, |_, _| {}).await
    }

    /// The same, but `meter` hears of each frame's size, and whether a message is still arriving.
    pub async fn run_metered(
        &self,
        stream: impl AsyncRead + AsyncWrite,
        idle: Duration,
        receive: impl FnMut(Message) -> io::Result<()>,
        meter: impl FnMut(usize, bool),
    ) -> io::Error {
        let (reader, writer) = tokio::io::split(stream);
        tokio::select! {
            Err(cause) = self.read(reader, receive, meter) => cause,
            Err(cause) = self.write(writer) => cause,
            cause = self.watch(idle) => cause,
        }
    }

    async fn read(
        &self,
        mut stream: impl AsyncRead + Unpin,
        mut receive: impl FnMut(Message) -> io::Result<()>,
        mut meter: impl FnMut(usize, bool),
    ) -> io::Result<()> {
        let mut assembler = Assembler::default();
        loop {
            let message = assembler.read(&mut stream).await?;
            meter(assembler.latest_bytes, assembler.is_busy());
            {
                let mut state = self.state.lock();
                (state.heard, state.last_heard) = (true, Some(Instant::now()));
            }
            match message {
                Some(message) => receive(message)?,
                // A long message is arriving. Keep ticking, so that its sender gets pings meanwhile.
                None if assembler.is_busy() => self.update(|_| {}),
                None => {}
            }
        }
    }

    async fn write(&self, mut stream: impl AsyncWrite + Unpin) -> io::Result<()> {
        let mut turns = 1;
        loop {
            let batch = self.state.lock().outbox.batch(turns);
            if batch.is_empty() {
                self.wake_writer.notified().await;
            } else {
                self.state.lock().spoke = true;
                let start = Instant::now();
                write_frames(&mut stream, &batch).await?;
                turns = if start.elapsed() < QUICK_WRITE { MOST_TURNS.min(turns + 1) } else { 1 };
                // Tokio would let a fast connection hold the thread for megabytes.
                yield_now().await;
            }
        }
    }

    async fn watch(&self, idle: Duration) -> io::Error {
        loop {
            if timeout(idle, self.wake_watch.notified()).await.is_err() {
                return io::Error::other("the connection was idle");
            }
            loop {
                sleep(TICK).await;
                let mut state = self.state.lock();
                let busy = !state.calls.is_empty() || !state.outbox.is_empty();
                if !mem::take(&mut state.used) && !busy {
                    break;
                }
                state.silent = if mem::take(&mut state.heard) { 0 } else { state.silent + 1 };
                if state.silent == SILENT_TICKS {
                    return io::Error::other("it has stopped answering");
                }
                if !mem::take(&mut state.spoke) {
                    state.outbox.ping();
                    self.wake_writer.notify_one();
                }
            }
        }
    }
}

async fn write_frames(stream: &mut (impl AsyncWrite + Unpin), frames: &[Frame]) -> io::Result<()> {
    let mut slices: Vec<_> = frames.iter().flat_map(Frame::slices).map(IoSlice::new).collect();
    let mut left = &mut slices[..];
    while !left.is_empty() {
        match stream.write_vectored(left).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            written => IoSlice::advance_slices(&mut left, written),
        }
    }
    stream.flush().await
}

#[cfg(test)]
mod tests {
    use tokio::{io::duplex, time::Instant};

    use super::*;

    const IDLE: Duration = Duration::from_secs(60);

    fn with_a_call() -> Link<()> {
        let link = Link::new();
        link.update(|state| state.calls.insert(1, ()));
        link
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_call_outlives_every_timeout_while_both_ends_are_alive() {
        let ((a, b), (left, right)) = ((with_a_call(), with_a_call()), duplex(100));
        let both =
            async { tokio::join!(a.run(left, IDLE, |_| Ok(())), b.run(right, IDLE, |_| Ok(()))) };
        assert!(timeout(10 * IDLE, both).await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_peer_is_given_up_and_an_idle_link_closes() {
        let ((near, _far), start) = (duplex(100), Instant::now());
        let cause = with_a_call().run(near, IDLE, |_| Ok(())).await;
        assert_eq!(cause.to_string(), "it has stopped answering");
        assert_eq!(start.elapsed(), SILENT_TICKS * TICK);

        let (near, _far) = duplex(100);
        let cause = Link::<()>::new().run(near, IDLE, |_| Ok(())).await;
        assert_eq!(cause.to_string(), "the connection was idle");
    }
}
