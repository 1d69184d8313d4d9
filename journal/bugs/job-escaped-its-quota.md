# A job could escape its user's quota, and fill every disk

**Found by** the tester of stress and limits. A user with a quota of 5 MiB took 2,850 MiB of the cluster's 3,000, and another user's job failed as `full`.

**Cause.** Any job that read an appended array and replaced a name was taken for a rerun, and expected to write only what the output had grown by.
Nothing then looked at a job until its commit, and the commit looks only at the last stage. So any wrong estimate had the same effect, such as one from a replaced version that was all zeros.

**Fix.** Only the stages that the replaced version's job also had count as a rerun. Twice a second the coordinator also tells the catalog what the job's bricks take.
The job's reservation grows with that, as an upload's does, and the job fails once its user is a tenth over quota.

**Set aside.** `bytes_written` was at hand, but it includes rims that a job adds to other users' arrays, and halos that wait on the disk, which nobody is charged for.

**Wrong at first.** Comparing the two jobs' operators made no job a rerun, since an ended job's record has none. Their keys and the shapes of their stages are compared instead.

**Tests.** `other_steps_on_an_appended_array_need_room_for_all_their_stages` in `catalog`, and `test_a_job_is_stopped_once_its_stages_have_passed_the_quota`.

**Cost.** Not timed. Two calls a second to the leader for each job that is writing, unless it is an administrator's. They are logged only past the estimate, and under a quota.
A job can pass its quota by what it writes in about a second, and by up to two thirds more if it has substitutes. Reports have a further counter. No stored format changes.
