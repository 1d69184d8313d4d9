# A drained node deleted its copies while their other nodes were dead

**Found by** a tester of the core. Bricks went from two live copies to one, until the dead nodes were retired.

**Cause.** A former member was released once all members were settled, which a silent node is until it is retired.

**Fix.** No live former member is released while its set or stripe has a silent member. A node that vouches says whom it knows to be silent, and the leader's later reviews go by its own view.

**Test.** `a_moved_member_keeps_its_copy_while_another_member_is_silent`, in the catalog.

**Cost.** One field in a logged change. A drain waits until such a member has returned or been replaced. Not timed.
