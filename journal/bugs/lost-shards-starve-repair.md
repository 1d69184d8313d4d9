# Lost shards kept sound ones from being repaired

**Found by** the tester of the catalog, after a recovery that lacked a purge.

**Cause.** Each spell of repair began with a set's oldest lacking shards, and ended after three seconds. Shards that nobody had used up every spell.

**Fix.** A shard that has failed goes after the others of its set, and sets that keep failing take turns. A set that may be lost does not pause until each of its shards has been tried.

**Tests.** `lost_shards_do_not_keep_later_ones_of_their_set_from_being_repaired`, in the simulator.

**Cost.** A node remembers when each lacking shard last failed.
