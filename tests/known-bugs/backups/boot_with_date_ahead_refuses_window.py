"""A lone server boots with a date that is four minutes ahead. A version that is seconds old is refused as expired, though the
window is three minutes. The control boots with the right date. Nothing is deleted.

Cause: across a boot, the step looks like downtime. See journal/bugs/restart-ahead-refuses-window.md.
"""

from rig.backups import add_rows, ask, must, server
from rig.clocks import reboot, wrong_clock
from rig.processes import kill as stop
from rig.script import give_up, verdict

library, set_offset = wrong_clock()


def old_count(folder, lead):
    set_offset(0)
    first = server(folder, LD_PRELOAD=library)
    version = add_rows("shop", 1)
    add_rows("shop", 1)
    must("retention", "shop", "3m")
    stop(first)
    reboot()
    set_offset(lead)
    server(folder, LD_PRELOAD=library)
    if ask("shop") != 2:
        give_up("the newest version does not open")
    return ask("shop", extra=f"&version={version}")


if old_count("control", 0) != 1:
    give_up("the control failed")
found = old_count("data", 240)
verdict(found != 1, f"a version inside the window gives {found}")
