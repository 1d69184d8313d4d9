# Restarting a voter whose disk may be old

Raft is safe only if a voter never forgets. A disk restored from a copy keeps its identity and looks sound, so a
voter cannot tell that it has forgotten, and every restart has to be treated as if it had. With plain Raft restarts,
17 of the first 24 seeds of the fault test below fail.

## The protocol

A voter starts with a gate closed between its Raft and the network. It gets a term and a **floor** from the others,
saves the term, and opens the gate. It then takes entries as usual, but refuses any candidate whose log ends below
the floor, and does not campaign until its own log gets there. No log is copied outside Raft.

**With a leader**, the floor is an empty entry that the leader commits on request, while the gate is closed. Three
of the other four hold it. Any quorum that counted a forgotten promise needs two of those four, so one node is in
both. If it made its promise first, the barrier's leader knows of it or could not have committed. If it got the
barrier first, it refuses the older leader or the shorter log. No election is needed.

**Without a leader**, the voter asks all voters for their term and last entry, following the newest log's list of
voters. It needs all five, or a majority after 10 s. It then greets every node that it remembers. If one has seen a
commit beyond the newest log, it stops and says so, until a better voter returns. Otherwise it moves those that
answered to a term at least 2^20 higher, and takes the newest log in their second answers as its floor. At most two of a
commit's three holders are silent or rolled back, so the floor covers every commit. The leap stops a silent leader or
candidate from completing a quorum with a forgotten promise.

A floor that is not reached in 5 s is chosen afresh, since it may be an uncommitted entry on a node that has gone.

## Options set aside, by argument

| Option | Why not |
|---|---|
| Ask three of the four for their logs, and nothing more | An acknowledgement sent before the crash can still complete a quorum after the question is answered. |
| A new Raft identity at each start | Simple for one voter, but after a power cut no quorum is left to admit anyone, and forcing one is the same problem again. |
| Always raise the term | Every restart would cost an election. |

## How it was checked

`crates/catalog/src/tests/chaos.rs` runs the real catalog on 5 to 7 simulated machines, with lost, late and repeated
messages. Each of five rounds makes two voters lag, so that commits rest on three; cuts the power of any number of
nodes; and silences, empties or rolls back two of those three. Every acknowledged job must survive.
`CATALOG_SEEDS=0..1000` passes. Parts of the protocol were then removed, to see whether the tests notice:

| Removed | Seeds failing, of 24 | Scripted restart tests failing, of 7 |
|---|---|---|
| All of it | 17 | 5 |
| The floor when there is no leader | 16 | 4 |
| The leap in term | 0 | 0 |

So the leap rests on the argument alone. It matters only if a node stalls, holding a promise, right across another's
rollback and the grace period.

## What the test found

Two of the first 24 seeds lost every job. The founder had been rolled back to when its log named it the only voter.
It got a correct floor, but a sole voter wins without sending a message, so the gate never saw the campaign. Now a
voter does not campaign at all below its floor.

The first guess was wrong: that it had asked too few nodes. That hole was real too, so the survey now includes every
node that has a log, and a replaced voter saves what it has seen before deleting its own.

## Beyond two faults

If all three holders of a commit are silent or rolled back, only a witness can stop the catalog. A node learns of
commits from its own calls and its heartbeats, and saves that every 2 s. So a commit can be lost unnoticed if every
node that saved it is unreachable, or the power failed before any had. A stopped catalog has no override.
