# `recover` took a brief unmount of the backup for damage

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** The backup's folder was away for some milliseconds. `recover` called sound packs missing, and brought databases back without the versions that need them.

**Cause.** Only `backup` looked for the backup's marker around each request. A first script, whose unmount lasted, showed nothing: `recover` reads the checkpoints again before it believes in damage, and finds them changed.

**Fix.** `recover` has the same guard, if it can read the marker as it begins. A backup whose marker is lost must still be recovered, and a dead cluster's pack store has none, so those two have no guard.
A whole unmount can fit between the guard's two looks, so it now also repeats a request that finds nothing.

**Test.** `regions/recovery_takes_unmount_for_damage`, which failed three times of three before.

**Cost.** Two reads of a small file for each request to a backup's folder. Not measured.
