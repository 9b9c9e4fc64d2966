# A routing session with a read-only replica was always busy

**Found by** an independent test of the fixes to the packages.

**How it showed.** With SQLAlchemy's recipe for routing and a `mode=ro` replica, every `transaction(fn)` that wrote was busy.

**Cause.** It began on the replica, which can't take the lock. Since [the fix for two binds](session-with-two-binds.md) the leader may write only under a lock that it is handed.

**Fix.** It begins on the bind that a flush would get. A `get_bind` that names its leader only for certain mappers still begins on its default.

**Test.** `packages/routing_session_with_read_only_replica_is_busy`.
