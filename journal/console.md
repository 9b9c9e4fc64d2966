# The console

The page is a few hundred lines of plain JavaScript and CSS, compiled into the program. A framework would have needed a build step
and a second toolchain, for six views that are mostly tables.

**It has no authority.** Each request carries the visitor's token to the cluster, which makes the same checks as for any client.
The token is kept out of the address, which is meant to be shared. The address gets the version's number even when the visitor asked
for the latest, so that a colleague sees the same rows.

**Stored values can't become markup.** One function makes every element, and takes strings only as text. The content security
policy demands Trusted Types and defines none, so the browser would refuse an assignment to `innerHTML` that someone added later.

**SQL runs in a child process.** SQLite's progress handler is asked only between instructions, and one `instr` over two large
blobs is a single instruction that runs for hours. Its limit on memory is for the whole process, so one visitor's query would fail
another's. A child has its own limit and can be killed. `diff` and `blame` run there too, since a database's writer chooses how
large its rows are. The price is a process and a cold cache for each query.

**Each token has a share.** With one queue for eight places, forty endless queries from one tenant made another's `SELECT 1` wait
30 s and fail. A token now gets a quarter of the places, and its surplus waits in a queue of its own. That query takes under a second.

**The timeline reads no commits.** Versions are consecutive, so the number of commits in a bar is the difference of the versions at
its ends. That is 121 lookups for any length of history.

With 4,000 databases on one server, one of them with a million commits, these were the times from navigation to a finished page in
headless Chromium, on a busy machine, with the server's caches partly warm:

| view | ms |
| --- | --- |
| the list of databases | 166 |
| a table's rows, with the timeline | 142 |
| the commits at version 600,000 | 257 |
| one row's history | 317 |
| 100 commits compared; a million | 179; 263, for the first rows |
| the cluster, of which 1,000 is the interval over which rates are taken | 1,174 |

`SCREENSHOTS=FOLDER cargo test --test auditors console` keeps a picture of each view, in light and dark.
