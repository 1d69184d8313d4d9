# Room for one file was added up over a node's disks

**Found by** the tester of disks. With 3 MiB free on each of eight disks, the voters kept trying a snapshot that fitted on none, and the catalog stopped every few seconds.

**Cause.** `Disk::space` is the sum of the disks, and callers took it for the room that one file has.

**Fix.** Snapshots, spills and spools ask for the room where their file would be. Rims, and work that is kept for reuse, go from each disk that is short of space.

**Test.** `room_for_one_file_is_not_added_up_over_the_disks`, in `store`.

**Cost.** It was not timed. The leader still picks new voters by the sum, and a voter whose log then finds no room gives up its seat.
