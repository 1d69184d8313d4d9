# What may destroy a stored file

**The rule.** A name that has been durable goes only by garbage collection, or by replacement with a file that has passed its own check.
These are all the calls that remove, shorten or overwrite a file in a node's folder. They were listed by searching for each such method of `Disk` and `File`, and judged by reading.

| Where | What it destroys | Why that is safe |
|---|---|---|
| `store/shards.rs`, `remove` | A shard | A snapshot of the catalog, taken after the listing, shows it to be garbage. A recovered catalog [first hears of it](bugs/returned-disk-missed-its-inventory.md) |
| `store/rivals.rs` | A brick that was uploaded twice | The committed manifest names another |
| `store/sealing.rs` | A manifest that fails its check | It gets the bytes that its name hashes. It was [once removed](bugs/failed-sync-deleted-a-manifest.md) |
| `store/names.rs`, `withdraw` | Names whose sync failed | This process made them, and no sync has covered them or their folder |
| `store/names.rs`, `rename_draft` | A brick or a layer of the same name | The new file is synced, and its tiles were computed or checked. A damaged file is never linked |
| `store/strays.rs` | A shard's second folder, or a damaged brick | [The copy that stays has been read](bugs/merging-went-by-names.md), and is durable |
| `store/draft.rs`, `layers.rs`, `shards.rs` | Drafts | Nothing names them |
| `store/rims`, `totals.rs`; the engine's spools, spills and probes; `disks/health.rs` | Their own files | They can be made again |
| `disks/mirror.rs` | A disk's copy of the catalog | [The catalog has compared it](bugs/catalog-chosen-by-a-counter.md), and one that may hold more is set aside first |
| `disks/copies.rs`, `catalog/files.rs`, `set_aside` | What was set aside before | No node reads it |
| `catalog/files.rs`, `publish`; `log_file.rs` | An earlier state of the same file | The new one is synced first. A log is written in place only with the records that it has, or past its end |
| `catalog/consensus/seat.rs` | A voter's log and snapshot | A leader has committed an entry without it |
| `disks/label.rs`; the node's `format.rs` and `origin.rs` | A folder's marks | They are written whole from memory, and hold no data |
| `catalog/link/identity.rs` | `copied` and `restored` | The identity has recorded them |

**One doubt remains.** A layer that is linked over another was read only in the tiles that one brick uses. A second brick of that shard could use other tiles of it only if the two once had identical files.
