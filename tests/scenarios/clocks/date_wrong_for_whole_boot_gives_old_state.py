#!/usr/bin/python3
"""A lone server boots with a date that is an hour ahead, commits, and stops. Two hours later it boots with the right date.
For the true time of those commits, `at=` gives the state before them.

Cause: no steady clock spans a reboot, so every reading is that of two outages of an hour (journal/doubtful-times.md)."""

from rig.backups import add_rows, ask, server
from rig.clocks import now as moment
from rig.clocks import reboot, wrong_clock
from rig.script import verdict

HOUR = 3600
library, set_offset = wrong_clock()
for offset in 0, HOUR:
    reboot()
    set_offset(offset)
    running = server("data", LD_PRELOAD=library)
    add_rows("shop", 5)
    running.terminate()
    running.wait()
when = moment()

# This stands for the two hours that pass.
reboot()
set_offset(2 * HOUR)
server("data", LD_PRELOAD=library)
found = ask("shop", extra="&at=" + when)
verdict(found == 5, f"of 10 rows, at= gives {found}")
