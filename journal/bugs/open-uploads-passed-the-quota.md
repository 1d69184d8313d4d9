# An open upload could pass its quota

**How it showed.** Under a quota of 21 kB, an upload stored a part of 40 kB, and could keep it for a day. Only its commit was refused.

**Cause.** An upload is admitted on an estimate: half of its plain size, or the ratio of the version that it replaces. Nothing counted what it then stored.

| Option | Why not, or why |
|---|---|
| Admit it by its plain size | It refuses sound uploads that compress well |
| Give each part its share of the room | A part of open sea is larger than one of land, so this too refuses sound uploads |
| Count on each node | The parts are spread out, so each of 300 nodes would allow the whole quota |
| **Count in the catalog** | Chosen. The count is one for the cluster, and it survives restarts |

**Fix.** The node that receives a part reports its encoded size before anything is written (`catalog/src/state/room/parts.rs`). Sizes are kept by part, so a repeat counts once.
Once their sum passes the estimate, it becomes the upload's reservation, and the user's other jobs see it.

**Tests.** `test_an_open_upload_stays_within_the_quota` and the next, in `test_space.py`.

**Cost.** A part takes one more call to the leader, unless an administrator sends it. It also takes a log entry if its user has a quota.
