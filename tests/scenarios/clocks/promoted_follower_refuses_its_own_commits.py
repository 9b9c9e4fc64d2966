"""A lone source's date is 20 s ahead, and is put right. From then on every clock is right. Its follower is later promoted, and
refuses `at=` between its own new commits for as long as the step was, with an error that names times in the future.

Breaks promise 4, by which a follower refuses "the commits in between". These are made in another cluster, by a right clock.
Cause: `doubts_of_commits` (history/src/steps.rs) sends a doubt up to the newest commit plus the step, and a mirror keeps
that for good. `leave_course` cuts the same doubt off at the next owner's date, but a promotion does not.
Control: the date is right from the start. Needs cc.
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
set_offset(0 if "control" in sys.argv[2:] else 20)
other, source = server("other"), server("source", LD_PRELOAD=library)
add_rows("shop", 0)
words = [BIN + "/pagefold", "follow", "--from", source.url]
children.append(subprocess.Popen(words, env=dict(os.environ, PAGEFOLD_URL=other.url), stdout=subprocess.DEVNULL))
time.sleep(2)
set_offset(0)
time.sleep(45)
add_rows("shop", 1)
use(other)
must("promote")
moments = {}
for rows in range(2, 12):
    add_rows("shop", 1)
    time.sleep(0.5)
    moments[rows] = moment()
    time.sleep(0.5)
answers = {rows: ask("shop", extra="&at=" + when) for rows, when in moments.items()}
refused = [rows for rows, found in answers.items() if found != rows]
verdict(refused, f"after the promotion, at= is refused when there were so many rows: {refused}")
