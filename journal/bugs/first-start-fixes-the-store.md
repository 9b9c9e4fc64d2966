# A cluster with no database refuses any pack store but its first

**Found by** an independent tester of the marks in the pack store, on 2c59ea92.

**How it showed.** A server was started once without `--packs`, and then with it. It stored no packs, and `gc` failed.

**Cause.** The first start marks the store, whether or not anything is ever put there.

**Still open, rank 3.** No fix was tried. Marking anew while there are no packs would let a bare mount point take a young cluster from its other servers.
Doing so only for a lone server would still let it fold into a bare mount point at its second start, which it now refuses.
The [README](../../docs/known-issues.md) has the way out.

**Test.** `backups/first_start_fixes_the_store`, which is expected to fail.

**Cost.** None.
