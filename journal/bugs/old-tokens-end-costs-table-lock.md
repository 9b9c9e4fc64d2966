# A large transaction lost its tables as its first token expired

**Found by** an independent test of applications.

**How it showed.** A token's file was renewed 7 s before the old token ended. At that end, a waiting writer was let in, and the large transaction was busy.

**Cause.** The owner was told twice that the link had ended: as the token expired, and as the client closed the link for one with the new token. The first time it
[waited for the writer](large-transaction-loses-its-tables.md). The second time it found one that was not beating, and ended it.

**Fix.** A writer that is awaited already stays so, until the same deadline. To have the heartbeat read the file sooner was not needed.

**Test.** `programs/old_tokens_end_costs_table_lock`.

**Cost.** A large transaction whose token ends for good always keeps its tables for the 1.5 s.
