//! Keeps a restarted voter out of consensus until it knows how far its log must reach. See the
//! `restart` module.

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

/// Filters the Raft messages that a voter sends and receives.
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
            Message::Append(_)
            | Message::Snapshot(_)
            | Message::Misses(_)
            | Message::MakeRoom { .. } => self.is_open(),
            Message::PreVote(ask) | Message::Vote(ask) => self.is_reached_by(ask.last_log_id),
            // The successor campaigns only once its own log has reached that position.
            Message::Transfer(ask) => self.is_reached_by(ask.last_log_id().copied()),
        };
        if admitted { Ok(()) } else { Err(Refusal::retry("this voter is catching up")) }
    }
}
