# Earlier tries overstated what a job needs

**Found by** the second tester of the fixes for the core. Both cases were regressions of [keeping a failed job's work](work-over-the-quota-was-dropped-at-once.md).

**How it showed.** After an import had failed on its quota, a smaller one of the same name and shape was refused on the first one's size. A job that had failed twice on full disks was refused by a quota that it fitted.

**Cause.** `known_need` took any two jobs from outside for the same if their names and shapes agreed. It also added up the tries, though a later one writes again what full disks have dropped.

**Fix.** It takes the largest try, and only of the same steps on the same versions, or of the same files in the same states.

**Wrong at first.** No two imports counted as the same. The tester of the fix found that a second try then ran, failed, and lost the first one's work.

**A wrong guess.** The sum was kept for a while as the only bound on repeated tries. But [links now count](kept-work-grew-by-links.md) towards kept work, and the commit checks the true size.

**Tests.** `tries_that_wrote_the_same_bricks_again_do_not_add_up`, `an_import_that_lacked_room_is_tried_again_only_with_other_files` and `cells_from_outside_are_not_judged_by_others_of_their_name_and_shape` in `catalog`. The testers' three scripts pass.

**Cost.** An upload that cannot fit is not refused at once when it is repeated. It runs until it passes the quota again.
