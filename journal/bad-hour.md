# The bad hour

**Question.** Does any job fail, or any promise break, when a lab's work meets every kind of fault in turn? And how long do people wait?

**The harness** is [`benchmarks/hour`](../benchmarks/README.md#the-bad-hour). It joins two clients that existed, since neither would do alone. The history check tries every promise, but on arrays of a few thousand cells.
The lab day has weight and 60 uneven users, but checked its answers only at the end, and gave up in a power cut. The faults come from outside, and the harness is told only when each period began.

The recorder pauses 0.1 s before each request, since the cluster remembers only 20,000 jobs. It knows of twelve nodes, since it tries each token on every node that it knows.

## Rehearsed on one machine

Twelve nodes in four racks had disks and links of 40 MB/s, at loads of 100 to 160, which set most of the waits. The power cut only killed the processes. Waits are in seconds, as typical / slowest 1%.

| Period | Seconds | Small jobs | Larger jobs | Whole array | Reads | Failed | New leaders | No margin | Short | Silent |
|---|---|---|---|---|---|---|---|---|---|---|
| calm | 50 | 2.29 / 18.3 (159) | 7.26 / 7.26 (1) | 10.1 / 41.3 (4) | 0.51 / 4.71 (341) | 0 | 0 | 0.0 | 0.0 | 0.0 |
| losses | 50 | 7.19 / 17.9 (150) | 10.6 / 18 (4) | 48.2 / 48.2 (1) | 1.04 / 3.41 (218) | 0 | 0 | 0.0 | 26.8 | 0.0 |
| restarts | 55 | 6.26 / 17.9 (166) | 14 / 15 (3) | 27.2 / 27.2 (1) | 1.05 / 8.84 (312) | 0 | 2 | 0.0 | 39.6 | 0.0 |
| slow | 45 | 1.88 / 24.9 (122) | 2.2 / 2.2 (1) | 5.86 / 5.86 (1) | 0.333 / 3.13 (208) | 0 | 1 | 0.0 | 0.0 | 0.5 |
| power cut | 50 | 28 / 77.9 (164) | 18.5 / 39.4 (6) | 78.6 / 78.6 (1) | 2.68 / 19 (212) | 0 | 1 | 4.2 | 6.2 | 14.7 |
| rack | 50 | 20.5 / 60.1 (150) | 32.1 / 39.4 (2) |  | 1.8 / 6.66 (274) | 0 | 0 | 1.0 | 49.7 | 0.0 |
| all | 300 | 7.58 / 71.7 (911) | 14 / 39.4 (17) | 17 / 78.6 (8) | 1.07 / 15.6 (1565) | 0 | 4 | 5.3 | 122.2 | 15.2 |

No job or read failed, 113 outputs equalled the reference, and a history of 17,126 calls broke no rule. The new leader in `slow` is the power cut's, seen by a call that began just before it. The lost rack was still being repaired when the load ended.
An earlier run, at a load of about 100, had no failure either. Its small jobs waited 1.9 / 22 s, and its rack was repaired in 24 s, of which ten were `--dead-after`.

## On real machines

**The question.** Does all that hold at full size, with real losses of power? Twelve machines first showed that the timetable works. No job failed there, but the history's verdict was not waited for.

**The answer. No job or read failed, 432 outputs equalled the reference, and a history of 105,033 calls broke no rule.** It checked 2,403 versions. This is one run of 650 s, with the build of 37609017.

Three hundred machines of two cores were in 20 racks, with `--dead-after 15s`. The source had 20000 x 1600 x 3600 cells in 200,000 chunks, or 461 GB, since only 8 GiB of each disk could have its power cut.

| Period | Its faults |
|---|---|
| losses | Every 30 s a machine lost its power, and came back 22 s later with an empty disk. That happened five times |
| restarts | Twelve nodes were restarted, one every 6 s. Four were those that founded the cluster |
| slow | For a minute, two disks had 30 MiB/s, and two other links had 100 Mbit/s |
| power cut | All 300 lost their power and their unsynced writes. They were started 10 to 17 s after that began |
| rack | A rack of 15 lost its power for good |

| Period | Seconds | Small jobs | Larger jobs | Whole array | Reads | Failed | New leaders | No margin | Short | Silent |
|---|---|---|---|---|---|---|---|---|---|---|
| calm | 46 | 0.29 / 2.6 (213) | 0.66 / 0.66 (1) | 6.4 / 17 (2) | 0.073 / 0.48 (479) | 0 | 0 | 0.0 | 0.0 | 0.0 |
| losses | 165 | 0.21 / 1.6 (921) | 1.1 / 5.1 (16) | 6.2 / 18 (8) | 0.062 / 0.49 (1776) | 0 | 0 | 0.0 | 108.7 | 0.0 |
| restarts | 78 | 0.17 / 0.99 (453) | 0.91 / 2.1 (7) | 5.1 / 7.6 (4) | 0.041 / 0.40 (760) | 0 | 1 | 1.6 | 5.5 | 0.0 |
| slow | 88 | 0.19 / 1.2 (456) | 1.0 / 2.7 (12) | 4.4 / 13 (4) | 0.042 / 0.49 (865) | 0 | 0 | 0.0 | 0.0 | 0.0 |
| power cut | 125 | 0.23 / 22 (525) | 7.1 / 23 (9) | 4.8 / 27 (5) | 0.048 / 12 (1242) | 0 | 0 | 3.1 | 5.2 | 13.9 |
| rack | 148 | 0.23 / 4.7 (826) | 1.8 / 10 (19) | 6.4 / 20 (7) | 0.046 / 0.49 (1478) | 0 | 0 | 0.0 | 35.0 | 0.0 |
| all | 650 | 0.21 / 17 (3394) | 1.2 / 23 (64) | 5.9 / 27 (30) | 0.050 / 5.2 (6600) | 0 | 1 | 4.7 | 154.5 | 13.9 |

- **Data had no margin for 4.7 s,** all of it while nodes were starting, when a copy that is not yet checked counts as lost.
- **Repair did not wait behind the jobs.** A lost machine left data short for 22 s on average, and the rack for 35 s. Fifteen of each were `--dead-after`. No set lost two copies, so the repair of an endangered set was not tried here.
- Only the power cut shows in the slowest reads. Losing the rack made the slowest small jobs three times as slow as single losses did.
- The recorder's last phase took five and a half minutes, much of it in asking about the other client's jobs one at a time. Another 199 machines joined the network during it, though not the cluster.
