# `status` succeeded while a server could not read its keyring

**Found by** an independent test of tenants.

**How it showed.** A keyring with a revocation was put in place with a mode that the server's user can't read. The token went on working, and nothing was logged.

**Cause.** A failed read was taken for a file that is being replaced.

**Fix.** It counts as a change that makes no sense: it is logged, and `status` fails until the file can be used. The same is logged for a certificate.

**Not chosen.** Refusing every token would let a full table of descriptors, or a slow copy, end every tenant's transactions. [A later fix](unreadable-keyring-takes-revoked-token.md) avoids both.

**Test.** `tenants/unreadable_keyring_passes_status`.

**Cost.** `status` can fail for a moment if the file is deleted and then made again.
