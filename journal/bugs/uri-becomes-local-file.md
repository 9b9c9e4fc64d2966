# A driver that takes no URIs wrote a local file called `file:shop?vfs=pagefold`

**Found by** an independent tester.

**How it showed.** PHP's `SQLite3`, apsw and bare better-sqlite3 succeeded, and the cluster got nothing.

**Cause.** Only listed files were refused to SQLite's own VFS.

**Fix.** Once the extension is loaded, so is any such name, with advice on standard error.

**Test.** `programs/uri_becomes_local_file`.

**Cost.** A file of that name must be renamed before it is opened beside the extension.
