"""A lone server's date is 8 s ahead from its start, and stays so. `at=` the present lacks commits that it has acknowledged.
The same holds for two machines, since either may be the wrong one.

Cause: every reading is that of a right clock and a client that asks for 8 s ago (journal/doubtful-times.md).
Control: the date is right. Needs cc.
"""

import sys
import time

from rig.backups import add_rows, ask, server
from rig.clocks import now as moment
from rig.clocks import wrong_clock
from rig.script import verdict

LEAD = 8
library, set_offset = wrong_clock()
set_offset(0 if "control" in sys.argv[2:] else LEAD)
server("data", LD_PRELOAD=library)
add_rows("shop", 1)
time.sleep(LEAD + 1)
add_rows("shop", 1)
found = ask("shop", extra="&at=" + moment())
verdict(found == 1, f"after the second row, at= gives {found}")
