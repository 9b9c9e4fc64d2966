# An erased twin came back live

**Found by** a random run of the operator's commands, in an independent test.

**How it showed.** A database was deleted for good while an earlier copy of it was among the dropped ones. After a promotion and a complete backup, a recovery made it live.

**Cause.** `follow` copied no tombstone whose name and date of creation any database of the source still had. The dropped copy was too old to end the backup's live one.

**Fix.** It leaves a tombstone out only for a twin that is live, lost, or was dropped later.

**Test.** `regions/erased_twin_comes_back_live`.

**Cost.** The follower may list that earlier copy with the later drop's date.
