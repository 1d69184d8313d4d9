# A hiccup gave a short job copies where it had asked for parity

**Found by** comparing with 0.5.0 on a busy machine. A cumsum of 0.6 s with `protect="parity"` got three copies in 20 of 48 runs, with no fault. 0.5.0 did so in none of 36.

**Cause.** A stage of under ten seconds had no patience, so it gave up a stripe as soon as one of its nodes was judged slow. Most such verdicts were withdrawn within 40 ms, but dissolving cannot be undone.

**Fix.** A node must have been slow for 0.8 s, or for 0.15 s if it has stopped (`tally/absences.rs`). Jobs with copies are not affected.

These are real processes, at a load of 88 to 108 on 32 cores. The settings ran side by side.

| Wait if stopped | Otherwise | Jobs that got copies |
|---|---|---|
| None | None | 19 of 48 |
| 0.15 s | 0.15 s | 4 of 12 |
| **0.15 s** | **0.8 s** | **3 of 48** |

A wait of 0.25 s or 0.8 s for a stopped node broke `a_small_job_goes_round_a_stalled_disk_or_a_paused_node_at_once`, which allows half a second.

**Test.** `a_hiccup_costs_a_small_job_no_stripe`, in the simulator. It pauses a node, so only the real runs show the longer wait.

**What is left.** A node that is short of CPU for a second still costs a short job its stripe, which is more often than in 0.5.0.
