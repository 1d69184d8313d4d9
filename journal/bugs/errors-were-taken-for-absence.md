# An import took a refusal, a 404 or an error page for an absent file

**Found by** the testers of files and of leads. A series committed with 5 of 12 files, an array came without coordinates, and stations became 0.

**Cause.** There were five places. `object_store` reads any XML as an empty last page. The search for a store's root took every refusal for the edge of a location. A coordinate's keys were compared only with each other, and not with their listing. An object whose HEAD gave 404 was dropped from a listing. An outage made a name with brackets pass for a pattern.

**Fix.** A reply whose root is not a listing is asked for again. `Files::reaches` marks a location's edge, and a refused file counts as absent only if its folder's listing agrees. `Pinned` fails if any listing names a file that was taken for absent. A listed object stays pinned.

**Tried or guessed first.** A 404 for a group's metadata above the array was left unchecked, since listing that folder for each store of a series would take time in the square of their number. The tester of the fix lost all coordinates that way. A listing of that one key costs the same in any folder.

**Tests.** `test_a_reply_that_is_no_listing_is_asked_for_again` and `test_a_listed_key_that_cannot_be_read_is_not_taken_for_absent`. `test_a_refused_key_that_is_not_listed_is_absent` guards the sound case.

**Cost.** Finding a store in a bucket takes up to four more requests. A store is refused if the storage forbids both reading and listing in the folder above it, unless the store is a location of its own.
