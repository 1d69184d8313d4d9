# Datasets have a recording of their own in the history check

The main recording's checker knows a version as the result of one job. A draft changes its name and number when it is published, so every rule there would have needed an exception. Adding clients to the existing fault runs would also have changed their load.

So datasets have their own recording and checker, on the same cluster and faults. The checker works out each version's cells from the uploads that were logged.

No count depends on chance, since the last phase does one of each thing with no rival. The race of two appends is made by one client, which drafts both and then publishes both. `history/tests/test_datasets.py` plants seven bugs, each of which must break its rule.
