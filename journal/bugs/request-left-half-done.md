# A request whose first effect came inside a transaction was left half done

**Found by** outside readers of 0f4ad6b.

**How it showed.** `programs/request_left_half_done`: under `ATOMIC_REQUESTS` a payment was saved in another database, the order lost a conflict, and
the request could not be repeated. Node had the same gap, and SQLAlchemy never took the lock at all.

**Cause.** Only a transaction that began after the effect took the lock.

**Fix.** Work that can't be repeated takes the lock for its transactions. For one that SQLAlchemy begins by itself for a read, a process goes by the place in the
program: it locks where one has ever gone on to write, and at a new place (`programs/sqlalchemy_request_left_half_done`), unless that only reloads an object that was just saved.
Before an effect, each open transaction on another database takes the lock, with `PRAGMA pagefold_take_lock`. If another writer has got ahead, the
attempt is unwound and begins again under the lock. If it can't be, and the transaction is sure to lose, the effect is refused.
A transaction that has only read gives our lock up, with `PRAGMA pagefold_release_lock`, and is then validated as usual: for the request's own second
connection, at the request's end, and after 1.5 s if nothing says that it will write. Otherwise a reload after a commit would stop all writers while a view sends mail.

**Still open.** The first to write from a place can lose if it had no lock (`programs/unexpected_write_is_left_half_done`, which is expected to fail). Locking for every such read was
tried, and is a global lock: nearly every request reloads an object. 200 writers that shared no row, and spent 50 ms after that, served 631 requests where they had served 12,555.
If they read a central database and wrote another, they served 217 for 17,870, and 154 failed.
One that has made way can lose, with an error (`programs/reader_that_made_way_loses`, which is expected to fail). What it has read is with the
program by then, so the only cure is to keep the lock, and with it the false busy errors that making way prevents. The same goes for a transaction that was overtaken before an effect,
in a request that can't begin again. To refuse that effect would fail nearly all such requests on a busy database, though few would lose.
Taking the lock when a reloaded object is first changed would be no cure: others commit while it waits for that.

No other choice is left to a driver. Take two requests that have each committed and now read the same row, of which only the second will go on to write it. Nothing that
we can see tells them apart until that write, so both get the same treatment. If other writers are kept out, that is the global lock above, and for a reader that pauses, a stall
without end. If they are not, one may change the row. The second's write then rests on an old value, so it must fail or lose that update, and its first commit can't be taken back.
On a local file it loses the update, in silence. Only a lock on single rows that the server enforced would do better, and the protocol has none.

A request is also left half done if its wait for the lock outlasts `busy_timeout`, [as on a local file](../promise-check.md#wagtail-on-a-starved-machine)
(`programs/long_wait_leaves_request_half_done`, which is expected to fail, and uses SQLAlchemy). No fix was tried. To wait for longer would override the program's own timeout, and a longer stall would do the same.

**Test.** In `tests/tests/clients/middleware.py`: `test_a_request_whose_first_effect_comes_inside_a_transaction_is_not_left_half_done`, the four after
it, and SQLAlchemy's `test_a_request_that_cannot_be_repeated_takes_the_lock_and_is_not_left_half_done`, `test_a_read_after_a_commit_takes_the_lock` and those
after that. In `package.js`: "a handler whose first effect comes inside a transaction".

**Cost.** Under SQLAlchemy, the first request of a process to query from a place after a commit, or to have a read open there as it writes another database, holds up the other
writers until it ends, for up to 1.5 s. All later ones do, for as long as they take, once one has gone on to write. A request that begins again runs twice as far as its first
effect, even with no conflict, so an outside effect there that it has not declared is done twice. In Node a handler that catches that busy error fails once
in each process.
