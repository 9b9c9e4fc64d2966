#!/usr/bin/python3
"""After a repair of a lost pack store and a later recovery in place, dropping a fork makes every `recover` fail, and release nothing.

`control` keeps the pack store."""
import shutil, sys
from rig.backups import add_rows, must, packs, server, show
from rig.processes import kill as stop
from rig.script import TMP, verdict

start = lambda folder: server(folder, '--packs', TMP + '/packs')
first = start('first')
add_rows('shop', 5)
must('fork', 'shop', 'trial')
must('drop', 'shop', '--forever', '--yes')
must('backup', '--to', TMP + '/backup')
stop(first)
if 'control' not in sys.argv:
    shutil.rmtree(TMP + '/packs')
first = start('first')
must('recover', '--from', TMP + '/backup', '--verify')
stop(first)
start('second')
must('recover', '--yes')
must('drop', 'trial', '--forever', '--yes')
show('recover', '--release')
done = show('recover', '--release')
verdict(done.returncode, 'recover --release with nothing lost: exit %d, %d packs left' % (done.returncode, len(packs(TMP + '/packs'))))
