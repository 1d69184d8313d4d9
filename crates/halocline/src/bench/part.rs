//! `bench check`: one machine's part of a check that is spread over many.

use std::{cell::Cell, str::FromStr, time::Duration};

use anyhow::Result;
use halocline_core::{Region, Schema};
use serde_json::json;
use tokio::time::{Instant, timeout};

use super::{Check, Operation};
use crate::{cli::values::Named, client::Client, output::Output};

#[derive(clap::Args)]
#[group(id = "parts")]
pub struct Options {
    /// The array that the job read
    source: Named,
    /// The array that it made
    output: Named,
    /// What it did, as `bench` runs it
    #[arg(long)]
    op: Operation,
    /// Check only part I of N, counting from 0
    #[arg(long, value_name = "I/N", default_value = "0/1")]
    part: Part,
    /// Stop after this long, and report what was compared
    #[arg(long, value_name = "S")]
    seconds: Option<u32>,
}

#[derive(Clone, Copy)]
struct Part {
    index: usize,
    count: usize,
}

impl Options {
    pub(super) async fn run(&self, client: &Client, out: Output) -> Result<()> {
        // A machine's own node fetches the tiles, which then cross the network once, compressed.
        let (client, start) = (&client.clone().with_given_nodes_only(), Instant::now());
        let (source, output) =
            &tokio::try_join!(self.source.open(client), self.output.open(client))?;
        let step = &self.op.step(&Schema::from(&source.schema), true)?;
        let window = &Region::of_shape(&source.schema.shape);
        let check = Check { source, window, step, output };

        let pieces = self.part.of(&check.pieces()?).to_vec();
        let (in_part, compared) = (pieces.iter().map(Region::cells).sum::<u64>(), Cell::new(0));
        let limit = self.seconds.map_or(Duration::MAX, |s| Duration::from_secs(s.into()));
        timeout(limit, check.compare_all(client, pieces, &compared)).await.unwrap_or(Ok(()))?;

        let (compared, total, seconds) = (compared.get(), window.cells(), start.elapsed());
        let report = json!({
            "cells_compared": compared, "cells_in_part": in_part, "cells_total": total,
            "seconds": seconds.as_secs_f64(),
        });
        let text = format_args!(
            "Compared {compared} of this part's {in_part} cells, of {total} in all, in {seconds:.1?}. \
             Each equals the sequential reference, bit for bit."
        );
        out.show(&report, text);
        Ok(())
    }
}

impl Part {
    /// Neighbouring pieces share bricks, so a run of them needs the fewest peers.
    fn of(self, pieces: &[Region]) -> &[Region] {
        let edge = |index| index * pieces.len() / self.count;
        &pieces[edge(self.index)..edge(self.index + 1)]
    }
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let number = |text: &str| text.parse::<u32>().ok().map(|n| n as usize);
        let part = text.split_once('/').and_then(|(i, n)| Some((number(i)?, number(n)?)));
        let part = part.filter(|(index, count)| index < count);
        part.map(|(index, count)| Self { index, count }).ok_or("give I/N, from 0/N to (N-1)/N")
    }
}
