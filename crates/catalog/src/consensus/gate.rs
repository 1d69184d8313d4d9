//! Keeps a voter out of consensus until it has learnt what it may have forgotten.

use parking_lot::Mutex;

use crate::{
    raft::Position,
    wire::{Message, Refusal},
};

#[derive(Clone, Copy, Default)]
enum Opening {
    #[default]
    Closed,
    From(Option<Position>),
}

/// Stands between a voter's Raft and the network, both ways.
#[derive(Default)]
pub(super) struct Gate(Mutex<Opening>);

impl Gate {
    pub fn open(&self, floor: Option<Position>) {
        *self.0.lock() = Opening::From(floor);
    }

    pub fn is_open(&self) -> bool {
        matches!(*self.0.lock(), Opening::From(_))
    }

    /// Whether a log that ends here holds all that this voter may have acknowledged.
    pub fn is_reached_by(&self, last: Option<Position>) -> bool {
        matches!(*self.0.lock(), Opening::From(floor) if last >= floor)
    }

    pub fn admit(&self, message: &Message) -> Result<(), Refusal> {
        let admitted = match message {
            Message::Survey { .. } => true,
            Message::Append(_) | Message::Snapshot(_) => self.is_open(),
            Message::PreVote(ask) | Message::Vote(ask) => self.is_reached_by(ask.last_log_id),
            // The heir campaigns only once its own log has got that far.
            Message::Transfer(ask) => self.is_reached_by(ask.last_log_id().copied()),
        };
        admitted.then_some(()).ok_or_else(|| Refusal::retry("this voter is catching up"))
    }
}
