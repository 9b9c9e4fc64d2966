#!/usr/bin/python3
"""A name such as `ann~1`, or one with a NUL after `ann`, is refused, and does not open the database `ann`.

The control signs up as `ann-1`.
"""

import sqlite3

from rig.packages import package
from rig.programs import serve
from rig.script import CONTROL, verdict

serve()
package()
import pagefold

pagefold.connect("ann").executescript("CREATE TABLE secrets(a); INSERT INTO secrets VALUES ('of Ann')")
seen = {}
for name in ["ann-1"] if CONTROL else ["ann~1", "ann\0x"]:
    try:
        seen[name] = pagefold.connect(name).execute("SELECT * FROM secrets").fetchall()
    except (sqlite3.Error, ValueError) as error:
        print(repr(name), error)
verdict(seen, f"other tenants read {seen}")
