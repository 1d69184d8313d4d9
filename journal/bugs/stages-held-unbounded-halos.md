# One brick of a stage could hold a gigabyte of halos, carries or tiles

**Found by** the tester of guards. Eight rolling maxima took 1.35 GiB on each node. The widest window used all of `--memory`, a carry of over 96 MiB was refused, and so was a fine array that was interpolated to meet a coarse one.

**Cause.** Each halo, carry and gather was checked by itself, and a stage on a source's grid could not have smaller bricks.

**Fix.** Exchanges share a stage only while they hold 64 MiB together. `stages/fit.rs` then halves a grid's bricks if one stage still holds over 128 MiB of halos and carries, or 192 MiB of tiles. A source's stages move to a new grid for that, with the same coordinates and chunks, so no cell changes. The limit on a carry is gone.

**Wrong at first.** Halving a brick of 120 cells on an axis of 64 saves little, so the search stopped. It has to cut at least a quarter.

**Tests.** `fits.rs`, in the planner, and `test_memory_of_steps.py`, whose window took 395 MiB before and 212 MiB after.

**Cost.** Not timed. Such a plan has further stages, stores a copy of its source if it has an exchange, and fetches cells that it used to read in place. A rerun after an append makes that copy again.
