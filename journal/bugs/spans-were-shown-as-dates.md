# Differences, sums and spreads of dates were shown as dates

**Found by** the testers of analyses, of clients and of leads.

**Cause.** A result kept its operand's units unless its step dropped them. Some steps that did were also taken to leave labels alone, so their jobs shared the source's.

**Fix.** `lower/senses.rs` says for every step which kinds of time it keeps, in a match with no default. All others are dropped after each step, and the same table tells the API to load a job's labels. `keep_attrs` does not bring them back.

**Tests.** `test_only_some_steps_give_dates` in `test_meanings.py`.

**Cost.** A running total, a smoothing or arithmetic with a number now reads its source's labels when it is planned.
