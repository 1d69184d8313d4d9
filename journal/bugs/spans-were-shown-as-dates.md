# Differences, sums and spreads of dates were shown as dates

**Found by** the testers of analyses, of clients and of leads.

**Cause.** A result kept its operand's units unless its step dropped them. Some steps that did were also taken to leave labels alone, so their jobs shared the source's.

**Fix.** `lower/senses.rs` says for every step which kinds of time it keeps, in a match with no default. All others are dropped after each step, and the same table tells the API to load a job's labels. `keep_attrs` does not bring them back.

**Tried or guessed first.** A difference of dates kept no trace of its unit, and the tester of the fix found that 2 days were less than 12 hours. Making it a duration would have changed the type that programs read, so it has the attribute `span_units`.

**Tests.** `test_only_some_steps_give_dates` and `test_differences_of_dates_meet_only_in_one_unit` in `test_meanings.py`.

**Cost.** A running total, a smoothing or arithmetic with a number now reads its source's labels when it is planned.
