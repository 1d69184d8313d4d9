# One ledger of memory

**Problem.** Each use of memory had a budget of its own, so that no wait could close a circle. There were over forty, with a further six in the API, and they added up to 2.4 times `--memory`.
Yet a busy use could not have an idle one's room: on machines of two cores the median node waited a fifth of its time for memory or a turn. A request above its budget was charged as the budget, and then took what it liked.
The default followed the threads alone. It was 512 MiB on a machine of 8 GiB, and 8 GiB in a container of 512 MiB.

## The default

It is half of the machine's memory, or of the least limit of the process's control groups, less the program's 100 MiB. It is at most 1 GiB a thread, and at least 64 MiB. `up` divides the machine among its nodes first.
Two cores with 8 GiB now get 2 GiB. Under a limit of 512 MiB, a node with 32 threads peaked at 186 MiB in a rolling mean. The page cache and the catalog's quota use the same limit, since a control group counts both.

## The ledger

`local/ledger.rs` has the rules, and the reason why they cannot deadlock. In short:

- Uses are in the order in which they may wait for each other, and a use that holds nothing is always granted its next request.
- Every other request must fit under five rising ceilings. Clients, rows and loaded tiles may hold 12 of 32 parts. With inputs that is 16, with summaries 19, with buffers 26, and with replies 27.
  So buffers are sure of 7 parts, as they were before, and have up to 16 for each user when the others are idle. They had 7.5 at most.
- Small jobs have their own queues and two more parts. Large ones are served by which user holds least.
- The memo is charged what it holds, and not its 6 parts.
- A piece of work that is larger than `--memory` is refused, with both sizes.

| Option | Why not, or why |
|---|---|
| One semaphore | Bricks ask for their inputs all at once, and would hold everything while they wait for other nodes' summaries. Those nodes do the same |
| A floor for each use, and a common rest | There are 32 uses for summaries alone, so floors would be smaller than one request. A request above its floor can deadlock again |
| Serve later uses first, with no ceilings | At a job's start the inputs take it all. Each finished brick then frees about 1 MiB, where a pass needs 10 |
| Each job declares its largest chain, and is admitted if that fits | It is a strict bound. But two jobs can be admitted in opposite orders on two nodes, so it needs an order for the whole cluster. The leader's queue could give one. Not built |
| **Ceilings, with room above them for first requests** | Chosen |

These were reasoned about, and only the last was built.

At first it was not a strict bound. A large first request went ahead once nothing had come free for 250 ms, which a slow disk brings about as easily as a full memory.

## Making it a bound

A first request of over 16 MiB is now granted only if it fits, and other large work drains meanwhile. Later uses always end, so it can wait for those for ever. Only earlier ones can be in its way:

| What is in the way | After a standstill of | The job |
|---|---|---|
| Its own halos and summaries | 2 s | Fails, with their sum |
| Its own rows of parity | 2 s | Has a task fail, so the stripe gives way to copies |
| Other jobs that do not get on either | 15 s, or 30 for the oldest | Has a task fail, which is tried again |

The last row also breaks any circle between nodes, so no order for the whole cluster is needed. The memo and the cache of stretches are *keepers*: they note what they hold, and drop it when a reservation needs the room.
Stretches that are read for borrowers, a boundary's bands, its copies on the way to the disk and a sheet's working planes are now reserved too.

| Option | Why not |
|---|---|
| Drop a brick's inputs, and ask again for them and its pass at once | The pass would be reserved while the brick waits for summaries, so more jobs would be refused |
| Build a pass at the start of each run, to learn its size | A second way to build one, and tables' windows would still be missing |
| Grant nothing while the resident size is near the limit | A voter whose catalog has grown would run one pass at a time for good. A job's start is also over before the next sample |

These were reasoned about, and not built. The first version refused a row that was larger than the memory, and so failed a job with parity that had peaked at 113 MiB with a limit of 64. Hence the second row above.

**Fifty passes did not take twice `--memory` again,** with or without these changes. With 512 MiB, twelve nodes and parity, the rig peaked at 428 MiB before and 436 after, and local nodes at 559 before. So the [earlier figure](wide-halos.md) was not explained, and the new test only guards it.
No real plan was found whose pieces fit only one by one, probably because the planner keeps halos thin. That refusal is tested on the ledger alone.

**What is still outside it.** First requests of up to 16 MiB are always granted, and so in the end is work that belongs to no job. Sixty jobs at once peaked at 180 MiB with a limit of 64, and 241 with 128, against 172 and 242 before.
An idle node had 88 to 95 of that, of which 60 were the program's own file. Its code is 76 MB, and the kernel maps far more of it than runs.

## What the tests found

- The limit for replies was first doubled. A crowd of readers then had 13 replies unsent on a node, where the test allows 8. It is a sixteenth again.
- With a `--memory` of 1 MiB, one pass is above every ceiling, so each use went one at a time, and a scan read 3.06 copies against its limit of 3.05. The total is now never taken as less than 64 MiB.
- Writing the order down showed an old circle. An import's reader held buffers and waited for a witness's inputs, whose holders could wait for buffers. Checking an import is now a use of its own, after buffers. No hang had been seen.
- The median of one line of 16,777,216 cells took 719 MiB with a limit of 128. It is now refused below 473 MiB, and took 447 with 512.
- The price of refusing: a histogram of 1,000 bins needs 88 MiB by its estimate, and used to run with `--memory 64MiB`.

## Resident memory

Five nodes ran sixty jobs of every kind at once, on awkward shapes. These are the largest peaks in MiB, in single runs. The new build was unoptimised and has more code, so the two rows cannot be compared closely.

| `--memory`, and threads | 64, 2 | 128, 4 | 256, 8 |
|---|---|---|---|
| 7232c914 | 194 | 232 | 321 |
| With the ledger | 196 | 241 | 345 |

So in this mix the ledger lowered no peak, and at 128 MiB or less both builds pass the limit and the program's 100 MiB. In a later mix of forty scans and smoothings, five nodes peaked at 159 with 64 and two threads, and 220 with 128 and four. Of each, 62 was the program's own file, and an idle node's heap was 20 to 24. What holds the rest in the first mix was not traced. Count allocations by use next, and look first at the allocator's heaps for each thread.
