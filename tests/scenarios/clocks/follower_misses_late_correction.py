"""A source's date is 8 s behind from its start, and is put right. The source is lost within two minutes of that. On its
promoted follower, `at=` shows commits that were made up to 8 s after its time.

Cause: a follower keeps each doubt for good, so this one is sent only once the step has lasted (`GLITCH`, history/src/steps.rs).
Control: the promotion is a planned one. Needs cc.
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
set_offset(-8)
other, source = server("other"), server("source", LD_PRELOAD=library)
words = [BIN + "/pagefold", "follow", "--from", source.url]
children.append(subprocess.Popen(words, env=dict(os.environ, PAGEFOLD_URL=other.url), stdout=subprocess.DEVNULL))
add_rows("shop", 1)
when = moment()
time.sleep(1)
add_rows("shop", 1)
time.sleep(10)
set_offset(0)
add_rows("shop", 1)
use(other)
any(ask("shop") == 3 or time.sleep(0.1) for _ in range(600)) or give_up("the follower did not catch up")
if "control" in sys.argv[2:]:
    must("promote")
else:
    stop(source)
    must("promote", "--source-is-down")
found = ask("shop", extra="&at=" + when)
verdict(found == 2, f"before the second row, at= gives {found}")
