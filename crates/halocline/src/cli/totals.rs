//! The commands for reductions, windows and differences.

use clap::builder::{PossibleValuesParser, TypedValueParser};
use halocline_core::{
    Fold, Literal, Operand, Rolling, RollingExp, Seams, Side, Step, Totals, Weighted,
};
use serde::de::DeserializeOwned;

use super::{operations::Along, run::Derive};

#[derive(clap::Subcommand)]
pub enum Command {
    /// The total over some dimensions. Unlike in xarray's sum, land stays missing
    Sum {
        #[command(flatten)]
        over: Over,
        /// A total is missing unless it has this many values. 0 turns land into zeros [default: 1]
        #[arg(long, value_name = "N")]
        min_count: Option<u64>,
    },
    /// The mean over some dimensions
    Mean(Over),
    /// The least value over some dimensions
    Min(Over),
    /// The greatest value over some dimensions
    Max(Over),
    /// The number of cells that are not missing, over some dimensions
    Count(Over),
    /// The variance over some dimensions
    Var(Spread),
    /// The standard deviation over some dimensions
    Std(Spread),
    /// A sum or mean of all cells so far, whose weights shrink exponentially with their age
    RollingExp {
        #[command(flatten)]
        along: Along,
        /// The share of its weight that a cell loses at each step. For a span of N, it is 2/(N+1)
        #[arg(long, value_name = "SHARE")]
        alpha: f64,
        /// What it gives
        #[arg(long, value_parser = one_of::<Fold>(&["sum", "mean"]))]
        fold: Fold,
        /// A result is missing unless its values have this share of a full window's weight
        #[arg(long, default_value_t = 0.0, value_name = "SHARE")]
        min_weight: f64,
    },
    /// A sum, mean, extreme or count over a moving window
    Rolling {
        #[command(flatten)]
        along: Along,
        /// The window's width, in cells
        #[arg(long, value_name = "N")]
        window: u64,
        /// What it gives
        #[arg(long, value_parser = one_of::<Fold>(&["sum", "mean", "min", "max", "count"]))]
        fold: Fold,
        /// Centre the window on its cell, rather than end it there
        #[arg(long)]
        center: bool,
        /// A result is missing unless it has this many values [default: the width]
        #[arg(long, value_name = "N")]
        min_periods: Option<u64>,
        /// Wrap round the dimension
        #[arg(long)]
        periodic: bool,
        #[command(flatten)]
        grid: Grid,
    },
    /// Move the cells along a dimension. Coordinates stay where they are
    Shift {
        #[command(flatten)]
        along: Along,
        /// How many cells later, or if negative earlier
        #[arg(long, value_name = "N", allow_negative_numbers = true)]
        by: i64,
        /// The number for cells that get no value [default: missing]
        #[arg(long, value_name = "NUMBER", allow_hyphen_values = true, value_parser = number)]
        fill_value: Option<Literal>,
        #[command(flatten)]
        grid: Grid,
    },
    /// Each cell minus the one before
    Diff {
        #[command(flatten)]
        along: Along,
        /// How many times
        #[arg(short, default_value_t = 1)]
        n: u32,
        /// Which of the two cells gives the result its coordinate
        #[arg(long, default_value = "upper", value_parser = one_of::<Side>(&["upper", "lower"]))]
        label: Side,
        #[command(flatten)]
        grid: Grid,
    },
    /// The derivative with respect to a coordinate, by central differences
    Differentiate {
        /// The coordinate
        #[arg(long)]
        coord: String,
        /// The order of the differences at the two ends: 1 or 2
        #[arg(long, default_value_t = 1, value_name = "N")]
        edge_order: u8,
        /// The unit of time: W, D, h, m, s, ms, us or ns [default: s]
        #[arg(long, value_name = "UNIT")]
        datetime_unit: Option<String>,
        #[command(flatten)]
        grid: Grid,
        #[command(flatten)]
        derive: Derive,
    },
}

#[derive(clap::Args)]
pub struct Grid {
    /// How the grid's edges meet: a fold, joined faces, or periodic dimensions
    #[arg(long, value_name = "JSON", value_parser = |text: &str| serde_json::from_str::<Box<Seams>>(text))]
    pub seams: Option<Box<Seams>>,
}

#[derive(clap::Args)]
pub struct Over {
    /// The dimensions that go [default: all, or with --by that coordinate's]
    #[arg(long, alias = "dim", value_name = "DIM,...", value_delimiter = ',')]
    dims: Vec<String>,
    /// Give a result for each group, such as time.dayofyear, or each period, such as time.MS
    #[arg(long, value_name = "COORD.PART")]
    by: Option<String>,
    #[command(flatten)]
    derive: Derive,
}

impl Over {
    fn step(self, step: fn(Totals) -> Step, min_count: Option<u64>) -> (Derive, Step) {
        (self.derive, step(Totals { dims: self.dims, by: self.by, min_count }))
    }
}

#[derive(clap::Args)]
pub struct Spread {
    #[command(flatten)]
    over: Over,
    /// Divide by the count less this [default: 0]
    #[arg(long, value_name = "N")]
    ddof: Option<u32>,
}

impl Spread {
    fn step(self, step: fn(Weighted) -> Step) -> (Derive, Step) {
        let Self { over: Over { dims, by, derive }, ddof } = self;
        (derive, step(Weighted { dims, by, weights: None, ddof: ddof.map(f64::from) }))
    }
}

impl Command {
    pub fn step(self) -> (Derive, Step) {
        match self {
            Self::Sum { over, min_count } => over.step(Step::Sum, min_count),
            Self::Mean(over) => over.step(Step::Mean, None),
            Self::Min(over) => over.step(Step::Min, None),
            Self::Max(over) => over.step(Step::Max, None),
            Self::Count(over) => over.step(Step::Count, None),
            Self::Var(spread) => spread.step(Step::Var),
            Self::Std(spread) => spread.step(Step::Std),
            Self::RollingExp { along: Along { dim, derive }, alpha, fold, min_weight } => {
                (derive, Step::RollingExp(RollingExp { dim, alpha, fold, min_weight }))
            }
            Self::Rolling {
                along,
                window,
                fold,
                center,
                min_periods,
                periodic,
                grid: Grid { seams },
            } => {
                let rolling =
                    Rolling { dim: along.dim, window, fold, center, min_periods, periodic, seams };
                (along.derive, Step::Rolling(rolling))
            }
            Self::Shift { along: Along { dim, derive }, by, fill_value, grid: Grid { seams } } => (
                derive,
                Step::Shift { dim, by, fill_value: fill_value.map(Operand::Literal), seams },
            ),
            Self::Diff { along: Along { dim, derive }, n, label, grid: Grid { seams } } => {
                (derive, Step::Diff { dim, n, label, seams })
            }
            Self::Differentiate {
                coord,
                edge_order,
                datetime_unit,
                grid: Grid { seams },
                derive,
            } => (derive, Step::Differentiate { coord, edge_order, datetime_unit, seams }),
        }
    }
}

fn one_of<T: DeserializeOwned + Clone + Send + Sync + 'static>(
    names: &'static [&str],
) -> impl TypedValueParser<Value = T> {
    PossibleValuesParser::new(names).try_map(|name| serde_json::from_value(name.into()))
}

fn number(text: &str) -> Result<Literal, &'static str> {
    let parsed = serde_json::from_str(text).or_else(|_| serde_json::from_value(text.into()));
    parsed.map_err(|_| "give a number, true, false, nan, inf or -inf")
}
