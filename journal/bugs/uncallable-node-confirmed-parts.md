# An upload failed because one node could not be called

**Found by** the history tester. The node took parts from the client, no other replica could fetch them, and the upload failed at its end.

**Cause.** A part was confirmed once any one replica had it, even if that was the receiver and nobody could reach it.

**Fix.** If only one replica has a part, the receiver confirms it only if the leader hears the receiver and its go-betweens do not find it unreachable. Otherwise it answers `unavailable`, and the client tries another node.
To insist on two copies would have stopped uploads while two replicas are down.

**Test.** `endings::a_node_that_cannot_be_called_confirms_no_part_that_only_it_has`, in the simulator.

**Cost.** One probe for each part that only one replica has taken. It was not timed.
