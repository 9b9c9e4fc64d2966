# An interrupted fork left the whole database in TMPDIR

**Found by** an independent tester.

**How it showed.** After Ctrl-C in `fork`, an erased row outlasted a purge and later forks in the command's folder.

**Cause.** The copy has a name, since SQLite opens it by that. Only a later `import` or `create --from` removed it.

**Fix.** A shell in a process group of its own waits for the end of a pipe from the command, and then removes the folder. A handler for signals would miss a kill. If the shell dies too, as in a power cut, or there is no `/bin/sh`, the next `fork`, `create --from`, `import` or purge of that user with that `TMPDIR` removes it. A purge on another machine can't.

**Test.** `interrupted_fork_leaves_file_after_purge`, in `erasure`.

**Cost.** One more process for each local copy.
