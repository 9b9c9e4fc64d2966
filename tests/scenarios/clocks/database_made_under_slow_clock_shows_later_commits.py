#!/usr/bin/python3
"""A running server's date steps back by 8 s, a database is created and written, and the date is put right. `at=` then shows
commits that were made after its time, for good and with no error, though that server has measured both steps.

Cause: steps are kept for each database (history/src/steps.rs), and a new one knows nothing of the server's earlier steps.
It takes the correction for a first setting of the date. Control: the database is created before the first step. Needs cc.
"""

import sys
import time

from rig.backups import add_rows, ask, server
from rig.clocks import now as moment
from rig.clocks import wrong_clock
from rig.script import verdict

library, set_offset = wrong_clock()
server("data", LD_PRELOAD=library)
add_rows("shop" if "control" in sys.argv[2:] else "other", 0)
time.sleep(2)
set_offset(-8)
time.sleep(2)
add_rows("shop", 1)
when = moment()
time.sleep(4)
add_rows("shop", 4)
time.sleep(8)
set_offset(0)
time.sleep(2)
found = ask("shop", extra="&at=" + when)
verdict(found == 5, f"4 s before its second row, at= gives {found}")
