# A long job sought a table at replicas that had all been replaced

**Found by** reading, and then in the simulator. A job that gathers from a table, as `take` does, failed once the three first replicas of one of the table's shards had been lost in turn, although each loss had been repaired.

**Cause.** A worker kept the table's placement from the run's first setup. A later setup renewed only the placement of the stage itself, so every retry asked the same dead nodes.

**Fix.** A later setup renews the tables' placements too (`worker/context/routes.rs`).

**Test.** `a_job_outlasts_the_loss_in_turn_of_all_its_tables_replicas`, in the simulator.

**Cost.** A lock for each of a table's bricks that is opened. Not timed. The list of a table's stripes is still that of the first setup.
