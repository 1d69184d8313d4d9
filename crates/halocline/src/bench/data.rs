//! The array that a benchmark reads.

use std::time::{Duration, Instant};

use anyhow::Result;
use halocline_core::{DType, Field, Schema, check_name};

use super::{Bench, Coverage};
use crate::{
    cli::values::{self, Length, Named},
    client::{Client, committed},
    model::{ArrayInfo, Generate},
    output::{Output, by_dim, counted, size},
};

/// With no size given, enough to time, and little enough for any disk.
const USUAL_MIB_PER_NODE: u64 = 128;
/// Two axes of every preset.
const LAT: usize = 2;
const LON: usize = 3;
/// A chunk's rows are a multiple of this at any size, so that sizes can be compared.
const ROW_CELLS: u64 = 16;

#[derive(clap::Args)]
#[command(next_help_heading = "Data")]
pub struct Data {
    /// A named shape [default: wide, at 128 MiB a node]
    #[arg(long, conflicts_with = "shape")]
    preset: Option<Preset>,
    /// Each dimension and its length, in order
    #[arg(long, value_name = "DIM=N,...", value_delimiter = ',', requires = "chunks")]
    shape: Vec<Length>,
    /// Chunk lengths. A dimension that is left out keeps the preset's, or is not cut
    #[arg(long, value_name = "DIM=N,...", value_delimiter = ',')]
    chunks: Vec<Length>,
    /// Give each node this much input. The chunks of `long` and `lab` grow; else time does
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u64).range(1..1 << 30))]
    mib_per_node: Option<u64>,
    /// The kind of data: simple, or ocean, which compresses as real fields do
    #[arg(long, default_value_t)]
    field: Field,
    /// Read an array that is there already, and generate nothing
    #[arg(long, value_name = "NAME", conflicts_with_all = ["preset", "shape", "chunks", "mib_per_node", "field"])]
    source: Option<Named>,
    /// The seed of the data and of the small jobs [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// How much of each answer to compare with the sequential reference
    #[arg(long, default_value = "sample")]
    check: Coverage,
    /// Leave the generated source as NAME, and each operation's last output as NAME-OP
    #[arg(long, value_name = "NAME")]
    pub keep: Option<String>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Preset {
    /// 4.3 GB in 256 chunks of 16 MiB
    Wide,
    /// 1.3 GB in 20,000 chunks, all along time
    Long,
    /// 3.3 GB in 200,000 chunks, 20,000 along time
    Lab,
    /// 52 GB with 50 levels, in 256 chunks of 203 MB
    Deep,
}

impl Preset {
    fn schema(self) -> halocline_core::Result<Schema> {
        let (shape, chunks) = match self {
            Self::Wide => ([1024, 4, 256, 1024], [32, 4, 128, 256]),
            Self::Long => ([160_000, 1, 32, 64], [8, 1, 32, 64]),
            Self::Lab => ([80_000, 1, 64, 160], [4, 1, 32, 32]),
            Self::Deep => ([2048, 50, 256, 496], [8, 50, 256, 496]),
        };
        let dims = ["time", "depth", "lat", "lon"].map(String::from).into();
        Schema::new(dims, DType::Float32, &shape, chunks.into())
    }
}

impl Data {
    pub(super) async fn prepare<'a>(
        &'a self,
        client: &'a Client,
        prefix: &'a str,
        out: Output,
    ) -> Result<Bench<'a>> {
        let keep = self.keep.as_deref();
        keep.map(check_name).transpose()?;
        let status = client.status().await?;
        let nodes = status.nodes.iter().filter(|node| node.alive).count().max(1);
        let (seed, start) = (self.seed.unwrap_or_else(|| fastrand::u64(..1 << 32)), Instant::now());
        let (source, whence) = match &self.source {
            Some(named) => (named.open(client).await?, format!("the array {}", named.name)),
            None => {
                let name = self.keep.clone().unwrap_or(format!("{prefix}source"));
                let source =
                    generate(client, &name, &self.schema(nodes)?, self.field, seed).await?;
                (
                    source,
                    format!(
                        "the {} field with seed {seed}, generated in {:.1?}",
                        self.field,
                        start.elapsed()
                    ),
                )
            }
        };
        let schema = Schema::from(&source.schema);
        out.say(format_args!(
            "Cluster: {}, copies: {}\nSource: {whence}\n  {} {}, in {} of {}\n  {}, or {} a node; a stored copy is {}",
            counted(nodes, "node"),
            status.copies,
            schema.dtype,
            by_dim(&schema.dims, &source.schema.shape),
            counted(schema.chunk_count(), "chunk"),
            by_dim(&schema.dims, &schema.chunks),
            size(source.bytes),
            size(source.bytes / nodes as u64),
            size(source.stored_bytes),
        ));
        let (coverage, copies) = (self.check, status.copies);
        Ok(Bench { client, out, prefix, keep, coverage, nodes, copies, seed, source })
    }

    fn schema(&self, nodes: usize) -> halocline_core::Result<Schema> {
        let schema = match &self.shape[..] {
            [] => values::rechunked(&self.preset.unwrap_or(Preset::Wide).schema()?, &self.chunks)?,
            shape => values::schema(shape, &self.chunks, DType::Float32)?,
        };
        let usual = (self.preset.is_none() && self.shape.is_empty()).then_some(USUAL_MIB_PER_NODE);
        let Some(mib) = self.mib_per_node.or(usual) else { return Ok(schema) };
        let bytes = (mib << 20) * nodes as u64;
        match self.preset {
            Some(preset @ (Preset::Long | Preset::Lab)) => {
                values::rechunked(&widened(preset.schema()?, bytes)?, &self.chunks)
            }
            _ => stretched(schema, bytes),
        }
    }
}

/// The same planes and chunks, over enough time to make `bytes`.
fn stretched(schema: Schema, bytes: u64) -> halocline_core::Result<Schema> {
    let (mut shape, time) = (schema.region.shape(), schema.time_axis());
    shape[time] = bytes.div_ceil(schema.bytes() / shape[time]);
    Schema::new(schema.dims, schema.dtype, &shape, schema.chunks)
}

/// A preset with as many chunks on each axis, whose planes are large enough to make `bytes`.
fn widened(schema: Schema, bytes: u64) -> halocline_core::Result<Schema> {
    let (mut shape, mut chunks) = (schema.region.shape(), schema.chunks.clone());
    let area = bytes.div_ceil(schema.bytes() / (chunks[LAT] * chunks[LON]));
    let columns = area.isqrt().next_multiple_of(ROW_CELLS).min(area);
    for (axis, side) in [(LAT, area.div_ceil(columns)), (LON, columns)] {
        (shape[axis], chunks[axis]) = (shape[axis] / chunks[axis] * side, side);
    }
    Schema::new(schema.dims, schema.dtype, &shape, chunks)
}

/// Makes synthetic sea temperatures, and waits until they are committed.
pub async fn generate(
    client: &Client,
    name: &str,
    schema: &Schema,
    field: Field,
    seed: u64,
) -> Result<ArrayInfo> {
    let request = Generate { field, ..Client::generation(name, schema, seed) };
    let job = client.generate(&request, Duration::ZERO).await?;
    Ok(committed(&client.wait(job).await?)?.clone())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lab_keeps_its_chunk_counts_at_any_size() {
        for nodes in [1, 12, 300, 1000] {
            let bytes = nodes * (512 << 20);
            let lab = widened(Preset::Lab.schema().unwrap(), bytes).unwrap();
            assert_eq!(lab.chunks_of(&lab.region).shape(), [20_000, 1, 2, 5]);
            assert!((bytes..bytes + bytes / 20).contains(&lab.bytes()), "{nodes}: {lab:?}");
        }
    }
}
