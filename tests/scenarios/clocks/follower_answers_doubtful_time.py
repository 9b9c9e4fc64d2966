#!/usr/bin/python3
"""The source's date is 10 s ahead for one commit, and is put right. For up to a minute, `at=` on the follower then lacks
commits that were acknowledged before that time, with no error. If the source is lost in that minute, the promoted follower
gives that answer for good. The source itself refuses the time.

Cause: a batch takes its doubts from the source's manifest (`Policy::of`, history/src/mirror/batch.rs), but a commit puts
them only in the log. The manifest gets them at the next fold or `tidy_loop`, or if someone opens a time in the source. A
mirror looks for misdating itself only beyond five minutes (`note_misdating`). Control: the date is left alone. Needs cc.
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

NAMES = [f"shop{n}" for n in range(4)]


def add_and_wait_for(rows):
    use(source)
    for name in NAMES:
        add_rows(name, 1)
    use(follower)
    for _ in range(200):
        if all(ask(name) == rows for name in NAMES):
            return use(source)
        time.sleep(0.1)
    give_up("the follower did not catch up")


library, set_offset = wrong_clock()
follower, source = server("follower"), server("source", LD_PRELOAD=library)
words, env = [BIN + "/pagefold", "follow", "--from", source.url], dict(os.environ, PAGEFOLD_URL=follower.url)
children.append(subprocess.Popen(words, env=env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
time.sleep(2)
add_and_wait_for(1)
time.sleep(3)
set_offset(0 if "control" in sys.argv[2:] else 10)
add_and_wait_for(2)
set_offset(0)
add_and_wait_for(3)
when = "&at=" + moment()
time.sleep(2)
use(follower)
before = [ask(name, extra=when) for name in NAMES]
stop(source)
must("promote", "--source-is-down")
after = [ask(name, extra=when) for name in NAMES]
verdict(
    any(isinstance(it, int) and it != 3 for it in before + after),
    f"after the third row, at= on the follower gives {before}, and after its promotion {after}",
)
