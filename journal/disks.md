# A node with several disks

**Problem.** The target's servers have eight disks, and a node took one folder. Striping them makes one disk's failure the whole node's. A node for each disk makes 8,000 nodes, each with its own memory and threads.

## The design

`platform/disks` makes the folders look like one `Disk`, so the store and the catalog hardly changed. A folder that has never been among others is used as it is, and gains no file.
None of the options that lost here was built.

| Question | Chosen | Not chosen |
|---|---|---|
| What lives on one disk? | A shard. It is already the unit of receipts and repair, so a failed disk's shards only seem deleted | A brick. That would even the disks out better, but any failure would damage every shard of the node |
| Where is the catalog's folder? | On every disk. A start [compares the copies](bugs/catalog-chosen-by-a-counter.md) | On the first, whose failure would then cost the node its identity and its vote |
| Where does a later version go? | Beside the shard whose files it links. Otherwise the files are copied | Anywhere, which would copy all that an append links |
| A disk that hangs? | The node counts as silent, as with one disk | Leaving it out, which needs a time limit on every call to the catalog's copies |

## Four disks against one

The target is 3.5 times the throughput. **It is missed.** These are seconds on the rig, with disks of 10 MB/s, links as fast as a node's disks together, and a 64th of each answer checked.
They are single runs of a debug build, on a machine with a load of 70 to 140. The builds were not timed in turn.

```sh
python -m rig $bin --jobs cumsum smooth --disks 4 --disk 10 --node-flags "--threads 2 --memory 2GiB"
```

| | `--memory` | cumsum: one disk | four | smooth: one disk | four |
|---|---|---|---|---|---|
| As first built | 512 MiB | 55.7 | 19.1 | 55.0 | 33.7, 22.4 |
| | 2 GiB | | 20.0 | | 30.9 |
| With both changes below | 512 MiB | | 17.8, 19.4 | | 25.5, 19.2 |
| | 2 GiB | 45.5 | 13.8, 13.7 | 55.7 | 22.2, 20.1 |

So with 2 GiB a cumsum gains 3.3 times and a smoothing 2.5 to 2.8. With 512 MiB they gain about 3.0, and 2.2 to 2.9. The two changes were timed only together:

- **Spare time is found for each disk.** The agenda had one backlog for the node, so a long queue at one disk hid that the others were idle.
- **A node's rate allows for its idle disks.** It was the bytes over the time that any disk was busy. One of four working alone showed a quarter of the usual rate, and under 0.6 a node counts as slow.
  One early run wrote 3.24 outputs, which fits such a verdict, but that was not confirmed.

What is left:

- Shards are dealt by their number and not their bytes. With bricks of 8 MiB, a disk had 75 to 117 MiB of the source, against a mean of 97. Dealing outputs by their sources' sizes could gain up to a fifth.
- A node of a small cluster has 12 shards of an array, so eight disks can give at most six times the rate of one.
- A smoothing with 2 GiB read the source 2.1 to 2.4 times, against 1.2 with one disk. That is not explained.
- A wrong guess: that smaller bricks would help both jobs. At 8 MiB a cumsum took 15.5 s, but a smoothing 31.3. With one disk they took 115 and 53.7. The 115 wrote 4.1 outputs, probably for substitutes, and was not looked into.
- Repair takes its shards in turn, so it mostly writes to one disk at a time.

## The real count of bricks

788 TB in bricks of 52 MB, with three copies on 1,000 nodes, is 45,000 bricks a node. `python -m crowd $bin bricks 45000` gives that many, of 2 KB each, to five nodes with eight folders on tmpfs, two threads and 512 MiB.
The figures are the peak of the resident set, of which an empty node has 61 MiB. They are from one run each.

| MiB | First, with 60,000 bricks | Now, with 45,000 |
|---|---|---|
| Generating | 148 | 137 |
| cumsum | 199 | 183 |
| smooth | **583** | 289 |
| A restart, with all three arrays | | 168 |
| Repairing one disk; seven | | 167; 150 |

The smoothing grew by 7 KB a brick. With `--memory 64MiB` it stopped growing early, which pointed to the memo. That counted a band's cells, but not the 4 KiB in which its buffer is aligned. It now counts both.
Real bands are megabytes, so this was the model's gap more than the real array's.

The model shows what is kept for each brick. Its bricks leave the budgets for cells almost empty, have eight tiles and not hundreds, and are too small for stored rims. So it does not show the peak with real ones.
What a node knows of its bricks' names is outside `--memory`: the restart's 107 MiB over an empty node is 0.8 KB for each of 135,000.

## A label that rotted twice

In seeds 3700900073 and 3700900075, rot struck both lines of one disk's label. The node left that disk out, as it should, but only an operator could bring it back, so its garbage stayed.
The two lines now mend each other, since the hash shows which choice is right at each byte where they differ.
