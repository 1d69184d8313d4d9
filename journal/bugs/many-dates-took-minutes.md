# Selecting many dates took minutes (220)

**Found.** By a tester. On 753,888 hours, `sel` with 300,000 dates kept a core of each node busy for over five minutes.

**Cause.** Each date went through the whole axis, to find a time that rounds to it and to ask again whether times are rounded at all.

**Fix.** Rounded times are sorted once, and searched.

**Test.** `test_many_dates_are_selected_from_an_hourly_axis`.
