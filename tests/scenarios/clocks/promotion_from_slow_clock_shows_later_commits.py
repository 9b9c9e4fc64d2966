"""A source's date steps back by 8 s. Its follower, whose date is right, is later promoted. There `at=` shows commits that were
made up to 8 s after its time, with no error.

Cause: only `leave_course` (history/src/steps.rs) puts those commits in doubt, at the source's next reboot or move. No
batch has the open step. Control: the clock is mended first. Needs cc.
"""

import os
import subprocess
import sys
import time

from rig.backups import add_rows, ask, must, server
from rig.clocks import now as moment
from rig.clocks import wrong_clock
from rig.processes import children
from rig.programs import use
from rig.script import BIN, verdict

library, set_offset = wrong_clock()
other, source = server("other"), server("source", LD_PRELOAD=library)
add_rows("shop", 0)
words = [BIN + "/pagefold", "follow", "--from", source.url]
children.append(subprocess.Popen(words, env=dict(os.environ, PAGEFOLD_URL=other.url), stdout=subprocess.DEVNULL))
time.sleep(2)
set_offset(-8)
moments = {}
for rows in range(1, 17):
    add_rows("shop", 1)
    moments[rows] = moment()
    time.sleep(1)
if "control" in sys.argv[2:]:
    set_offset(0)
add_rows("shop", 1)
use(other)
must("promote")
answers = {rows: ask("shop", extra="&at=" + when) for rows, when in moments.items()}
wrong = {rows: found for rows, found in answers.items() if isinstance(found, int) and found != rows}
verdict(wrong, f"rows that there were, and that at= gives: {wrong}")
