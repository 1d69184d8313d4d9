# Pulling totals, carries and halos

**Problem.** Totals go up a tree and carries come down it, while any node on the way may die, stall, or get a message
twice. The starting design pushed each carry to its brick's keepers.

| Option | For | Against |
|---|---|---|
| Push | One message a carry, and no request | The sender must know who is alive, and resend to a keeper that restarted. A receiver needs room for carries that it cannot use yet. Hedging needs a pull path anyway, so there would be two. |
| Pull, with each value made once and kept in a bounded cache | One path. A request is a pure function, so a retry, a hedge and a cache miss are the same thing. Keepers ask only for what they have memory for. | A small request for each value, and half a round trip more. |

Only pull was built, so this choice rests on the argument. What it costs was measured on 12 one-core VMs, 6 GiB of input:
a running total sends about 250 to 320 messages in all, orders and reports included, and the longest wait for a carry is
0.3 s of a 1.2 s job. Nearly all of that wait is the summaries being computed, on cores that are busy throughout.

## Slow is not silent

A fixed hedging delay cannot work here. A summary on a busy node may rightly take seconds, and hedging it adds load to
a loaded cluster; but a stalled node should cost a fraction of a second. So a waiting call pings its peer, one ping for
all calls. Silence for 0.3 s hedges. A peer that answers pings gets 3 s. Computing threads run at a lower priority than
the threads that answer pings, or a saturated one-core node would look silent. Healthy whole-array jobs on one-core VMs
showed no hedges; with one node stopped, a running total had 26.

## Rims, not tiles

The first plan read each halo straight from the neighbour's tiles, with no summary phase. Arithmetic ruled it out before
it was built: a tile spans its brick's width, so a left or right edge touches every tile, and four neighbours with three
keepers each would decode a brick 7.5 times, against 3 times for the work itself. One keeper now reads the whole rim in
one pass. The price is that rims are not stored, so a smoothing that reuses every brick still reads each source brick once.

## Confirming the totals

Three keepers that agree can still all be given the same wrong carry. Each keeper finds its brick's total as it scans, so
it can confirm the one that went into the tree, but sending every hash to the coordinator grows with bricks. Instead a
carry brings the sum of its totals' hashes. A keeper adds that to its shard's *balance*, and subtracts its own total's hash
once for each brick that it reaches. The balances of a stage sum to zero, at 16 bytes a shard. This does not cover a wrong
addition at the owner of a block, nor the totals of bricks that a later selection leaves out of the output.
