# Three faults that were read in the ledger, the supply and resuming (114)

A reviewer who wrote none of it found these by reading. None was shown on real processes, and no such tester has tried the supply or the ledger yet.

| Fault | Cause | Fix and test |
|---|---|---|
| A node with less memory than its peers would be named for miscalculating, and drained | It refused a brick as invalid, and a refusal that others outvote counts as wrong arithmetic | A refusal for memory is left out. It is known by its remedy's words, since a new field in errors would change the catalog's records. `a_node_with_too_little_memory_has_not_miscalculated` |
| A stretch could stay in the cache, outside any bound | One that was read for voters in step could never be pushed out, even once only other readers wanted it | It can be once no voter in step awaits it. `a_stretch_can_be_pushed_out_once_the_sharers_in_step_have_had_it` |
| A new coordinator took the longest list of finished stages from any one worker | Its length was not checked | A list that is too long is ignored. There is no test |

The same reviewer found two tests looser. The refusal of an evicted stretch is tested again, and so are the times of repeated jobs beside a slow disk, with their old bounds.
Those jobs may now name substitutes, since the pace that kept a slow node out of new stripes is gone.
