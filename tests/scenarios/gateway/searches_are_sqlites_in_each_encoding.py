"""The gateway's own `replace`, `instr` and trims give what SQLite's do, for random texts, blobs and numbers in each encoding.
Otherwise a row that it inserts would be missing from an index on such an expression.
"""

import random
import sqlite3

from rig.gateway import Stream, gateway
from rig.programs import pf, serve
from rig.script import TMP, succeeded, verdict

CALLS = ["replace(a, b, c)", "instr(a, b)", "trim(a, b)", "ltrim(a, b)", "rtrim(a, b)", "replace(a, '-', '')"]
QUERY = "SELECT " + ", ".join(f"typeof({it}) || hex({it})" for it in CALLS) + " FROM t"
dice = random.Random(1)
serve()
port = gateway().port


def value(encoding, longest):
    text = "".join(dice.choices("1-é€😀", k=dice.randint(0, longest)))
    return dice.choice([text, text, text.encode(encoding), text.encode(encoding), None, 11, 1.5])


for encoding in ["UTF-8", "UTF-16le", "UTF-16be"]:
    local = sqlite3.connect(f"{TMP}/{encoding}")
    local.executescript(f"PRAGMA encoding = '{encoding}'; CREATE TABLE t(a, b, c)")
    # The empty text to replace is left out, since SQLite's releases differ over it.
    rows = [[value(encoding, 6), value(encoding, 2) or "-", value(encoding, 2)] for _ in range(600)]
    local.executemany("INSERT INTO t VALUES (?, ?, ?)", rows)
    local.commit()
    succeeded(pf("import", f"{TMP}/{encoding}", encoding))
    for row, ours, theirs in zip(rows, Stream(port, encoding).once(QUERY), local.execute(QUERY), strict=True):
        if ours != theirs:
            verdict(True, f"in {encoding}, {row} gives {ours} and not {theirs}")
verdict(False, "each function answers as SQLite's does")
