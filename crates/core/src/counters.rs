//! What work has cost, in named counts.
//!
//! Code refers to a count by its [`Counter`]. The names are for users, who see them in a job's
//! stats and in metrics, so a name must not change once it is released.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// How two amounts of one counter are combined.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Combine {
    /// They are added.
    Sum,
    /// The larger is kept.
    Peak,
}

/// When a job's stats list a counter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Listed {
    /// Always, even at zero.
    Always,
    /// Only if the job did work of that kind.
    IfCounted,
    /// Never. The counter feeds a node's metrics or a job's times.
    Never,
}

macro_rules! counters {
    ($($(#[$doc:meta])* $counter:ident = $name:literal, $combine:ident, $listed:ident;)*) => {
        /// One thing that is counted.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        pub enum Counter { $($(#[$doc])* $counter),* }

        impl Counter {
            /// Every counter.
            pub const ALL: &[Self] = &[$(Self::$counter),*];

            /// The name that users see.
            pub const fn name(self) -> &'static str {
                match self { $(Self::$counter => $name),* }
            }

            /// Whether it is a sum or a peak.
            pub const fn combine(self) -> Combine {
                match self { $(Self::$counter => Combine::$combine),* }
            }

            const fn listed(self) -> Listed {
                match self { $(Self::$counter => Listed::$listed),* }
            }
        }
    };
}

// Nodes send each other a counter's place in this list, so add new ones at the end.
counters! {
    /// Stored bytes that were read from a disk or its cache.
    BytesRead = "bytes_read", Sum, Always;
    /// Bytes that were written to a disk.
    BytesWritten = "bytes_written", Sum, Always;
    /// Bytes of all requests and replies between nodes.
    BytesSent = "bytes_sent", Sum, Always;
    /// The part of those that was totals and carries.
    CarryBytesSent = "carry_bytes_sent", Sum, Always;
    /// The part of those that was halos.
    HaloBytesSent = "halo_bytes_sent", Sum, Always;
    /// The part of those that was copies of tiles.
    CopyBytesSent = "copy_bytes_sent", Sum, Always;
    /// Bricks' totals that were computed.
    TotalsComputed = "totals_computed", Sum, Always;
    /// Bricks' totals that an earlier job had stored.
    TotalsReused = "totals_reused", Sum, Always;
    /// Requests between nodes.
    Messages = "messages", Sum, Always;
    /// Files that were created.
    FilesCreated = "files_created", Sum, Always;
    /// Syncs of files and folders.
    Fsyncs = "fsyncs", Sum, Always;
    /// The longest chain of requests in which each had to wait for the next.
    MostRounds = "most_rounds", Peak, Always;
    /// The most nodes that asked for any one total, carry or halo.
    MostReaders = "most_readers", Peak, Always;
    /// Requests that were put to a second replica because the first was slow.
    Hedges = "hedges", Sum, Always;
    /// Shards that a substitute stored in place of a replica.
    Substitutes = "stand_ins", Sum, Always;
    /// Values that a witness computed again.
    CrossChecks = "cross_checks", Sum, Always;
    /// Times that nodes computed different results from the same input.
    Disagreements = "disagreements", Sum, Always;
    /// The chunks of a job's output.
    ChunksTotal = "chunks_total", Sum, Always;
    /// Those of which any cell was computed.
    ChunksComputed = "chunks_computed", Sum, Always;
    /// Those that came wholly from earlier work.
    ChunksReused = "chunks_reused", Sum, Always;
    /// The bricks of a job's output.
    BricksTotal = "bricks_total", Sum, Always;
    /// Those that came wholly or partly from earlier work.
    BricksReused = "bricks_reused", Sum, Always;
    /// The boxes of cells that an import read from its files.
    LotsRead = "lots_read", Sum, IfCounted;
    /// The bytes of the cells that an import decoded.
    BytesDecoded = "bytes_decoded", Sum, IfCounted;
    /// The cells that an import made missing because they were outside their valid range.
    CellsMasked = "cells_masked", Sum, IfCounted;
    /// Microseconds spent computing bricks' totals.
    SummariseMicros = "summarise_us", Sum, Never;
    /// Shards that a node found damaged or missing.
    DamagedShards = "damaged_shards", Sum, Never;
    /// Jobs that committed while a node coordinated them.
    JobsCommitted = "committed", Sum, Never;
    /// Jobs that failed while a node coordinated them.
    JobsFailed = "failed", Sum, Never;
    /// Jobs that were cancelled while a node coordinated them.
    JobsCancelled = "cancelled", Sum, Never;
    /// Milliseconds from submission to end, over all those jobs.
    JobMillis = "job_ms", Sum, Never;
    /// The part of the bytes read that served only to check earlier work before it was shared.
    BytesChecked = "bytes_checked", Sum, IfCounted;
    /// The part of the bytes sent that was tiles which one worker had read for another.
    SharedBytesSent = "shared_bytes_sent", Sum, IfCounted;
    /// Halos that were given out from a rim.
    HalosFromRims = "halos_from_rims", Sum, IfCounted;
    /// Times that a node loaded a brick into memory, for all the passes of a scan.
    BricksLoaded = "bricks_loaded", Sum, IfCounted;
    /// What a quota charges for the bricks that were computed or imported.
    BrickBytesWritten = "brick_bytes_written", Sum, IfCounted;
    /// The same for those that were linked from earlier work.
    BrickBytesLinked = "brick_bytes_linked", Sum, IfCounted;
    /// Stored bytes that another node read, because this one asked for its tiles. That node does not
    /// know the job. A job's stats add them to the bytes read.
    BytesReadByPeers = "bytes_read_by_peers", Sum, Never;
}

/// An amount for each [`Counter`]. One that was never counted is zero.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters(BTreeMap<Counter, u64>);

impl Counters {
    /// One counter's amount.
    pub fn get(&self, counter: Counter) -> u64 {
        self.0.get(&counter).copied().unwrap_or(0)
    }

    /// Raises a sum by this amount, or a peak to it.
    pub fn add(&mut self, counter: Counter, amount: u64) {
        let count = self.0.entry(counter).or_default();
        *count = match counter.combine() {
            Combine::Sum => count.saturating_add(amount),
            Combine::Peak => amount.max(*count),
        };
    }

    /// Adds everything that was counted elsewhere.
    pub fn merge(&mut self, other: &Self) {
        for (&counter, &amount) in &other.0 {
            self.add(counter, amount);
        }
    }

    /// The counts by name, as a job's stats store and show them.
    pub fn to_stats(&self) -> BTreeMap<String, u64> {
        let is_listed = |counter: &&Counter| match counter.listed() {
            Listed::Always => true,
            Listed::IfCounted => self.0.contains_key(counter),
            Listed::Never => false,
        };
        let (listed, mut all) = (Counter::ALL.iter().filter(is_listed), self.clone());
        all.add(Counter::BytesRead, self.get(Counter::BytesReadByPeers));
        listed.map(|&counter| (counter.name().to_owned(), all.get(counter))).collect()
    }

    /// The counts in a job's stats. It ignores names that this release does not know.
    pub fn from_stats(stats: &BTreeMap<String, u64>) -> Self {
        let read = |&counter: &Counter| Some((counter, *stats.get(counter.name())?));
        Counter::ALL.iter().filter_map(read).collect()
    }
}

impl FromIterator<(Counter, u64)> for Counters {
    fn from_iter<I: IntoIterator<Item = (Counter, u64)>>(amounts: I) -> Self {
        let mut counters = Self::default();
        for (counter, amount) in amounts {
            counters.add(counter, amount);
        }
        counters
    }
}

#[cfg(test)]
mod tests {
    use super::{Counter::*, *};

    #[test]
    fn sums_add_and_peaks_keep_the_largest() {
        let mut counters = Counters::from_iter([(BytesRead, 5), (MostRounds, 3)]);
        counters.merge(&Counters::from_iter([(BytesRead, 2), (MostRounds, 2), (Hedges, 1)]));
        assert_eq!(
            [BytesRead, MostRounds, Hedges, Fsyncs].map(|it| counters.get(it)),
            [7, 3, 1, 0]
        );
    }

    #[test]
    fn stats_keep_their_released_names() {
        let always = "bricks_reused bricks_total bytes_read bytes_sent bytes_written \
            carry_bytes_sent chunks_computed chunks_reused chunks_total copy_bytes_sent \
            cross_checks disagreements files_created fsyncs halo_bytes_sent hedges messages \
            most_readers most_rounds stand_ins totals_computed totals_reused";
        let names: Vec<_> = Counters::default().to_stats().into_keys().collect();
        assert_eq!(names.join(" "), always);

        let import = Counters::from_iter([(CellsMasked, 0), (LotsRead, 4), (SummariseMicros, 9)]);
        let stats = import.to_stats();
        assert_eq!((stats.len(), stats["cells_masked"], stats["lots_read"]), (24, 0, 4));
        assert_eq!(Counters::from_stats(&stats).to_stats(), stats);
    }
}
