# Points along a track froze the nodes

**Found by** the tester of stress and limits. During one `take` of 100,000 points, nodes answered nothing for up to 9 s, and the catalog changed its leader.

**Cause.** To learn whether a tile has any of a brick's points, a node looked at all of them, for every tile in their bounds. It did so on the threads that pass messages.

**Fix.** The points are put in the order of a k-d tree once, and each tile is a search of that. Passes use the same search.

**Not enough.** An `interp` to 25,000 such points has eight gathers, and still stalled nodes for seconds. A profile showed that the searches were a small part of that.
The threads that pass messages spent most of their time freeing the tiles that finished passes had cached. The job also ran on the threads for small jobs, since only its output was measured.

**Further fix.** A pass frees those tiles on its own thread as it ends. A stage's size includes the tiles that its lists read. Searches of long lists take a turn on a core,
and a long request is planned on another thread however few its steps.

**Tests.** `the_tiles_on_a_long_track_are_found_among_millions` and `a_search_finds_what_looking_at_every_point_does`, in `core`.
`a_stage_that_takes_points_is_as_large_as_the_tiles_that_it_reads` in `engine`, and an assertion on every pass in the tests of `pass`.

**Cost.** Not timed. Each list of places is sorted when it is used. A job that takes many points queues as a larger one.
