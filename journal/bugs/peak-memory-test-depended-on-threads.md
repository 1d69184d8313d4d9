# A test of peak memory failed on a busy machine

**Found.** By CI, and once by the fixer of cells: `a_small_job_costs_the_same_among_two_million_chunks` peaked at 259 and 277 MiB, against 256.

**Cause.** The test ran a thread for each core, and the allocator keeps freed memory for each thread that has worked. On 32 loaded cores the same jobs
took 0.2.0 to 202 and 281 MiB in two runs, and the new code to 182 and 203, so it was no regression. With four threads, three runs peaked at 109 to 123 MiB.

**Fix.** The test sets four threads, and its bound is lowered to 192 MiB. It still shows memory that grows with the number of chunks.

**Cost.** None.
