# A job failed beside a faltering disk and a deaf node

**Found.** By the simulator: at b891ccf, `halocline-sim replay 10` fails a job as `unavailable`. One node's syncs fail now and then, another hears nothing, and two are draining.

**Cause.** Not found. Only the faltering node's tasks fail, and no substitute finishes the shard. The failure is explicit, and no answer is wrong.

**Fix.** None. Later commits changed that seed's schedule, so it passes, and no test shows the case.
