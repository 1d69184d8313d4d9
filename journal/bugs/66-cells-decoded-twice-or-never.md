# Cells were decoded twice, or not at all

**Found.** By the clients' tester. The weighted mean of a sea of 20 was 2000, an operand kept a flag as a value, and `assign_attrs(scale_factor=...)`
gave a version two sets of values.

**Cause.** The mean stripped the weights' attributes before they were decoded, for one of its totals. Copying an operand lost its encoding. Packing
attributes could be stored, and readers applied them.

**Fix.** Weights are decoded once, and a step then drops their attributes. Operands keep their encoding. No array shows packing attributes, even one
that has them stored.

**Rejected.** Refusing such attributes would have broken the common copying of a file's attributes onto a result.

**Test.** `test_inputs.py`.

**Cost.** None.
