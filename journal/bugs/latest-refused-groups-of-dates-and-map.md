# A plan on `latest` refused `groupby` by several parts of dates, and `Dataset.map`

**Found by** the clients' tester.

**How it showed.** Both raised "has no times until it runs", though neither asks for a time.

**Cause.** The client read the times for itself: to list the groups, and to find which variables are bounds.

**Fix.** Each date's group is found in the plan, and only the list of groups is today's. The plan joins that list to the one of its run, so a run that has other groups is refused and drops no cell. `map` looks at today's labels only to choose its bounds.

**Tests.** Three recipes of `test_a_saved_plan_follows_an_append`, and `test_a_plan_by_several_parts_of_dates_is_refused_once_it_has_other_groups`.

**Cost.** Such a plan has a few more steps on the time axis. Not timed.
