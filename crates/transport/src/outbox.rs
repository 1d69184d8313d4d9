//! The messages that wait for one connection, and the order in which their frames leave.
//!
//! Turns alternate between the shortest messages and the oldest. So a small message waits for a
//! frame or two at most, and no stream of small ones can starve a large one.

use std::collections::{BTreeMap, BTreeSet};

use crate::frame::{FRAME_BYTES, Frame, HEADER_BYTES, Kind, Outgoing};

/// It holds at most one message for each call in progress.
#[derive(Default)]
pub(crate) struct Outbox {
    signals: Vec<Outgoing>,
    /// What is left of each call's message, and whether it has begun to leave.
    by_call: BTreeMap<u64, (Outgoing, bool)>,
    by_size: BTreeSet<(usize, u64)>,
}

impl Outbox {
    pub fn is_empty(&self) -> bool {
        self.by_call.is_empty()
    }

    pub fn has_frames(&self) -> bool {
        !self.signals.is_empty() || !self.is_empty()
    }

    pub fn push(&mut self, message: Outgoing) {
        self.insert(message, false);
    }

    pub fn cancel(&mut self, call: u64) {
        self.signals.push(Outgoing::new(Kind::Cancel, call, Vec::new()));
    }

    /// Makes sure that something is about to be sent.
    pub fn ping(&mut self) {
        if !self.has_frames() {
            self.signals.push(Outgoing::new(Kind::Ping, 0, Vec::new()));
        }
    }

    /// Drops what is left of a call's message, if anything is, and says whether it had begun.
    pub fn withdraw(&mut self, call: u64) -> Option<bool> {
        self.remove(call).map(|(_, begun)| begun)
    }

    /// The frames for one write, in which the shortest and the oldest each have so many turns.
    pub fn batch(&mut self, turns: usize) -> Vec<Frame> {
        let mut frames: Vec<_> = self.signals.drain(..).map(|mut signal| signal.cut()).collect();
        (0..turns).for_each(|_| self.take_turns(&mut frames));
        frames
    }

    fn take_turns(&mut self, frames: &mut Vec<Frame>) {
        let mut bytes = 0;
        while bytes < FRAME_BYTES
            && let Some(&(size, call)) = self.by_size.first()
        {
            bytes += HEADER_BYTES + size;
            frames.extend(self.cut(call));
        }
        let oldest = self.by_call.keys().next().copied();
        frames.extend(oldest.and_then(|call| self.cut(call)));
    }

    fn cut(&mut self, call: u64) -> Option<Frame> {
        let (mut message, _) = self.remove(call)?;
        let frame = message.cut();
        if message.bytes > 0 {
            self.insert(message, true);
        }
        Some(frame)
    }

    fn insert(&mut self, message: Outgoing, begun: bool) {
        self.by_size.insert((message.bytes, message.call));
        self.by_call.insert(message.call, (message, begun));
    }

    fn remove(&mut self, call: u64) -> Option<(Outgoing, bool)> {
        let (message, begun) = self.by_call.remove(&call)?;
        self.by_size.remove(&(message.bytes, call));
        Some((message, begun))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_message_overtakes_a_large_one_without_stopping_it() {
        let message = |call, size| Outgoing::new(Kind::Reply, call, vec![vec![0; size].into()]);
        let mut outbox = Outbox::default();
        outbox.push(message(1, 64 << 20));
        outbox.batch(1);
        (2..100).for_each(|call| outbox.push(message(call, 50_000)));
        outbox.push(message(100, 10));
        let size = |frame: &Frame| frame.slices().skip(1).map(<[u8]>::len).sum::<usize>();
        let sizes: Vec<_> = outbox.batch(1).iter().map(size).collect();
        assert_eq!(sizes, [10, 50_000, 50_000, FRAME_BYTES]);
    }
}
