# `status` succeeded while a server went on taking a revoked token

**Found by** an independent test of the operator's tools.

**How it showed.** During an upgrade, a revoked token and a removed key went on writing through a server of 23cab19. A keyring with a slip in it, or one that
was not copied to every machine, did the same on any release.

**Cause.** A server keeps its last keyring if it can't read the next, and nothing compared the servers'.

**Fix.** Each reports a hash of its keyring, and whether that is outdated. `status` fails if one is, if two differ, or if there is a revocation and a server
that can't read one. A server of 5645dc8 reads revocations but reports nothing, so it is not compared.

**Tests.** `servers/old_server_ignores_revocation` and `status_fails_while_a_change_to_the_keyring_has_not_been_taken_up`.

**Cost.** Ten bytes in each report. `status` fails for one heartbeat after each change of a keyring.
