# The file that made an array, or a link to an appended one, was appended again

**Found by** a tester of the record of files.

**Cause.** Only appends marked their files. A mark resolved the links in a file's folder, but not in its last name.

**Fix.** A first import marks its files too, and those count along every dimension, since it is not yet known which will grow. The whole path is resolved.

**Tried or guessed first.** Marking every import would read both ends of each file, and walk each Zarr store again, for arrays whose labels already refuse a repeat. So it is done only if a dimension has neither a coordinate nor a time, or the key is `none`. Leaving the name out of a mark would also catch hard links, but two equal objects in a bucket would pass for one, and no stored mark would match.

One new test first passed on the old code. It looked for "so nothing was added", which the client's own note of a command also says.

**Tests.** `test_the_file_that_made_an_array_is_a_repeat`, `test_so_are_those_of_a_series_and_of_a_dataset` and `test_a_file_is_known_through_a_link`.

**Cost.** 16 bytes of labels for each such file. A file that 0.5.0 appended through a link is no longer known by that link.
