//! The layout of an array that has grown.

use crate::{Layout, Region, Schema, limits};

/// An array is cut afresh once a new one of its size would have bricks or tiles this much larger.
const OUTGROWN: u64 = 4;
/// It is then cut for this many times its length, so that all rewrites together cost about one.
const HEADROOM: u64 = 8;

impl Layout {
    /// The layout for an array that had this one, and is now `schema` after a write to `written`.
    /// `choose` gives a new array's. An array of years keeps its layout, and so shares its bricks.
    pub fn grown(
        self,
        schema: &Schema,
        written: &Region,
        choose: impl Fn(&Schema) -> Self,
    ) -> Self {
        let (fresh, time) = (choose(schema), self.time_axis);
        let largest = |layout: &Self, region: &Region| -> u64 {
            let sides = layout.cuts.iter().zip(region.shape()).map(|(cut, len)| cut.brick.min(len));
            sides.fold(schema.dtype.size() as u64, u64::saturating_mul)
        };
        let whole_time = schema.region.with(time, 0..u64::MAX);
        // A tile is no longer than its axis was, so on an axis that began short it stays short.
        let tile_cells = |layout: &Self| layout.cuts.iter().map(|cut| cut.tile).product::<u64>();
        let mut across = (0..self.cuts.len()).filter(|&axis| axis != time);
        let has_small_tiles = tile_cells(&fresh) >= OUTGROWN * tile_cells(&self)
            && across.any(|axis| self.cuts[axis].tile < fresh.cuts[axis].tile);
        let is_dwarfed_by = |other: &Self| {
            let (has, wants) = (self.cuts[time], other.cuts[time]);
            wants.brick >= OUTGROWN * has.brick
                || wants.tile >= OUTGROWN * has.tile
                || largest(other, &whole_time) / OUTGROWN >= largest(&self, &whole_time)
        };
        let cells = &schema.region.0[time];
        let ahead = cells.start..cells.start + HEADROOM * schema.region.len(time);
        let planned = choose(&Schema { region: schema.region.with(time, ahead), ..schema.clone() });
        // A short array's bricks may span more time than a long one's, as when it fits in one chunk.
        // A rewrite would then gain nothing, and be due again the next night.
        let is_outgrown = has_small_tiles
            || (is_dwarfed_by(&fresh) && is_dwarfed_by(&planned))
            || largest(&self, &schema.region) > 2 * limits::BRICK_BYTES
            || largest(&self, written) > limits::BRICK_BYTES;
        if is_outgrown {
            planned
        } else if self.numbers(&schema.region) {
            self
        } else {
            fresh
        }
    }
}
