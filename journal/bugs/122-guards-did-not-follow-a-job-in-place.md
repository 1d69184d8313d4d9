# A job in place left the key and the record of dates on the wrong steps

**Found by** a tester of jobs in place. Exchanging two coordinates' names moved the key, and a reversed array took stations in the old order.

**Cause.** The planner judged the records by the output alone. A key kept its name if the output had that name. All other records stayed if the shape was the same, and went if it was not. So a transposition or a renamed dimension also forgot the files, and a roll or a list kept the dates.

**Fix.** `planner/guards.rs` follows the source through the steps, and gives each dimension a fate: its new name, its length, and whether its steps are in the same order, reversed, or neither. The key follows the renamings on that path alone. Each record follows its own dimension. The dates keep a second hash, of the opposite order, so a reversal is exact. After any other move or a cut they are unknown, and a new station needs `--assume-same` once.

**Tried or guessed first.** Dropping the record of a moved dimension would take any station. Giving the source a hidden coordinate of indices would follow every step for free, but costs eight bytes a step, and `roll` and `shift` move cells without their coordinates.

**Tests.** In `test_appended_once.py`, from `test_files_are_still_known_after_a_renaming_or_a_transposition` to `test_a_reversed_array_doubts_a_grid_that_only_later_parts_had`.

**Cost.** A cut in place, which took any station, now needs `--assume-same`. Dates from 0.5.0 have no second hash, so more than 256 are unknown once reversed. A new step that moves cells and keeps their number must be added to `order_after`.
