# `pad` refused `keep_attrs`

**Found by** the second new tester of clients.

**Cause.** It took any further keyword for a dimension.

**Fix.** It names the argument.

**Tests.** `test_pad_takes_keep_attrs`.

**Cost.** None is known.
