//! Links that carry only so many bytes a second, each behind one queue.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

/// How much of one message is in the queue at a time, as TCP's window would allow.
const WINDOW_BYTES: usize = 16 << 10;
/// About what TLS, TCP and IP add to a message.
const WRAPPING_BYTES: usize = 100;
/// How much of a reply passes a choke at a time.
const PACKET_BYTES: usize = 256;

/// The link by which each machine sends. Until they are limited, they take no time.
#[derive(Default)]
pub struct SlowLinks(Mutex<State>);

#[derive(Default)]
struct State {
    bytes_a_second: Option<u64>,
    honours_priority: bool,
    links: BTreeMap<String, Link>,
}

#[derive(Default)]
struct Link {
    /// When all that is in its queue will have left.
    free: Option<Instant>,
    /// The same for its urgent messages alone.
    free_for_urgent: Option<Instant>,
    lag: Duration,
    carried: u64,
    /// The rates of the bulk replies that it sends and receives. Each is locked while a packet passes.
    chokes: [Option<Arc<tokio::sync::Mutex<u64>>>; 2],
}

impl SlowLinks {
    /// Holds every link to this rate. Calls then count as never lost, as over TCP, so the network
    /// must have no other fault.
    pub fn limit(&self, bytes_a_second: u64) {
        self.0.lock().bytes_a_second = Some(bytes_a_second);
    }

    /// Delays all that one machine sends over its limited link, as others' traffic would.
    pub fn lag(&self, addr: &str, lag: Duration) {
        self.0.lock().links.entry(addr.into()).or_default().lag = lag;
    }

    /// Holds the bulk replies that one machine sends, and those that it receives, to so many bytes a
    /// second. Other messages pass them, as they would in a short queue.
    pub fn choke(&self, addr: &str, rates: [Option<u64>; 2]) {
        let chokes = rates.map(|rate| rate.map(|rate| Arc::new(rate.into())));
        self.0.lock().links.entry(addr.into()).or_default().chokes = chokes;
    }

    /// Lets urgent calls go ahead of the others in each queue, as Linux does by default.
    pub fn honour_priority(&self) {
        self.0.lock().honours_priority = true;
    }

    /// The bytes that the links have carried while they were limited.
    pub fn carried(&self) -> u64 {
        self.0.lock().links.values().map(|link| link.carried).sum()
    }

    /// Those of them that one machine sent.
    pub fn carried_from(&self, addr: &str) -> u64 {
        self.0.lock().links.get(addr).map_or(0, |link| link.carried)
    }

    pub(super) fn are_limited(&self) -> bool {
        self.0.lock().bytes_a_second.is_some()
    }

    /// Takes the next part of a bulk reply, of which so much is `left`, through any chokes. Gives its size.
    pub(super) async fn pass_chokes(&self, from: &str, to: &str, mut left: usize) -> usize {
        for (way, addr) in [from, to].into_iter().enumerate() {
            let choke = self.0.lock().links.get(addr).and_then(|link| link.chokes[way].clone());
            if let Some(choke) = choke {
                left = left.min(PACKET_BYTES);
                let rate = choke.lock().await;
                sleep(Duration::from_micros(left as u64 * 1_000_000 / *rate)).await;
            }
        }
        left
    }

    pub(super) async fn carry(&self, from: &str, to: &str, bytes: usize, is_urgent: bool) {
        let Some(rate) = self.0.lock().bytes_a_second.filter(|_| from != to) else { return };
        let mut left = bytes + WRAPPING_BYTES;
        while left > 0 {
            let window = left.min(WINDOW_BYTES);
            left -= window;
            let arrival = {
                let (state, now) = (&mut *self.0.lock(), Instant::now());
                let link = state.links.entry(from.into()).or_default();
                link.carried += window as u64;
                let time = Duration::from_micros(window as u64 * 1_000_000 / rate);
                let book =
                    |free: &mut Option<Instant>| *free.insert(now.max(free.unwrap_or(now)) + time);
                let end = book(&mut link.free);
                let goes_first = is_urgent && state.honours_priority;
                (if goes_first { book(&mut link.free_for_urgent) } else { end }) + link.lag
            };
            sleep_until(arrival).await;
        }
    }
}
