#!/usr/bin/python3
"""After a lone server's date has stepped forward, even rightly, a backup of an idle database does not answer for the time at which it began.

The date steps 10 minutes forward, as after its virtual machine was paused, and is then true. A copy that is recovered from the next backup refuses
`export --at` a moment just before that backup, as a time that was lost. No commit is lost. The control has a commit after the step.

Cause: so that a wrong date drags no later commit along, a loan to a backup ends at `steady_date` (history/src/time.rs), which leaves out
a step until the database has a commit, a read by time or a new owner."""
from rig.backups import add_rows, add_rows_by, must, server, show
from rig.clocks import now as moment, wrong_clock
from rig.script import TMP, verdict

library, set_offset = wrong_clock()
set_offset(-600)
server('data', LD_PRELOAD=library)
add_rows_by(library, 'shop', 5), add_rows_by(library, 'control', 5)
set_offset(0)
add_rows('control', 1)
when = moment()
must('backup', '--to', TMP + '/backup')
server('new')
must('recover', '--from', TMP + '/backup')
must('export', 'control', TMP + '/control.db', '--at', when)
done = show('export', 'shop', TMP + '/shop.db', '--at', when)
verdict(done.returncode != 0, 'an export at a moment before the backup exits with %d' % done.returncode)
