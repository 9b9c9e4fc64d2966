#!/usr/bin/python3
"""An old cluster that is cut off from the pack store still acknowledges commits after another has recovered its database in place.

The new one never has them.

Cause: the old servers learn of a recovery only from the pack store (server/src/recovery/watch.rs), and commits go on while that is down."""
from lib import *

store = TMP + '/packs'
server('old', '--packs', store)
add_rows('shop', 5)
must('gc', 'shop')
db = connect('shop')
os.rename(store, store + '.moved')
open(store, 'w').close()
server('new', '--packs', store + '.moved')
must('recover', '--yes')
ask('shop') == 5 or give_up('shop was not recovered')
try:
    is_taken = db.execute("INSERT INTO t(text) VALUES ('late')").rowcount == 1
except sqlite3.Error:
    is_taken = False
verdict(is_taken, 'the old cluster %s a commit after the recovery' % ('acknowledged' if is_taken else 'refused'))
