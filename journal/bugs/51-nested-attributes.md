# One user's nested attributes broke everybody's lists

**Found** by a reviewer. Attributes nested 122 deep committed, and `ls` and `jobs` then failed for everybody.

**Cause.** A request could be as deep as the parser allows, and a list puts more levels around it.

**Fix.** A request is nested at most 120 deep. A stored description that is deeper is listed without its steps.

**Test.** `test_the_deepest_attributes_can_be_listed_and_read`, and `a_description_that_cannot_be_shown_whole_is_outlined`.

**Cost.** Requests that are 121 to 128 deep are refused.
