# A cold server took a database that only its standby could open

- **Found by** the test suite. `a_busy_database_fails_over_and_is_read_whole_while_the_pack_store_hangs` stalled once on a starved machine, and then passed 126 times.
- **How it showed.** An owner died while the pack store hung. Though its standby was warm, commits did not go on until the pack store was back.
  Freezing the test's process again and again, for up to 0.5 to 1.2 s, gave that in 5 runs of 63. In each, the third server had the ownership record and was waiting for the pack store.
  Nothing proves that the first stall was the same, since it left no log.
- **Cause.** Two ways led past the standby. A client that has found it slow names it as a suspect, and the scans for orphans and for overdue logs never looked for one.
- **Fix.** Before a server that has followed nothing passes over a standby that is still reporting, it lists the database's folder in the pack store. Without an answer in 0.5 s, it leaves the database to the standby.
- **Test.** `a_slow_standby_is_passed_over_only_for_a_server_that_can_open_the_database`. The frozen runs stalled 0 times in 110.
- **Cost.** One read of etcd for each database that a scan takes over, and one listing when a standby is passed over. If the standby has died too and the pack store is that slow, the takeover waits up to 10 s for its report to age.
