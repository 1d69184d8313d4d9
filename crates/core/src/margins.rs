//! The stencils whose workers make their own *margins* from stored tiles, and so exchange no halos.

use std::collections::BTreeSet;

use crate::{Action, Formula, Layout, Reach, Region, Stencil, StencilKind, Stored};

impl Stencil {
    /// Whether a brick's halos are at least half of the tiles that they are in, if it reads these `cells`.
    fn suits_tiles(&self, layout: &Layout, cells: &Region) -> bool {
        // One brick and its window, in cells and in the cells of whole tiles.
        let (mut brick, mut window, mut is_wide) = ([1.0; 2], [1.0; 2], false);
        for (axis, cut) in layout.cuts.iter().enumerate() {
            let own = cut.brick.min(cells.len(axis));
            let sides = [own, own.next_multiple_of(cut.tile).min(cut.brick)];
            let mut margins = [0; 2];
            if let Some(reach) = self.reaches.iter().find(|it| it.axis == axis)
                && !cut.cells(cut.bricks(&cells.0[axis]).start).contains(&(cells.0[axis].end - 1))
            {
                let in_tiles = [reach.before, reach.after].map(|it| it.next_multiple_of(cut.tile));
                margins = [reach.before + reach.after, in_tiles[0] + in_tiles[1]];
            }
            is_wide |= margins[0] > 2;
            for kind in 0..2 {
                brick[kind] *= sides[kind] as f64;
                window[kind] *= (sides[kind] + margins[kind]) as f64;
            }
        }
        is_wide && 2.0 * (window[0] - brick[0]) >= window[1] - brick[1]
    }

    /// A box that holds all that `inner` takes from one part of its window. For a shift that is far
    /// less than the part.
    pub fn taken_from(&self, part: &Region, offset: &[u64], inner: &Region) -> Option<Region> {
        let (StencilKind::Shift { .. }, &[Reach { axis, before, after, .. }]) =
            (&self.kind, &self.reaches[..])
        else {
            return Some(part.clone());
        };
        let moved = |x: u64| (x + after).saturating_sub(before + offset[axis]);
        part.intersect(&part.with(axis, moved(inner.0[axis].start)..moved(inner.0[axis].end)))
    }
}

impl Formula {
    /// Whether an operator is a stencil whose workers make their own margins. Its input must need no
    /// exchange. If that is all gathered, a neighbour's replicas are no nearer to it than any other node.
    pub fn makes_own_margins(&self, operator: usize, layout: &Layout) -> bool {
        let Action::Stencil(stencil) = &self.operators[operator].action else { return false };
        let mut below = self.in_pass(&self.operators[operator].inputs).into_iter();
        below.all(|it| match self.operators[it].action {
            Action::Read(_) => stencil.suits_tiles(layout, &self.operators[operator].reads()),
            Action::Gather(_) | Action::Map(_) | Action::Chain(_) | Action::Run(_) => true,
            _ => false,
        })
    }

    /// The arrays on its own grid from which such margins are made.
    pub fn read_for_margins(&self, layout: &Layout) -> BTreeSet<Stored> {
        let stencils = (0..self.operators.len()).filter(|&it| self.makes_own_margins(it, layout));
        let below = self.in_pass(&Vec::from_iter(stencils)).into_iter();
        let array = |operator: usize| match self.operators[operator].action {
            Action::Read(array) => Some(array),
            _ => None,
        };
        below.filter_map(array).collect()
    }
}
