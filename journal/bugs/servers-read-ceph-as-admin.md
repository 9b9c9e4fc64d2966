# Servers read Ceph with its admin's key

**Found by** reading the code.

**How it showed.** A server's direct reads of packs were made in a session that could do anything.

**Cause.** They used the settings of the supervisor's tools.

**Fix.** Each gateway's machine gets a key that can only read the pool of packs, and servers use that. A server still runs as the same user as its
supervisor, and so could read the other key's file.

**Tests.** `packs_are_read_from_the_osds_with_a_key_that_can_do_nothing_else`.

**Cost.** One more `ceph` command as a gateway starts.
