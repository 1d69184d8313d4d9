# When a folder takes a new format

A node used to mark its folder with its release's formats as it started. One that was upgraded before the others was refused by them, for its protocol,
and its folder was then refused by their release. It could only be emptied.

Now it keeps the old mark, and writes the old format's number in its files, until it is about to store something from a leader: an entry, a snapshot, a seal,
or its own membership. A recovery's snapshot counts too. Until then it stores only its identity, addresses and votes, which every format can hold.

| The moment | Why not |
|---|---|
| When the node has registered | It serves for plain nodes. But when a whole cluster is upgraded, the voters must write entries before anybody can register |
| When a restarted voter has heard from most voters | A cluster with one copy and fewer than five nodes skips that step, so one of its nodes would count as accepted while alone |
| On a command of the operator's | Every new field would need a switch until then. That pays only once a release speaks its predecessor's protocol |

An empty folder is marked with format 1, so a new machine that was given the wrong release can go back too.

This rests on a new format always coming with a new protocol, since otherwise a leader of the old release would count.

It was tried with the binary of 0.3.0, on six nodes. The leader, a plain node, two voters together and an empty seventh node were each upgraded for 13 s,
and then rejoined on 0.3.0. All were then upgraded at once, and after that 0.3.0 refused every folder by name.
