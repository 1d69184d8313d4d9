# One node's outage ended the retention of every version

**Found by** the tester of the operator's tools.

**How it showed.** The node with the longest `--retention` was down for `--dead-after`, and every version that was older than the next longest was deleted.

**Cause.** Only the active nodes' settings counted.

**Fix.** A dead node's counts too, until it is removed or replaced.

**Test.** `the_outage_of_the_node_with_the_longest_retention_ends_no_version`, in the catalog.

**Cost.** To shorten the retention, an operator must also remove any dead node that asked for longer.
