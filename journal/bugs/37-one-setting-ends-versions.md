# One node's setting ended everybody's versions

**Found by** the tester of the operator's tools.

**How it showed.** A node with a shorter `--retention` dropped retained versions as soon as it led. `retention = 3` meant three seconds.

**Cause.** The leader applied its own setting, and a bare number was seconds.

**Fix.** Each node registers its retention, and the leader uses the longest. A node's periods need a unit, and so does a `--memory` under 1 MiB.

**Test.** `a_version_is_kept_for_the_longest_retention_of_any_node`, and `a_number_that_lacks_its_unit_is_refused`.

**What failed.** Refusing a small bare `--brick-bytes` too broke many tests, and such a slip loses nothing, so it is still allowed.

**Cost.** A shorter retention takes effect only once every node has it.
