# A witness for the plan

**Problem.** Keepers check one another's bricks, and witnesses check totals, carries and halos. But all of them run the one program that the
catalog records, and the node that took the request made that program alone. With one node of five made to round upwards, a request sent to it
committed `x * 0.30000000000000004` in place of `x * 0.3`: every sound node agreed on the wrong bits. The same node gave a generated array wrong
latitudes, and gave a wrong attribute in its answer to `POST /v1/plan`. A job that was run again went wrong too, because its stored steps are JSON.

Much of this happens before the planner is called, in the JSON parser. So any check that starts from parsed steps is too late.

## Options

| Option | Why not, or why |
|---|---|
| Check the rounding mode, or run a self-test, before planning | It catches only the faults that somebody thought of |
| Each keeper plans for itself | Every keeper would need the sources' labels, and the output's labels would still be one node's |
| Check while the job runs, and commit only if the check passed | It hides the round trip, but a wrong program would be on record, and a node that takes the job over would need the request and the check's state |
| The outvoted node takes the witnesses' plan | The plan would pass through the faulty node again, and replies would carry programs instead of hashes |
| **A witness repeats the work from the same bytes, before the job is recorded** | Chosen. Nothing after the catalog's record changes |

Only the last was built. The node sends the request's bytes and the numbers of the versions that it opened, plans while it waits, and compares hashes.
The hash covers the steps as parsed, the formulas, and the output's schema and labels. On a difference it asks a second witness, and the vote is the one
that totals use. A node that loses answers `unavailable`, so the client tries another, and the catalog names it as it would in a job.

The engine carries only bytes and a hash. That let the same mechanism cover the answer to `POST /v1/plan`, the labels of `generate`, the attributes of an
upload, and the labels and position of an append or a region write.

## Details that mattered

- **A refusal is a vote.** If a witness finds the steps invalid and this node does not, one of them is wrong. Any other error of a witness is no vote.
- **One vote is never enough**, unlike inside a job. A cluster with one live node could not store the result anyway, and a job that was recorded unchecked might commit later.
- **Another release is no witness.** It may plan the same steps differently and be right, and an upgrade would then set sound nodes aside.
- **A witness takes nothing from its memory budget.** Two nodes whose budgets were held by requests that waited for each other would never finish. It does 16 tasks at a time instead.
- **The last witness to answer is asked first**, so its connection is open and it has the versions and labels cached. After 50 ms another is asked too, up to five.

## Cost

Two clusters of five processes on one busy machine (load near 80 on 32 cores), with the test profile, before and after the change. Requests alternated between
them. The array had 16 x 32 x 32 cells, and the plan was `x * 0.3`. Each cell gives the medians of two runs.

| | Before | After |
|---|---|---|
| `POST /v1/plan`, 600 calls a run | 4.35 and 4.12 ms | 5.21 and 5.01 ms |
| A whole job, 300 a run | 24.5 and 27.3 ms | 26.2 and 29.0 ms |

With the usual witness frozen by `SIGSTOP`, one request took 57 to 61 ms, and the next took 5 or 6 ms again. A witness that has not seen a version before
also asks the catalog for it once, which these figures leave out.

## What it misses

- **The labels of an import by the nodes.** Each file's coordinates and attributes are read by one node, and another joins them. Having a witness plan the whole
  import again would blame the wrong node: the faulty one may be a third, which read a header for either side, or a file may have changed between the two readings.
  Each header would need its own vote, tied to the file's fingerprint. When an import appends, fitting those labels to the array's is checked.
- **Wrong refusals.** A node that wrongly refuses a request is not checked, nor is its judgement that a new array drops none of the old one's times.
- **Reads.** A node that serves stored labels parses their attributes and works out their dates alone.
- Two nodes with the same fault, when one is the other's witness.
