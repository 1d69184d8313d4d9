# An undo after a restore by number mixed two writes

**Found by** a tester who went to and fro after `restore-backup`.

**Cause.** A user who is asked to restore a variable first makes a mix that lasts until the next command. That mix was kept out of what an undo brings back only if the variable's version was unknown, and with a number it is known.

**Fix.** A restore by number also counts a variable as prepared if the user has just restored it to the cells that are due, and those are not what the current record published. The undo then asks for the variable, as in the other case. This is under the catalog's rules 5, so that older logs replay as they ran.

**Tried or guessed first.** Falling back on what the record published would need no question, but would silently leave out steps that had been appended to that variable alone.

**Tests.** `test_an_undo_after_a_numbered_restore_does_not_mix_two_writes`.

**Cost.** None.
