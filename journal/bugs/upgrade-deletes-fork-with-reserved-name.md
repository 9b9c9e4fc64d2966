# An upgrade deleted a user's fork for its name

**Found by** an independent tester.

**How it showed.** A fork that a user of 0.2.0 had named `shop.pagefold-rehearsal` was deleted for good 20 s after its last use. A plain database with such a name was left out of a backup that succeeded.

**Cause.** Servers, backups, followers and commands knew a working copy by an ending that 0.2.0 let anybody give.

**Fix.** Only a name with Pagefold's own tag is a working copy's: `NAME.5e7c1.pagefold-rehearsal`, which 0.2.0 never gave and which is now refused, or 16 hexadecimal digits before `.pagefold-clearing`. Any other is kept, backed up and followed. A mark in the stored record would also rule out a name that imitates the tag, but changes the format.

**Test.** `upgrade_deletes_fork_with_reserved_name`, in `tenants`.

**Cost.** What a killed rehearsal of 0.2.0 has left is no longer deleted unasked: a purge of its parent fails, and says how to delete it. The longest name that can be rehearsed has 175 bytes, and had 181.
