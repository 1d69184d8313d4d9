# `status` said that a rack could be lost when it could not, and forgot dead nodes

**Found by** the operator and dashboard testers.

**Cause.** Racks were judged by where copies and voters were meant to be. A roll call changed only `alive`, after the sums. Retired nodes
were not listed.

**Fix.** The leader works out every figure, and `can-stop`, from one set of nodes that are down, to which a roll call adds. Retired nodes
are listed in `dead_nodes`, apart from `nodes`, since scripts count those.

**Tests.** `test_half_dead.py`, and `half_dead::the_holder_of_a_last_copy_is_not_removed_just_after_two_deaths`.

**Cost.** `survives_loss` is false more often.
