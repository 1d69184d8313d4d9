# A refused copy of a voter split the catalog

**Found by** the tester of upkeep.

**How it showed.** One voter's folder was copied to another machine. The copy was refused, and its service kept starting it. Then its rack, with two other voters, was cut off. Both sides elected a leader, and committed different cells under one name and number.

**Cause.** A copy gave up its hold as soon as any node said that it had a leader, which nodes say for seconds after a cut. It then voted in its original's name. A copy at its original's address gave up the hold before it was refused, and a cloned disk never had one. No refusal was remembered.

**Fix.** A copy keeps its hold until a leader has committed its registration, for which the leader needs a quorum and looks for the twin. A node that has a hold cannot call the leader, so another passes the registration on. And any node that is refused as a twin gets that hold, on its disk.

**What is left.** A twin that has never been refused, and whose folder does not show that it is a copy, still cannot be told from a voter that has restarted. That is a cloned disk that first starts during a cut, or an original that has been cut off since its copy took its place.

**Test.** `a_twin_that_has_been_refused_helps_no_minority_elect_a_leader`, in the catalog.

**Cost.** One more write of the catalog when a copy joins. A refused clone needs a leader before it can take its original's place. Not timed.
