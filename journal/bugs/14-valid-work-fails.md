# Three kinds of valid work failed

**Found by** the compute tester, and by a reviewer of the promises.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| 32 steps of `x = x + 0.1 * laplacian(x)` were refused as over 1,024 operations | An elementwise step was never stored, so each stage repeated all earlier additions | One that follows an exchange and has several users may end a stage | `an_iterated_stencil_repeats_no_earlier_stage` |
| An append failed once a file had ext4's 65,000 names | Sharing was always a hard link | Such a file is copied, and later versions link the copy | `a_brick_at_the_limit_on_links_is_copied` |
| A scan with a carry over 96 MiB was admitted, passed `--memory`, and then failed | The limit was on the compressed message, which only the run could know | The planner refuses it by its size before compression | `a_carry_past_the_limit_is_refused_before_any_work` |

**Cost.** A scan whose carry is over 96 MiB but compressed to less used to run, and is now refused. Only arrays of five or more dimensions come near that.

**Still open.** That refusal is of a sound request, and `open::` in the planner's tests shows it. Sending the carry in several messages would not do, since it would still pass `--memory`.
The scan would have to take a brick's lanes a few at a time, as a reduction does with its portions. That has not been tried.
