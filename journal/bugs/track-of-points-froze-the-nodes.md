# Points along a track froze the nodes

**Found by** the tester of stress and limits. During one `take` of 100,000 points, nodes answered nothing for up to 9 s, and the catalog changed its leader.

**Cause.** To learn whether a tile has any of a brick's points, a node looked at all of them, for every tile in their bounds. It did so on the threads that pass messages.

**Fix.** The points are put in the order of a k-d tree once, and each tile is a search of that. Passes use the same search.

**Not enough.** An `interp` to 25,000 such points has eight gathers, and still stalled a debug build for 5 s on a busy machine. Estimating each brick's memory on the computing threads showed no gain, and was dropped.

**Tests.** `the_tiles_on_a_long_track_are_found_among_millions` and `a_search_finds_what_looking_at_every_point_does`, in `core`.

**Cost.** Not timed. Each list of places is sorted when it is used. The search is still made on the threads that pass messages, and still visits each brick in the bounds.
