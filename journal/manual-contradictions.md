# Where the manual of 0.4.0 contradicted itself

An independent list of the promises named these. No promise was weakened to match a bug. Where two pages disagreed, we ran the case, or took the page that states the exception.

| Matter | Settled |
|---|---|
| Three votes, less losses; stalled disks and shrunken clusters as losses | By the fix. Every value has three votes, and the arithmetic of losses is gone |
| A failed write of a dataset | By the fix. It stores nothing |
| Version numbers after `restore-backup` | By the fix. None is used again |
| Racks and hosts with parity | By the fix. A stripe survives whatever copies would |
| Calendars in appends | Run. The two Gregorian calendars are converted after 1582, and any other pair is refused. Both pages say so |
| A bare NumPy append | Run. It is refused along a dimension that has a coordinate |
| A resubmit whose source was purged | Run. It is refused as `gone` |
| The order of appended steps; arrays with no dimensions; `put` and ranges; resumed exports; removing a dead node; `healthy`; what moves data; the queue; a lost leader; memory; parity's saving; `datetime_unit` | One page left out an exception that the other stated. It now names it |
| 429, 414 and 431; `--plain-http`; unnamed results | The same, in the page on HTTP |
| Nodes needed for jobs | No contradiction. Three of five must be alive, a recovered cluster must have five members, and a restored one four |
| A wrongly encoded copy | No contradiction. It is a miscalculation, and counts as one loss |
| Overflow in a dropped cell | Left undefined on purpose. Either the job fails, or every kept cell is right |
| `--copies 1`, `--trust-checks-within`, how long work is kept, and three losses | Choices that the manual states |
