# A brick's gathers were each bounded, and their sum was not

**Found by** the testers of stress and limits, and of analysis. A `concat` of 60 lists of points took nodes past 2 GB, and so did a median after `interp`, and the median of a formula of 24 terms on one large map.

**Cause.** The planner cut bricks until each gather took little, but a pass holds all its gathers at once. A step on whole lines also made every elementwise step below it anew,
on bricks that were sized for one stored input.

**Fix.** Bricks are halved until all their gathers together take 192 MiB, for as long as halving helps. The sum is taken brick by brick, since the parts of a `concat` take their most in different ones.
An input of whole lines is stored first if its gathers and its waiting tiles would take over 384 MiB.

**Tests.** `joined_lists_of_points_take_a_bounded_part_together`, `an_interpolated_array_is_stored_before_its_lines_are_taken` and `a_very_long_line_has_few_others_beside_it`, in `planner`.

**Cost.** Not timed. Such plans have more bricks, or a further stage, which needs room. No result changes. Lists so dense that half of one still touches most of the source's tiles are not cut.
