# One cloned voter split the catalog (102)

**Found by** an independent check of 0.5.0. The README suspected its second form.

**How it showed.** A voter's disk was cloned, and the clone started at a new address beside two voters that were cut off. Both sides confirmed `sst@2`, with different cells.
In the second form, a copy took its original's place while that was cut off but running. In a later partition each had two voters beside it, and both sides elected a leader.

**Cause.** A copied folder is noticed by a file's birth time, which a disk's image keeps. And Raft knows a voter by its id alone, so nothing ended the original's right to vote.

**Fix, first form.** The identity records the node's *home*: its advertised address and its machine's id. A node that starts anywhere else has the hold `Moved`, and joins as a copy does.
The hold is found afresh at each start, so a wrong `advertise` that is put right leaves no trace. If most voters move at once, an operator leaves a file named `moved`, which revokes nothing, unlike a restore.

**Fix, second form.** Letting a copy in begins a *tenure*, named by a position in the log, so that tenures stay ordered across recoveries. Messages between voters carry the sender's tenure and the recipient's, and either end refuses an earlier one.
The entry needs three of the other four voters, and the original would need two of them, so it has no quorum. An original that finds itself superseded holds itself as a copy, and takes its place back if the other has stopped.

**Options that lost.**

| Option | Why |
|---|---|
| Read tenures from the applied state | A voter that has restarted has applied nothing, and the minority's first commit would already outrank the majority's log. They count from when they are logged |
| Remember the highest tenure ever logged | A leader that is cut off may log one that is later truncated, and would then shun the sound original for ever |
| Compare the sender's address with Raft's membership | A copy may keep the address, and sealed voters must elect a leader before the log has their new ones |
| Trust any `/etc/machine-id` | A diskless machine or a container may get another at each boot, and a power cut would then hold every voter. An id on tmpfs, ramfs or overlayfs is ignored |
| Trust only an id that is older than the boot | It depends on the date, and a cloud machine's id is made in its first boot, which may be its only one |
| The firmware's UUID | Only root can read it, and a hypervisor's failover keeps it |

**What cannot be fixed.** A clone of the whole machine keeps both address and id. To the two voters beside it, it is a voter that has rebooted while the other two are dead, and the catalog must go on in that case.
So 0.4.0's words, that it takes three clones, were never true of such a clone. The manual now names that one case, and promises the rest for any number of clones.

**Tests.** In the catalog: `clones_that_first_start_during_a_cut_help_no_minority_elect_a_leader`, `an_original_whose_place_was_taken_while_it_was_cut_off_helps_elect_no_leader` and `voters_that_all_change_machines_wait_until_they_change_back_or_are_marked`.

**Cost.** Changing most voters' addresses at once, without a seal, now needs a step. A folder from an earlier release has recorded no machine id, so only its address is checked at its first start.

**The first fix missed old disks.** It trusted a folder with no home, and a tester split the catalog with an image that was made before the upgrade. Such a folder has left home if its remembered
addresses lack its own. That is saved at once, since greetings may add the new address to them. The test is `a_clone_of_a_disk_that_recorded_no_home_helps_no_minority_elect_a_leader`.
