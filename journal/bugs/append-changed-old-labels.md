# An append changed the labels that were there

**Found by** the clients' tester. A missing int64 time became -9.2e18 days, large ids were rounded, and xarray read 1,500 ms as 1 s.

**Cause.** Parts were cast to NumPy's common type unchecked, and xarray's mark of a duration's resolution was kept from the first.

**Fix.** The joined type must hold every value exactly, and a missing time stays missing. The mark is the finest of the parts'.

**Tests.** `test_odd_inputs.py`.

**Cost.** Parts that no one type holds are refused.
