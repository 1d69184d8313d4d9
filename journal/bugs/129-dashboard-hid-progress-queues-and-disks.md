# The dashboard hid progress, queues and failed disks

**Found by** a trial in a browser.

**Cause and fix.**

| Seen | Cause | Fix |
|---|---|---|
| A job with parity stood at 0% | The share came from the map, where a brick is partial until its stripe is done | A running job shows the coordinator's `bricks_done`. On ten nodes it read 15, 35, 55 and 72% while no brick was done |
| A queued job said that no coordinator reports on it | A job that waits for its turn does not answer the request for its map | The page asks for its place first |
| Queued jobs pushed the running ones off the Overview | It followed the newest three, and a list of jobs has no places | If any of those waits, the twelve oldest are asked too, and started ones go first |
| A failed disk appeared nowhere | The field was never read | It is a node's state, a note, and a warning on the Overview |
| A link showed other cells after an overwrite | It had no version | The list's links have one, and a page puts its own in the URL. A dataset's has none, since its number means something else |
| A history's levels were cut short | The margin was fixed | It grows, and long numbers take an exponent |
| A draft's output was a dead link, and a search waited for Enter | | A draft has no link, and a search starts a quarter of a second after the last letter |

**Tests.** The last six in `test_dashboard.py`. Those of parity and of the disk change the cluster's answers.

**Cost.** With a queue, the Overview makes up to 16 more requests every two seconds. A started job that is neither among the newest three nor the oldest twelve gets no map there. A place in the list of jobs would end both.
