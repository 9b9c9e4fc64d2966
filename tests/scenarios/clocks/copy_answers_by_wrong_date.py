#!/usr/bin/python3
"""A lone server restarts with a date that is a year ahead, and is backed up by a machine with the same date. A copy that is
recovered from that very run, once the date has come, gives an old state for the time of a commit that it lacks.

Cause: the backup has the same bytes as one of a server that was really down for a year (journal/doubtful-times.md)."""

from rig.backups import add_rows, ask, must, server
from rig.clocks import now as moment
from rig.clocks import wrong_clock
from rig.script import TMP, verdict

YEAR = 365 * 86400
library, set_offset = wrong_clock()
set_offset(0)
first = server("data", LD_PRELOAD=library)
add_rows("copy", 5)

first.terminate(), first.wait()
set_offset(YEAR)
server("data", LD_PRELOAD=library)
must("backup", "--to", TMP + "/backup", LD_PRELOAD=library)
set_offset(0)
add_rows("copy", 5)
when = moment()

set_offset(YEAR + 60)
server("new", LD_PRELOAD=library)
must("recover", "--from", TMP + "/backup", LD_PRELOAD=library)
copied = ask("copy", extra="&at=" + when)
verdict(copied == 5, f"of 10 rows, at= gives {copied} in a copy")
