# Recovering the catalog

With two racks, one holds three of the five voters. Losing it left a copy of every brick, two copies of the catalog, and no way to use them.

Forcing a new membership on a surviving voter is the easy part. The surviving log may lack committed entries, and the rest of the system
rests on the catalog never forgetting.

## Choices

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Where it runs | On live nodes, asked through the API with the cluster's keys | An offline tool on one voter's folder | Only live nodes can compare all logs, see a leader that is still alive, and say how much is known to be missing |
| Fencing | A generation, in the top 16 bits of the Raft term | A leap of the term alone | Three old voters that learn the higher term can elect one of themselves above it, and overwrite the new log |
| | | A new cluster id | Old nodes would ignore the new cluster and run on, and their copies could never be used |
| Order of steps | Fence every survivor, and then rebuild | Rebuild, and let the news spread | A node that crashed just after rebuilding could return a week later, and displace a catalog that had been in use since |
| The rebuild | One snapshot, after which the log is emptied on opening. On a full disk, two entries in the log's reserve | Always appending entries | One atomic write, and new voters get the whole catalog at once |
| Numbers | A range of 10^9 for each generation, as a floor for every name | The highest number that any node has seen | The lost rack may have gone on alone, and a name made there is unknown here |
| Tokens and URLs | All revoked | Revoking only if a change is known to be missing | Three voters commit a revocation without any survivor hearing of it |
| Shards | Each node lists what it has, and becomes a former keeper of those groups | Trusting the groups | A lost entry may have moved a shard. The old keeper has deleted it, and the new one would take the last copy for garbage |
| | | Making every node a former keeper of every group | Each read would be given every node as a possible source |
| Fewer than five survivors | Reads, repair and tokens, but no jobs | Waiting for five | The data is wanted at once, but a commit must still survive two losses |

A restore from a backup goes the same way, and [histories.md](histories.md) says how it differs.

## What is left

- A rack that is cut off cannot be told from one that is lost. Its three voters must keep working, since that is two faults to them. So the operator
  names each lost voter, and the old catalog stops at first contact.
- Versions that only the lost entries named cannot be rebuilt from their shards, which hold no name, layout or labels.
