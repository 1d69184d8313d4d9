//! Grids, layouts and plans: the arithmetic of Halocline, with no I/O.
//!
//! Every [`Region`] is in *grid coordinates*: an array's index plus its grid origin. A selection
//! keeps its coordinates, so an output lines up with its source and no cell has to move.
//!
//! - A [`Schema`] says what an array is: dimensions, type, region and chunk grid.
//! - A [`Layout`] says how it is stored: bricks made of tiles, and dealt into shards.
//! - A list of [`Step`]s is what a user asks for. The planner turns it into a [`Program`] of [`Stage`]s.

mod blocks;
mod canvas;
mod cascade;
mod counters;
pub mod dataset;
mod dtype;
mod error;
mod formula;
mod gather;
mod growth;
mod halo;
mod ids;
mod joined;
mod key;
mod labels;
mod layout;
pub mod limits;
mod lines;
mod links;
mod lists;
mod map;
mod margins;
mod outline;
mod packing;
pub mod panics;
mod pieces;
mod placement;
mod product;
mod program;
mod protect;
mod reduce;
mod region;
mod replicas;
mod rim;
mod run;
mod scan;
mod schema;
mod stencil;
mod step;
mod stored_json;
mod strides;
mod stripe;
mod tree;
mod weight;

pub use blocks::{Blocks, Finer};
pub use canvas::Canvas;
pub use cascade::{Cascade, Needs};
pub use counters::{Combine, Counter, Counters};
pub use dtype::DType;
pub use error::{Error, ErrorKind, Result, clip};
pub use formula::{Action, Formula, Operator, Stored};
pub use gather::{Gather, Index, Table, Taken};
pub use halo::Window;
pub use ids::{BrickId, Digest, JobId, NodeId, Peer, ShardId, StageId};
pub use joined::{Border, Ghost, Joined, Point, Seam};
pub use key::{Key, Keys};
pub use labels::{Attrs, Coord, CoordValues, Labels, drop_ranges};
pub use layout::{Cut, Layout, TILE_CELLS, Tiling};
pub use lines::{Binning, Closed, LineKind, Lines, Pools, QuantileMethod};
pub use links::Links;
pub use lists::Lists;
pub use map::{Digit, Function, Link, Map, Scalar};
pub use packing::Packing;
pub use pieces::in_pieces;
pub use placement::Placement;
pub use product::{Product, Role};
pub use program::{Field, Op, Program, Stage};
pub use protect::Protect;
pub use reduce::{Fold, Gives, Joint, Reduce, ReduceKind, Statistic};
pub use region::{Region, copy_cells};
pub use replicas::{Choice, ReplicaSet};
pub use rim::{Rim, RimSide};
pub use run::{Recur, Ruler, Run};
pub use scan::{Course, Scan, ScanKind};
pub use schema::{Schema, check_name, is_unnamed, unnamed};
pub use stencil::{Compensation, Edge, Layer, LayerAction, Reach, Stencil, StencilKind, Variance};
pub use step::{
    Apply, BinKey, Bins, Coarsen, Dot, Indices, Interp, InterpMethod, Pad, PadMode, Polyfit,
    Quantile, Recurrence, Regrid, RollingExp, RunProgram, Take, Transform, Weighted,
};
pub use step::{
    Binary, Cells, IndexRange, Integral, Label, LabelRange, Literal, Lookup, Method, Missing,
    MissingTaps, Operand, Pick, Rolling, RollingVariance, RollingWindow, Side, Step, Totals,
    Values, Weights, WrittenCoord,
};
pub use step::{
    CellPoint, Direction, FaceLink, FaceLinks, Names, Seams, Stagger, Staggered, Topology, Wrapping,
};
pub use stored_json::parse_stored_json;
pub use stripe::Stripe;
pub use tree::{Column, GroupLeaves, Subtree};
pub use weight::attrs_bytes;
