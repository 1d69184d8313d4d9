# Repair dropped an alarm that came while it was at work

**Found by** `verify_finds_damage_and_has_it_repaired`, which failed twice on a busy machine. Two bricks kept a flipped bit for three minutes, although `verify` had counted them as damaged.

**A wrong guess.** The bit was in the middle of a small file, so it seemed to be in the padding. But the tile took 8,200 of the 12,288 bytes.

**Cause.** The manifests of those two shards had been damaged as well. `verify` then cannot list a shard's bricks, so it raises the alarm and reads none. Repair reads every brick of a shard
that has an alarm, but it looks at the alarms only when a slice begins. These came during a slice that was already filling their sets, for other shards' damage. Repair restored the manifests, trusted the
bricks that opened, and cleared the alarms as answered. The damage then waited for a reader or the scrub, while `status` counted three copies. Release 0.3.0 clears alarms in the same way.

**Fix.** Repair clears an alarm only if it has written or read every brick of the shard. Any other alarm stands for the next pass. Never clearing one would be simpler, but a new replica would then read again
every shard that a client had asked it for too early.

**Test.** `rot::damage_that_is_found_while_its_set_is_being_repaired_is_repaired_in_full` in the simulator, which left 8 of 192 copies damaged without the fix.
