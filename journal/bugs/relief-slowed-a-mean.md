# Relief made a large mean slower than a cumsum (153)

**Found.** On 300 machines, and traced on 90.

**Cause.** A node that was a little late gave up all its votes, each of which then cost the cluster eight times its CPU. That made further nodes late.

**Fix.** A node gives up [only the part that it is late by](../late-votes.md#only-the-late-part), and the parts have a bound together.

**Tests.** `a_node_gives_up_only_the_part_that_it_is_late_by` and `the_latest_come_first_when_many_are_late`. The simulator charges no CPU for sending, so it cannot show the feedback itself.
