# The fixes for labels and imports broke some sound programs

**Found by** the tester of those fixes, within half an hour of them.

**Cause.** Lists of labels were sent as text, and long ones passed a plan's limit. They also lost pandas' spelling of durations, and dimensions without a coordinate. Half a duration lost its units. Two spellings of seconds were converted. A further coordinate in digits failed `coarsen` and vanished in `interp`. Spellings of WGS 84 and of siemens were refused. The same tester found that one shared parameter hid another projection, and more units that were wrongly equal.

**Fix.** Lists travel as coordinates do, in binary. The other cases each behave as in 0.4.0 again, or are compared.

**Tests.** The last four in `test_meanings.py`, `one_shared_parameter_hides_no_other_difference`, and further rows in `cf/units.rs`.

**Cost.** A plan holds about 190,000 labels, where it held two or three times as many indices. A `tolerance` for each label, which the manual never offered, is refused.
