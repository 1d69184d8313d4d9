//! The budget that makes every job end.
//!
//! Each setback spends some of it, and only progress fills it again. A job has only so many bricks,
//! so it cannot be filled for ever.

use serde::{Deserialize, Serialize};

/// What a job may spend without making progress.
const BUDGET: u32 = 16;

/// How far a job has come. A later point is the greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Milestone {
    /// Its [`Scrutiny::attempt`](crate::Scrutiny::attempt), since a dispute may undo its work.
    pub start: u32,
    /// The stage.
    pub stage: u32,
    /// The bricks that the nodes have finished in that stage.
    pub bricks: u64,
}

/// Why a job needs another attempt.
#[derive(Clone, Copy, Debug)]
pub enum Setback {
    /// The last came to a stop.
    Stuck,
    /// It lost its coordinator, or kept losing its workers. That costs more, since the job may be
    /// what kills them.
    Deaths,
}

/// How a job's budget stands. A later state is the greater, so a late record changes nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Attempts {
    /// The furthest that any attempt has come.
    pub furthest: Milestone,
    /// What has been spent since.
    pub spent: u32,
}

impl Attempts {
    /// Fills the budget, if no attempt has come this far.
    pub fn reach(&mut self, furthest: Milestone) {
        *self = Self { furthest, spent: 0 }.max(*self);
    }

    /// Pays for a setback.
    pub fn charge(&mut self, setback: Setback) {
        self.spent += match setback {
            Setback::Stuck => 1,
            Setback::Deaths => 3,
        };
    }

    /// Whether the job must fail.
    pub fn are_used_up(&self) -> bool {
        self.spent >= BUDGET
    }
}
