# A chain that repeated a stencil across faces in two types could fail

**Found by** comparing random chains between two builds. It was never released.

**Cause.** A cascade's equal stencils shared one `Scratch`, whatever their inputs' types. Two passes of `smooth` across a seam keep their first pass in buffers, which only grow.
One that had held an odd number of float32 was then no whole number of float64, and the job failed as having met a bug. No cell was wrong.

**Fix.** Each type has its own `Scratch`.

**Test.** `test_a_chain_that_repeats_a_stencil_across_faces_in_two_types`.
