# Two long reductions held the memory that other users' jobs need

**Found by** the tester of stress and limits. Beside two long maxima of one user, another's cumsum finished no brick in 30 s.

**Cause.** A brick holds its room for inputs until its column is reduced. Each run could take half of that budget, so two took all.

**Fix.** The budgets for the inputs of outputs, summaries and witnesses have a share for each user, with medium jobs apart from large ones.
A user may also have one reservation of up to a sixteenth in half of the quarter that is kept for small jobs.

**Test.** `long_jobs_leave_room_for_each_further_user`.

**Cost.** Not timed. One user's large jobs together get half of the room for inputs, where they got three quarters. Small jobs are sure of an eighth, and not a quarter.
The long jobs of several users can still fill a budget.
