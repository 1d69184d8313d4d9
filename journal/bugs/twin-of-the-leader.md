# A twin of the catalog's leader was never refused

**Found by** an earlier tester, after [the fix for other twins](twin-at-the-same-address.md).

**How it showed.** The leader's folder and settings were copied to another machine. The copy ran on, and neither served nor said why.

**Cause.** Only the leader can refuse a twin. This one's calls to the leader's address never left it, and it took its own answer for proof that the leader could be reached, so it looked for no proxy.

**Fix.** A node that has not registered does not count its own answer. It then reaches the true leader through another node, and is refused as any twin is. A leader that has only restarted gets its own answer by that way too, and waits for the election as before.

**Test.** `a_twin_of_the_leader_is_refused`, in the catalog. Its first form cut the twin's link to the leader, and passed without the fix.

**Cost.** None known; not timed.
