# Planned stops and late returns

**Problem.** `can-stop` reserved nothing: asked in turn, it approved three nodes that together held every copy of a brick. A planned stop of over five minutes
started a repair. A node that came back after its repair deleted what it had, and then fetched as much again as its share.

## Reservations

| Option | |
|---|---|
| A flag for the whole cluster that holds all repair | Not built. A node that fails meanwhile would not be repaired, and the flag is easily forgotten |
| A longer `--dead-after` | It exists, but needs a restart of every node, and approves unsafe stops as before |
| **A record in the catalog for each node, with an end** | Built. Other stops and drains are judged as if the node had stopped already |

The leader judges a request against its roster, and the write carries the roster's stamp. Of two requests that were judged at once, the second
finds another stamp and is judged again. A late copy of a request cannot renew a reservation that has been released, for the same reason.

A reserved voter still loses its seat when it falls silent. The catalog is small, and moving a seat is what keeps two further losses safe for it.

## Late returns

When a node is retired, the catalog notes the other members of each of its sets. The write that registers it again gives it those places: a successor that is
still filling gives way at once, and a settled one stays until the node has checked its shards.

Leaving this to the leader's usual planning is too late, since the node deletes what it is not listed for as soon as it has registered.
In the state machine's test, with 30 nodes, two late nodes get all twelve of their places back, and no other copy is planned. The bytes were not measured.

**A wrong first try.** The returning node only checked that its files were there, as after a restart. An independent test flipped bits in them while it was away:
the successors deleted sound copies, and `verify` found 30 damaged. A node now reads whatever it has of a set that moves to it, before it reports that set filled.

**Left.** A settled set makes one move at a time. So if two of its former members return together, the second loses that place.
