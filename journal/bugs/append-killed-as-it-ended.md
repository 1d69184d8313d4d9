# An append that was killed as it ended was added again by its repeat

**Found by** the tester of files, whose script still failed now and then.

**How it showed.** A command that was killed in its call to exit, with strace, and then repeated, added its step twice.

**Cause.** The bookmark was removed before the process ended. No order can help, since a process cannot know that its caller saw it succeed.

**Fix.** An append's bookmark stays, with the version that it made. The same command on unchanged files is refused once, unless those steps have gone or a key guards them. For files that the nodes read, `POST /v1/contents/state` tells whether they have changed.

Python's `put` gets no bookmark. A program can be killed just after the call returns, and may well mean to append equal cells twice, so only a key can tell. The manual says so.

**Tests.** `test_an_append_that_has_ended_is_repeated_only_on_purpose`.

**Cost.** A deliberate repeat takes two runs. An append by the nodes looks at its files once more. Not timed.
