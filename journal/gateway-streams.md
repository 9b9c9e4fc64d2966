# A stream starts clean, and a failed one stays failed

Independent tests found four wrong answers in the gateway of 0.2.0, of two kinds. A stream inherited a connection, and it forgot its failure.
Each kind got a random sweep first, and both failed on 0.2.0: `gateway/stream_starts_as_new_connection` and `gateway/failed_transaction_stays_failed`.

## A new connection for each stream

Spare connections saved a stream its open and its reading of the schema. Five pieces of code tried to make a spare look new, and each had been added for one bug: a list of harmless first words,
a reset of the counters, a reading before `describe`, another before `PRAGMA pagefold_version`, and a second run of a first request after a drop. All of that is gone.

| option | outcome |
| --- | --- |
| A spare reads the schema as it is handed over. | Not built. It cures the schema, and leaves each other thing that a connection remembers to be found by a user. |
| A new connection, opened as before. | That looked the database up, took a snapshot, and then had SQLite do both again, only to have words for a failure. |
| A new connection, with SQLite's open first. | Chosen. The database is looked up only if that fails at once. |

The token's client, with its links and pages, used to live as long as its spares. The token's record now holds it.

That made a point read cost far more. These are three alternating runs of `scripts/bench-gateway 2` on 32 idle cores.

| | 0.2.0 | a new connection for every stream |
| --- | --- | --- |
| a lone read's median | 402 to 435 µs | 1,008 to 1,141 µs |
| reads a second on eight cores | 27,362 to 28,365 | 5,603 to 6,487 |

So one narrow case came back, with a proof in place of a list. A connection that has only run a `SELECT` by itself is kept for the next stream that is just that. Its answer counts only if it succeeded and
read a page, since SQLite has then checked the schema. Otherwise the query is asked again on a new connection, which is harmless. Every other stream pays the 0.6 ms, beside its commit's milliseconds.

## Where the caller stands

The gateway keeps what the caller has begun and not ended, beside SQLite's own state. If a failure parts the two, it is repeated for each statement.
`get_autocommit` gives the caller's view, since Python's client sends `ROLLBACK` and `COMMIT` only while that says that it has a transaction.

- **A `COMMIT` that fails ends the transaction,** as on PostgreSQL. Keeping that failure too would have stopped every program that logs a busy commit and goes on.
- **A new `BEGIN` ends a failure.** A program that knows what `OR ROLLBACK` does sends no `ROLLBACK`.
- **A `ROLLBACK` ends it only once it has run.** A first form forgot the failure at the statement's first word, so `ROLLBACK the lot` would have let the rest be saved.
  The sweep then found the same in a stream that had ended, and that a request of 9 MB was answered but not drained, so that Python saw a broken pipe.

## A stream that is gone

A first plan was to answer every unknown baton as a failed transaction. But a connection that has only been idle for five minutes would then fail for good in a program that only reads, since that never rolls back.
Keeping a record of each ended stream would need a bound, and would not outlast a restart. So the baton's first letter says whether its stream has a transaction, and whether its caller has been told of a failure.
It proves nothing and needs no signature: all that it can get is a refusal. A baton of 0.2.0 has no such letter, and counts as one with a transaction.

A `ROLLBACK` succeeds there only if the caller has been told. Otherwise it would go on with a new stream, and not know that its `PRAGMA foreign_keys = OFF` was gone.

What is left is [a request that gets no answer](bugs/python-goes-on-after-lost-connection.md).
