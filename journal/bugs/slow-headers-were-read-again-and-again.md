# The witness of an import read slow headers again and again

**Found.** By the tester of the headers' witness, which had caused it. At 0.7 s a request, 384 files took five times the requests of 0.2.0, and 1,500 files
had no answer after seven minutes.

**Cause.** A call that takes long is sent again, and after ten seconds another node was asked too. Each copy read all of its headers, which made the rest slower.

**Fix.** Equal checks on one node share a reading, and a witness that answers pings has two minutes.

**Test.** `test_slow_storage.py`.

**Cost.** A witness whose mount hangs delays an import by two minutes, where it was ten seconds.
