"""`blame` says to give "a limit for the later changes", and fails in the same words with any limit, if the row has not changed
since duplicates were removed for a new key. Cause: `search` in blame.rs gives up quietly only if it has as many states as
its limit, and the command asks for one more than --limit. Control: there was no duplicate.
"""

from rig.by_url import say, serve, write
from rig.script import CONTROL, verdict

url = serve("server").url
write(
    url,
    "shop",
    "CREATE TABLE users(id INTEGER PRIMARY KEY, mail, role)",
    f"INSERT INTO users VALUES (1, 'ann', 'user'), (2, '{'bob' if CONTROL else 'ann'}', 'guest')",
    "BEGIN EXCLUSIVE",
    "CREATE TABLE new(id, mail PRIMARY KEY, role)",
    "INSERT OR IGNORE INTO new SELECT * FROM users",
    "DROP TABLE users",
    "ALTER TABLE new RENAME TO users",
    "COMMIT",
)
done = say(url, "blame", "shop", "users", "ann", "--limit", 1)
verdict("or a limit" in done.stderr, f"with the least limit, blame exits with {done.returncode}")
