# A recovery is provisional until it has had all its voters

A recovered catalog begins with one voter, and may have fewer than five for days. Several bugs came from treating it as the equal of a whole one. It has taken no job, so it can be given up.
Each node's identity therefore counts how many of its lineage's last branches are *provisional*. A reply to a heartbeat, or any colleague's greeting, clears the count.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| When it restarts by itself | Once three of its nodes answer, or all its voters do and one has not restarted | Once all its voters answer | One or two old disks can be all the voters that their logs name |
| | | A higher range of terms for a whole catalog | That stops the loss, but the old disks would still serve stale versions |
| What a repeated run does about the first | Each fence records the ids of the attempts, and a node drops a provisional branch that a later run names | Making the later run descend from the first | It would then displace the first even if that had gone on to take jobs |
| How a losing side joins | Its nodes take a hold and exit. At the next start they set their logs aside, and keep their bricks | Going over while they run | The winner's generation may be the lower, and every cache assumes that stamps and positions only rise |
| Who has won | A catalog that has had all its voters, and whose leader answers now | The number of voters that a node remembers | That number outlived the recovery |
| The other survivors' logs | Kept, and brought up to date by Raft, if the source's log covers them | Setting them aside, and reading those files in a second recovery | There is then no moment at which one disk has the only catalog, and a file that was set aside may be of any age |

## What is left

- Two provisional catalogs that know nothing of each other stay apart until one has five nodes.
- Two that have both had five nodes never merge.
- An operator who recovers old disks, and adds enough nodes before they meet the others, still displaces the catalog in use. That is the case of voters that were named as lost and were not.
