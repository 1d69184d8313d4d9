# What the allocator keeps

**Problem.** A smoothing with parity passed `--memory`. On the rig it took 293 MiB of 128, and 613 of 512 at four times the size. The guess was that [parity's budgets](parity-speed.md#memory) add up to too much.

That guess was wrong. A counting allocator gave these MiB for one node, in one run each.

| `--memory` | The most in use | Resident heap | The program's own pages | Peak |
|---|---|---|---|---|
| 512 | 179 | 347 | 46 | 393 |
| 128 | 89 | 223 | 45 | 268 |

So the budgets hold, and mimalloc keeps as much again or more. It gives freed pages back only after some seconds, and it asks for huge pages, of which one byte in use holds a whole one.

## Options

These are single smoothings with 128 MiB, on a loaded machine. The three middle rows had disks and links of twice the usual rate, and their settings held from the start.

| | The largest peak | CPU seconds a GiB |
|---|---|---|
| Before | 294 | 16.0 |
| No huge pages | 238 | 15.6 |
| Freed pages go back at once | 182 | 35.1 |
| Both | 157 | 19.7 |
| Both, from three quarters of `--memory` on, with halos in slices | 195 | 17.9 |

The first and the last both took 20.9 s. Doing without either [costs CPU](cpu.md), so a node does so only near its limit (`node/idle.rs`). It reads its resident size ten times a second,
less what it held beyond 100 MiB when it was last at rest, which is its catalog. The last row began too late for so small a limit, so the margin is now an eighth, and at least 80 MiB.

In `test_memory.py`, six debug nodes with 64 MiB peaked at 180 in a smoothing and 192 in a cumsum. They now peak at 119, which includes the program itself.
On the rig, in single runs of release builds, a smoothing with 128 MiB went from 299 to 189, in the same time and with a quarter more CPU. At four times the size it now peaks at 508 of 512.

## Halos in slices

A keeper runs twelve passes, and each held its halos decoded from its first tile to its last, which is about 4.5 MiB. A halo from a [rim](rims.md) comes in one slice for each tile,
so a pass now decodes only the slices that its tile needs. That was not measured by itself.

## What is left

The budgets have since become [one ledger](ledger.md). A voter that never rests counts its catalog's growth as work, and so may give pages back needlessly.
