# A selection took the cells of other times

**Found by** the compute tester. An array was stored again with other chunks, or a longer single chunk, and `isel(lat=slice(0, 40))` was run again.
The job committed 921,600 wrong cells of 3,686,400. With other lengths it committed a version that nobody could read, or aborted four of five nodes at every restart.

**Cause.** A rerun matches slabs by key, and then takes their tiles by position in the earlier brick. A computed slab's key hashed the layout, but the key of a slab
that is only read was made by hand from cells and times. It also lacked the epoch and the kernels' version.

**Fix.** Every stored key now comes from `StagePlan::cache_key`. `Draft::inherit` refuses a tile whose cells or type differ, so another such mistake would fail the job
and commit nothing. The wrong bricks were stored under right keys, so `kernels::VERSION` rose to 2, which hides all earlier work.

**Tests.** `layouts::a_selection_is_right_whichever_layout_its_last_run_had` in the simulator committed wrong cells before the fix. The simulator's users now also store
an array again with other chunks and lengths between reruns. No earlier test changed a layout under one name, which is why this lasted.

**Cost.** The first run of each job after the upgrade computes everything. An import no longer reuses bricks that were cut for other chunks.
