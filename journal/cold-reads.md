# Reading a source that is larger than memory

**Problem.** A lab's array never fits in memory, so its jobs always read from disk. On 12 one-core VMs with 4 GiB each,
a running total over 60 GiB took far longer a byte than one over a cached 6 GiB. A profile put half the core in the
kernel's copy out of the page cache: each page that the disk has just filled is slow to touch in a VM.

| Reading | Whole job, three runs in order | Median node |
|---|---|---|
| Through the page cache, with `fadvise` 32 tiles ahead (32b0183) | 42.7, 18.9, 18.3 s | 33.7, 16.4, 14.4 s |
| Direct reads of up to 1 MiB on I/O threads, with tiles stored in scan order (d8abd3f) | 15.2, 17.6, 16.0 s | 11.0, 11.0, 9.9 s |

The same machines, new data for each, and not alternated. The median node now does as well a byte as from the cache. The
job gained less, because one VM needed 84 s of CPU for work that another did in 40 s.

**When.** Direct reads are used when a node's share of the job would fill half the machine's memory. Always using them
would suit these VMs, where filling the cache makes the first job on a new 6 GiB array take 3.4 to 3.8 s against 1.2 to
1.5 s afterwards. But outputs are written directly too, so nothing would ever be cached, and a workstation whose cores
outrun its disk would read everything again for every job.

Loading each brick whole was set aside: a brick of widened integers can be 512 MiB.
