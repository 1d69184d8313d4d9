# One node's parsing reached attributes, history and coordinates

**Found by** the history check, under `miscalculate`. A node that rounded upwards served `made_by` with 0.30000000000000004 for 0.3. The same digits went into exports, into the
`history` of later outputs, and into an import's attributes. Nobody checked an import's coordinates either. The manual had listed this in place of a fix.

**Cause.** Steps and attributes are stored as JSON text, and parsing a number takes float arithmetic. Unpacking a coordinate and turning a float into a date do too.

**Fix.**

- `parse_stored_json` accepts only the float that prints as the stored digits, and printing needs only integers. Where the parser erred, it finds that float by bisection on the bits.
  A `RawValue` would not do, since attributes are edited on their way to every reply, and `arbitrary_precision` would change every library in the program.
- The node that reads a batch of headers has a witness read them again, and the node that joins them has a witness join the same ones. One vote on the whole import could blame the wrong node.
  A question carries the files' fingerprints, so a file that changes makes no node a suspect.
- A witness works out the dates of float times before a node serves or exports them. `history` shows a constant as it was written, without rounding it to its type.

**Tests.** `cluster/digits.rs`, with a node that rounds upwards, and the history check's runs of `miscalculate`.

**Cost.** Every header is read twice, in turn, so planning an import of many files takes about twice as long, and needs two nodes that can read them. Float dates cost one round trip.
