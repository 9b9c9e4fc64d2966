#!/usr/bin/python3
"""With `ids loose`, lone INSERT … RETURNING statements can all stay under the exclusive lock while the load lasts. They go one at a time, so
writers that keep their rows open make others busy time after time.

docs/rows.md says that only a process's first runs take that lock, and that loose ids let the rest run side by side. The control is the
same load, except that rows are closed at once for the first seconds.

Cause, from reading: each holder takes the ids of those who wait for a predicate lock, who then ask for the whole database too.
"""
from lib import *

PROCESSES, THREADS, OPEN_SECONDS, BUSY_SECONDS, COUNTED_SECONDS = 10, 4, 0.1, 3, 5


def write(name, slow_from, until):
    db = connect(name, timeout=BUSY_SECONDS)
    while time.monotonic() < until:
        try:
            rows = db.execute('INSERT INTO t(tag) VALUES (1) RETURNING id')
            time.sleep(OPEN_SECONDS if time.monotonic() > slow_from else 0)
            rows.close()
            outcome = b'row\n'
        except sqlite3.OperationalError as error:
            need('BUSY' in error.sqlite_errorname, why(db))
            outcome = b'busy\n'
        if until - COUNTED_SECONDS < time.monotonic() < until:
            os.write(1, outcome)


def load(name, quick_seconds, seconds):
    """Counts the rows and the busy errors of the load's last seconds."""
    connect(name).execute('CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT, tag)')
    need(pf('set', name, 'ids', 'loose').returncode == 0, 'ids could not be set')
    start = time.monotonic()
    command = [sys.executable, '-B', __file__, BIN, name, str(start + quick_seconds), str(start + seconds)]
    writers = [subprocess.Popen(command, stdout=subprocess.PIPE, text=True) for _ in range(PROCESSES)]
    children.extend(writers)
    printed = ''.join(writer.communicate()[0] for writer in writers)
    need(not any(writer.returncode for writer in writers), 'a writer failed: ' + printed[-400:])
    return printed.count('row'), printed.count('busy')


if len(sys.argv) > 2:
    for thread in [in_thread(write, sys.argv[2], *map(float, sys.argv[3:])) for _ in range(THREADS)]:
        thread.join()
    sys.exit()

serve(7702)
# Twice what can be done one at a time.
SIDE_BY_SIDE = 2 * COUNTED_SECONDS / OPEN_SECONDS
control, busy = load('control', quick_seconds=5, seconds=11)
need(control > SIDE_BY_SIDE and not busy, 'the control gave %d rows and %d busy errors' % (control, busy))
rows, busy = load('d', quick_seconds=0, seconds=25)
need(rows, 'no row was given')
verdict(rows < SIDE_BY_SIDE, 'after 20 s of load, the next 5 s gave %d rows and %d busy errors, and the control %d and none' % (rows, busy, control))
