# A new version could begin with rotten copies

**Found by** a reviewer of the promises, and shown by script: rot one copy, append, and lose the two other replicas. A rotted kept stage also failed a job whose source was sound.

**Cause.** It was a decision. An append, a region write and a rerun on an edited array linked committed tiles unread, so as to cost only what had changed, and left rot to
the weekly scrub. Their receipts then vouched for copies that nobody had looked at.

**Fix.** A commit cites three copies that were written or read for it. Every job reads each earlier brick from the disk before it shares any of it (`Context::check`).
A rerun computes a damaged brick again. An append copies it afresh from the other replicas, which mends the old version too. The three modes of checking are gone,
and with them the simulator's excuse for a job that fails on rotted kept work. This replaces the choice in [appends.md](../appends.md) and [damage.md](../damage.md).

**Tests.** `an_append_and_its_rerun_each_begin_with_three_sound_copies` and `a_rotted_stage_fails_no_job` in the simulator, and `a_nightly_job_never_commits_a_damaged_copy`.

**Cost.** An append reads the whole array on each replica, and a rerun reads its whole earlier output and kept stages. They still compute and write only what changed.
`bytes_checked` counts that reading. An append now fails if some brick that it would share has no sound tile anywhere; writing over that brick still works.
