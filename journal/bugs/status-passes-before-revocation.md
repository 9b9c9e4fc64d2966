# `status` succeeded before a revocation had taken effect

**Found by** an independent tester.

**How it showed.** Right after `token revoke`, `status` succeeded, and the revoked token then committed.

**Cause.** `status` compared the servers' keyrings only with each other, and each looks at its file once a second.

**Fix.** The server that answers also compares its keyring with its file. Once it has the new one, any server that lacks it differs from it.

**Test.** `tenants/status_passes_before_revocation`.

**Cost.** `status` reads that file.
