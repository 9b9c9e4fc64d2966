# The gateway's `replace` read a blob as UTF-8 in a UTF-16 database

**Found by** an independent tester of the gateway.

**How it showed.** A row that the gateway inserted was missing from an index on `replace(phone, '-', '')` (`gateway/replace_differs_in_utf16`).

**Cause.** The bounded searches have a second connection make SQLite's own call, and that was always in UTF-8.

**Fix.** Each function is registered once for each encoding, with a second connection in that encoding. SQLite picks the database's.

**Test.** `gateway/searches_are_sqlites_in_each_encoding`, a random sweep that failed on 0.2.0.

**Cost.** Sixteen more functions are registered at each open.
