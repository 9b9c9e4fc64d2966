#!/usr/bin/python3
"""`recover` passes over a database that was dropped a moment ago, and exits with 0, if the source and the new machine both have a date that is ahead.

While the date is a year ahead, another database takes a commit and is backed up. The recovery, by the same wrong date, does not bring
the dropped one back or mention it, so it can't be undropped.

Cause: a dropped database is passed over once the cluster and the source have both seen its window end. The other database's checkpoint
moves `Survey::last_seen` (recovery/src/survey.rs) by the same wrong clock."""
from lib import *

library, set_offset = wrong_clock()
set_offset(0)
old = server('data', LD_PRELOAD=library)
add_rows('shop', 5), add_rows('other', 1)
must('drop', 'shop')
must('backup', '--to', TMP + '/backup', LD_PRELOAD=library)
set_offset(365 * 86400)
add_rows('other', 1)
must('backup', '--to', TMP + '/backup', LD_PRELOAD=library)
stop(old)
server('new', LD_PRELOAD=library)
done = show('recover', '--from', TMP + '/backup', LD_PRELOAD=library)
show('undrop', 'shop')
rows = ask('shop')
verdict(done.returncode == 0 and rows != 5, 'recover exits with %d, and after undrop shop gives: %s' % (done.returncode, rows))
