#!/usr/bin/python3
"""A lone server starts with a date that is an hour ahead, commits, and stops. Two hours later it starts with the right date.
For the true time of those commits, `at=` gives the state before them.

Cause: no server saw the date go back, so the store is that of two outages of an hour each (journal/doubtful-times.md)."""

from rig.backups import add_rows, ask, server
from rig.clocks import now as moment
from rig.clocks import wrong_clock
from rig.script import verdict

HOUR = 3600
library, set_offset = wrong_clock()
for offset in 0, HOUR:
    set_offset(offset)
    running = server("data", LD_PRELOAD=library)
    add_rows("shop", 5)
    running.terminate()
    running.wait()
when = moment()

# This stands for the two hours that pass.
set_offset(2 * HOUR)
server("data", LD_PRELOAD=library)
found = ask("shop", extra="&at=" + when)
verdict(found == 5, f"of 10 rows, at= gives {found}")
