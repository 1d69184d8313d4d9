# A long scan without reuse made its totals again

`a_long_scan_reads_each_total_once_although_few_fit_in_memory` failed once under load. Of six copies that ran at once, five failed, with 8,795 to 10,535 totals for 6,000 bricks. The limit is 7,500.

We suspected false verdicts of slowness, and the queue of loaded bricks. But no node was called slow, and such jobs had no hedge or stand-in. The fault is also older than both:
542b0b4 exceeded the limit in two jobs of six, beside three of four at 77d6220.

The memo drops a subtree's total before every node has asked for it, presumably because nodes drift apart under load. The subtree is then added up again. An ordinary job takes its bricks' totals from the disk.
A job with `reuse=False` stored them too, but refused even its own, and so read the bricks again.

Such a run now remembers the hash of each total that it makes, and reads back only a total with that hash. It trusts nothing that the memo would not have held.
Six copies at once then passed, and six more jobs each computed 5,999 totals. Four of those still repeated inner sums, with up to 31,848 cross-checks against 23,950.

The test is unchanged, but it would no longer notice if the memo lost its shelves. A unit test now covers those.
Witnesses and reductions were not changed, and can still repeat a pass once the memo has dropped its total.
