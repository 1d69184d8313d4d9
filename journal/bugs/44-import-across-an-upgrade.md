# An import by the nodes failed across an upgrade

**Found by** the tester of the operator's tools.

**How it showed.** It failed with "malformed record". A first fix only made it fail with a clear message.

**Cause.** Its plan was stored with no version, and the layout had changed. So had the stamp by which a plan pins a local file.

**Fix.** A plan starts with a tag. One with none is read in the layout of 0.2.0 or 0.1.0, and a file also matches the stamp that those releases gave it.
Every cell is read again, since a brick's key holds the version of the decoding, so the array never mixes two decodings.

**Tests.** `test_an_import_and_a_job_finish_after_the_upgrade` opens a cluster of each release that was killed with both running. Those imports read from
a bucket, so `a_file_that_an_earlier_release_pinned_opens_until_it_changes` covers local files.

**Cost.** Such an import keeps the labels and the type that its release gave it, and one of 0.1.0 applies no valid range. It fails, and asks to be started again,
if a file now decodes to a type that the array cannot hold.

**Later.** Release 0.4.0 deleted this fix. Such an import has passed none of the [checks for unfinished files](../unfinished-files.md), so it fails and asks to be started again.
