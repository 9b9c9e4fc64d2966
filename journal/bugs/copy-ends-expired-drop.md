# A copy on new disks ended an expired drop

- **Found by** an independent tester.
- **How it showed.** In the copy, `drop --forever` of a name whose drop had expired deleted every pack of a database that was live in the original.
- **Cause.** Two of the three callers that end a drop asked whether the server is a newcomer. The third did not.
- **Fix.** The one function that ends a drop for good asks, in place of the command.
- **Test.** `servers/copy_ends_expired_drop`.
- **Cost.** A copy refuses that command until `--forget-stopped-servers`.
