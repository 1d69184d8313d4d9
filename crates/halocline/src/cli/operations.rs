//! Commands that start a job on the nodes: `generate`, `run`, and one for each common step.

use anyhow::Result;
use clap::builder::{PossibleValue, PossibleValuesParser, TypedValueParser};
use halocline_core::{DType, Field, Label, Missing, Step};

use super::{
    jobs::Running,
    run::{Derive, Saved},
    space::Life,
    totals,
    values::{self, Length},
};
use crate::{client::Client, output::Output};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make seeded, noisy sea temperatures, with land and gaps, on the nodes themselves
    Generate(Generate),
    /// Run a saved plan: a whole calculation, as one job
    Run(Saved),
    /// Running total. Unlike in xarray's cumsum, land stays missing; see --missing
    ///
    /// By default a missing cell adds nothing, and the total is missing until the first value, so
    /// land stays missing. xarray's cumsum turns land into zeros: for that, give --missing zero.
    Cumsum {
        #[command(flatten)]
        along: Along,
        /// What missing cells do. The examples are totals of NaN,2,NaN,3
        #[arg(long, default_value = "skip", value_name = "RULE", value_parser = missing())]
        missing: Missing,
        /// The type that a total of floats is rounded to: float32 or float64 [default: the source's]
        #[arg(long)]
        dtype: Option<DType>,
        /// Run from the end of the dimension to its start
        #[arg(long)]
        reverse: bool,
        /// Start afresh in each group, such as time.year, or each period, such as time.MS
        #[arg(long, value_name = "COORD.PART")]
        by: Option<String>,
    },
    /// Running product. It is missing until the first value, and skips missing cells
    Cumprod(Along),
    /// The greatest value so far
    Cummax(Along),
    /// The least value so far
    Cummin(Along),
    /// The label, such as the time, at which the greatest value so far was set
    Cumidxmax(Along),
    /// The label at which the least value so far was set
    Cumidxmin(Along),
    /// Fill each missing cell with the nearest earlier value
    Ffill(Fill),
    /// Fill each missing cell with the nearest later value
    Bfill(Fill),
    /// Fill each gap along a straight line between the values on its two sides
    InterpolateNa {
        #[command(flatten)]
        fill: Fill,
        /// Leave gaps whose two values are further apart than this, as in 5D or 20
        #[arg(long, value_name = "DISTANCE")]
        max_gap: Option<String>,
        /// Take the cells as evenly spaced, whatever their coordinate
        #[arg(long)]
        by_index: bool,
    },
    /// The 5-point mean over two dimensions. Missing cells stay missing
    Smooth {
        /// The two dimensions
        #[arg(long, required = true, value_name = "DIM,DIM", value_delimiter = ',')]
        dims: Vec<String>,
        /// How many times to smooth
        #[arg(long, default_value_t = 1, value_name = "N")]
        passes: u32,
        /// Those of the two that wrap round, such as longitude
        #[arg(long, value_name = "DIM,...", value_delimiter = ',')]
        periodic: Vec<String>,
        /// The weight of the centre. Each neighbour weighs 1
        #[arg(long, default_value_t = 1.0, value_name = "WEIGHT", allow_negative_numbers = true)]
        center_weight: f64,
        #[command(flatten)]
        grid: totals::Grid,
        #[command(flatten)]
        derive: Derive,
    },
    #[command(flatten)]
    Totals(totals::Command),
}

#[derive(clap::Args)]
pub struct Generate {
    /// The name to commit to
    output: String,
    /// Each dimension and its length, in order
    #[arg(long, required = true, value_name = "DIM=N,...", value_delimiter = ',')]
    shape: Vec<Length>,
    /// Chunk lengths. A dimension that is left out is not cut [default: chosen from the shape]
    #[arg(long, value_name = "DIM=N,...", value_delimiter = ',')]
    chunks: Vec<Length>,
    /// The same seed and shape give the same cells
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The kind of data: simple, in kelvin; or ocean, in Celsius with a sea floor and moving ice
    #[arg(long, default_value_t)]
    field: Field,
    /// It can only be float32
    #[arg(long, default_value = "float32", hide = true)]
    dtype: DType,
    /// Replace an imported or uploaded array
    #[arg(long)]
    overwrite: bool,
    #[command(flatten)]
    running: Running,
    #[command(flatten)]
    life: Life,
}

#[derive(clap::Args)]
pub struct Along {
    /// The dimension to run along
    #[arg(long)]
    pub dim: String,
    #[command(flatten)]
    pub derive: Derive,
}

#[derive(clap::Args)]
pub struct Fill {
    #[command(flatten)]
    along: Along,
    /// Fill at most this many cells from a value [default: no limit]
    #[arg(long, value_name = "N")]
    limit: Option<u64>,
}

impl Command {
    pub async fn run(self, client: &Client, out: Output) -> Result<()> {
        let (derive, step) = match self {
            Self::Generate(generate) => return generate.run(client, out).await,
            Self::Run(saved) => return saved.run(client, out).await,
            Self::Totals(command) => command.step(),
            Self::InterpolateNa { fill: Fill { along, limit }, max_gap, by_index } => {
                let (max_gap, use_coordinate) = (max_gap.map(Label::Text), !by_index);
                (
                    along.derive,
                    Step::InterpolateNa { dim: along.dim, max_gap, limit, use_coordinate },
                )
            }
            Self::Cumsum { along: Along { dim, derive }, missing, dtype, reverse, by } => {
                (derive, Step::Cumsum { dim, missing, dtype, reverse, reset: None, by })
            }
            Self::Cummax(Along { dim, derive }) => (derive, Step::Cummax { dim }),
            Self::Cummin(Along { dim, derive }) => (derive, Step::Cummin { dim }),
            Self::Cumprod(Along { dim, derive }) => (derive, Step::Cumprod { dim, skipna: true }),
            Self::Cumidxmax(Along { dim, derive }) => (derive, Step::Cumidxmax { dim }),
            Self::Cumidxmin(Along { dim, derive }) => (derive, Step::Cumidxmin { dim }),
            Self::Ffill(Fill { along, limit }) => {
                (along.derive, Step::Ffill { dim: along.dim, limit })
            }
            Self::Bfill(Fill { along, limit }) => {
                (along.derive, Step::Bfill { dim: along.dim, limit })
            }
            Self::Smooth { dims, passes, periodic, center_weight, grid, derive } => {
                (derive, Step::Smooth { dims, passes, periodic, center_weight, seams: grid.seams })
            }
        };
        derive.run(step, client, out).await
    }
}

impl Generate {
    async fn run(self, client: &Client, out: Output) -> Result<()> {
        let schema = values::schema(&self.shape, &self.chunks, self.dtype)?;
        let mut request = Client::generation(&self.output, &schema, self.seed);
        request.chunks.take_if(|_| self.chunks.is_empty());
        request.field = self.field;
        request.ttl = self.life.ttl;
        request.overwrite = self.overwrite;
        let job = client.generate(&request, self.running.first_wait()).await?;
        self.running.finish(client, job, out).await
    }
}

fn missing() -> impl TypedValueParser<Value = Missing> {
    let rules = [
        ("skip", "NaN,2,2,5, like xarray's cumulative().sum()"),
        ("keep", "NaN,2,NaN,5, like pandas; right for depth"),
        ("zero", "0,2,2,5, like xarray's cumsum"),
        ("propagate", "NaN,NaN,NaN,NaN, like numpy.cumsum"),
    ];
    let names =
        PossibleValuesParser::new(rules.map(|(name, help)| PossibleValue::new(name).help(help)));
    names.try_map(|name| serde_json::from_value(name.into()))
}
