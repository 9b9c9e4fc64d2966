#!/usr/bin/python3
"""On a lone server, `recover --release` passes over a fork whose drop's time is up, and then fails because that fork is not recovered.
That takes a held database whose checkpoint is older than the end of the drop.

Cause: adopting the held database sets the server's count of time back, by which `database_in` in server/src/recovery/borrowers.rs then judges.
`control` leaves the hold out."""
import sys, time
from rig.backups import add_rows, must, server, show
from rig.processes import kill as stop
from rig.script import TMP, verdict

first = server('first', '--packs', TMP + '/packs')
add_rows('held', 3)
if 'control' not in sys.argv:
    must('hold', 'held', '--until', '2100-01-01')
must('gc', 'held')
time.sleep(1)
add_rows('shop', 3)
must('fork', 'shop', 'trial')
must('retention', 'trial', '1s')
must('drop', 'trial')
time.sleep(1.5)
add_rows('shop', 1)
must('gc', 'shop')
stop(first)

server('second', '--packs', TMP + '/packs')
done = show('recover', '--yes', '--release')
verdict(done.returncode != 0, 'recover exits with %d: %s' % (done.returncode, done.stderr.strip()))
