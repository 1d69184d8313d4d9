# A node counts only while it can serve

A heartbeat needs neither a disk nor an open port. Each node now tests both for itself, and puts the result in its heartbeats. The leader
ignores those of a node in trouble, so retirement, repair, the voters and `status` follow with no rules of their own.

| Choice | Instead of | Why |
|---|---|---|
| The node asks voters to call it back | The leader greets each node | A leader may be unable to call a sound node, and must also find out about itself |
| Three voters must fail, or all that answer | One, or most | Two voters may be at fault themselves |
| A node in trouble runs on | It exits | A read-only disk is still a source for repair, and `status` can say what is wrong |
| A disk has stalled after 20 s | A few seconds | A busy disk must pass. Uploads and jobs get round a slow replica much sooner by themselves |
| A stalled node refuses the calls that wait on it | A limit on each kind of call | A busy node may rightly take minutes, and only the node knows which it is |
| Silence counts towards retirement only under a sound leader | Always | Nodes that share a stalled disk, or a leader behind a firewall, would retire everybody |

A node that is set aside for miscalculating still counts as a copy, since what it stores is checked by its hashes.
