//! Keeping bulk data from queueing on this node's link while small jobs are about.
//!
//! A small job makes a dozen round trips, and each waits behind whatever bulk bytes stand in the
//! queues of two machines and a switch. TCP fills those queues. So the receiver narrows the window of
//! each bulk connection, and the bytes wait at their sender, where they are in nobody's way.
//!
//! The window follows the rate that the link has been seen to reach. If narrow windows bring in far
//! less, as when other traffic keeps the queues long anyway, they are given up for a while.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Rates are taken over this long, so that a backlog in the sockets adds little to them.
const PERIOD: Duration = Duration::from_millis(500);
/// A window holds what the link carries in this time. A job keeps about eight connections busy.
const WINDOW_TIME: Duration = Duration::from_micros(200);
/// Less would cost too many wake-ups.
const LEAST_WINDOW: usize = 8 << 10;
/// The part of the peak rate that narrow windows must bring in. Senders are often the limit, and
/// one node's wide windows slow the others, so with a higher bar all of them end up wide.
const KEPT: f64 = 0.35;
/// For how many busy periods the windows are wide if they have twice in a row fallen short.
const WIDE_PERIODS: u32 = 16;

/// What all of a node's bulk connections bring in.
pub(crate) struct Intake(Mutex<State>);

struct State {
    narrow_until: Instant,
    /// The most bytes a second in any period since the last with wide windows.
    peak: f64,
    /// The busy periods that must pass before the windows are narrowed.
    wide_periods: u32,
    /// Whether the last busy period brought in too little.
    fell_short: bool,
    /// The connections that are in the middle of a message.
    arriving: usize,
    period: Period,
}

struct Period {
    began: Instant,
    is_narrow: bool,
    /// The time for which some message was arriving, as of `counted`, and the bytes that came in it.
    busy: Duration,
    bytes: usize,
    counted: Instant,
}

impl Period {
    fn new(began: Instant, is_narrow: bool) -> Self {
        Self { began, is_narrow, busy: Duration::ZERO, bytes: 0, counted: began }
    }
}

/// One connection's part in an [`Intake`].
pub(crate) struct Inlet<'a> {
    intake: &'a Intake,
    is_arriving: bool,
}

impl Intake {
    pub fn new() -> Self {
        let (narrow_until, period) = (Instant::now(), Period::new(Instant::now(), false));
        let (peak, fell_short, arriving) = Default::default();
        let state = State { narrow_until, peak, wide_periods: 1, fell_short, arriving, period };
        Self(state.into())
    }

    pub fn narrow_for(&self, time: Duration) {
        self.0.lock().narrow_until = Instant::now() + time;
    }

    pub fn inlet(&self) -> Inlet<'_> {
        Inlet { intake: self, is_arriving: false }
    }
}

impl Inlet<'_> {
    /// Notes a frame, and whether a message is still arriving. Gives any limit on its window.
    pub fn note(&mut self, bytes: usize, is_arriving: bool) -> Option<usize> {
        let (mut state, now) = (self.intake.0.lock(), Instant::now());
        let counted = std::mem::replace(&mut state.period.counted, now);
        if state.arriving > 0 {
            state.period.busy += now - counted;
            state.period.bytes += bytes;
        }
        state.arriving = state.arriving + usize::from(is_arriving) - usize::from(self.is_arriving);
        self.is_arriving = is_arriving;
        if now - state.period.began >= PERIOD {
            state.end_period(now);
        }
        let window = LEAST_WINDOW.max((state.peak * WINDOW_TIME.as_secs_f64()) as usize);
        state.period.is_narrow.then_some(window)
    }
}

impl Drop for Inlet<'_> {
    fn drop(&mut self) {
        self.note(0, false);
    }
}

impl State {
    fn end_period(&mut self, now: Instant) {
        let Period { began, is_narrow, busy, bytes, .. } = self.period;
        let rate_over = |time: Duration| bytes as f64 / time.as_secs_f64();
        // A link that was mostly idle shows nothing of what it can carry, and held nothing up.
        if 2 * busy >= now - began {
            self.peak = rate_over(now - began).max(if is_narrow { self.peak } else { 0.0 });
            let falls_short = rate_over(busy) < KEPT * self.peak;
            let fell_short = std::mem::replace(&mut self.fell_short, falls_short);
            self.wide_periods = match fell_short && falls_short {
                true => WIDE_PERIODS,
                false => self.wide_periods.saturating_sub(1),
            };
        }
        self.period = Period::new(now, self.wide_periods == 0 && now < self.narrow_until);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FLOWS: f64 = 8.0;
    const WIDE: usize = 1 << 30;

    /// Takes bytes over a link of `rate` bytes a millisecond. Gives the part of that rate which was
    /// reached, and the part of the time for which over 4 ms of bytes were queueing.
    async fn pull(intake: &Intake, rate: f64, round_trip_ms: f64, ms: u32) -> (f64, f64) {
        let (mut inlet, mut window, mut bytes, mut queueing) = (intake.inlet(), WIDE, 0.0, 0.0);
        for _ in 0..ms {
            tokio::time::advance(Duration::from_millis(1)).await;
            let in_flight = FLOWS * window as f64;
            let came = rate.min(in_flight / round_trip_ms);
            queueing += f64::from(in_flight / rate - round_trip_ms > 4.0);
            bytes += came;
            window = inlet.note(came as usize, true).unwrap_or(WIDE);
        }
        (bytes / rate / f64::from(ms), queueing / f64::from(ms))
    }

    #[tokio::test(start_paused = true)]
    async fn a_near_link_stays_full_with_no_queue_for_as_long_as_that_is_wanted() {
        let intake = Intake::new();
        assert_eq!(pull(&intake, 40e3, 0.2, 1000).await, (1.0, 1.0));
        intake.narrow_for(Duration::from_secs(100));
        let (speed, queueing) = pull(&intake, 40e3, 0.2, 100_000).await;
        assert!(speed == 1.0 && queueing < 0.01, "{speed}, {queueing}");
        pull(&intake, 40e3, 0.2, 500).await;
        assert_eq!(pull(&intake, 40e3, 0.2, 1000).await, (1.0, 1.0));
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowded_or_fast_link_keeps_most_of_its_rate() {
        for (rate, round_trip_ms) in [(40e3, 20.0), (1e6, 0.5), (1e6, 50.0), (1e5, 7.0)] {
            let intake = Intake::new();
            intake.narrow_for(Duration::from_secs(100));
            let (speed, _) = pull(&intake, rate, round_trip_ms, 20_000).await;
            assert!(speed > 0.85, "{speed} of {rate} at {round_trip_ms} ms");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn windows_grow_with_a_rate_that_was_first_measured_in_a_lull() {
        let intake = Intake::new();
        intake.narrow_for(Duration::from_secs(100));
        pull(&intake, 1e3, 0.2, 1000).await;
        assert!(pull(&intake, 1e6, 0.2, 5000).await.0 > 0.85);
    }
}
