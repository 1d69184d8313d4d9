# A node that miscalculates

## The problem

Three replicas compute each brick and compare hashes, which looked like protection against a bad CPU. It covered only the last step. Totals,
carries, halos and imported cells were computed by one node and used by all three, so the three agreed on its mistake. A library that made one
node round upwards got a wrong `sum`, `mean` and cropped `cumsum` committed at 1aea7a8, with no disagreement. Reruns then reused them.

Two more holes showed while reading for this. A substitute could copy a shard from the only replica that had finished, so a commit could rest
on one computation. And after a disagreement the wrong brick stayed on disk under the right key, where a later job could pick either.

## Who checks

| Option | For | Against |
|---|---|---|
| A self-test of rounding at start-up | Trivial | It finds only the faults that somebody thought of |
| Each replica gets its carries and halos from a different node | No new message; the existing comparison does the rest | Three times the summaries, and nothing is left of it once one node computes a brick for all |
| The asker asks two nodes for a sample | The suspect has no part in it | To cover every node, each asker must check every author: askers x authors checks |
| The coordinator has a sample recomputed after the stage | Simple to reason about | A serial phase at the end of every job, and the tree's memo has forgotten the operands by then |
| **The author asks a witness before it gives a value out** | One check for each value, beside the author's own work. A brick is one more kind of subject | The author runs the vote. That is fine against bad arithmetic, though not against malice |

None of the first four was built. The witness returns only a hash, so a check sends a few bytes besides the operands of a sum.

## How much

Sums of totals are cheap, so all are checked. With the balance, which already confirms every total of a brick in the output, a whole-array scan
is then covered in full, and needs no extra pass. Passes over bricks are dear: checking all would double a reduction. They are sampled.

A plain sample lets an always-wrong node give out 31 bad values before the one that catches it, and it may die in between. So a node checks
every pass until two of that kind have passed. Nothing waits for that, since a wait could close a circle between two nodes' queues. Two
things had to change for it to end quickly:

- The draw is made when the pass ends. A tree asks for all totals at once, so a draw at the start would check them all.
- Witnesses have turns and memory of their own. Behind the witness's own queue, no check would end until the stage did. Sharing the memory could also deadlock
  three identical jobs that wait for each other's keys.

A stored total is not checked again, or a nightly rerun would recompute a 32nd of the archive. But a total that only the balance checks may belong to a job that was
cancelled before its balance. Those are stored under another key, and checked when a job without a balance first uses them.

## What to do with kept work

The first idea was to delete the odd node's kept work. That is not enough: halos and a reduction's results go into keys by what they *should* be made
from, so sound nodes hold wrong bricks under right keys. Telling every node to delete a job's folders fails for a node that is down. The choice is an
epoch in every key, raised in the catalog. It costs one cold rerun of everything after a hardware fault is found. Salting only the formulas with stencils
and reductions would spare nightly scans, and needs a second mechanism for the node's own totals. That did not seem worth it for so rare an event.

Running jobs must start again too, since an identical job may have linked the spoiled bricks. Raising their fences does that with no new protocol. The bricks
of the abandoned attempt stay in the shard's folder until its version is deleted. Deleting them at the next seal was rejected, because a late assignment from the
old coordinator could then delete the new ones.

## Wrong guesses

- **"Two against one names the culprit."** The simulator agreed for 60 seeds. On real processes a sound node lost a vote at once: it alone had fetched a wrong total from the bad
  node, because its two witnesses thought that node silent after its restart. A vote over anything that may rest on an unchecked total now names nobody, and starts the
  job again with every total checked. A lasting fault is named then. A single flipped bit in a scan's tree is mended but never traced.
- **"A set-aside node's vote still helps."** It and a second, uncaught node shared one fault, and outvoted a sound node. A suspect now never helps to outvote anybody. The price is
  that jobs fail while such a pair keeps the same shard.
- **"If I cannot reach the other replicas, they are down."** A coordinator that is cut off from two replicas would commit the third's word alone. A vote is given up only
  once the catalog's leader has missed that node too. That takes 1.5 s on a small cluster, and by calculation 15 s on 1,000 nodes, when two replicas of one shard die together.
- **Forty tries at a witness** seemed a harmless bound. Each took five seconds of silence, so a muted coordinator's own tasks looked busy for ten minutes, and it never resigned
  (one seed of 400). The bound is now four seconds.
- **"The leader's word is enough to give a witness up."** With one replica down and a broken link between the other two, the leader still heard both, no value could be
  witnessed, and the job failed. That is two faults and no miscalculation, so the check had cost availability (1 seed of 400, and 3 of 400 with a flawed node). The author now asks
  through four go-betweens, and gives a witness up when two of them cannot ping it. This replaced the four-second bound. A job's third coordinator trusts its own view of who is down.
- **"If the balance is zero, the outvoted replica was wrong."** It may be the only one that was given a wrong total (1 seed of 400). A loser whose balance differs from the
  winners' now starts the job again with every total checked, and is not named.

After those two changes, seeds 0 to 399 pass with a flawed node. Seeds 0 to 399 without one passed after the first, and were not run again after the second.

## What it costs

1aea7a8 against 58d9420, in turn on twelve two-core VMs with uncapped disks, on `deep`. That commit has all of the day's fixes to the engine but the go-betweens and the witness
for plans. The first four rows are cold, and 0.5% of their cells were checked.

| Job | Seconds before | Seconds after | CPU ms a GiB, medians | Copies read |
|---|---|---|---|---|
| cumsum | 6.26, 5.51, 5.60 | 6.26, 5.95, 6.33 | 1,936 to 1,882 | 3.01, the same |
| ffill | 6.43, 5.67, 6.30 | 6.29, 6.42, 7.33 | 1,679 to 1,720 | 3.01, the same |
| cummax | 4.10, 4.42, 4.31 | 5.02, 4.77, 5.07 | 1,394 to 1,427 | 3.01, the same |
| smooth | 17.15, 17.72, 17.91 | 18.39, 18.49, 18.48 | 4,965 to 5,093 | 7.47 to 7.98 |
| cumsum, with the new build first | 6.09, 5.83, 5.82 | 5.84, 5.75, 5.99 | 1,820 to 1,837 | |
| cummax, with the new build first | 4.74, 4.33, 4.23 | 4.34, 4.66, 4.73 | 1,418 to 1,417 | |
| mean over time, not evicted or checked | 1.53, 1.64, 1.88 | 2.01, 2.45, 2.58 | | 11% more bytes |
| cumsum along longitude, the same | 17.29, 16.75, 17.67 | 16.48, 18.11, 17.95 | | The same |

The scans along time make their carries locally and ask no witness. Their CPU is unchanged, and part of the gap in time went when the order was swapped; cummax stayed 8% slower,
which is not explained. Smoothing pays 4%. **A mean pays about half as much again**, far more than its 11% of extra reading. It made 1,150 checks and sent 331 MiB in place of 176,
since the witness of each sum fetches its operands too. That is the first thing to try to cut.

Small jobs' p95 at five a second was 197 and 129 ms before and 143 ms after on the idle cluster. Beside a cumsum it was 138 to 205 ms before, and 163 to 231 ms after.

The four jobs also ran on `ostia_monthly.nc` on those VMs. `ffill`, `cummax` and `smooth` equalled NumPy's results exactly, and `cumsum` was within 6e-8 of a float64 sum.
