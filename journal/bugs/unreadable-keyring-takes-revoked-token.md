# A server that could not read its keyring went on taking a revoked token

**Found by** an independent test of tenants. [An earlier fix](unreadable-keyring-passes-status.md) only made `status` fail.

**How it showed.** The keyring with the revocation had the wrong mode, was missing, or had a slip in it. The token worked for as long as that lasted.

**Cause.** A server went by its last good keyring without limit.

**Fix.** After ten looks in a row, a second apart, that keyring vouches for no token. The server closes its clients' connections, and tells new ones to go elsewhere, as when its store is down.
So another server takes its databases over, and with a lone server they wait. A transaction that was open for the 20 s of such an outage committed afterwards.

| turned down | why |
| --- | --- |
| Refusing at once | A file that is deleted and written again, or gets its owner a moment later, would cost every connection. |
| Calling the tokens bad | Applications would get `SQLITE_AUTH` for a fault of one machine, and not try the next. |
| Counting every failed read | A full table of descriptors would shut everybody out. So a file whose inode, size and change time are as at the last good read counts as read. With the limit at 3 for 14 s, nothing was lost. |
| Keeping the connections open | Their clients would wait and go on, unaware that their locks and pins had gone. |

**Tests.** `servers/server_without_keyring_takes_revoked_token` and `a_server_that_cannot_read_its_keyring_takes_no_token_until_it_can`, which both failed before, and `a_keyring_that_is_missing_for_a_moment_costs_no_connection`.

**Cost.** A slip in the keyring that is copied to every machine stops the cluster until it is mended. A revoked token has up to 11 s more on such a server.

**Seen afterwards,** by an independent test. A certificate that stayed missing was logged as if no token were taken, so the line now says that this holds for the keyring alone.
A database that is pinned to such a server is handed back to it every 8 s. None of 16 long transactions failed for that, and it is not mended.
