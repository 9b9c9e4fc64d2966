#!/usr/bin/python3
"""A date steps 40 s ahead, and is then brought back gradually, as chrony does once it is past its first updates. With the
clock right again, `at=` lacks commits that were acknowledged before its time, for good and with no error.

Cause: each second of the correction counts as a step, which is too small to have a cause (`cause_of`,
history/src/steps.rs). After `MOST_STEPS` of them the first step is forgotten, so `take_back` never finds that the date is
back on its course. Control: the date is put right in one step. Needs cc.
"""

import sys
import time

from rig.backups import add_rows, ask, server
from rig.clocks import now as moment
from rig.clocks import wrong_clock
from rig.script import verdict

library, set_offset = wrong_clock()
server("data", LD_PRELOAD=library)
add_rows("shop", 1)
moments = {}
# chrony takes 12 s or more for each second. This takes 1.7.
for rows in range(2, 47):
    set_offset(40 if "control" in sys.argv[2:] else min(40, 47 - rows))
    add_rows("shop", 1)
    time.sleep(1.7)
    moments[rows] = moment()
set_offset(0)
time.sleep(2)
add_rows("shop", 1)
answers = {rows: ask("shop", extra="&at=" + when) for rows, when in moments.items()}
wrong = {rows: found for rows, found in answers.items() if isinstance(found, int) and found < rows - 1}
verdict(wrong, f"rows that there were, and that at= gives: {wrong}")
