# `up` started a backup that was unpacked over its cluster, and remembered a mistyped certificate

**Found by** the new tester of the operator's tools.

**Cause.** It stamped each node's folder as the original before the node could check it, and wrote its settings before anything had read them.

**Fix.** It makes both checks first.

**Tests.** The two tests of `up` in `test_true_reports.py`.

**Cost.** None is known.
