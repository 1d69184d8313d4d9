# The history check

## The problem

Tests written beside the engine share its assumptions. The promises needed a check written from outside: from the user
docs alone, over HTTP, with a reference of its own.

## Choices

- **Record, then check offline.** A failure can be studied, and a stricter rule tried on old histories. The rules for
  conflicts and lost updates were added that way.
- **Expected cells come from what clients sent**, followed through every chain of jobs, and never from reading a source
  back. A wrong intermediate result would otherwise make its descendants look right. `generate` is the exception, having
  no published formula.
- **Small arrays in tiny bricks.** A few thousand cells in 1 KiB bricks span the whole cluster, so carries and halos
  cross nodes, and every read can be kept in full.
- **No operation is left in doubt.** The usual checker treats a lost reply as "may take effect at any later time", which
  is slow, and excuses lost writes. Here request ids make the outcome knowable, so the quiet phase asks again, and one
  that stays unknown fails the run.
- **A search made for this register.** Commits take effect in the order of their numbers, and a matching read can take
  effect at once, so only removals branch. A test compares it with trying every order.
- **Bugs are planted by rewriting a real history.** Switches in the engine would put wrong code in the product, and a
  tampering proxy would show the checker the same bytes with more moving parts.

## What it found

Eleven rounds of up to 8 minutes on 5, 7 or 9 nodes made about 660,000 calls and 36,000 jobs, under 103 faults. No read had
a wrong cell, no name broke linearizability, and nothing was lost. Two rounds stopped before their quiet phase: one by a
mistake in the driver, and one because repair under load outlasted the 90 s allowed. The bugs were in retries and
messages:

| Found | Why it mattered |
|---|---|
| A refused submit left its request id unused, so the same id later committed | An attempt held up in a paused node could overwrite an array after its client had been told 404 |
| Opening an upload gave 409, and no job id, when its name was removed at that moment | One request id had two outcomes |
| `finish?wait=0` took 8 s to answer for an upload that had lost a part | A client with a 3 s timeout retried for 135 s, in vain. It was noticed as a count that was missing from a passing run |
| Once `--dead-after` had passed, an unreachable brick was blamed on a missing file | The message hid which nodes to start |

## Wrong guesses

- The first linearizability failures were the checker's. It took a delete's 404 to describe the time of that attempt,
  but a retry is given the first attempt's outcome, here from 98 s earlier. Asking why submits did not behave the same
  way led to the first bug above.
- The driver erased folders with `shutil`. Beside fifteen busy client threads that took 50 s, by when the repair that it
  meant to interrupt was over.

## On separate machines

Twelve one-core VMs, with 275 s of load. In turn: two nodes lost power; two were cut off; one stopped hearing the rest; two were
paused; clocks were moved by up to 40 days; one disk was held to 30 operations a second; all lost power; the leader was paused;
two were destroyed; and two more were cut off for longer than `--dead-after`.

The first run, at 7d1f112, failed:

| Rule broken | Cause |
|---|---|
| `lost`, 309 times | 199 were valid Zarr URLs, refused as expired by nodes whose date was wrong. URLs now expire by the catalog's clock. |
| `no-reuse`, once | A resubmitted `generate` was placed at random, away from its first try's bricks. On 5 to 9 nodes the two had always overlapped. |
| `outcome-changed`, twice | The refused submit above, which that build still had |
| `unsettled`, `uncommitted-visible`, `not-linearizable`, `unexpected-error`, and probably the rest of `lost` | The recorder had been given the destroyed nodes' URLs. It spent its quiet phase waiting 20 s on each, and never learnt how 12 jobs ended. We traced two of those. |

The same faults and seed passed at 3aab398, with the two doomed nodes left out of the URLs and 300 s for each quiet step, not 180:
2,500 commits, 148 of them with stand-ins, and 12,198 reads checked. A run at 0f60924 that emptied two disks instead passed too.

## Appends, reruns and membership

Versions came to share bricks, reruns to reuse parts of them, and data to move under running jobs. The record had none of that.

- **New clients beside the old.** Four *growers* work on two archives with their own random streams, so the old mix is as it was.
- **An archive without dates.** With dates a second append is refused, which would hide a retry that ran twice.
- **A write is a compare-and-swap.** It names the version that it started from, so the rule for a job that writes its own source
  also finds a lost append, and its cells are that version's plus those sent.
- **No read between a commit and the next submit.** The old clients opened the name first, which could refresh a node's cache.
- **Two disks are erased while data moves.** `status` reporting three copies is only the product's word.
- **The quiet phase does one of each** (a race, a refusal, three reruns), so that the least counts do not depend on luck.

| Commit | Seed | Nodes | Faults and moves | Commits | Result |
|---|---|---|---|---|---|
| 4bc33e2 | 1, 2 | 7 | 6 and 7 | 1,083 and 1,428 | Passed (short trials) |
| 4bc33e2 | 1 | 7 | 12 | 4,157 | Passed |
| 4bc33e2 | 2 | 40 | 19 | 2,934 | Passed. 187 uploads lay on over 32 nodes, where squads begin, and 143 jobs read them |
| 4bc33e2 | 3 | 8 | | | **Failed**: a drain did not end |
| ef794de | 4 | 7 | 13 | 4,963 | Passed |
| ef794de | 5 | 6 | 8 | 4,506 | **Failed**: repair outlasted its 180 s |
| b048be5 | 3 | 8 | 9 | 2,251 | Passed |
| b048be5 | 6 | 7 | 9 | 2,339 | **Failed** `unexpected-error` twice. The same record passes a corrected rule |
| b048be5 | 7 | 40 | 13 | 1,830 | **Failed** `no-reuse` three times. 115 uploads lay on over 32 nodes, and 59 jobs read them |

No round had a wrong cell, and none that reached its quiet phase had a lost commit or a stale version.

The first seed 3 was the driver's mistake. It chose its own ports, and another cluster on the machine took two while their nodes were down.
Clients were refused there, and left three uploads open, which hold up a drain. Cancelling them on the kept disks ended it at once, and
the four reads that had seemed impossible were of commits whose replies had been lost in the same way. `up` now chooses the ports.

Seed 5 ran at a load average of up to 850 on 32 cores. Repair went from 56 MB to 11 MB without stalling, and no read was wrong, but
the round had no quiet phase and was not repeated. Up to 35 groups were moving meanwhile, since repair goes before moves only within each node.

In seed 6, two writes were refused as `gone` while a purge of their array overlapped the call. That is true, and a submit by name may
be told the same, so the new rule was too strict. It now allows this, and only with such a purge.

Seed 7 failed rightly. Three resubmitted `generate` jobs reused nothing. Each time a drain had begun since the first try, which ran
during or just after a pause. `generate` reused only on the same nodes, and they were probably placed elsewhere. The rule was not relaxed, and
[a second try now keeps its placement](second-tries.md).

Also seen: `status` does not say which job holds up a drain, and after a pause with an upload open two nodes logged damage, though no
byte had been harmed.

At 7b10004, with appends and reruns in the load, nine VMs passed 250 s of the faults listed [above](#on-separate-machines), but for the paused leader: 3,560 commits, 177 of them with
stand-ins, and 15,082 reads checked. No node was drained in that run.

## Owners, restores, ttls and revocation

The docs came to promise who may change a name, and when it or a token ends. The record had one user, and nothing in it expired.

- **A sequential model, on names of its own.** Restores and expiries move a name with no job, which every rule of the main checker
  assumes. A *steward* instead settles each step before the next, so the model can be exact, and the only doubt is whether a ttl is up.
  The cost is that no restore or expiry races another client. An upload is held open across a `chown` or a rival's commit, though.
- **A ttl has only a lower bound**: the first send of the request that set it, on the recorder's clock. The docs allow it to be late.
- **A revoked token is tried on every node at once**, silent ones included. The other clients shun a silent node, and it is the one
  most likely to have missed the revocation.
- **Refused requests are sent again later**, when they might be allowed.

| Product | Seed | Nodes | Faults | Commits | Stewards' steps | Refusals after revocation | Result |
|---|---|---|---|---|---|---|---|
| Before f172db2 | 1 | 7 | 6 | 2,595 | 5,443 | 1,672 | Passed (a trial) |
| f172db2 | 2 | 7 | 10 | 4,763 | 9,520 | 3,053 | Passed (a trial) |
| 1d50415 | 3 | 7 | 13, two of them a restart of each node | 4,401 | 9,278 | 3,168 | Passed |
| 1d50415 | 1 | 9 VMs | Below | 2,421 | 6,594 | 3,776 | Passed |

Between the trials both tests in `test_faults.py` failed `vanished`, by the recorder's mistake: it gave a name to a user who had no token
yet, which is refused with 404. It now makes the tokens first, and the rule is unchanged.

The VMs had one core each, and 250 s of load. In turn: two lost power; two were cut off for longer than `--dead-after`; one stopped hearing the
rest; two were paused; every clock was moved twice, by up to 40 days; one disk was held to 30 operations a second; all lost power; the
leader was paused; and two were destroyed. Those two were left out of the recorder's URLs. 129 jobs had stand-ins, 11,023 reads were checked,
and 36 names were seen to expire. That run had no imports, exports or clean restarts, and its record was checked there and not kept.
The two paused nodes again logged damage, three seconds after they woke. `verify` found every copy at the end. It was [a false alarm](false-damage.md).

## The last pass

The claims were listed again from the five promises and the docs, without reading the engine, and set beside what a recording did.

| Claim | Gap | Now |
|---|---|---|
| Groups, and tables looked up by group | Dates were daily, over at most seven weeks, so no day of the year came round twice. Only `mean` and `subtract` had to be seen with `by`, and no table was stored | Half the axes are uneven or span years. Every fold, a comparison and `fillna` must be seen with `by`. Seasons, hours, periods and stored tables are drawn |
| `interpolate_na` and `differentiate` use the coordinate | Its steps were always equal, so the other formulas never ran | The same uneven dates |
| Fusion changes no bit | Three operations at most, and five passes | Seven, and forty |
| Any shape and type | Three dimensions, six types and under 6,000 cells. No tile was long enough for a wide loop, and random cells do not compress | The sweep |
| A job fails only under failures | Any job could fail as `unavailable`, so a plan that never worked would have passed | The quiet phase resubmits each such job, and none may fail there |
| Keepers compute the same bits | A stage that ran again after a disagreement went unnoticed | A rule |
| Dropped dimensions, scalar results, `rename`, `drop_vars` | Seldom or never drawn | Drawn |

Large arrays could have joined the recording, but their cells would make a history of gigabytes. So the **sweep** gives each array a short history of
its own, for the same checker. Its first form drew kinds of step in the list's order, as a recording does, and was too short to reach the grouped ones.

Each new rule fails on a planted bug: a table one group late, a disagreement, a job that gives up in peace, and in a survey one wrong bit and an unreadable version.
One case is not owed reuse: the quiet phase's resubmit of a job that failed under faults, since any number of disks may have gone in between.

### Before the freeze

| Product | Run | Commits | Result |
|---|---|---|---|
| 3fdb86b | 7 nodes, 5 faults | 2,634 | Passed |
| 3fdb86b | Two sweeps, one under 11 faults | 1,757 | Passed |
| e33f05c | 7 nodes, 6 faults | 1,757 | **Failed** `no-reuse` once, and `wrong-labels` once |
| e33f05c | Three sweeps | 2,770 | The first **failed** `wrong-labels` once |
| 18cac34 | 7 nodes, 5 faults; two sweeps, one under 15 faults | 1,978; 613 | Passed |
| Just after a99bdd4 | 7 nodes, 7 faults and moves; two sweeps, one under 12 faults | 2,750; 1,054 | Passed |
| 2e66e30 | A sweep | 810 | Passed |

`no-reuse` was right. A one-brick `generate` committed, two nodes were killed, and its resubmit was placed away from all three copies.
[That is fixed](second-tries.md), and the rule stands. `wrong-labels` was the checker's mistake: the dates were equal, in other units.
The sweep's very first run failed too, for steps that the reference should have refused, and for asking reuse of reruns that the docs do not promise it to.

The history check reads plain cells over HTTP, and the clients now move tiles. So a script that is not kept put and imported 80 arrays of the sweep's shapes through them,
and compared whole reads, boxes, strides, stations and exports with xarray, 16 of them with two nodes dead. All were equal.

One run of the planted tests took 267 s, not 21, and passed. Eleven more did not repeat it. The disk was nearly full at about that time, but we did not trace it.

### The final check, at e99a191

The release build ran all but the simulator. No run was repeated.

| Where | Run | Exercised | Result |
|---|---|---|---|
| 7 local nodes | 8 faults, seed 21 | 4,919 commits, 173 with stand-ins; 24,758 reads | Passed |
| 7 local nodes | 8 moves, restarts and second losses, seed 22 | 4,577 commits; 18,597 reads | **Failed** `purged-visible` once |
| 7 local nodes | `test_faults.py`'s moves, in CI | | **Failed** `wrong-cells` once |
| 7 and 5 local nodes | A sweep under 16 faults, and one with the cluster's own brick sizes | 426 and 1,744 commits | Passed |
| 7 local nodes | Scans of 6 columns under 11 faults, and of 36 under 6 | 487 and 119 jobs, 275 with stand-ins | Passed |
| 7 local nodes | The clients' script | 55 arrays, 11 with two nodes dead | Passed |
| 12 VMs | 250 s of faults, seed 24 | 1,666 commits, 114 with stand-ins; 7,275 reads | Passed |
| 12 VMs | Scans of 36 columns, beside a sweep, in 16 KiB bricks | 99 and 68 jobs, 36 with stand-ins | Passed |
| Simulator | Seeds 0 to 4,749 | | Passed |

| Failure | Cause |
|---|---|
| `parts` answered for a version that had been purged 0.27 s before | Since 7c0d2a1 a node answered from memory, and left it to each part's read to say `gone`. No cells could be read. Asked for on purpose, it happened 210 times of 210, and never at 3fdb86b |
| A job committed although its integer `cumsum` overflowed | It ended in `isnull`, which is always false for integers, and so did not need the sum. The cells were right, but the docs said that it must fail. `notnull` and a power of 0 did the same, at 3fdb86b too |

The VMs had one core each. In the long run, in turn: two lost power; two were cut off for longer than `--dead-after`; one stopped hearing the rest; two were paused; clocks were
moved by up to 40 days, and later back; one disk was held to 30 operations a second; all lost power; the leader was paused; and two were destroyed. Those two were left out of the
recorder's URLs, and no survivor logged damage. In the short run all lost power three times, two more did so by themselves, one was paused, and two were cut off. The VMs share no folder, so they had no imports or exports.

The scans of columns were for keepers that take carries from their own passes. A script that is not kept ran seven scans and a mean by day again and again on 1,830 x 48 x 48 float32, and compared
each output twice with the reference. On the VMs none of the 77 computed scans sent a carry, so all took that path. Its first array, of 2,200 x 24 x 32, had too few columns, and that run was stopped there before any fault.

### Again, at a5cf47c

Both were mended in the product (894b461 and a5cf47c), and no rule changed. An overflowing sum now fails alone and before each of 18 endings that were tried, and `parts` said `gone` 210 times of 210.
The local runs were then repeated with the same seeds, and all passed. So did the long run on 12 VMs, with the same faults. The short one was not repeated.

| Run | Exercised |
|---|---|
| 10 faults | 4,827 commits, 210 with stand-ins; 21,772 reads |
| 6 moves, restarts and second losses | 3,459 commits; 16,522 reads |
| A sweep under 16 faults, and one with none | 257 and 1,330 commits. Under the faults two jobs failed, explicitly, as `unavailable` |
| Scans of 36 columns, under 5 faults | 79 jobs, 41 with stand-ins |
| The clients' script | 29 arrays, 5 with two nodes dead |
| Simulator | Seeds 0 to 1,749 |
| 12 VMs, 250 s | 1,371 commits, 113 with stand-ins; 6,363 reads |

The changes to the recorder in this last pass widen the load of `test_faults.py`, and nobody but their author has reviewed them.

## Rot, and a node that miscalculates

The fault model came to include a node with wrong arithmetic, and the handling of damage was rewritten. The record had neither fault.

| Claim | Covered by a local round |
|---|---|
| Promises 1, 2, 4 and 5, with two nodes dead, stalled, emptied or rolled back | Yes, as before |
| Stored bytes may rot, and the scrub finds it within one interval | Now, by `rot`. The catalog's files are not harmed |
| A node that miscalculates is outvoted and named, and counts as one of the two | Now, by `miscalculate`. It is one node, and always rounds upwards, so an occasional error is not tried |
| Promise 3's "synced before the commit" | No. `kill-all` leaves the page cache, so only VMs and the simulator lose unsynced writes |
| Nodes that are cut off, lost messages, wrong clocks | No. Those need the VMs, which were not used this time |
| Full disks, failed writes, racks, `recover` | No. Only the cluster tests cover them |

- **Rot keeps a file's modification time**, because the store records its checks and damage there. The node is paused meanwhile.
- **The next fault waits for a whole scrub**, by `oldest_check_seconds`. Otherwise rot that nothing had read would be a third loss.
- **Three rules make an exception, and only while a node miscalculates**: a job may count a disagreement, a resubmit is owed no reuse,
  and that node's own replies may misreport `made_by`. A new rule says that no other node is ever a suspect.

All rounds used the debug build, on 7 nodes unless the table says otherwise. No round was repeated on the same code.

| Product | Seed | Faults | Calls | Commits | Result |
|---|---|---|---|---|---|
| fd9dffa | 31 | 9 of the usual kinds | 37,330 | 1,464 | Passed |
| fd9dffa | 32 | 5 miscalculations, 4 with a second fault | 37,544 | 1,374 | **Failed** `number-reused` 4 times |
| fd9dffa | 33 | 4 of rot, in 4,868 files | 38,652 | 1,622 | Passed |
| fd9dffa | 34 | 11, with 2 miscalculations and 1 of rot | 63,556 | 2,421 | **Failed** `number-reused` 5 times |
| fd9dffa | 36 | 6 moves, restarts and second losses | 88,748 | 3,508 | Passed |
| fd9dffa | 35 | A sweep under 10 miscalculations | | | **The recorder crashed**. The 12 whole surveys that it kept show `number-reused` 5 times |
| e90683b | 37 | 10 miscalculations on 5 nodes, 9 with a second fault | 57,791 | 2,296 | **Failed** `number-reused` 98 times |
| e90683b | 35 | A sweep under 3 miscalculations and 3 of rot | | 404 | **Failed** `number-reused` 4 times, `unexpected-error` 8 times and `lost` 3 times |
| 0b777a2 | 41 | 9 of the usual kinds | 38,233 | 1,418 | Passed |
| 0b777a2 | 42 | 6, with 1 miscalculation and 1 of rot | 45,676 | 1,658 | **Failed** `number-reused` 8 times |
| 0b777a2 | 35 | A sweep under 2 miscalculations and 2 of rot | | 205 | Passed |

No round had a wrong cell or named a sound node, and the node that miscalculated was named every time.

`number-reused` was a true finding. Steps and attributes are stored as JSON text, and a node that rounds upwards parses 0.3 as 0.30000000000000004.
It said so in `made_by`. Trials by hand and a search of the record found three more effects, which last: an import through that node stores such an attribute
wrongly, an export writes it wrongly, and a job that it plans may put the wrong number into its output's `history`. Submits, resubmits and an upload's labels
were caught by the witness, and packed imports had the right cells. The product was not changed, and [the manual lists these](../docs/miscalculation.md#what-can-still-be-missed).
We then excused `made_by` in the checker (7c9cf76), and the records of seeds 32, 34, 37 and 42 passed. That was a mistake, and a review by someone else rejected it.
The test was right, since a miscalculating node is inside the fault model, and the excuse ignored all of `made_by`, including its source and its integers.
It is removed, so **those records fail until the product is fixed**. The fix must cover the three lasting effects too: pass stored JSON on unparsed, and have a witness
check what an import or an export parses.

The same review accepted the excuse for disagreements. It found the one for reuse too wide: no reuse is owed across any miscalculation, but the product drops
earlier work only when a node is named. That is not narrowed yet, it has no planted test, and promise 5 does not mention it.

The sweep's other failures were the recorder's. It counted dates in nanoseconds, which end in 2262. And since a resample now keeps its empty periods, it drew results
that were too large for one read, which it then called lost, and one that the docs say is refused. It now draws neither.

### Two changed tests, read by someone else

| Test | Verdict |
|---|---|
| `shards_that_moved_after_the_newest_surviving_log_are_found_and_old_voters_rejoin` | As strict for what it is named after. Every assertion remains, and it now proves that some shard can be found only by listing. The two survivors keep their shards, so it no longer recovers from voters whose whole disks are old |
| `pause` in the Python tests of a stalled node and of an interrupt | Stricter. The node is known to have stopped before the call, and no limit changed. The interrupt test now also checks that the buffer is released and never written |

## One source of bytes, and one budget of attempts

Someone who wrote neither [the source](one-source.md) nor [the budget](attempts.md) read both against the promises, and scripted each doubt.

| Promise | What was checked | Finding |
|---|---|---|
| Every byte is checked | Each caller that takes a tile as it is stored | A pass or a copy holds it against the brick's index, and a read against the hash that comes with it |
| No wait closes a circle | What a streaming pass holds, and what its lender needs | None found. A stream that nobody polls keeps its turns at the throttle, which can cost another copy 1 s a request |
| Every value has a quorum | The old and new rules, side by side. A script with a node that reaches only its coordinator, beside a wrong node or a second such node | No weaker. A node that has copied a shard may link that copy when it is asked for a vote, which then counts as kept work. The manual had promised more |
| Damage that is found is repaired | Why a test of `verify` had failed twice | **Broken**, and [fixed](bugs/repair-dropped-a-late-alarm.md) |
| Two faulty nodes cost only time | Jobs and imports that finish no brick: for an hour in peace, and for ten minutes while two nodes lose other links each minute (16 seeds) | All committed. The hour cost 1 of the 16 |
| | Such a job while two nodes crash in turn | **Broken**, and [fixed](bugs/two-nodes-used-up-a-jobs-attempts.md) |

One doubt was not scripted. A restarted node does not count its stored totals as progress again, so after a power cut a stage may never pass its earlier mark, and its budget is then not filled.

These runs used the debug build and 7 nodes, on an overloaded machine. Both fixes are in d9bcade.

| Product | Run | Commits | Result |
|---|---|---|---|
| e84b099 | Seed 91004, with [its own arguments](bugs/repair-waited-for-a-retired-disk.md) | 1,805 | Passed |
| e84b099 and the fixes | Seed 360801, under 10 of the usual faults | 1,193 | Passed |
| d9bcade | Seed 91004 again | 2,423 | Passed |
| d9bcade | Seed 360802, with rot, a miscalculation, moves and second losses | 1,659 | Passed |
| d9bcade | A separately written recorder, under 38 faults of 19 kinds | 1,083 | **Failed** `unexpected-error` once |
| d9bcade | The same with another seed and 1 KiB bricks, under 20 faults, 3 of them miscalculations | 1,220 | Passed |
| e84b099 | The simulator's flawed seeds 16 to 315 | | Passed |
| d9bcade | Its flawed seeds 16 to 415 | | **Failed** 34 and 334 |
| d9bcade | Its seeds 36,000 to 36,199 | | Passed |

The recorder's error was the new [refusal of a file whose last step is unwritten](unfinished-files.md), which it does not know of. Its region had probably drawn only missing cells, which xarray does not store.

Both flawed seeds met the known contained panic in a grouped reduction, and seed 34 was followed further. Its job was a grouped `count`, whose total may hold no values. The simulator changes a total's first byte, which is then
part of a group's number, and `conclude` misses that group. The job committed, and the audit passed. Which seeds meet this changes with the timing of messages.
A node now refuses to conclude such a total, and another is asked. A script makes the fault on purpose, and panicked before that change.

### Changed tests, read by someone else

| Test | Verdict |
|---|---|
| `a_borrower_stores_no_source_and_does_not_wait_for_a_stalled_lender` | It was weaker: a mere copy satisfied it, so an excused vote would have passed. It now needs a node to compute more than its own share |
| `no_coordinator_takes_its_own_word_that_two_replicas_are_down` | It had lost its second half, in which confirmed losses excuse the votes. That is back |
| The test that excused a replica which answers and fails | Rightly gone with its rule. The script above now holds such jobs to a commit |
| The tally's other tests | As strict |
| Seed 1616's expected failure | Rightly gone, since the seed passed at e84b099, and `endings.rs` scripts its fault |
| `overwrite` in the simulator, the recorder and `lab.put` | As strict. Their writes were meant to replace, and the simulator's had never been guarded. None of them tries the new refusal under faults |
| The checker's excuse for a refused resubmit in place | It follows the manual, and still needs an archive that is later than the job. Planted refusals now cover that case |

## Later changes to tests, read by someone else

| Test | Verdict |
|---|---|
| `a_quick_restart_copies_nothing` (ac612c7) | As strict about copying: a new or replaced file fails it at any time. It would now miss a rewrite in place, except between the two runs of `verify` |
| The filler of the backup's test and of `stored_cluster.py` | As strict. It is still 5 MiB, and every voter must still write a snapshot |
| The cost of joining (42dcb9f) | As strict without relays. **Still weakened for the default**, which is held to 30 and 260 calls. The old 20 and 140 apply only without the relays' hops |
| Readers on slow links (84228d8) | As strict. The expected failure is back on the old links, and priority is honoured only where a test asks |
| The stored fields of earlier releases (42dcb9f) | As strict. Both maps of shards that are skipped are compared by value |
| `--as-if-large` (8a5ef19) | Stricter. It is off in the old runs, no rule changed, and the new run must reach all three paths |
| `--basetemp` in `test_hangs.py` | As strict. No limit or assertion changed |
| `a_long_scan_reads_each_total_once_...` | Unchanged. It failed rightly under load, and [the product is fixed](bugs/long-scan-made-totals-again.md) |
| `patience.rs`, since 985bb77 | As strict. Its one old test keeps its 900 s, its period, its cluster and both assertions, and four tests are new |
| `seeds.rs`, since 985bb77 | As strict. The old seeds draw the same clusters and kinds of fault, and their audit now decodes stripes too. Seed 1616 had gone with its expected failure, and must now pass |
| `a_striped_source_is_supplied_by_its_holders` (b61d564) | It had lost its bound on traffic. `its_holders_send_it_twice_and_no_more` holds a larger array to the same 2.5 sources, and sends 2.16 |
| The second decoder, on tripled places (d38b453) | It took any three replicas for three nodes. Each place must now be on exactly one node, or on three different ones |

## Tests that failed by chance

Two fault runs failed on plans about which the reference and the cluster disagreed. Both needed an array that no plan is drawn to make. A plan that is submitted by name can meet
a newer version with other dimensions, and its operands are then broadcast, so an array with both `t` and `month` comes about. That is rare in a fault run, so a fault-free driver made it the rule:
it bred outputs of outputs, chose each list of dimensions equally often, and ran plans on arrays that they were not drawn for. It met the failure four times in its first 7,500 plans.
`test_lineages.py` is a small, seeded form of it.

| Disagreement | Who was wrong |
|---|---|
| A reduction by `t.month` that also drops a dimension `month` | The reference, and the manual was silent. 0.3.0 has the same refusal. xarray accepts it, and without the drop gives four cells with two labels |
| Two `values` combined with each other | The reference refused it |
| `drop_vars` of the scalar date that an index leaves | The reference refused it |
| `differentiate` by the coordinate that a look-up by groups adds | The reference refused it. It came up once in over 100,000 plans |
| Empty periods along a `t` that is first only because others were dropped | The recorder, following the manual. The room to grow goes by the layout, which an output inherits |

No committed cell, label or schema differed.

| Other failure | Cause | Now |
|---|---|---|
| `too-thin`, for want of a partly reused backward scan | In 2 of 158 quiet phases the patch was one NaN, and the rerun rightly reused everything. At least 4 of 39 fault runs had only one such scan | The write is of 11 whole days. None of 445 fell short |
| `lost`, for a sound output | 4 of 35,559 drawn plans make over 5.9 MB, mostly of empty periods. One of 11 MB was forced into two runs on a busy machine. It has 21,906 bricks, and every `verify` of it was given up at 20 s. Four at once took 14.5 s under less load | An attempt has 10 s more for each whole MiB. The phase's patience is the same |
| A wait in `test_disks.py` timed out | With nodes paused at random, in 1 of 48 runs node 0 had stood in for another, and the test waited for copies that had rightly been freed | It first waits for spare copies to go. All 32 such runs passed, 3 of them with spare copies |
| `local_carries_outlive_two_replicas_...` saw its job end before the fault | Not reproduced. Each look for the job's first bytes went through every file of two large arrays | It looks only in the job's folders |

`test_cluster_backups.py` is right to leave `protection` out of its comparison, since a restore gives copies. But only one restored version was checked for them, on one node. Each compared version now is.
Leaving out `disk_bytes` did nothing, since a listing has none.
