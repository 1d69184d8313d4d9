# A link to a local cluster's folder was taken for another folder

**Found by** a run of CI whose build folder was a link. Two tests of recovery failed with "--cluster and --dir name different folders".

**Cause.** The two paths were compared as text.

**Fix.** Links are resolved first.

**Tests.** `test_a_link_to_a_clusters_folder_names_that_folder`.

**Cost.** None.
