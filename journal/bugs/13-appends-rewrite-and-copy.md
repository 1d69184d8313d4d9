# Appends rewrote an array nine times, and copied a dead node's share thrice

**Found by** the compute tester, and by a run at real size.

**Rewrites.** An array counted as outgrown if a new one of its length would have far longer bricks. It was then cut for eight times its length. But a short array's bricks may span
more time than a long one's, so it was outgrown again the next night. Now the layout that it would get must be far larger too. Clipping the bricks to the array's length was tried first,
and made it worse. `core/tests/rewrites.rs` grows 120 arrays day by day, and requires a doubling between rewrites.

**Copies.** A substitute counted as slow 12 s after it began, plus four times the quickest replica's time, which for an append is almost nothing. More substitutes then began the same copy.
The time now runs from the last brick that it wrote (`a_substitute_is_replaced_only_once_it_stops_writing`).

**Cost.** A substitute that is very slow, but still writes a brick every 12 s, is waited for.
