//! `--append-dim` and `--region`.

use std::collections::BTreeMap;

use crate::{client::Placing, model::Where};

#[derive(Clone, clap::Args)]
#[group(skip)]
pub struct Arguments {
    /// Add the cells after the array's end on this dimension
    #[arg(long, value_name = "DIM", conflicts_with_all = ["region", "chunks"])]
    append_dim: Option<String>,
    /// Replace a box of the array: `auto` finds it by the coordinates, and time=10:11 gives indices
    #[arg(long, value_name = "auto|DIM=START:STOP,...", value_parser = region, conflicts_with = "chunks")]
    region: Option<Where>,
}

impl From<Arguments> for Placing {
    fn from(Arguments { append_dim, region }: Arguments) -> Self {
        Self { append_dim, region }
    }
}

fn region(text: &str) -> Result<Where, &'static str> {
    if text == "auto" {
        return Ok(Where::Auto);
    }
    let range = |part: &str| {
        let (dim, range) = part.rsplit_once('=')?;
        let (start, stop) = range.split_once(':')?;
        Some((dim.trim().to_owned(), [start.parse().ok()?, stop.parse().ok()?]))
    };
    let mut ranges = BTreeMap::new();
    for part in text.split(',') {
        let (dim, range) = range(part).ok_or("give auto, or DIM=START:STOP as in time=10:11")?;
        if ranges.insert(dim, range).is_some() {
            return Err("a dimension is given twice, but a region is one box");
        }
    }
    Ok(Where::Indices(ranges))
}
