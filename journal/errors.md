# Whose fault, whether to retry, and why

**Problem.** `Invalid` had three meanings: "fix your request", "do not retry", and "this is a bug". Fifteen broken invariants in the store and
the engine blamed the user. An import relabelled every failure to read as `Invalid`, only to stop other nodes from trying, so an outage of S3 was
reported as the user's mistake. A disk's error had no path: "No such file or directory".

**Decision.** The three questions have three answers.

- The **kind** says whose fault it is. `Internal` is new.
- **`is_retryable`** is false for a mistake, for a bug, and for an error that is marked *final*. The mark travels between nodes, since the
  coordinator acts on it. It is not in the API, whose errors keep their two fields.
- The **source** stays in its process, for the log. A message is complete without it.

| Option for an outage during an import | Why not, or why |
|---|---|
| Plain `Unavailable` | The coordinator would give the shard to other nodes, and then the job to other coordinators. Each would wait out the storage client's own retries |
| A new kind | Users would have two kinds to handle in one way, and old clients could not read it |
| **`Unavailable`, marked final** | Chosen. The job fails once the storage's client has given up, and a resubmission reuses what was read |

The first plan was to call every unclassified error of the S3 library an outage. But it reports a refused listing in the same way, so wrong keys would
have been retried. Only a failure of the connection, a 5xx or a 429 counts. A damaged source file stays `invalid`, since `corrupt` blames the cluster's disks.

It was tempting to make only `Unavailable`, `Corrupt` and `Full` retryable. But a refusal may hold for just one node, such as one that has been
removed, and then another should take its task.

Paths are added by one wrapper around the real and the simulated disk (`platform/named.rs`). They are relative to the node's folder, since users see them.
