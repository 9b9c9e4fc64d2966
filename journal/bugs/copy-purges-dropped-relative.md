# A copy on new disks purged a fork's dropped parent

- **Found by** an independent tester.
- **How it showed.** The purge of a fork that the copy had made deleted the newest version of the original's database.
- **Cause.** A dropped relative is opened for its purge without an owner, and only owners were told to spare history.
- **Fix.** The purge of a dropped database asks whether the server is a newcomer before it opens anything. One guard in the pack store was not built: that layer does not know when a database was created.
- **Test.** `servers/copy_purges_dropped_relative`.
- **Cost.** Such a purge fails in a copy until `--forget-stopped-servers`.
