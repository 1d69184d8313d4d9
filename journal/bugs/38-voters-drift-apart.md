# A voter that rounded wrongly kept another catalog

**Found by** a reviewer of the catalog, and shown by the tester who followed up leads.

**How it showed.** It refused a job that the others admitted, and numbered every later job differently. Once it led, commits were lost and names got other arrays' cells.

**Cause.** A job's size was estimated in floats while the log was applied, and nothing compared the voters' states.

**Fix.** New entries are applied in integers. The state keeps a running hash of each command's outcome and of its counters. A voter compares that with the
others before it leads, before it answers a submission, a commit or a change to a name, and every ten seconds. If it is outvoted, it fetches the catalog again.

At first a comparison passed if nobody answered within a second. It now needs another voter's answer, waits eight seconds for one, and otherwise has the request
sent again. A repeated request is compared too, although it is answered without a write.

Naming a job by its request in `Finish` would have spared the sound voters, but the faulty leader would still have confirmed the commit. With the comparison,
a wrong job id never leaves the leader.

**Test.** The catalog's `tests/audits.rs`.

**Cost.** One more round trip between the voters for each of those writes. The hash does not cover every field, so a flipped bit in one record of a voter's memory is found only once it changes an outcome.
