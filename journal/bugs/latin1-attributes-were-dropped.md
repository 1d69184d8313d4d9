# Units in Latin-1 were dropped, so Celsius joined Fahrenheit

**Found by** the testers of leads and of files.

**Cause.** The library drops text that is not UTF-8. Only a variable's strings of fixed length were restored.

**Fix.** Strings of variable length are restored too, and so are a group's. A variable whose `units` or `calendar` cannot be read is refused.

**Tests.** `test_units_in_latin1_are_kept_whatever_their_kind_of_string` and `test_a_dataset_keeps_global_attributes_in_latin1` in `test_told_apart.py`.

**Cost.** None is known.
