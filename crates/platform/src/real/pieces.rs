//! Large work at a slow disk while more urgent work is about.
//!
//! A request that the disk has been given cannot be overtaken. So only a few large tasks are then
//! under way, each moves its bytes in pieces of a few milliseconds, and it gives way between them.

use std::{
    cell::RefCell,
    io,
    ops::Range,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::{Duration, Instant},
};

use parking_lot::Mutex;

/// A piece's size is doubled or halved until it takes this long.
const PIECE_TIME: Range<Duration> = Duration::from_millis(2)..Duration::from_millis(6);
const PIECE_BYTES: Range<usize> = 128 << 10..4 << 20;

/// The task that this thread runs in pieces.
struct Current {
    piece_bytes: usize,
    /// Pauses for no longer than it is given.
    give_way: Box<dyn Fn(Duration)>,
    patience: Duration,
    paused: Duration,
}

thread_local!(static CURRENT: RefCell<Option<Current>> = const { RefCell::new(None) });

/// The few places in which such tasks run. Each remembers the size of its last piece.
pub(super) struct DiskSlots {
    slots: Vec<Mutex<usize>>,
    turn: AtomicUsize,
}

impl DiskSlots {
    pub fn new(count: usize) -> Self {
        Self { slots: (0..count).map(|_| PIECE_BYTES.start.into()).collect(), turn: 0.into() }
    }

    /// Runs a task once a slot is free, and says how long it took apart from its pauses.
    pub fn run(
        &self,
        patience: Duration,
        give_way: impl Fn(Duration) + 'static,
        task: impl FnOnce(),
    ) -> Duration {
        let mut slot = self.slots[self.turn.fetch_add(1, Relaxed) % self.slots.len()].lock();
        let (give_way, paused) = (Box::new(give_way), Duration::ZERO);
        CURRENT.set(Some(Current { piece_bytes: *slot, give_way, patience, paused }));
        let start = Instant::now();
        task();
        let done = CURRENT.take().expect("only this takes it");
        *slot = done.piece_bytes;
        start.elapsed().saturating_sub(done.paused)
    }
}

/// Moves `len` bytes with `transfer`: in one piece, unless this thread's task is in a slot.
pub(crate) fn in_pieces(
    len: usize,
    mut transfer: impl FnMut(Range<usize>) -> io::Result<()>,
) -> io::Result<()> {
    CURRENT.with_borrow_mut(|current| {
        let Some(current) = current else { return transfer(0..len) };
        let mut done = 0;
        while done < len {
            let pause = Instant::now();
            (current.give_way)(current.patience.saturating_sub(current.paused));
            current.paused += pause.elapsed();
            let (bytes, start) = (current.piece_bytes.min(len - done), Instant::now());
            transfer(done..done + bytes)?;
            done += bytes;
            if start.elapsed() > PIECE_TIME.end {
                current.piece_bytes = PIECE_BYTES.start.max(current.piece_bytes / 2);
            } else if start.elapsed() < PIECE_TIME.start && bytes == current.piece_bytes {
                current.piece_bytes = PIECE_BYTES.end.min(2 * bytes);
            }
        }
        Ok(())
    })
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, rc::Rc};

    use super::*;

    fn pieces_of(len: usize) -> Vec<Range<usize>> {
        let mut pieces = Vec::new();
        let note = |piece| {
            pieces.push(piece);
            Ok(())
        };
        in_pieces(len, note).unwrap();
        pieces
    }

    #[test]
    fn only_a_task_in_a_lane_is_cut_and_it_gives_way_before_each_aligned_piece() {
        let (len, pauses, mut pieces) = (2_000_001, Rc::new(Cell::new(0)), Vec::new());
        let counter = pauses.clone();
        let give_way = move |_| counter.set(counter.get() + 1);
        DiskSlots::new(1).run(Duration::MAX, give_way, || pieces = pieces_of(len));
        assert!(pieces.len() > 2 && pieces.len() == pauses.get());
        assert!(pieces.iter().all(|piece| piece.start % crate::DIRECT_ALIGN == 0));
        assert!(pieces.into_iter().flatten().eq(0..len));
        assert_eq!(pieces_of(len).len(), 1);
    }
}
