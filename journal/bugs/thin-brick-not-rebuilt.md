# A thin brick could not be rebuilt

**Found by** the tester of parity. With one node down, a job failed with "too few places of a stripe have a sound tile".

**Cause.** A thin brick's run has up to 1,024 tiles. The other places of its row were asked for as many of their full tiles at once, and those replies were too large to send.

**Fix.** A run is rebuilt in parts that suit the widest brick of its row, and memory is reserved for each part.

**Tests.** `a_thin_brick_is_rebuilt_from_short_runs_of_the_wide_ones_in_its_row`, in the simulator.

**Cost.** More round trips for a thin brick. This was not timed.
