"""With a token, the parent's log no longer says where it was forked to: only "to PARENT.xxx.pagefold-clearing", which is gone.
And a token with room for one more database can't fork. Promise: auditing.md ("A fork is in the log of both databases");
security.md (--max-databases). Cause: fork.rs forks twice. Control: nothing was deleted.
"""

from rig.by_url import must, say, write
from rig.script import CONTROL, verdict
from rig.tenants import become, guarded

url = guarded().url
write(
    url,
    "a/shop",
    "PRAGMA secure_delete = OFF",
    "CREATE TABLE t(a)",
    "INSERT INTO t VALUES ('kept'), ('a row that goes')",
    "SELECT 1" if CONTROL else "DELETE FROM t WHERE rowid = 2",
)
must(url, "fork", "a/shop", "b/shop")
wrong = ["not in the log"] * ("b/shop" not in say(url, "log", "--cluster", "a/shop").stdout)
become("a/*", "admin", "--max-databases", 2)
wrong += ["refused with 1 of 2 databases"] * (say(url, "fork", "a/shop", "a/trial").returncode != 0)
verdict(bool(wrong), f"fork: {wrong}")
