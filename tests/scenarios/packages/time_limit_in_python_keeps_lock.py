#!/usr/bin/python3
"""If a signal's exception comes while `transaction(fn)` waits for the lock, the process keeps the lock.

Celery's soft time limit and Ctrl-C are such exceptions. Python raises one as soon as `BEGIN` returns, which is with the lock.
The control has no time limit.
"""

from rig.applications import dj, py, shop
from rig.packages import must
from rig.script import verdict

JOBS = """
import signal, sqlite3, threading, time
def end_job(*_):
    raise TimeoutError("timed out")
signal.signal(signal.SIGALRM, end_job)
other = pagefold.connect('shop', isolation_level=None, check_same_thread=False, timeout=2)
def attempt(work):
    try:
        work()
        return 'saved'
    except Exception as error:
        return str(error)
other.execute('BEGIN EXCLUSIVE')
(release := threading.Timer(1.5, other.execute, ['COMMIT'])).start()
signal.setitimer(signal.ITIMER_REAL, 0 if CONTROL else 0.3)
first = attempt(job)
release.join()
print([first in ('saved' * CONTROL, 'timed out'), attempt(lambda: other.execute('UPDATE stock SET n = n + 1')), attempt(job)])
"""

shop()
plain = "db = pagefold.connect('shop')\njob = lambda: pagefold.transaction(db, lambda: db.execute('UPDATE stock SET n = n - 1'))"
django = "job = lambda: transaction(lambda: connection.cursor().execute('UPDATE stock SET n = n - 1'))"
outcomes = [must(py(plain + JOBS)), must(dj(django + JOBS))]
verdict(outcomes != ["[True, 'saved', 'saved']"] * 2, f"after that job, another write and the next job gave {outcomes}")
