# After a jump, a connection from another thread saved part of a failed transaction

**Found by** reading, and shown by an independent tester.

**How it showed.** A callback was left by `longjmp`. A pool's thread closed that connection and opened the next at the same address.

**Cause.** [The count of calls](jump-spoils-threads-other-connections.md) named its connection by address, and only the opening thread's count was cleared.

**Fix.** Files are numbered as they are opened, and a count holds only for a connection that has a file from before its call. A ring of recent addresses was not chosen, since a long call could outlast it.

**Test.** `transactions/jump_spoils_connection_at_same_address`.

**Cost.** One atomic load for each call.
