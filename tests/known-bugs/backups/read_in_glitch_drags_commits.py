#!/usr/bin/python3
"""On a lone server, a date that is ahead for a moment dates all later commits ahead, so that `at=` the true time gives an old state.

The date is a year ahead while one database takes a commit, and one is read `at=` that date. Once it is right again, each takes five
commits, which a read at the present time does not see. The control is left alone during the glitch. After a restart, a backup that is
made by the same wrong date answers for too long, so a copy of it gives an old state for the time of a commit that it lacks.

Cause: a time that has been given out is never given to a later commit, and with fewer than three machines nothing tells a wrong date from
the truth (history/src/time.rs: `version_at` closes any time up to the date, and `steady_date` trusts the date at a takeover)."""
from lib import *

YEAR = 365 * 86400
library, set_offset = wrong_clock()
set_offset(0)
first = server('data', LD_PRELOAD=library)
for name in 'control', 'commit', 'read', 'copy':
    add_rows(name, 5)


def rows_now(name):
    add_rows(name, 5)
    return ask(name, extra='&at=' + moment())


set_offset(YEAR)
run('commit', 'PRAGMA user_version = 1')
ask('read', extra=time.strftime('&at=%Y-%m-%dT%H:%M:%SZ', time.gmtime(time.time() + YEAR - 1)))
set_offset(0)
rows_now('control') == 10 or give_up('the control failed')
rows = [rows_now('commit'), rows_now('read')]

first.terminate(), first.wait()
set_offset(YEAR)
server('data', LD_PRELOAD=library)
must('backup', '--to', TMP + '/backup', LD_PRELOAD=library)
set_offset(0)
add_rows('copy', 5)
when = moment()

set_offset(YEAR + 60)
server('new', LD_PRELOAD=library)
must('recover', '--from', TMP + '/backup', LD_PRELOAD=library)
copied = ask('copy', extra='&at=' + when)
verdict(rows != [10] * 2 or copied == 5, 'of 10 rows, at= gives %s after a commit, %s after a read, and %s in a copy' % (*rows, copied))
