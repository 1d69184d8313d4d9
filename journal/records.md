# Stored records and messages are frozen

**Problem.** A brick is named by the hash of its `Contents`, and a shard by the hash of its manifest. Both were hashed as whatever the working
struct serialised to. One new field, or a new cell type in the middle of `DType`, would have renamed every brick, and the only guard was the test
that opens a stored cluster. Messages between engines are positional, and raising the protocol number was left to memory.

## On disk

| Option | Why not, or why |
|---|---|
| Golden bytes for the working structs | It reports the accident, but the structs can then never grow |
| A format with names, as in the catalog | It changes every stored byte and hash, and a new field would still change the hash |
| Encoders written by hand | The same result as the next, with a varint codec of our own |
| **Record types made only of integers and lists, still in postcard** | Chosen (`store/record/v1.rs`). They use no other crate's `Serialize`, and a cell type is its place in a list that the format owns |

Only the last was built. Each hash now copies the list of tile hashes once more, at 16 bytes a tile; that was not measured.
The golden bytes were printed by a test added to a copy of 1aea7a8, and the new encoders matched them at the first run.

An index has one `check`, which panics before a write and gives `corrupt` after a read. Writing it showed that a reader had never compared the
number of tiles with the tiling, nor refused a tile length of zero, and that a tile could overlap the index. The hashes kept that from mattering.

## Between nodes

Messages need only match between nodes of one protocol number, so they have no records of their own. A test freezes them for each number.

| Option | Why not, or why |
|---|---|
| Samples written by hand | The catalog does this. The engine's messages hold whole programs, with dozens of operators, and a new variant would escape until somebody added it |
| A schema from `serde-reflection` | Its documentation asks for each nested enum to be traced separately, which is the same list to forget |
| **Samples made by a `Deserializer` that invents values** | Chosen (`engine/wire/golden`). It takes the variants of every enum in turn, so nothing is listed |

Samples cannot show that two fields of one type have changed places. Deriving each value from its field's name would, but then every harmless
rename would demand a new protocol. So the file also lists each type's members, and a name may change but not move.

Bytes that a message carries for another crate are not covered: the work of an import or an export, and a question for a plan's witness.

## The formats that 0.4.0 adds

Each commit is the last that changed what is written. The archives are under `python/tests/stored`, and `scripts/make-stored-cluster` makes them.

| Format | Commit | Archive |
|---|---|---|
| Catalog 3 as a whole, which 55e651f numbered | cd78f21 | `0.4.0`, with a snapshot and a log; `running` and `nights`, with unfinished jobs |
| Its packed shards | 5ea2bb7 | `0.4.0` |
| Its stripes, and their tripled places | f3f931d, d38b453 | `parity` |
| A job's trusted checks. A file's time of checking is stored as before | d92f6b6 | `parity` |
| Reservations, and the pins and revivals of backups | f7ec091, 2813d78 | None. `catalog/golden/stored-0.4.0.txt` has every kind of command |
| Rows of parity | 0124207 | `parity` |
| The hashes of a brick's stored tiles | 2b68222 | Every cluster |
| Rims | 88022a0 | `parity` |
| Compressed totals | 1eb0c47 | `nights` |
| A disk's label and epoch | dc4cdbd | `sealed` |
| Seals and lineages | 86458f6 | `sealed` |
| Backups, format 1 | 2813d78 | `outside`, `backups` |
| An archive's key, in labels and exports | a07c3ad | `outside` |
| Plans that are saved from `latest`, and their last new steps | 22902cc, 41647a2 | `outside` |
