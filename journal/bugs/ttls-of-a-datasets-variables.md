# A dataset's variables got the wrong deadlines

**Found by** the tester of the core, and reading the code.

**How it showed.** Under a default ttl, a variable that was added to an uploaded dataset expired, and the dataset could not be opened. An append would also end a ttl that a user had asked for.

**Cause.** Each variable had its own exemption, and a draft forgot who had set its deadline.

**Fix.** A draft remembers that. A dataset that holds an archive loses the policy's default deadlines. A longest ttl still holds.

**Tests.** `a_dataset_with_an_archive_keeps_only_the_ttls_that_were_asked_for`.

**Cost.** One stored field. Not timed.
