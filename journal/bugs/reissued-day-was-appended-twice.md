# A time was appended twice if it came with other labels, or in another form

**Found by** the clients' tester. Along `record`, a day went in again with a new `product_time`, and so did a run that had only leads and a scalar reference time.
So did a day that came as float32 or in other units.

**Cause.** A step was a repeat only if all its labels were, byte for byte, after they had been joined. A scalar time counted only along a dimension named as a time.
Two floats were allowed only the larger of their roundings, and none at a tie. Joining a float32 time to others, or decoding it before `put`, hid that it was rounded.

**Fix.** `cf/purpose.rs` judges by its name whether a label tells steps apart, and `follow/repeats.rs` compares each part's own labels, for appends and series. Times
of different forms are allowed both roundings. The array's hidden record keeps which times came as float32, and `put` sends those as float32.
Two sound cases that were refused now pass: a missing auxiliary time in other units, and a second forecast whose declared valid times overlap the first's.

**Rejected.** Refusing every repeated time would refuse stations, members and forecasts. Their values look like a reissue's, so only names can decide.

**Wrong at first.** The tester of this fix showed that a file's own `start_time` passed for a forecast's start, so that overlapping days went in. It also refused a
second `receiver`, files beside a constant `epoch`, and a float32 that was next to the last one.

**Tests.** `test_repeats.py`.

**Cost.** Some doubtful appends along `record` are refused, with the way to label them. A stamp whose name says nothing is taken to tell steps apart along a dimension
such as `obs`, or in an array of one step. [Stored keys](../archives.md) have since replaced the judging of names.
