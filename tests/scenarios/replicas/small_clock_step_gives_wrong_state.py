#!/usr/bin/python3
"""After a lone server's clock was two minutes ahead for one commit, `at=` gives a state that lacks acknowledged commits, with
no error.

The clock steps ahead, 'second' is committed, and the clock is put right. 'third' is then committed under the right clock. A
snapshot for a time after both has neither. With the clock behind instead, a snapshot has a commit that was made after its time.

Breaks B6. docs/promises.md says that times are only as true as the clocks, but refuses such an interval where the lead was over
five minutes (D114).

Cause: `Timeline` (history/src/time.rs) notes a doubtful interval only for a lead of over five minutes, though the server can
see the step against its steady clock.

Shown in 2 of 2 runs. Control: the clock is left alone. Needs cc.
"""

import sqlite3
import time

from rig.clocks import now, serve_with_own_clock
from rig.connections import connect
from rig.script import CONTROL, verdict
from rig.site import put

server, shift = serve_with_own_clock(7701)


def at(name, moment):
    try:
        return connect(name, "&at=" + moment).execute("SELECT group_concat(a) FROM t").fetchone()[0]
    except sqlite3.Error:
        return None


put("ahead", "first"), put("behind", "first")
shift(0 if CONTROL else 120), time.sleep(2)
put("ahead", "second")
shift(0), time.sleep(2)
put("ahead", "third")
after = now()
time.sleep(2)
shift(0 if CONTROL else -3600), time.sleep(2)
before = now()
time.sleep(2)
put("behind", "second")
shift(0), time.sleep(2)
old, new = at("ahead", after), at("behind", before)
verdict(
    old not in (None, "first,second,third") or new not in (None, "first"),
    f"a time after 'third' gives {old!r}. In the other database, a time before 'second' gives {new!r}",
)
