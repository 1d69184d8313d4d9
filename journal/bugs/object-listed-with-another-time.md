# An object that was listed with another time failed its import

**Found by** the tester of the fixes for files. It was a regression of the fix for [unchanging ETags](unchanging-etags-gave-old-cells.md).

**Cause.** A store's objects are pinned by their listing, and are later compared with what the server gives with each. Only one sample was checked for a difference between the two.

**Fix.** If only its time differs from the pin, an object is listed again, and must be listed as it was.

**Tried or guessed first.** Asking for every object first would take minutes on a large store.

**Tests.** `test_one_object_may_be_listed_with_another_time`.

**Cost.** One more request for each such object.
