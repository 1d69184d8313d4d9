# Stations whose names were not UTF-8 were joined in a swapped order

**Found by** the new tester of clients.

**Cause.** Each byte that could not be read became U+FFFD, so different names became equal.

**Fix.** Labels are refused if that makes two of them equal, or leaves one with no letter or digit.

**Tried or guessed first.** Reading them as Latin-1 loses nothing, but tonight's append would then differ from the labels that an array has stored.

**What is left.** Two files that each have only one of two names, which differ in just such a byte, are still taken to agree.

**Tests.** `test_labels_that_cannot_be_read_are_not_made_alike`.

**Cost.** None is known.
