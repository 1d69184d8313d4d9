# An export replaced another without `--overwrite`, or made a private file public

**Found by** the testers of files and of leads.

**Cause.** Publishing looked at the path, and then renamed a fresh draft over it.

**Fix.** A new file is renamed in a step that fails if the path is taken. A draft first takes the owner, group, access list and mode of what it replaces. If it cannot take the group, its own group gets only what everybody had.

**What is left.** Two exports can still race for an empty file that was made to hold one, or on a mount that has neither hard links nor such a rename.

**Tests.** `test_an_export_keeps_the_permissions_of_what_it_replaces` in `test_told_apart.py`. `an_export_that_arrives_after_the_last_look_is_not_replaced` tests the new step by itself, and so has no failing form on the old code. The race showed there about once in 100 rounds.

**Cost.** None is known.
