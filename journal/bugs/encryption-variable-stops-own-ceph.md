# A backup's encryption settings stopped the supervisors' Ceph

**Found by** an independent test of regions.

**How it showed.** With `AWS_SERVER_SIDE_ENCRYPTION` in a supervisor's environment, no pack was stored.

**Cause.** Every location inherited those settings.

**Fix.** The location of the supervisors' own Ceph has `environment=none`.

**Test.** `regions/encryption_variable_stops_own_ceph`.

**Cost.** None.
