//! Alternatives to the design, chosen for each job by words in its output's name, such as
//! `total-send` or `total-levels1-slices8`. `bench` adds the words in `HALOCLINE_TRIAL` to its names.
//!
//! | Word | Effect |
//! |---|---|
//! | `send` | One keeper computes a brick, and streams it to the other two |
//! | `parity` | One keeper computes a brick, and streams it to ten nodes as 8+2 fragments |
//! | `four` | A new array gets four copies |
//! | `race`, `spare`, `pick` | Of four keepers: all compute; the fourth does once idle or needed; the three fastest do |
//! | `levelsN` | Levels of the tree in one block. 32 gives one owner a column |
//! | `slicesN` | Each carry is cut into slices with different owners |
//! | `chain`, `serial` | Carries pass from brick to brick. `serial` also delays each total until its carry has come |
//! | `objects`, `hub` | Each carry goes through a synced file of its own, or through one file on one node |
//! | `lengthN`, `kibN` | A new array's bricks: length in time over width (0 for whole planes), and size |
//! | `eager` | Totals for a cumsum along time are made as bricks are written, or such totals are used |
//! | `gather` | A plain selection gets a layout of its own |
//! | `raw` | No compression |
//!
//! Only the fourth copy copes with faults.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trial(pub String);

impl Trial {
    pub fn has(&self, word: &str) -> bool {
        self.0.split('-').any(|it| it == word)
    }

    pub fn number(&self, word: &str) -> Option<u32> {
        self.0.split('-').find_map(|it| it.strip_prefix(word)?.parse().ok())
    }
}
