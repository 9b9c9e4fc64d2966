"""A lone server starts with a date 8 s ahead, which is put right. Every later commit has the right date, and `at=` answers. After
the next reboot, all times since the correction are refused for good, however long the server ran. Cause: `leave_course`
(history/src/steps.rs) puts all of them in doubt. Control: the date is always right. Needs cc.
"""

import sys
import time

from rig.backups import add_rows, ask, server
from rig.clocks import now as moment
from rig.clocks import reboot, wrong_clock
from rig.processes import kill as stop
from rig.script import give_up, verdict

library, set_offset = wrong_clock()
set_offset(0 if "control" in sys.argv[2:] else 8)
first = server("data", LD_PRELOAD=library)
add_rows("shop", 1)
set_offset(0)
time.sleep(20)
add_rows("shop", 1)
# No commit is within 8 s of this, so both courses of the date give the same answer.
time.sleep(10)
when = moment()
time.sleep(10)
add_rows("shop", 1)
if (before := ask("shop", extra="&at=" + when)) != 2:
    give_up(f"before the reboot it gives {before}")
stop(first)
reboot()
server("data", LD_PRELOAD=library)
add_rows("shop", 1)
after = ask("shop", extra="&at=" + when)
verdict(after != 2, f"a time that gave 2 rows before the reboot gives {after}")
