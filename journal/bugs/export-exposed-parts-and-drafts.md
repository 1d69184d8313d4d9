# An export made a private part of a store public, and its draft too

**Found by** the fourth tester of clients, with three scripts.

**How it showed.** After `--overwrite`, a variable's folder that had been private was public. So was every file, if a public README lay at the store's top. An export by root left the owner only the top folder.
The draft of a private file could be read by everybody while it was written, and for good if the export was killed.

**Cause.** [The earlier fix](overwritten-store-and-its-permissions.md) took the top folder and its first file for the whole store, and passed over a file whose mode and group agreed. Permissions were copied only at the end.

**Fix.** Each file and folder takes after the one that it replaces. A new one takes after the nearest old folder, or that folder's metadata. The draft's folder is private from the start. A saved plan's draft had the same fault.

**The tester of the fix** found that a read-only variable now left a hidden copy after each overwrite, and that an export into an empty shared folder had never got its group.
The draft's folders are made writable before they are removed, and the draft passes on the old folder's group and default access list.

**Tests.** `test_export_permissions.py`, and `nobody_else_can_enter_a_draft` in `formats`. The tester's scripts pass.

**Cost.** An overwrite opens each file again and reads two access lists. It was not timed. Only its writer, or root, can delete the draft of a killed export.
