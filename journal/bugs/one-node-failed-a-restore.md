# One faulty node failed every restore, or had sound files called damaged

**Found by** the tester of backups, with a node whose mount gave I/O errors and with one that rounded wrongly.

**How it showed.** The restore failed at every try. The first message named no node, and the second told the operator to delete a sound file.

**Cause.** Any one node's failure to read or decode a file was final, both for the check and for a version's job. Nodes that were set aside still got such work.

**Fix.** A file is blamed only when three nodes fail at it alike, or all that there are. That includes what the node that runs the command reads for itself. In a job, such a failure names the node and
fails only its task, so a substitute takes over. A tile whose bytes are sound and whose cells are wrong is put to a vote. Nodes that are set aside get no work on files, in imports and exports too.

**Tests.** `two_failing_mounts_cost_only_time`, `two_nodes_without_the_mount_cost_only_time`, `two_nodes_that_misread_packs_cost_only_time` and `two_nodes_that_misread_records_cost_only_time`, in the simulator.
The simulator cannot round wrongly in a decoder, so there a wrong read stands for that.

**Cost.** A file that really is damaged is read three times before it is named.
