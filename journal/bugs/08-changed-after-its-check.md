# A value that changed after its check reached all three replicas

**Found by** reading; the manual listed it. A total or a halo waits in one node's memory until all its takers have asked, and was hashed for the network only then.

**Fix.** A value's hash is taken as it is made, and witnesses vote on that hash.

- A total or a carry travels and is stored with it. The node that gives it out and the node that takes it both compare. The balance's proof is made from the same hash.
- A halo is a cut of a band, so it has no agreed hash of its own. The giver hashes the cut, and then shows that a second cut has that hash and that the band still has the agreed one.
  The taker holds the cells against the first hash. An import's tiles are tied to the boxes that were read in the same way.
- A node that finds its own value changed names itself, and the taker asks another replica.

**Tests.** The `held` kinds of value in `one_flipped_bit_is_outvoted_and_settled_where_it_happened`, in the test of imports beside it, and in the simulator's flawed seeds.

**Cost.** One or two more hashes of each value that is given out, and 16 bytes in each message and stored total.
