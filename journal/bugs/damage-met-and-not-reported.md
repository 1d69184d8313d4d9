# Damage that rebuilding or a client met was never repaired

**Found by** the testers of parity and of the core. `status` stayed healthy until the scrub came, and two further losses lost cells.

**Cause.** Only a node that checks its own copy raises an alarm. Rebuilding saw that a place had sent wrong bytes, and silently did without it. A client that was sent a wrong tile asked again, and the node drew a replica afresh.

**Fix.** Rebuilding names the places that may be wrong, and has each check those tiles and send them again. A client's second request has `check=true`, which has every replica check the box.

**Tests.** `damage_that_rebuilding_meets_is_mended`, in the simulator, and `a_checked_read_has_damage_repaired_in_whichever_copy_it_is`, on a real cluster.

**Cost.** More reads, but only once damage has been met.
