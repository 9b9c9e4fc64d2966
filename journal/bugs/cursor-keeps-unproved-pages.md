# Beside an open cursor, a connection kept pages that its commit's version does not have

**Found by** independent tests of commits and a random load, on 5645dc8.

**How it showed.** A loop that updated rows beside a cursor corrupted the database while another process sent an index, if `secure_delete` was on or one answer was lost.
It also read its own update back as zeros. After a commit with an online index it read deleted rows, and after a large one a `sqlite_sequence` that no version had.

**Cause.** SQLite keeps its cache across a commit while a cursor is open. The client took "the owner did not say what it altered" for "nothing", though the owner renumbers
even a lone commit's new pages if they are set aside for another. And it took validation to vouch for the whole read set, though that leaves out spared tables and merged sequences.

**Fix.** `Plan::saved` keeps only what it has proof of.

- The connection writes on only if its version is the next, has the length and the free count that SQLite has, and has its new pages under SQLite's numbers.
- Otherwise a `Proof` says what it may still read. That is nothing if the commit went as rows, or if others came first and it had an online index, merged sequences, or
  pages in SQLite's cache that only its ranges spoke for. SQLite's cache is then emptied, besides being checked at each use.
- The owner names what it renumbered or merged in a zeroed commit too. That also protects an extension of 5645dc8.

**Not done.** The first plan was for the owner to say what it had renumbered when asked after a lost answer. The log does not keep a page's first number, so a new owner
could not. The client finds out instead: the owner renumbers in order, and the pages were vacant, so if all of them are in use in the next version then none has moved.
That needs no new message, and works with any owner. Refusing whenever the owner is silent would have stopped a lone writer's loop under `secure_delete on`.

**Test.** `writers/kept_pages.rs`.

**Cost.** One more round trip after a zeroed commit or a lost answer, if it added pages to a file that has free ones. A cursor is busy at its next page after the commits above,
where it could sometimes have gone on.
