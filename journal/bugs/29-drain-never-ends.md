# A drain or a growth never ended beside a client that kept appending, or an abandoned upload

**Found by** the fault tests and the history check.

**Cause.** Each append was made where its base was, which was always the set that had yet to move. An open upload held every node that it
had been placed on.

**Fix.** An append makes its shard on the node that the set is moving to, which copies it once. The leader takes a draining node out of an
open upload once it has been sent no part for 20 s, if each part has two other replicas. An open upload also no longer keeps former
replicas, since it reads its base only when it is finished.

**Tests.** The first two tests in `half_dead::moves`.

**Cost.** Two new kinds of step in the log. That one copy shares nothing with older versions. An upload that is resumed after such a drain
has two copies of those parts until it is finished.
