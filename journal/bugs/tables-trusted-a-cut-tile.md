# A table's tiles were cut and hashed by one node

**Found by** the reviewer of the design, from reading. It was not seen on real processes.

**Cause.** A node that is asked for a small part of a tile cuts it out and hashes it anew. A job accepted any hash for a table's cells. With parity all three voters ask the one holder, so its bad memory gave three equal wrong votes.

**Fix.** A job fetches a table's tiles whole, and checks each against the brick's index, which the manifest names. The memory for whole tiles was reserved already.

**Not changed.** A client's read of a small box still gets cells that one node has cut, as does anything that the node which answers it decodes. Nothing is stored from those.

**Test.** `quorum::a_node_that_cuts_tiles_wrongly_spoils_no_table`, in the simulator.

**Cost.** Two more round trips for each brick of a table that is fetched, and whole tiles where a thin slice is taken. It was not timed.
