# The documents contradicted each other

**Found.** By the reviewer of the promises, who listed 37 contradictions and pieces of advice that the product refuses.

**Cause.** Pages were edited one at a time as the product changed.

**Fix.** A reviewer who had written none of them went through the list, and another read the pages against the other fixes. Where a bug is still open,
the promise stays as it was, and the README lists the bug.

**Test.** None, since only documents changed.
