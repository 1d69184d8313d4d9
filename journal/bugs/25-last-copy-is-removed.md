# `node remove` retired the holder of a last copy just after two deaths

**Found by** the tester of leads.

**Cause.** It went by heartbeats, which take a second or more to be missed.

**Fix.** Drains and removals call every node first, as `can-stop` does.

**Tests.** `half_dead::the_holder_of_a_last_copy_is_not_removed_just_after_two_deaths`.

**Cost.** One greeting to each node.
