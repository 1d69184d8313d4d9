//! Whether parity would be quicker than copies, to make an output and to read it once. It does no I/O.
//!
//! Parity writes half as much. But its keepers lack much of the source, so that is sent to them,
//! and all of the output is sent twice whenever a later job reads it.

use halocline_core::{Action, Formula, Gather, Layout, ScanKind, Table};

use super::{Choice, Feed};
use crate::{
    coordinator::{arrays::Arrays, stripes},
    wire::{Rates, Spec},
};

/// An output is small if one stored copy is expected to take less than this on each node.
const LEAST_BYTES: u64 = 32 << 20;
/// About the bytes of cells that one core takes through one operator in a second. Reading counts as one.
const CORE_RATE: f64 = 2.5e9;
/// About the bytes that one core can both send and receive in a second.
pub const SENDING_RATE: f64 = 0.5e9;
const WORKERS: f64 = 3.0;
/// The later job that reads an output is taken to be a reduction.
const LATER_OPERATORS: f64 = 2.0;

/// What a stage asks of each node, in bytes.
#[derive(Clone, Copy)]
pub struct Demand {
    /// One stored copy of what it reads.
    pub source: u64,
    /// Whether its workers fetch that, whichever nodes they are.
    is_fetched: bool,
    /// One copy of its output, if that compresses as the source does.
    output: u64,
    /// The cells of all its operators, for one vote.
    computed: u64,
    /// The cells of its output.
    cells: u64,
    nodes: usize,
    /// The copies of its source that keepers lack.
    lacked: f64,
    is_flat: bool,
    reads_twice: bool,
}

/// One job's work on a node, in bytes. Its workers want three copies of its `source`.
#[derive(Clone, Copy)]
struct Work {
    source: f64,
    is_cached: bool,
    written: f64,
    /// For one vote.
    computed: f64,
}

impl Work {
    /// Its time, if so many of those copies are `sent` and the rest are read. Cores and disks overlap
    /// imperfectly, and this mean of their times fits the measured ones (journal/local-parity.md).
    fn seconds(self, sent: f64, Rates { disk, link, cores, .. }: Rates) -> f64 {
        let read = if self.is_cached { 0.0 } else { (WORKERS - sent) * self.source };
        let at_disk = (read + self.written) / disk as f64;
        let cpu = WORKERS * self.computed / CORE_RATE + sent * self.source / SENDING_RATE;
        let at_cores = cpu / cores as f64;
        (at_disk.powi(3) + at_cores.powi(3)).cbrt().max(sent * self.source / link as f64)
    }

    /// The same where every worker has the source, and they share as much of its reading as pays.
    fn seconds_on_copies(self, rates: Rates) -> f64 {
        let shares = (0..=8).map(|eighths| f64::from(eighths) / 8.0 * (WORKERS - 1.0));
        shares.map(|sent| self.seconds(sent, rates)).fold(f64::INFINITY, f64::min)
    }
}

impl Demand {
    pub fn of(spec: &Spec, arrays: &Arrays) -> Self {
        let formula = spec.stage.formula().expect("a computed output has a formula");
        let (mut plain, mut stored, mut computed) = (0.0, 0.0, 0.0);
        for operator in &formula.operators {
            let cells = operator.wanted.cells() as f64;
            let bytes = cells * operator.dtype.size() as f64;
            computed += bytes;
            let array = match &operator.action {
                Action::Read(array) => array,
                // The same cells, in other bricks.
                Action::Gather(gather @ Gather { table: Table::Stored(array), .. })
                    if formula.layout.is_some()
                        && gather.project(&operator.wanted) == operator.wanted =>
                {
                    array
                }
                _ => continue,
            };
            plain += bytes;
            stored += cells * arrays.bytes_a_cell(*array);
        }
        let output = spec.stage.output.cells() as f64 * spec.stage.dtype.size() as f64;
        let nodes = spec.placement.nodes().len().max(1);
        let each = |bytes: f64| bytes as u64 / nodes as u64;
        Self {
            source: each(stored),
            is_fetched: spec.reads.is_empty(),
            output: each(output * stored / f64::max(plain, 1.0)),
            computed: each(computed),
            cells: each(output),
            nodes,
            lacked: if spec.striped.is_empty() {
                stripes::sources_lacked(nodes)
            } else {
                WORKERS - 1.0
            },
            is_flat: is_flat(formula),
            reads_twice: reads_twice(formula, &spec.layout),
        }
    }

    pub fn is_small(&self) -> bool {
        self.output < LEAST_BYTES
    }

    /// Why no hardware would make parity worth having.
    pub fn reason_for_copies(&self) -> Option<&'static str> {
        if self.source == 0 {
            Some("the output is not on its source's grid")
        } else if self.is_small() {
            Some("the output is small")
        } else if self.is_flat || self.output < self.source / 3 {
            Some("the output is expected to be far smaller than its source")
        } else if self.reads_twice {
            Some("this scan would read its source twice with parity")
        } else {
            None
        }
    }

    fn writing(&self, copies: f64, Rates { is_cached, .. }: Rates) -> Work {
        let (source, computed) = (self.source as f64, self.computed as f64);
        Work { source, is_cached, written: copies * self.output as f64, computed }
    }

    /// The seconds to make the output with parity, and the feed that gives them.
    pub fn with_parity(&self, rates: Rates) -> (f64, Feed) {
        let work = self.writing(stripes::copies_written(self.nodes), rates);
        let [held, own] = [WORKERS - 1.0, self.lacked].map(|sent| work.seconds(sent, rates));
        if own < held && !self.is_fetched { (own, Feed::OwnDisks) } else { (held, Feed::Holders) }
    }

    pub fn choose(&self, rates: Rates) -> Choice {
        let (source, computed) = (self.output as f64, LATER_OPERATORS * self.cells as f64);
        let reading = Work { source, is_cached: false, written: 0.0, computed };
        let making = match self.writing(WORKERS, rates) {
            work if self.is_fetched => work.seconds(WORKERS - 1.0, rates),
            work => work.seconds_on_copies(rates),
        };
        let with_copies = making + reading.seconds_on_copies(rates);
        let (with_parity, feed) = self.with_parity(rates);
        let ([link, disk], cores) =
            ([rates.link, rates.disk].map(|it| it as f64 / 1e6), rates.cores);
        let hardware =
            format!("links of {link:.0} MB/s, disks of {disk:.0} MB/s and {cores} cores");
        match with_parity + reading.seconds(WORKERS - 1.0, rates) < with_copies {
            true => Choice::Parity(format!("it is faster with {hardware}"), feed),
            false => Choice::Copies(format!("they are faster with {hardware}")),
        }
    }
}

/// Whether the output comes from running maxima or minima alone. Those soon stop changing, and so
/// take little room.
fn is_flat(formula: &Formula) -> bool {
    let mut varies = Vec::new();
    for operator in &formula.operators {
        varies.push(match &operator.action {
            Action::Read(_) | Action::Gather(Gather { table: Table::Stored(_), .. }) => true,
            Action::Scan(scan) if matches!(scan.kind, ScanKind::Max | ScanKind::Min) => false,
            _ => operator.inputs.iter().any(|&input| varies[input]),
        });
    }
    varies.last() == Some(&false)
}

/// Whether a scan crosses bricks, other than along time in as many columns as there are shards. Holders
/// would then read each brick again for its total, where the workers of copies share one reading.
fn reads_twice(formula: &Formula, layout: &Layout) -> bool {
    let (time, cells) = (layout.time_axis, &formula.root().wanted);
    let positions = layout.positions(cells);
    let is_narrow = positions.with(time, 0..1).cells() < layout.shards(cells).len() as u64;
    formula.operators.iter().any(|it| match it.action {
        Action::Scan(scan) => positions.len(scan.axis) > 1 && (scan.axis != time || is_narrow),
        Action::Recur(ref recur) => positions.len(recur.axis) > 1,
        _ => false,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1_000_000_000;
    const SCAN: Demand = Demand {
        source: GB,
        is_fetched: false,
        output: GB,
        computed: 4 * GB,
        cells: 2 * GB,
        nodes: 12,
        lacked: 1.0,
        is_flat: false,
        reads_twice: false,
    };

    fn rates(disk_mb: u64, link_mb: u64, cores: u64) -> Rates {
        Rates { disk: disk_mb * 1_000_000, link: link_mb * 1_000_000, cores, is_cached: false }
    }

    /// None for copies.
    fn feed(demand: Demand, rates: Rates) -> Option<Feed> {
        demand.choose(rates).feed().filter(|_| demand.reason_for_copies().is_none())
    }

    #[test]
    fn parity_needs_links_of_about_two_thirds_of_the_disks_rate() {
        let chosen = [1, 10, 20, 25, 30, 40, 120].map(|it| feed(SCAN, rates(40, it, 2)).is_some());
        assert_eq!(chosen, [false, false, false, false, true, true, true]);
    }

    #[test]
    fn a_smaller_output_needs_faster_links_and_a_tiny_one_keeps_copies() {
        let smaller = Demand { output: GB * 2 / 5, ..SCAN };
        assert_eq!([30, 50].map(|it| feed(smaller, rates(40, it, 2)).is_some()), [false, true]);
        for demand in [
            Demand { output: GB / 4, ..SCAN },
            Demand { is_flat: true, ..SCAN },
            Demand { reads_twice: true, ..SCAN },
            Demand { source: 1 << 20, output: 1 << 20, computed: 0, ..SCAN },
        ] {
            assert_eq!(feed(demand, rates(40, 4000, 2)), None);
        }
    }

    #[test]
    fn fast_disks_get_parity_only_with_the_cores_to_fill_them() {
        assert_eq!(
            [2, 32].map(|it| feed(SCAN, rates(2000, 3000, it))),
            [None, Some(Feed::Holders)]
        );
    }

    #[test]
    fn keepers_read_for_themselves_if_the_source_is_cached_or_links_or_cores_are_scarce() {
        let cached = Rates { is_cached: true, ..rates(200, 1000, 3) };
        assert_eq!(feed(SCAN, cached), Some(Feed::OwnDisks));
        let feeds = [rates(40, 40, 2), rates(40, 10, 2), rates(2000, 3000, 2)];
        let feeds = feeds.map(|it| SCAN.with_parity(it).1);
        assert_eq!(feeds, [Feed::Holders, Feed::OwnDisks, Feed::OwnDisks]);
    }
}
