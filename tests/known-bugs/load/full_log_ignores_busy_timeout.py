#!/usr/bin/python3
"""A commit that finds the log full, because the pack store is behind, is busy at once, whatever its busy_timeout.

Here the pack store is paused until that happens. There is room again long before the timeout would have been over, which is checked.
Cause: `admit_commit` in crates/server/src/owner/prepare.rs answers `Pressure::Refuse` as an outage, and the client does not send that commit again.
"""
from lib import *

TIMEOUT = 120
store, url = small_s3(7965)
serve(7966, '--etcd', etcd(7967)[1], env=dict(os.environ, PAGEFOLD_PACKS=url))
db = connect('shop', timeout=TIMEOUT)
db.execute('CREATE TABLE t(x)')


def refusal():
    try:
        db.execute('REPLACE INTO t(rowid, x) VALUES (1, randomblob(800000))')
    except sqlite3.Error:
        return why(db)


store.send_signal(signal.SIGSTOP)
for _ in range(1000):
    began = time.time()
    if refused := refusal():
        break
took = time.time() - began
need('pack store takes the log' in (refused or ''), 'the log did not fill: %s' % refused)
store.send_signal(signal.SIGCONT)
need(any(not refusal() or time.sleep(1) for _ in range(TIMEOUT // 2)), 'commits did not go on')
verdict(took < TIMEOUT / 2, 'a commit was busy after %.1f s of a timeout of %d s' % (took, TIMEOUT))
