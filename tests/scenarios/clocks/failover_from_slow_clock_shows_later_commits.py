#!/usr/bin/python3
"""An owner's date steps back by 8 s. Later its machine is rebooted, and the database goes on under the right date. From then
on `at=` shows commits that were made up to 8 s after its time, for good and with no error. A move or a failover to another
machine does the same.

Cause: the doubt of a step back covers only commits that are dated before the step (`note_commit`, history/src/steps.rs).
The rest is put in doubt only by a *measured* step forward (`take`). In another boot that step is not measured, and passes
for downtime, though it follows an open step back. Control: the clock is mended before the reboot. Needs cc.
"""

import sys
import time

from rig.backups import add_rows, ask, server
from rig.clocks import now as moment
from rig.clocks import reboot, wrong_clock
from rig.processes import kill as stop
from rig.script import verdict

library, set_offset = wrong_clock()
first = server("data", LD_PRELOAD=library)
add_rows("shop", 0)
set_offset(-8)
moments = {}
for rows in range(1, 25):
    add_rows("shop", 1)
    moments[rows] = moment()
    time.sleep(1)
if "control" in sys.argv[2:]:
    set_offset(0)
add_rows("shop", 1)
stop(first)
reboot()
set_offset(0)
server("data", LD_PRELOAD=library)
add_rows("shop", 1)
answers = {rows: ask("shop", extra="&at=" + when) for rows, when in moments.items()}
wrong = {rows: found for rows, found in answers.items() if isinstance(found, int) and found != rows}
verdict(wrong, f"rows that there were, and that at= gives: {wrong}")
