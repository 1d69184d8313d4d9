# Repair waited for the stalled disk of a retired node

**Found by** a stress test, and by the history check's seed 91004, which gave up after waiting 180 s for the cluster to recover. With seven nodes and 500 small versions,
no replica set was repaired in the 45 s after a node with a stalled disk was retired. Once its process was killed, all were done in about 2 s.

**Cause.** Such a node still answers pings, so a call asked it last only because the catalog doubted it. But the catalog doubts only its members. From its retirement on, the node was asked
first for a third of all bricks again, and held each of those calls for 3 s.

**Fix.** A call asks last any node that is not a live member. With that line alone, the same repair took 2.7 s. The [simpler queue](../one-source.md#repair) came afterwards, and was not needed for it.
With both it took 1.7 s. It took 11.5 s during a drain and 8.3 s after an undone one, in a debug build on an overloaded machine, and 1.9 s during a drain in a release build.

**Test.** `half_dead::repairs::repair_does_not_wait_for_the_stalled_disk_of_a_retired_node` in the simulator.

**The history check** now passes with the same arguments, and reports no unexpected error:

```sh
python3 -m history faults --dir DIR --seed 91004 --seconds 200 --writers 4 --readers 3 --growers 6 --stewards 1 \
  --kinds kill pause restart kill-all read-only-disk stall-disk miscalculate
```

The two runs that had failed had also shown 9 and 27 unexpected errors. Those that were looked at were 409s on parts of uploads. The checker excuses one only if it knows that the upload has ended, and for
an abandoned upload it learns that in the quiet phase, which those runs never reached. Cutting the quiet phase off a passing history brings six such errors back, and no other kind:

| Reply | Count | Why it is right |
|---|---|---|
| "upload N has ended" | 5 | The upload had ended, as the quiet phase confirms |
| "every replica of part N has left the cluster" | 1 | Three disks stalled in turn while one slow upload was open, and their nodes were replaced. An upload's places are fixed when it begins |
