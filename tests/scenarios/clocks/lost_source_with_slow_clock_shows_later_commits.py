"""A source's date steps back by 8 s, and the source is later lost. On its promoted follower, whose date is right, `at=` shows
commits that were made up to 8 s after its time.

Cause: no batch had the open step (`doubts_of_commits`, history/src/steps.rs). Control: the date is left alone. Needs cc.
"""

import os
import subprocess
import sys
import time

from rig.backups import add_rows, ask, must, server
from rig.clocks import now as moment
from rig.clocks import wrong_clock
from rig.processes import children
from rig.processes import kill as stop
from rig.programs import use
from rig.script import BIN, give_up, verdict

library, set_offset = wrong_clock()
other, source = server("other"), server("source", LD_PRELOAD=library)
add_rows("shop", 0)
words = [BIN + "/pagefold", "follow", "--from", source.url]
children.append(subprocess.Popen(words, env=dict(os.environ, PAGEFOLD_URL=other.url), stdout=subprocess.DEVNULL))
time.sleep(2)
set_offset(0 if "control" in sys.argv[2:] else -8)
moments = {}
for rows in range(1, 25):
    add_rows("shop", 1)
    moments[rows] = moment()
    time.sleep(1)
use(other)
any(ask("shop") == 24 or time.sleep(0.1) for _ in range(600)) or give_up("the follower did not catch up")
stop(source)
must("promote", "--source-is-down")
answers = {rows: ask("shop", extra="&at=" + when) for rows, when in moments.items()}
wrong = {rows: found for rows, found in answers.items() if isinstance(found, int) and found != rows}
verdict(wrong, f"rows that there were, and that at= gives: {wrong}")
