# Founding, restoring and moving

A cluster's identity used to be inferred from silence. Five empty folders founded one, and after a restore the newest log won, whichever
history it came from. The aim was to end both with as few new steps as possible, since people have scripts.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| What allows founding | A file beside the keys, which `init` writes, each node removes, and which lasts an hour | A mark in the data folder | That is a new step for every script. The keys are on another disk than the data, so a missing mount cannot bring the file back |
| | | A record beside the keys that the cluster exists | A rebuilt machine gets the keys from the operator's copy, which has no such record |
| | | A flag of `node` | It would stay in the configuration for ever |
| Telling histories apart | A lineage: the list of random ids of the recoveries and restores so far | The generation's number | Two branches can have any numbers, and the higher is not the one in use |
| | | A new cluster id | A recovery must still take in the nodes that return, and a late node of a restore must prove where it came from |
| Knowing that a folder was put back | A file that holds its own time of creation, and the operator's `restored` | Either alone | The first misses snapshots of a disk. The second is a step that is easily missed, and missing it deleted the restored arrays |
| What such a node does | Waits, until it finds a leader that was elected without it | Restoring by itself | Three old disks beside two current ones would lose commits with nobody asked |
| Numbers after a restore | From the date in milliseconds | A fixed distance | The backup does not say how often it has been restored |
| Where the fence is kept | In `catalog/identity`, without which a node does not start | In `catalog/memory` | That file is a cache, and a damaged one is dropped |

## What is left

- Within an hour of `init`, a copy of the whole keys' folder still lets five empty machines found a second cluster. The guide copies only `secrets.json`.
- Without `restored`, a backup made before 0.3.0, or a snapshot of the disks, starts as a running cluster until `recover --restored`. So do copies
  that find three later voters running: they join those, and the backup must be put back again.
- The engine's calls name a node and no history, so a backup that is tried out with some folders missing repairs from the live nodes.
- A whole folder of `up` that is copied starts as it was, since it holds every node.
