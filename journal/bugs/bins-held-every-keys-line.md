# Bins with many keys took gigabytes

**Found by** the tester of stress and limits. Seven keys on one map of 64 MiB took 1.7 GiB on three nodes.

**Cause.** Only the cells of one line were limited, and a pass holds a line of each key too, with a copy of each as float64.

**Fix.** A line and its keys' lines have at most three times the limit together, so with three keys or more a line may span fewer dimensions.
A plan whose line cannot be shortened is refused: it has one very long dimension, or its totals would need more than eight. The tester's seven keys are such a plan, and six run.

**Tests.** `a_very_long_line_has_few_others_beside_it`, in `planner`.

**Cost.** Not timed. Besides those refusals, float sums by three keys or more are added in another order where their lines were longer than that. Feeding the kernel a line in pieces would need neither.
