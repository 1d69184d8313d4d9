# Hours that were converted to days still said `hours`

**Found by** the tester of [the check on adding them](plain-hours-were-added-as-days.md).

**Cause.** Scaling kept `units`, as xarray does. The check excused a conversion by walking back through the last operators, so a reduction or a store hid it, and the result had a false label.

**Fix.** A number that converts one unit of time to another replaces `units` by `possible_units`, which lists both. That attribute passes through later steps and is stored, and the walk through operators is deleted.

**Tried or guessed first.** Dropping `units` alone would let `hours / 24` be added to minutes. Writing `days` would be a guess, since `minutes * 60` may be sixty steps.

**Tests.** `test_converted_hours_no_longer_say_hours`.

**Cost.** A conversion in steps that are none themselves, such as `hours / 2 / 12`, was accepted and now needs `assign_attrs`. An array that xarray has divided arrives saying `hours`. Nothing can tell it from one that counts them, so it is still refused, which is no wrong answer.
