# One job that was rerun often made every backup unreadable

**Found by** the tester of backups.

**How it showed.** A name had 215 versions of a job with 0.96 MB of weights. Each backup then called a sound record damaged, and the first was marked finished.

**Cause.** One record held all of a name's versions, and nodes read only the first 256 MiB of a file.

**Fix.** In format 2 each version is a record of its own. A record that is too large to read is refused before it is written. A name's record in format 1 is read up to 4 GiB.

**Test.** `test_no_record_grows_with_the_plans_of_all_a_names_versions`.

**Cost.** Backups have format 2, which release 0.4.0 cannot read. Each version is one more file, which later backups share.
