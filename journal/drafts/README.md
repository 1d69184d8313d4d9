# Fixes that are not merged

These patches are not part of the product. Apply one with `git apply --3way`, finish it, and delete it. The journal files in them claim more than has been tested.

| Patch | Covers | State |
|---|---|---|
| `memory` | Substitutes in quotas, most of 8.5 | The engine's and the simulator's tests pass. No cluster test was run |
| `planner` | 8.4, 8.6, 8.7 | Twelve scripts passed. Its last edits were not compiled |
| `datasets` | Undo, 5.1, racing appends, ttls | Five Python tests fail. `publish` must send removed names, two messages changed, and two cases have a wrong set-up |
| `votes` | 2.6, hung jobs, deadly shards, eased tests | A deadly shard still spreads on seed 5. The tests in `beyond` failed, as they did without it on a nearly full disk. Its changed fault tests need a second reader |
| `store` | Unread last copies, twins, old disks, backups | No test has passed. The catalog's golden messages do not compile |
| `memory-unfinished` | 8.1, 8.3, waiting jobs. It includes `memory` | It does not compile |
