#!/usr/bin/python3
"""If a gateway's first caller is short of its own memory, every tenant's transactions conflict over pages until a restart.

Cause: the extension proves SQLite's layout once for the process, at the first open, and keeps a failure for good
(sqlite/src/internals/mod.rs). The gateway does that open under the caller's account, whose allocator refuses memory to the
proof.

Control: some request has been served before the uploads.
"""

from rig.callers import Caller, outcome
from rig.gateway import Refused, gateway, make_keys, token
from rig.programs import serve
from rig.script import CONTROL, TMP, verdict

keys = make_keys()
serve(*keys)
ann, bob = token("ann"), token("bob")
before = gateway(*keys)
Caller(before, "ann", ann).script("CREATE TABLE files(text)")
Caller(before, "bob", bob).script("CREATE TABLE rooms(id INTEGER PRIMARY KEY, n); INSERT INTO rooms VALUES (1, 0), (2, 0)")
before.terminate()

ours = gateway(*keys, "--memory", "256MiB")
CONTROL and Caller(ours, "bob", bob).once("SELECT * FROM rooms")
for length in range(4 << 20, 4_100_000, -2000):
    if not isinstance(outcome(Caller(ours, "ann", ann).once, "SELECT count(*) FROM files WHERE text = ?", "x" * length), Refused):
        break

errors = []
for _ in range(20):
    streams = [Caller(ours, "bob", bob) for _ in range(2)]
    steps = [(it, sql) for sql in ("BEGIN", "UPDATE rooms SET n = n + 1 WHERE id = %d", "COMMIT") for it in streams]
    results = [outcome(it.run, sql.replace("%d", str(streams.index(it) + 1))) for it, sql in steps]
    errors += [it.code for it in results if isinstance(it, Refused)][:1]
    for it in streams:
        it.close()
complaints = [line for line in open(TMP + "/log") if "does not lay out" in line]
print(*complaints[:1])
verdict(
    complaints,
    "the other tenant's connections go by {}, and {} of 20 pairs of its transactions on different rows had an error {}".format(
        "pages" if complaints else "rows", len(errors), set(errors) or ""
    ),
)
