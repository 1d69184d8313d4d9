# A place's further copies were deleted on the word of an unread one

**Found by** a tester of the core. The copy that stayed had rotted, and `status` then claimed a loss too many.

**Cause.** One write made the place single and released the other two members.

**Fix.** The step first has the chosen member read and vouch for its copy. The leader takes the others back only if it chooses that member again within five minutes, at the same epoch. Marking the member as filling was rejected, since `status` would count a copy too few meanwhile.

**Test.** `copies_are_taken_back_only_once_the_one_that_stays_has_been_read`, in the catalog. The nodes of the planner's random test do the reading too; until they did, its clusters never settled.

**Cost.** One stored field, and one reading of each such place. Not timed.
