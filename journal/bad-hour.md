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

**The question.** Do the harness and its timetable work on twelve real machines, with real losses of power, before they are given 300? That has not been run yet.
