# One owner for priority, and typed counts

**Problem.** Five mechanisms each decided part of who goes first: a flag on the account for small jobs, a flag on the share for work that other
nodes wait for, the priority window, a wait before bulk reads, and the throttle on copies. Callers chose a thread pool by testing the first flag,
and one forgot, so a small import's packing queued behind large jobs. Three loops polled for the window, with their constants in three files.

**Decision.** `platform/priority.rs` owns it. A `Share` has one `Priority`, and the platform picks the pool and the pause from that.
One function gives the sleeps that wait out a window, for threads and async tasks alike. The constants are those that
[sharing a disk](disk-sharing.md) and [substitutes](stand-ins.md) measured, and nothing was measured again.

| Option | Why not, or why |
|---|---|
| Three classes in one order: small, awaited, large | A small job's carries would no longer go ahead of its own bricks, which changes behaviour |
| **Four classes: small or large, awaited or not** | Chosen |
| Waking paused tasks instead of polling | A window may belong to another process on the same disk, and a lock on a folder gives no notice |

`Account` and the stopwatch moved from the store to the platform, since they are about scheduling.

Counts were strings in a map, and stall detection, cleanup and the measuring of speeds read them by name. A `Counter` now has its public name, its way
of combining and its place in a job's stats on one line. They are kept in a small ordered map and not an array, because an import's
`cells_masked` is listed even at zero, while other jobs do not list it at all. The catalog still stores names, so that old jobs keep their stats.
