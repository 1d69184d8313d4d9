# A call that was lost silently delayed a backup by ten minutes

**Found by** the simulator's seeds for backups. It was not seen on a real network.

**Cause.** Work on files was sent only once, so as not to load storage that is merely slow.

**Fix.** It is sent again after ten seconds, and at doubling intervals, unless the network shows that the call is still open.

**Test.** `a_call_that_is_lost_silently_delays_a_backup_only_briefly`, in the simulator.

**Cost.** None is known. Not timed.
