//! Times a cumsum and a smoothing over one 64 MiB brick in memory, on one core.
//!
//! Each is timed twice: over plain cells, which shows the pass and its kernel alone, and over
//! encoded tiles, which adds the decoding, hashing and encoding that a node does.

use std::{hint::black_box, sync::Arc, task::Poll, time::Instant};

use halocline_core::{
    Action, DType, Digest, Field, Formula, Layout, Missing, Operator, Reach, Region, Result, Scan,
    ScanKind, Schema, Stencil, StencilKind, Stored, Tiling,
};
use halocline_kernels::{Generator, tile};
use halocline_pass::{Buffer, Builder, Goal, Input, ScanStart, TileSource};

const DTYPE: DType = DType::Float32;
const SHAPE: [u64; 3] = [512, 128, 256];
const REPEATS: usize = 7;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Form {
    Plain,
    Encoded,
}

struct StoredTile {
    bytes: Vec<u8>,
    hash: Digest,
}

#[derive(Clone)]
struct Brick {
    form: Form,
    tiling: Tiling,
    tiles: Arc<[StoredTile]>,
}

impl Brick {
    fn generate(tiling: Tiling, form: Form) -> Self {
        let generator = Generator::new(1, &SHAPE, 0).with_field(Field::Ocean);
        let tiles = tiling.positions().points().map(|position| {
            let region = tiling.tile(&position);
            let mut cells = Buffer::new(region.cells() as usize * DTYPE.size());
            generator.fill(&region, &mut cells);
            let bytes = match form {
                Form::Plain => cells.to_vec(),
                Form::Encoded => encode(&region, &cells, &mut Buffer::default()).to_vec(),
            };
            StoredTile { bytes, hash: tile::hash(&cells) }
        });
        Self { form, tiles: tiles.collect(), tiling }
    }
}

impl TileSource for Brick {
    fn read(&mut self, position: &[u64], part: &Region, cells: &mut Buffer) -> Poll<Result<()>> {
        let stored = &self.tiles[self.tiling.positions().place(position) as usize];
        let cells = cells.reset(part.cells() as usize * DTYPE.size());
        match self.form {
            Form::Plain => cells.copy_from_slice(&stored.bytes),
            Form::Encoded => {
                tile::decode(DTYPE, &part.shape(), &stored.bytes, cells)?;
                assert_eq!(tile::hash(cells), stored.hash);
            }
        }
        Poll::Ready(Ok(()))
    }
}

fn encode<'a>(region: &Region, cells: &[u8], into: &'a mut Buffer) -> &'a [u8] {
    let into = into.reset(tile::bound(cells.len()));
    let len = tile::encode(DTYPE, &region.shape(), cells, true, into);
    &into[..len]
}

/// The seconds that one pass takes, including the choice of its schedule.
fn time(layout: &Arc<Layout>, brick: &Brick, action: &Action) -> Result<f64> {
    let cells = &brick.tiling.region;
    let operator = |action, inputs| Operator {
        action,
        inputs,
        dtype: DTYPE,
        domain: cells.clone(),
        wanted: cells.clone(),
    };
    let read = operator(Action::Read(Stored::Source(0)), Vec::new());
    let formula =
        Formula { grid: 0, layout: None, operators: vec![read, operator(action.clone(), vec![0])] };
    let input = match action {
        Action::Scan(_) => Input::Scan(ScanStart::default()),
        _ => Input::Halos(Vec::new()),
    };

    let started = Instant::now();
    let mut builder = Builder::new(formula.into(), layout.clone(), 1, cells, Goal::cells(cells));
    builder.add(1, cells, input);
    builder.add(0, cells, Input::Stored(Box::new(brick.clone())));
    let (mut pass, mut encoded) = (builder.build(), Buffer::default());
    while pass.advance(|_, output| {
        if brick.form == Form::Encoded {
            black_box(tile::hash(&output.cells));
            black_box(encode(&output.region, &output.cells, &mut encoded));
        }
        black_box(output);
    })? {}
    Ok(started.elapsed().as_secs_f64())
}

fn main() -> Result<()> {
    let dims = ["time", "y", "x"].map(String::from).into();
    let schema = Schema::new(dims, DTYPE, &SHAPE, vec![32, 128, 256])?;
    let layout = Arc::new(Layout::choose(&schema, schema.bytes(), 1));
    let sum = ScanKind::Sum { missing: Missing::Skip, output: DTYPE, resets: false };
    let cumsum = Action::Scan(Scan { kind: sum, axis: 0, reverse: false });
    let reaches = [1, 2].map(|axis| Reach { axis, before: 1, after: 1, periodic: false }).into();
    let smooth =
        Action::Stencil(Stencil { kind: StencilKind::Smooth { center_weight: 1.0 }, reaches });

    let gib = schema.bytes() as f64 / f64::from(1 << 30);
    for form in [Form::Plain, Form::Encoded] {
        let brick = Brick::generate(layout.tiling(&schema.region), form);
        for (name, action) in [("cumsum", &cumsum), ("smooth", &smooth)] {
            let times = (0..REPEATS).map(|_| time(&layout, &brick, action));
            let mut times = times.collect::<Result<Vec<_>>>()?;
            times.sort_by(f64::total_cmp);
            let (best, median) = (times[0] * 1e3 / gib, times[REPEATS / 2] * 1e3 / gib);
            println!("{name} on {form:?} tiles: median {median:.0} ms a GiB, best {best:.0}");
        }
    }
    Ok(())
}
