# Journal

One file for each design decision: the problem, the options with their numbers, the choice, and the wrong guesses.
Figures here belong to the commits that they name. The main ones are in [docs/performance.md](../docs/performance.md).
Older entries also use older [words](../docs/internals/words.md): *keeper* for replica, *group* for replica set, *stand-in* for substitute,
*page* for manifest, *order* for assignment, *rim* for boundary, and *voter* for worker. Their paths are those of their commits.
The testers, reviewers and developers that entries name were all language models.

The tag `first-version` is **d5ac753**, the first commit that was run through the whole job. Later speed is measured
against it. The losing sides of the trade-offs are in a7839ef, the rival codecs in 7eab3bd, and the naive carries in 66ef5c0.

| Decision | Chosen |
|---|---|
| [Where the time goes](where-the-time-goes.md) | At full size a job waits for its slowest machine, so the scheduler and the data path come first |
| [Protecting an output](protection.md) | Three keepers each compute it |
| [A node that miscalculates](miscalculation.md) | A witness repeats what one node computes, and an epoch voids kept work |
| [A witness for the plan](plan-witness.md) | Another node plans the same request before the job is recorded |
| [The shape of the engine](engine-shape.md) | Five parts over one shared node, with imports one way |
| [The shape of the worker](worker-shape.md) | A pass with no I/O, one maker for each kind of stage, and one plan for each brick |
| [A fourth copy](fourth-copy.md) | No |
| [Slow nodes](pace.md) | They once got less of a new array. Now only nodes with small disks do |
| [Orders to many nodes](squads.md) | Through at most 32 relays |
| [Crowds of nodes, clients and versions](crowds.md) | Heartbeats at a fixed total rate, and lists in pages |
| [Overload](overload.md) | Timeouts stretch when many peers are slow |
| [Racks, stops and upgrades](running.md) | One limit on copies to a rack, and a stop that is only a hint |
| [The tree's shape](tree.md) | An owner for each block of three levels |
| [Where carries are kept](carries.md) | In memory, with one file of totals a job |
| [The exchange](exchange.md) | Pulled, and hedged on silence |
| [Summaries](summaries.md) | Made on demand |
| [A brick's shape](brick-shape.md) | Long in time, and whole in depth |
| [A cell's years](columns.md) | A long array's columns are each kept in one shard |
| [Thin outputs](thin-outputs.md) | Left in place |
| [Kernels](kernels.md), [compression](compression.md) | Vectors across cells, and a codec of our own |
| [Rolling windows](windows.md) | Blocks as long as the window, with unfinished sums kept between tiles |
| [Variances](variances.md) | Spreads on large offsets, and weights that wrapped |
| [Strict arguments](strict-arguments.md) | Whatever is accepted takes effect |
| [Fusion](fusion.md) | Inner scans and stencils are computed again for each summary |
| [Planning a whole calculation](planner.md) | One graph, cut by a cost model |
| [Functions of cells, and gathers](cells.md) | One loop a function, with constants in short runs |
| [Reductions and resets](reductions.md) | A schedule of additions for each group, and counts as bit planes |
| [CPU a byte](cpu.md) | Where one core's time goes |
| [Packed integers](packed.md) | A form of tile, with packings as hints |
| [Threads for messages and for the catalog](catalog-threads.md) | Two runtimes, so that cells cannot delay Raft |
| [One ledger of memory](ledger.md) | Ceilings in the order of waiting, and a default from the machine |
| [Direct reads, and long turns](direct-reads.md) | Reads in stored order, one choice of the cache for a run, and what each brick costs |
| [Nodes with many cores](large-servers.md) | No pin behind the page cache, a bounded queue, and what stands between the data path and its targets |
| [The CPU of one voter](dense-tiles.md) | Short cuts for open sea, sweeps of four rows, and fewer wake-ups |
| [Pooled buffers and uncopied replies](uncopied-replies.md) | A third of the system calls, and little less CPU |
| [What the allocator keeps](memory.md) | Nothing, once a node nears its limit |
| [Sources larger than memory](cold-reads.md) | Read around the page cache |
| [The benchmark's yardstick](yardstick.md) | Cold runs, against the limit of the disks |
| [Small jobs](small-jobs.md) | Millisecond turns, and few round trips |
| [Sharing a disk](disk-sharing.md) | Bulk work pauses for small jobs |
| [Priority and counts](priority.md) | One class on each piece of work, which the platform honours |
| [Stored records and messages](records.md) | Record types of plain numbers, and generated samples of every message |
| [Errors](errors.md) | The kind, whether to retry, and the source are apart |
| [The catalog](catalog.md) | Raft on five voters, over a pure state machine |
| [The shape of the catalog crate](catalog-shape.md) | Typed requests, one view with every cache, golden bytes, and invariants that the simulator checks |
| [Restarting a voter](voter-restart.md) | It learns a floor before it votes |
| [Recovering the catalog](recovery.md) | A new generation from the newest surviving log, which assumes the worst of what it lacks |
| [Provisional recoveries](provisional-recoveries.md) | A recovery outranks nothing until it has had all its voters |
| [Removals](removals.md) | Each call that destroys a stored file is listed, with its proof |
| [Stripes that do not fit](stripes-that-do-not-fit.md) | Their members get copies |
| [Checked backups](checked-backups.md) | A second node reads every file |
| [Whole datasets](datasets.md) | Drafts, which one commit publishes |
| [Scales](scales.md) | One type says what numbers mean |
| [When a URL expires](url-expiry.md) | By the catalog's clock or most voters' dates, and logged before it is reported |
| [Stand-ins](stand-ins.md) | They copy, and make a new group |
| [Growth, drains and repair](growth.md) | A fourth keeper arrives first, and only a change of members moves data |
| [Reuse and deletion](reuse-and-deletion.md) | A folder a shard, and hard links |
| [Space and ownership](space.md) | A low estimate at submit, and the true size at commit |
| [Masking what xarray leaves](decoding.md) | Ranges and default fills are applied, counted, and never shown |
| [Writes that contradict their array](contradictions.md) | Refuse on evidence, and parse units |
| [Appends and reruns](appends.md) | Brick files share tiles, and each slab has a key |
| [Imports and exports](imports.md) | Each file is read once, and keepers pull their tiles |
| [Backups and overwrites](backups.md) | Checksums where other readers do not look, a mark that every node must see, and no dropped times |
| [Reads](reads.md) | Keepers send stored tiles, and the client decodes them |
| [Dropped dimensions](dropped-dimensions.md) | A hidden axis of one cell |
| [Dates](dates.md) | One reading, in the cluster; empty periods are filled in after the reduction |
| [xarray](xarray.md) | An engine, pinned to one version |
| [Monitoring](monitoring.md) | Bricks are reported only while watched, and keepers sample pictures |
| [One client for Rust and Python](one-client.md) | A PyO3 extension makes every call |
| [Proving a node](proving-nodes.md) | TLS on loopback too, and a constrained certificate for browsers |
| [Revoking tokens, and limits](access.md) | At first a lease on the tokens. Now the leader confirms each ([why](bugs/59-revoked-token-outlived-its-lease.md)) |
| [Counting a node](fitness.md) | Only while its disk works and others can call it |
| [Founding, restoring and moving](histories.md) | Each begins a history that no other can join |
| [Moving with a seal](seals.md) | A logged seal ends the history in the old folders before they are copied |
| [When a folder takes a new format](format-adoption.md) | Only when the node first stores something from a leader |
| [Guarding an archive](archives.md) | One rule for `overwrite`, a stored key, and no labels taken for granted |
| [Saved plans](saved-plans.md) | They read `client.latest`, which has nothing of today to copy, or a numbered version |
| [Ranges in `put`](ranges-in-put.md) | `put` asks before a valid range masks a DataArray's cell |
| [Unfinished files](unfinished-files.md) | An unwritten last step is refused, and other absent chunks are counted |
| [Reuse keys](reuse-keys.md) | An operator is known by its name and revision |
| [One source of a brick's bytes](one-source.md) | The node's disk or a peer, checked by the taker |
| [Staffing a shard, and ending every job](attempts.md) | One function from a shard's wants to tasks, and one budget of attempts in the catalog |
| [How often a job reads its source](readings.md) | One pass serves author and witness, and a scan's total shares its output's reading |
| [One supply](supply.md) | One request for a stretch and one cache replace sharing, the relay and the pool |
| [Shared reading](shared-reading.md) | One voter reads each stretch for all three, as far as the links allow |
| [Halos without a second reading](rims.md) | Stored rims |
| [Folds and joined faces](seams.md) | A window is a list of real boxes |
| [Repeated stencils](cascades.md) | One operator, which gathers its own margin |
| [Wide halos and long windows](wide-halos.md) | A layout for the one stage, and margins from stored tiles |
| [Patches of the map](patches.md) | A sample of the land, chains of overlapping replica sets, and thin rims on every replica |
| [Scans without a second reading](loaded-bricks.md) | A brick is loaded once, for its total and its output |
| [Jobs on one source](convoys.md) | A convoy did not pay, and was removed |
| [Parity](parity.md), [its rows](parity-rows.md), [its faults](parity-faults.md), [its speed](parity-speed.md) | Keepers fold the tiles that they compute |
| [A striped source](pool.md) | One node reads or rebuilds each stretch for all its voters |
| [Who gets parity](parity-choice.md) | One model of a job's time, from meters that a busy node fills up |
| [Parity that needs no network](local-parity.md) | No new placement. Keepers read the source that they happen to have |
| [Restarts in mid-job](restarts.md) | A run lists its finished bricks, and goes on from that list |
| [Late votes](late-votes.md) | Spares take the part of a node's queue that it is late by |
| [The walls before 788 TB](walls.md) | Bricks, shards, reports and finished stages |
| [Repair ahead of jobs](repair-first.md) | One copy of what has no margin goes first, and a stripe's nodes rebuild in turn |
| [The bad hour](bad-hour.md) | A lab's work under every kind of fault |
| [Sick machines](slow-nodes.md) | A node's disk and cores are compared with its peers' |
| [One scheduler](scheduler.md) | Work goes to the node that would finish it soonest, and the late node does it last |
| [The rules for relief](relief-rules.md) | The thresholds by which work moved off a slow node, at one commit |
| [Sick machines beside stripes](sick-stripes.md) | Losers are stopped, slow nodes get trials, and links are judged |
| [Restarts during a job with parity](restarts-in-stripes.md) | A long stage waits for a node, and a keeper goes on from its rows |
| [Queues on the links](link-queues.md) | Receivers narrow their windows while small jobs are about |
| [The queue](queue.md), [relative priority](relative-priority.md) | Jobs wait for room, and go ahead of far larger ones |
| [Trusted checks](trusted-checks.md) | An option shares recently checked tiles unread |
| [A lost leader](lost-leader.md) | Voters elect as soon as most of them miss it |
| [Relays](relays.md) | Calls reach the leader through 24 nodes |
| [A version's shards](shard-tables.md) | One packed record |
| [Hosts](hosts.md) | Copies and voters are kept apart by their advertised host |
| [Several disks](disks.md) | Each shard is on one of a node's disks |
| [Planned stops and late returns](absences.md) | A reservation with an end, and places given back as a node registers |
| [Backups of a running cluster](running-backups.md) | One pinned state, whose bricks the nodes copy |
| [An analyst's steps](analysis.md) | Functions by name, moves of cells, and whole lines |
| [Long lists, formulas and lines](long-lists.md) | Lists are packed beside the record, and a large quantile is found by digits |
| [Hot cells and single days](hot-cells.md) | Readers share whole answers, and a job's size counts its tiles |
| [Reruns with parity](revised-rows.md) | A keeper takes the replaced tiles out of last night's sums |
| [Everyday jobs](everyday-jobs.md) | Tables are streamed, and outputs are cut where their sources are |
| [Reading once for reductions](loads.md) | Bricks are loaded ahead of seeds and for several jobs, and identical jobs wait for the first |
| [Transport](transport.md), [local processes](local-processes.md), [files](files.md) | |

| Check | What it found |
|---|---|
| [Fault tests](fault-tests.md) | Real processes |
| [Simulation](simulation.md) | The real catalog and engine, from seeds |
| [History check](history-check.md) | What clients saw, against each promise |
| [The data path](data-path-check.md), [the catalog](catalog-check.md), [the analysis steps](analysis-check.md) | A failing rerun, a starved job, and nine wrong answers |
| [Parity, disks, backups and reservations](parity-check.md) | A late node's unread copies |
| [Parity and the analysis steps, again](second-parity-check.md) | A wrong reduction of a transposed array |
| [The last check of 0.4.0](final-check.md) | No wrong cell or loss, a crash in `put`, and plans that exceed `--memory` |
| [Votes, drafts and clones](votes-and-clones-check.md) | A moved disk that carries a faulty vote, an old image that is not held, and copied folders that nothing syncs |
| [The supply, the scheduler and restarts](supply-and-scheduler-check.md) | A folder that moves in mid-job, damaged bricks that a restart took up, and a deadly cell that spreads |
| [Checking whole plans](plan-checks.md) | Random steps, tried on the reference |
| [Libraries and keys](libraries.md) | The code read against its libraries, and plans at the limits |
| [Counts](scale-counts.md) | What a job costs as chunks multiply, and the naive designs |
| [Second tries](second-tries.md) | The catalog keeps an earlier job's placement |
| [Precedents](precedents.md) | A later job inherits an earlier one's stripes and voters |
| [Damage and the scrub](damage.md) | Recorded in each file's modification time |
| [False damage](false-damage.md) | Alarms with nothing behind them |
| [Tiers of tests](test-tiers.md) | Tests that passed without running, and what the oldest libraries break |
| [Use as a newcomer](newcomer.md) | The manual, followed from a fresh clone |
| [Large runs](large-runs.md) | 24 to 1,000 machines |
| [Separate machines](real-machines.md) | Power cuts, wide repair, and a rehearsal on 100 |
| [Untuned shapes](wide.md) | Every operation, type and axis |
| [Runs](runs.md) | The measured runs up to 0.1.0 |
| [Costs](costs.md) | What the checks of 0.3.0 cost |
| [The rig](rig.md) | The data path on one machine, with a slow disk and link for each node |
| [Datasets in the history check](datasets-in-the-history-check.md) | A recording of their own |
| [Further copies and quotas](further-copies-and-quotas.md) | Nobody is charged for them |
| [The manual's contradictions](manual-contradictions.md) | Each is settled, and no promise is weaker |
| [Translating functions](translating-functions.md) | Run the function once on symbols, keep Python's types exactly, and refuse what would differ |
| [An independent check of functions](functions-check.md) | The translator had wrong answers, and the nodes came to no harm |
| [An independent check of analysts' steps](analysts-check.md) | 48 of 54 published functions ran, and no cell was wrong on random grids and reductions |
| [Revised rows, shared work, rims and cascades](revisions-and-cascades-check.md) | No wrong cell or loss, and a long chain that exceeds the least `--memory` |
| [The last check of 0.6.0](last-check.md) | No wrong cell or loss, three tests that asserted less, and one untrue promise |
| [Running functions](running-functions.md) | Interpret 256 lines at once, and count every limit by line |
| [Matrix products](matrix-products.md) | A kernel of our own with one order of additions, and blocks that reductions add up |
| [The targets of 0.6.0](targets-of-0.6.0.md) | Every row for one machine, in turn with 0.5.0. Most jobs gained, and most targets were missed |
| [Targets](targets.md) | Each target, and how far it is met |
| [Old bugs, tried again](regressions.md) | One, about memory, had partly come back in 0.4.0, and is fixed |
| [Old bugs, stored clusters and installs, for 0.6.0](last-regressions.md) | No old bug came back, and a hiccup could cost a short job its parity |
| [The known issues, checked](open-bugs.md) | Most suspected bugs were real, and one was worse than listed |
| [Bugs](bugs/README.md) | A list of them all, and one file for each: who found it, its cause, its fix and its test |
| [Peers](peers.md) | Dask, on one machine and on twelve |
