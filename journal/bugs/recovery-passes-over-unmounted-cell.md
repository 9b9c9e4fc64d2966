# After a loss of etcd, `recover` passed over a cell that was not mounted

**Found by** an independent test of the operator's tools.

**How it showed.** With both groups lost and cell 1 a bare mount point, `recover` succeeded, and that cell's names were created again, empty.

**Cause.** Only a group's own commit store knew that its cell has a mark. A new group took any folder, and no listing asked for a mark.

**Fix.** The first cell has a reminder, under `cells/`, of each group whose cell is another, and each of those has one of the first. A group takes no cell that has no mark of it while a reminder exists. A search of the whole store fails unless each group finds its mark. Only `--new-pack-store` takes such a cell, since a group that was lost can't tell whether a backup covers it.

**Test.** `tests/scenarios/backups/recovery_passes_over_unmounted_cell`.

**Cost.** A cell gets its first mark only while the first cell answers, and the first only while all do. A store has no reminders until a server of this release has used it.
