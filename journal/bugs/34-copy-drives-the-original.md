# A copy of a cluster drove the original

**Found by** the tester of the operator's tools.

**How it showed.** A backup on spare machines registered under the live nodes' ids. `up` on a copied folder took the original's nodes for its own. A purge on either copy deleted live data.

**Cause.** A folder's node id and remembered addresses were trusted wherever it started, and `up` checked only the ports that it chose itself.

**Fix.** A node at a new address first asks the addresses that it remembers whether its id is running, and refuses to start if so. A restored one forgets
those addresses instead, and gets a [history of its own](../histories.md). `up` checks the port of every node that it starts.

**Test.** `a_backup_on_spare_machines_never_touches_the_live_cluster`, in the catalog's `tests/recovery/histories.rs`, and `test_a_copy_of_a_local_cluster_starts_only_while_the_original_is_stopped`.

**Cost.** A node at a new address starts up to a few seconds later.
