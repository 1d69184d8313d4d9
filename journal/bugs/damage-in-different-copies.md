# Damage in different parts of each copy made the whole unreadable

**Found by** the testers of parity and of the core. With one damaged row in each parity, a lost holder was never repaired. With a different tile damaged in each of three copies, a read failed.

**Cause.** A manifest was rebuilt from all the rows of one parity, and a run was taken from all the tiles of one copy.

**Fix.** Each row, and each wrong tile, is taken from whichever copy has it sound.

**Tests.** `a_holder_is_repaired_although_each_parity_has_a_damaged_row` and `a_read_takes_each_tile_from_a_copy_that_has_it_sound`, in the simulator.

**Cost.** None. If a row has lost its holder and both parities, which is three faults, the manifest of that holder's shard still cannot be rebuilt.
