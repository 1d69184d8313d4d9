# The dashboard's faults

**Found by** the tester of the dashboard, in Chromium.

**Cause.** Each had its own. A record was drawn as any array. The five seconds ran from the request, after a pause of two or more. A key works only at the node that made it. Several choices were not put in the URL. The list of jobs was rebuilt on each change, and matched whole names. An unknown `x` was passed to the node, whose refusal came before the controls.

**Fix.** A dataset's page lists its variables. The five seconds run from the last answer, and the banner blames no node. The sign-in page gives the command for its own node. Every choice is in the URL. The search keeps its fields, and takes parts of names. Ended jobs show no queue, no zero counts and no link to an unnamed result. The label of progress has room.

**Tests.** The last six tests in `test_dashboard.py`. The label's width has none.

**Cost.** A search for part of a user reads the list of jobs in pages of 1,000, as one for an output did.
