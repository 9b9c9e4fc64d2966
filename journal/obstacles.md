# Saying why a connection is slow, and what would help

## The problem

Validation by rows needs a few things of a connection: our trace callback, a release of SQLite whose opcodes we know, a cache that can be
flushed. Without one, everything stays correct and goes by pages, where inserts beside many writers were 24 times slower. With a trace
callback of the application's nothing at all was reported, since the code that reports runs in our callback. A newer SQLite shared one
message with `PAGEFOLD_SQLITE_INTERNALS=off`, and `cache_spill = off` showed as "SQLite would not empty its cache".

`pagefold hot` also misled. It knew only a tree's name and its counts, so it told a table with UUID keys to use random ids, and TPC-B's one
`branches` row to spread over more pages. In TPC-C it put 93% of the waiting on `warehouse`, whose holders were queueing for hidden rowids.

## Obstacles

Such a cause is an `Obstacle`, with a reason, a remedy and a label. It is reported only when the owner is offering rows, so a lone writer
hears nothing.

- **Finding a lost callback.** SQLite has no function that tells whose callback it has, and reading that from its memory would add a
  private field. So we go by silence: a statement commits, and none has been heard to start since the last commit. That can miss the first
  commit after the change. Backups and blobs are always silent, and are left out.
- **An authorizer** was thought to send everything to pages, as it did while programs were listed with `EXPLAIN`. They are now read from the
  statement, and a test shows that one which allows everything costs nothing. One that refuses pragmas still keeps us from setting
  `mmap_size`, and so sends queries to pages. That used to be reported as "the connection was used for something else".
- **On the wire** it is an ordinary fallback with a fixed text. A new message would have needed a new version of the protocol, and an old
  server could not have shown it. The price is that the reasons' words must not change. The metric's label comes from our own list, so a
  client can't make up series.
- **Standard error as well as `sqlite3_log`,** because Python and most other drivers give no way to listen to the latter. It is at most one
  line for each cause in a process's life.

## Certifying a release

The operator's setting names exact releases. A switch for "anything newer" would outlive the reason it was set for, and allow the next
upgrade untested. A signed certificate would guard only against the operator, who can rebuild the extension anyway.

## Advice

The command reads the schema itself, with the reader that `diff` uses. The owner goes on needing no schema, and the protocol is unchanged.

The counts don't tell a lost rowid from another conflict in the same table, nor what the holder of a row was waiting for. So the advice
names both causes of a conflict, and sends the reader from a hot row to any table whose inserts queue, which is a likely cause and not a
proven one. At first any such table was named, and TPC-B's `branches` was blamed on `history`, which had 3 ms of 60 s of waiting. A queue
now needs 1% of it: TPC-C's `order_line` had 19%.

Whether writers go mostly by pages is judged for the whole database, not for each tree, and from the counts of statements. Those leave out
a kind of transaction that has stopped trying rows, so the judgement errs towards rows.
