# A URI with `writers=many` loses a joined write in Node

**Found by** an independent tester. 0.2.0 has it too.

**How it showed.** A write that joined another request's open transaction was confirmed, and was lost when that transaction lost a conflict.

**Cause.** The package sets `writers=one` for the process, so that such a transaction takes the lock as it writes. A URI's own `writers=many` overrides that.

**Fix.** In the extension, the package's choice now holds over a URI's. `node:sqlite` can open a URI without the package seeing it.

**Test.** `packages/node_uri_with_many_writers_loses_joined_write`.

**Cost.** A Node program that asked for many writers only in a URI takes the lock to write, until it gives `writers: "many"` to `load`.
