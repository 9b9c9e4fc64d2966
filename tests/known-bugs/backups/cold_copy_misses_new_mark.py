#!/usr/bin/python3
"""An old copy of the commit store from before a lost pack store was replaced: `recover` takes the right store for a wrong one.

`control` keeps the pack store."""
from lib import *

start = lambda: server('data', '--packs', TMP + '/packs', port=port)
port = free_port()
running = start()
add_rows('shop', 5)
must('backup', '--to', TMP + '/backup')
stop(running)
shutil.copytree(TMP + '/data', TMP + '/copy')
if 'control' not in sys.argv:
    shutil.rmtree(TMP + '/packs')
running = start()
must('recover', '--from', TMP + '/backup', '--verify')
add_rows('shop', 5)
must('gc', 'shop')
stop(running)
shutil.rmtree(TMP + '/data')
shutil.copytree(TMP + '/copy', TMP + '/data')
start()
done = show('recover', '--yes', PAGEFOLD_TIMEOUT='3s')
if done.returncode:
    show('recover', '--yes', '--from', TMP + '/backup', '--verify')
verdict(done.returncode, 'recover: exit %d. In the end shop has %s rows of 10' % (done.returncode, ask('shop')))
