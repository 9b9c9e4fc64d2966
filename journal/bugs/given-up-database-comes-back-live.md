# A database that was given up came back live

**Found by** an independent test of the operator's tools.

**How it showed.** After `recover --only`, a database that had been left out was given up with `drop --forever`. The backup kept it for good, and the next recovery made it live.

**Cause.** A tombstone is made from the last checkpoint, and the cluster had none of that id. To a backup it was just missing.

**Fix.** The drop of a name that only a recovery has kept stores a tombstone from its listing. That has the time as its sequence number, so that it is later than whatever the backup has.
It lacks the earlier ids, so after an earlier recovery the backup finds it by its name and date, as it finds a twin. That was tried by hand, and so were a recovery as dropped and an `undrop`.

**Test.** `regions/given_up_database_comes_back_live`.

**Cost.** None is known. The command still says that the pack store has data of it, which is harmless and here untrue.
