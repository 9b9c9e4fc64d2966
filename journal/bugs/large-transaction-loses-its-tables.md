# A large transaction lost its tables at a pause, a new token or a move

**Found by** independent tests of failover and of whole machines.

**How it showed.** A transaction updated a whole table, and its application then worked for 2 s. A waiting writer was let in after 0.5 s, and the large one was busy at `COMMIT`. One that
kept working lost in the same way at `pagefold move`, or when its token was renewed.

**Cause.** The lock of a table was a lease that only the application's own calls renewed. It belonged to one link to one owner.

**Fix.** The heartbeat claims it, as it does a reservation, from the transaction's first write on. An owner moves it to a newer link of the same connection, and waits 1.5 s for one. An owner
that leaves in good order writes who has which trees into the manifest, and the next keeps them for 3 s. A large transaction that has the whole database is treated alike.

A claim over a new link ends what the connection has asked over the old one. So the heartbeat stays on a link that a new token has retired, for as long as the connection has a request there.
That now goes for reservations too.

At first any change of the schema was kept so too. Two existing tests showed that a small one which is left open must lapse as before.

Two other ways were weighed. To have a move wait for such a transaction would not help a server that must stop. A grace period at the next owner would have stopped the writers of all tables.

**Test.** `failover/pause_ends_table_lock`, `failover/move_ends_table_lock` and `failover/idle_table_lock_is_not_handed_on`.

**Cost.** A large transaction that is left open keeps its tables' writers waiting, as on a local file, until the database's budget of five minutes or more is spent. They wait 1.5 s for one
whose process has died. Its heartbeat makes ten requests a second. After an owner's crash nothing is handed over, and the transaction can be busy.
