# Maps were mirrored or upside down, and samples passed for the field

**Found.** By the dashboard's tester.

**Cause.** An axis's direction came from its two ends, and any `depth` ran downward. The range of a sample had no qualifier.

**Fix.** The direction is that of most steps, `positive` holds over the name, and a sample's figures say that they are a sample's.

**Test.** `test_dashboard.py`, in Chromium.

**Cost.** None.
