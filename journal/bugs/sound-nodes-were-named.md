# Clients' requests got sound nodes named as miscalculating

**Found by** a tester of the core, whose scripts were lost. These two ways were found again by looking for inputs on which sound nodes differ.

| Request | Cause | Fix |
|---|---|---|
| A job whose body is a JSON list. One such request, with the client's retries, got three of five nodes named | The parser takes a list's items for a struct's fields. The witness's struct has other fields, so it refused, and a refusal is a vote | A body must be an object |
| An upload that is finished again with other parts, after its first coordinator has died | Its replicas still had the first try's shards, and reported those. All three then differed from the client's hashes, and the upload failed | A run's name includes a hash of the parts |

The first is one case of a node and its witness reading a request by different paths. So an outvoted node now takes the witness's path too, and is named only if it still differs.
A key that the JSON library reserves for itself is refused, since it is read in one way at the top of some attributes and in another below.

**A wrong guess.** A file that changes between two nodes' reads frames nobody, since each read is held to the file's stamp.

**Tests.** `a_request_that_can_be_read_in_two_ways_makes_no_node_a_suspect` on a real cluster, and `an_upload_that_is_finished_again_with_other_parts_blames_nobody` in the simulator.

**Cost.** A node that errs just once in a plan or a label is no longer named for it. Its request still fails, and goes to another node.
