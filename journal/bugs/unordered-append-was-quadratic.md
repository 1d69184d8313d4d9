# An append to unordered labels took quadratic time

**Found.** By the tester of the fix for repeated labels. Appending 300,000 station numbers had not ended after 90 s.

**Cause.** Each new label was looked for among all the new ones before it.

**Fix.** They go into a set.

**Test.** `test_many_unordered_labels_are_appended_once`.

**Cost.** None.
