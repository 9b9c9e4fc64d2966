# A `locked` transaction was not told that it had lost the lock

**Found by** an independent test of the packages.

**How it showed.** A holder was frozen for 4 s, and another committed. The holder went on and committed too, where the manual says that it is busy. The database stayed serializable.

**Cause.** Only `BEGIN EXCLUSIVE` and `writers=one` insisted on their lock.

**Fix.** So does a transaction that is named `locked`, or that takes the lock by its process's default. A `yielding` one does not, since it lets go on purpose, and nor does one that has given way.

**Test.** `programs/lost_lock_commits_after_another`, which fails without the fix.

**Cost.** After a freeze or a cut of over 3 s, such a transaction is busy if anyone has committed, where it used to be so only for a conflict.
