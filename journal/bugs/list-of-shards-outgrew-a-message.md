# A node's list of shards could outgrow a message

**Found** by a reviewer, from reading. It was never run at that size.

**Cause.** The list came in one answer, at 60 to 120 bytes a shard, and the leader sends none over 96 MiB. A node with a million shards or so could then
neither repair, scrub nor settle.

**Fix.** It comes in pages of 524,288 shards, in the order of their ids (`catalog/src/model/holdings.rs`). Pages by replica set could have missed a shard
that moved between them, and the node would have deleted it.

**Tests.** `pages_list_each_shard_once_though_others_are_purged_between_them` and `a_page_of_the_longest_shards_fits_in_a_message`. They test the
pages, and so cannot be run on the old code.

**Cost.** The leader makes the whole list for each page. A node that joins a replica set between two pages starts again.
