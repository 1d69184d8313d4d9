# Ctrl-C waited, `timeout` was cut short, and `import_files` gave up

**Found.** By the clients' tester and the history tester.

**Cause.** Pool threads see no signal, and the pool waited for them. A call stopped after eight refusals. `import_files` had no loop for conflicts.

**Fix.** The Rust client asks `_patience` whether anyone still waits. Only `timeout` ends the retries. `Job.result` starts an imported append or
region again.

**Wrong at first.** Each `result()` started the append again under a new id, so two waiters appended twice. The tester of this fix showed it. The id now
comes from the job that lost.

**The engine.** With xarray before 2026.7, `open_dataset(NAME, engine="halocline", chunks={})` failed inside xarray, which asks for the name's modification time after
the engine has returned. When it first opens a name, the engine now wraps that private function to answer as later releases do. A higher floor would have shut out
users who never make the call.

**Tests.** `test_once.py`, and `test_engine.py` with the oldest xarray.

**Cost.** A call for data that is unavailable now fails after `timeout`, and no longer after about four seconds.
