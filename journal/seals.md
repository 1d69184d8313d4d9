# Moving a cluster with a seal

## The problem

In 0.3.0 an operator stopped the cluster, copied its folders, and put a file named `moved` in each copy. Nothing changed in the old folders. Three old
voters that started first elected a leader, served a replaced version as current, accepted a revoked token, and reported commits that were later gone.
Having moved nodes [call their old addresses](bugs/old-machines-ran-after-a-move.md) helped only while the new machines ran, and let the machines
of a move that was given up stop the cluster in use.

No message can be relied on to reach an old machine. The old folder itself must say that it is finished, and so that must be written before the copy.

## The design

`seal` commits one entry, after which no entry changes the state. A leader that finds it takes a hold, which is kept in `catalog/identity`, and any node that
greets a sealed one takes it too. `resume` gives most voters a new [lineage](histories.md). They start on their own logs, and their leader lifts the seal.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Where the seal is | In the log, and then in each node's identity | Only in the identities | A crash could seal two voters of five, and the others would replace them. An entry is committed or not, and any leader finishes the work |
| | | Only in the log | It would not show that a plain node's folder was copied after the last commit. Sealed voters would also go on electing and writing |
| Who must confirm it | Three voters | All five | A cluster of five with a dead machine could not move. Two unsealed voters elect nobody |
| How a cluster resumes | Every voter keeps its log | Rebuilding from one log, as a recovery does | That leaves the catalog on one disk for a moment, and takes no jobs until it has four or five voters again |
| Who may seal and resume | Whoever has the keys | An administrator's token | A sealed copy cannot know that the token has been revoked since |
| The branch's id | Recorded on most voters before any takes it | A new one for each run | A client repeats the call at another node. The node that had taken the first id would need an empty folder |
| A sealed node that comes late | Asks the leader, which lets in the first folder to claim each node | Joining any resumed cluster | Old machines would take the places of new ones that were down |
| | | Never joining | A node that was merely off would have to copy all its data again |
| Running jobs, tokens and numbers | All kept | Assuming the worst, as a restore does | A sealed log lacks nothing |
| A copied folder of `up` | Goes on with no seal | Needing one | It holds every node, and clients name it by its path. `up` refuses it while the original has any of its ports |

The first guard against full disks treated the seal as an entry that can wait for room. But the log's room is set aside in advance, so the entry could have
committed while no voter could write its identity, and a sealed cluster can purge nothing. The leader now looks at the voters' free space.

At first `up` checked only the ports of the nodes that it was to start. With `--only`, two nodes of an original and three of its copy then formed one cluster,
and the original lacked two confirmed commits when it next ran alone. `up` now asks each stopped node's port for its authority's certificate, and refuses if that
is the cluster's own. Requiring every port to be free would have been simpler, but one unrelated program could then keep all the nodes from starting.

With 300 simulated nodes, `seal` took 0.3 s of virtual time, and `resume` at new addresses 4.7 s.

## What is left

An operator can still resume two sets of folders. `resume` calls every address that its nodes or its catalog know, and refuses beside a twin or a resumed site. But
the old machines cannot know where their folders went, and a site that is off looks like one that was never resumed. The two then never mix.
Naming the new addresses in the seal would not end this, since a move is often given up just because those do not answer.

Voters that are cloned from images of unsealed disks have the same bytes as voters that have restarted. Any rule that stopped them would stop a sound cluster too.

The tests are the catalog's `tests/recovery/histories/moves.rs`, the simulator's `seals.rs`, and `test_restoring.py`.
