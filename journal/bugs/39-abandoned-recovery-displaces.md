# An abandoned recovery displaced a later one

**Found by** the tester of the operator's tools.

**How it showed.** A voter on which an earlier `recover` had run returned, and every node gave up the catalog in use for it. Apart from that, one rotten byte in
`catalog/memory` let a fenced voter serve the old catalog again.

**Cause.** The higher generation always won, and its number was kept only in a file that is dropped when damaged.

**Fix.** A node follows only a [lineage](../histories.md) that goes on from its own, and keeps it in `catalog/identity`. A catalog that never took a job stops when it meets another.

**Test.** `an_abandoned_recovery_never_displaces_the_one_in_use` and `a_fence_outlasts_the_nodes_memory`, in the catalog's `tests/recovery/histories.rs`.

**Cost.** The copies on the abandoned recovery's nodes are not used.
