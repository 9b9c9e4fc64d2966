#!/usr/bin/python3
"""After a lone server has started once with a date that is behind, every later drop lasts longer by as much.

It starts an hour behind, and the date is then put right. A database with a window of one second is dropped, and is still there half a minute later.
The control's date was always right. A very first start in 1970 does the same, by decades. Nothing is lost.

Cause: a start takes the tally of time back to the date (`unless_ahead` in history/src/clock.rs), since it may be the tally that is wrong."""
import time
from rig.backups import add_rows, must, server
from rig.clocks import wrong_clock
from rig.processes import kill as stop
from rig.programs import use
from rig.script import give_up, verdict

library, set_offset = wrong_clock()
set_offset(0)
control, first = server('control'), server('data', LD_PRELOAD=library)
stop(first)
set_offset(-3600)
behind = server('data', LD_PRELOAD=library)
add_rows('shop', 1)
time.sleep(1)
set_offset(0)


def is_kept(each):
    use(each)
    return 'brief' in must('list', '--dropped')


for each in behind, control:
    use(each)
    add_rows('brief', 1)
    must('retention', 'brief', '1s')
    must('drop', 'brief')
end = time.time() + 30
while is_kept(behind) and time.time() < end:
    time.sleep(1)
time.sleep(2)
is_kept(control) and give_up("the control's drop has not ended")
verdict(is_kept(behind), 'a drop with a window of 1 s %s' % ('has not ended after 30 s' if is_kept(behind) else 'has ended'))
