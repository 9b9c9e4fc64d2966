"""A lone server's date is 3 s ahead for one commit, and is then put right. A time just after that commit is still refused when
the wrong date has long passed, and after a collection and a restart. The control's date is always right.

Cause: nothing records when the misdated commit was really made. See journal/doubtful-times.md.
"""

import time

from rig.backups import add_rows, ask, must, server
from rig.clocks import now as moment
from rig.clocks import wrong_clock
from rig.processes import kill as stop
from rig.script import give_up, verdict

library, set_offset = wrong_clock()


def count_after_second_row(folder, lead):
    set_offset(0)
    first = server(folder, LD_PRELOAD=library)
    add_rows("shop", 1)
    set_offset(lead)
    add_rows("shop", 1)
    when = moment()
    time.sleep(1)
    set_offset(0)
    add_rows("shop", 1)
    time.sleep(2 * lead)
    add_rows("shop", 1)
    must("gc", "shop")
    stop(first)
    server(folder)
    return ask("shop", extra="&at=" + when), ask("shop")


if count_after_second_row("control", 0) != (2, 4):
    give_up("the control failed")
then, now = count_after_second_row("data", 3)
if now != 4:
    give_up(f"the newest version gives {now}")
verdict(then != 2, f"a time at which there were 2 rows gives {then}")
