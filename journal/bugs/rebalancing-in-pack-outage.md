# Rebalancing gave databases away while the pack store was down

**Found by** an independent tester of the servers, on bcdbedd.

**How it showed.** A server had six databases in memory, the pack store hung, and load came. It handed some to an idle server, which could not open them. Their clients got I/O errors until the store was back.

**Cause.** A busy or starved owner let go without knowing that a takeover could succeed.

**Fix.** Before each such move it puts a probe in the database's cell, as `pagefold status` does. If that fails or takes a second, the round ends and nothing moves.
`pagefold move` and SIGTERM are asked for, and go on as before.

**Test.** `no_database_is_handed_over_unasked_while_the_pack_store_is_down`.

**Cost.** A put and a delete for each move. While the pack store is that slow, or full, load is not rebalanced.
