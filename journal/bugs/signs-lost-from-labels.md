# Labels that differ only by a sign were taken as the same

**Found by** the clients' tester. A series joined the units `.1 mm` with `mm`, and `days with T > 0` with `days with T < 0`.

**Cause.** A dot in a unit was always a product. Long names were compared by their letters and digits alone.

**Fix.** A dot that follows no factor is a decimal point, and the signs of comparison count in a name. Hyphens still do not.

**Tests.** `test_lost_parts.py`, and the table of spellings in `cf/units.rs`.
