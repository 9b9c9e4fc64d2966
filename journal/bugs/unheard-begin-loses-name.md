# A transaction's name was ignored just after a trace callback was set

**Found by** an independent test of the extension.

**How it showed.** `BEGIN TRANSACTION readonly` saved a write, and `locked` took no lock. With a connection for each request, that was every first transaction.

**Cause.** A plain `BEGIN` makes no call to the file, so it goes unheard. A callback that was set inside the transaction also erased the name.

**Fix.** The name is read from the `BEGIN` that is running, or from the one that the driver has kept and whose count of runs has risen. A deferred `BEGIN` that was finalized before the first read, as by `sqlite3_exec`, leaves no trace in SQLite, so that case needed [a tripwire](statements-go-unheard.md).

**Test.** `a_name_holds_though_a_trace_callback_is_set_just_before_or_inside_its_transaction`.

**Cost.** One look at the prepared statements for each new callback.
