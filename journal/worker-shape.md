# The shape of the worker

## The problem

One type, `Run`, did a node's whole part in a stage. It had 32 fields, 26 of them public, and 85 methods in 16 files.
It held the plan, the routes, the budgets, the progress and the state of every kind of stage, and it had an empty
formula when the stage had none. Three things followed from that.

- **The hot loop could not be tested or timed alone.** `Pass` held an `Arc<Run>`, and so the whole engine, in order to
  read the formula, store checkpoints and call a test hook. The worker had no unit test in 4,000 lines.
- **A cold job could not be read without the rerun machinery.** It was a rerun with every slab stale. The previous
  output was looked up three times for one brick, at three moments, to switch three behaviours.
- **Modes were hidden in values.** The ranges `0..0` and `0..u64::MAX` meant "fingerprints only" and "all cells". One
  band of a boundary was memoised under the key for part of a table.

The next changes are to the tile format, the pass and who computes a brick. All of them would have edited this one type.

## The pass is a crate

`halocline-pass` has no I/O and no runtime. Three things had tied it to the engine:

| Tie | Options | Chosen |
|---|---|---|
| Reading tiles | A type parameter, or a trait object | A trait object. One pass mixes disk bricks with fetched table tiles, and the call is made once for up to 65,536 cells |
| A total that the next brick waits for, and checkpoints | Callbacks, a channel, or values | Values, taken after each `advance`. The next brick still gets a total at the step that ends the last lane, and not after the sync |
| Working out which times each operator needs, between fetches | Plan first and fetch later, or a builder | A builder. What a scan needs of its input depends on which checkpoint is found on disk, so planning and fetching must alternate |

The hook that lets a fault test spoil computed cells moved from inside the pass to the closure that receives each tile.

## The parts of a run

Imports run from the first row to the last.

| Part | Owns |
|---|---|
| `run` | The tasks' lifetime and the lease |
| `makers` | One type for each kind of stage, with only that kind's state |
| `exchange` | The memo, local carries, tables and cross-check of a formula |
| `inputs` | A brick's inputs, keys and fingerprints |
| `reuse` | Earlier bricks and totals |
| `context` | Routes, sources, resources and progress, each a type with private fields |
| `plan` | What never changes |

**The exchange is still a cycle, and that is deliberate.** A summary is a pass, so it needs inputs, which need carries,
which need summaries. A trait between the tree and the summaries would have made the imports run one way, with one
implementation and the same calls. Instead the cycle is kept inside one folder. The tree and each kind of operator are
small views (`ColumnTree`, `ScanOperator`, `StencilOperator`, `ReduceOperator`), and all that needs no recursion was
moved out of it: terms, portions, checkpoints, tables, local carries and the memo.

**Local carries and the tree are not two implementations of a trait.** Local carries can fail for any brick, and the
tree then serves it, so both are live in one run. `ScanOperator::carry` is the one place that chooses. What has to hold
is that they join totals in the same order. A unit test now spells out both sums for columns of 2 to 21 bricks.

**A brick's plan is decided once:** `BrickPlan::{Link, Partial, Full}`. `Link` holds a brick that is linked already.
Making the link is the last check of the earlier file, so a plan that only intended to link would need a second
decision when that failed. The previous output is looked up once, before the exchange. So if another job of the same
lineage finishes that brick during the wait, its slabs are not used. An identical job's whole brick still is.

## How it was checked

- The unit tests hold cache keys, slab keys and a total's key that were read out of files written by 1aea7a8.
- 1aea7a8 and the new worker each generated an array of 150 bricks on five nodes, and ran 13 plans on it: scans in both
  directions and on two axes, stencils, a chain, reductions, a selection and an anomaly. A brick's file name holds its
  cache key, its lineage key and the hash of its contents. All 1,794 names were the same.
- The new worker then opened the old one's cluster and ran the 13 plans again. It reused every brick, and computed no total.

Speed was compared only roughly: in development builds, on a busy machine, with a 128 MiB array on five local nodes.
Each pair of rows gives the median CPU milliseconds of seven runs, taken in turn. One build's runs were up to 60% apart.

| | cumsum | ffill | cummax | smooth | ffill, smooth, cumsum |
|---|---|---|---|---|---|
| The old worker, just before this change | 1,150 | 1,270 | 1,110 | 1,440 | 2,180 |
| The new worker | 1,170 | 1,110 | 1,280 | 1,510 | 2,050 |
| 1aea7a8 | 1,100 | 1,390 | 1,220 | 1,150 | 1,620 |
| The new worker | 980 | 1,190 | 1,120 | 1,290 | 2,000 |

The first pair shows no difference beyond the noise. Against 1aea7a8, jobs with a stencil cost 12% and 23% more, which
the first pair does not explain. The cross-check of halos was added in between and is the likely cause, but that was
not measured.

The worker grew from 4,400 lines to 5,700, with another 1,100 in the pass crate. About 380 of them are unit tests. The
rest of the growth is imports, constructors and fuller comments.

## What it turned up

- **Generated bricks of 1aea7a8 were no longer found.** Their key hashed the whole operation, which had since gained a
  `field`. No test noticed, since a lost key only costs time. The golden keys failed at once, and the simple field now
  has its released key again.
- **The simulator never freed a crashed node's runs.** A run held the worker, which held the table of runs. Once that
  cycle was gone, an import's spool was dropped outside any runtime, and its destructor panicked. A simulated process now
  drops its engine inside its runtime.
- **The chart showed the wrong brick as summarising** while a boundary was made. It took the first brick of the whole
  input, and not the one in the pass.
