//! Whether parity would make an output sooner than copies. It does no I/O.
//!
//! Parity writes half as much. But its keepers have no copy of the source, so that is sent twice,
//! and so is the output whenever a later job reads it.

use halocline_core::{Action, Formula, Layout, ScanKind};

use super::Choice;
use crate::{
    coordinator::arrays::Arrays,
    wire::{Rates, Spec},
};

/// An output is small if one stored copy is expected to take less than this on each node.
const LEAST_BYTES: u64 = 32 << 20;
/// About the bytes of cells that one core takes through one operator in a second. Reading counts as one.
const CORE_RATE: u64 = 1_500_000_000;
const VOTERS: u64 = 3;

/// What a stage asks of each node, in bytes.
#[derive(Clone, Copy)]
pub struct Demand {
    /// One stored copy of what it reads.
    pub source: u64,
    /// One copy of its output, if that compresses as the source does.
    output: u64,
    /// The cells of all its operators, for one vote.
    computed: u64,
    is_flat: bool,
    reads_twice: bool,
}

impl Demand {
    pub fn of(spec: &Spec, arrays: &Arrays) -> Self {
        let formula = spec.stage.formula().expect("a computed output has a formula");
        let (mut plain, mut stored, mut computed) = (0.0, 0.0, 0.0);
        for operator in &formula.operators {
            let cells = operator.wanted.cells() as f64;
            let bytes = cells * operator.dtype.size() as f64;
            computed += bytes;
            if let Action::Read(array) = operator.action {
                plain += bytes;
                stored += cells * arrays.bytes_a_cell(array);
            }
        }
        let output = spec.stage.output.cells() as f64 * spec.stage.dtype.size() as f64;
        let each = |bytes: f64| bytes as u64 / spec.placement.nodes().len().max(1) as u64;
        Self {
            source: each(stored),
            output: each(output * stored / f64::max(plain, 1.0)),
            computed: each(computed),
            is_flat: is_flat(formula),
            reads_twice: reads_twice(formula, &spec.layout),
        }
    }

    /// Why no hardware would make parity worth having.
    pub fn reason_for_copies(&self) -> Option<&'static str> {
        if self.source == 0 {
            Some("the output is not on its source's grid")
        } else if self.output < LEAST_BYTES {
            Some("the output is small")
        } else if self.is_flat || self.output < self.source / 3 {
            Some("the output is expected to be far smaller than its source")
        } else if self.reads_twice {
            Some("this scan would read its source twice with parity")
        } else {
            None
        }
    }

    pub fn choose(&self, found @ Rates { disk, link, cores }: Rates) -> Choice {
        let seconds = |bytes: u64, rate: u64| bytes as f64 / rate as f64;
        let with_copies = seconds(self.source + VOTERS * self.output, disk);
        let [link_mb, disk_mb] = [link, disk].map(|rate| rate as f64 / 1e6);
        let rates = format!("links of {link_mb:.0} MB/s and disks of {disk_mb:.0} MB/s");
        if found.has_slow_link() || seconds((VOTERS - 1) * self.source, link) >= with_copies {
            Choice::Copies(format!("they are faster with {rates}"))
        } else if seconds(VOTERS * self.computed, cores * CORE_RATE) >= with_copies {
            Choice::Copies(format!("cores are the limit, with {rates}"))
        } else {
            Choice::Parity(format!("it is faster with {rates}"))
        }
    }
}

/// Whether the output comes from running maxima or minima alone. Those soon stop changing, and so
/// take little room.
fn is_flat(formula: &Formula) -> bool {
    let mut varies = Vec::new();
    for operator in &formula.operators {
        varies.push(match &operator.action {
            Action::Read(_) => true,
            Action::Scan(scan) if matches!(scan.kind, ScanKind::Max | ScanKind::Min) => false,
            _ => operator.inputs.iter().any(|&input| varies[input]),
        });
    }
    varies.last() == Some(&false)
}

/// Whether a scan crosses bricks, other than along time in as many columns as there are shards. Holders
/// would then read each brick again for its total, where the voters of copies share one reading.
fn reads_twice(formula: &Formula, layout: &Layout) -> bool {
    let (time, cells) = (layout.time_axis, &formula.root().wanted);
    let positions = layout.positions(cells);
    let is_narrow = positions.with(time, 0..1).cells() < layout.shards(cells).len() as u64;
    formula.operators.iter().any(|it| match it.action {
        Action::Scan(scan) => positions.len(scan.axis) > 1 && (scan.axis != time || is_narrow),
        _ => false,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1_000_000_000;
    const SCAN: Demand =
        Demand { source: GB, output: GB, computed: 5 * GB, is_flat: false, reads_twice: false };

    fn gets_parity(demand: Demand, disk_mb: u64, link_mb: u64, cores: u64) -> bool {
        let rates = Rates { disk: disk_mb * 1_000_000, link: link_mb * 1_000_000, cores };
        demand.reason_for_copies().is_none() && matches!(demand.choose(rates), Choice::Parity(_))
    }

    #[test]
    fn parity_needs_links_of_two_thirds_of_the_disks_rate() {
        let chosen = [0, 10, 20, 26, 27, 40, 120].map(|link| gets_parity(SCAN, 40, link, 2));
        assert_eq!(chosen, [false, false, false, false, true, true, true]);
    }

    #[test]
    fn a_smaller_output_needs_faster_links_and_a_tiny_one_keeps_copies() {
        let smaller = Demand { output: GB * 2 / 5, ..SCAN };
        assert_eq!([30, 40].map(|link| gets_parity(smaller, 40, link, 2)), [false, true]);
        for demand in [
            Demand { output: GB / 4, ..SCAN },
            Demand { is_flat: true, ..SCAN },
            Demand { reads_twice: true, ..SCAN },
            Demand { source: 1 << 20, output: 1 << 20, computed: 0, ..SCAN },
        ] {
            assert!(!gets_parity(demand, 40, 4000, 2));
        }
    }

    #[test]
    fn fast_disks_get_parity_only_with_the_cores_to_fill_them() {
        assert_eq!([2, 32].map(|cores| gets_parity(SCAN, 2000, 3000, cores)), [false, true]);
    }
}
