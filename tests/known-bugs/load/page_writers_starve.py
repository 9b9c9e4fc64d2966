#!/usr/bin/python3
"""Beside 100 writers that are validated by rows, 100 that are validated by pages make about one commit in forty. Over 5% of their attempts wait out
`busy_timeout`, though hardly any two writers want the same row. Here it is `PAGEFOLD_SQLITE_INTERNALS=off` that makes them go by pages.

Cause: while `bookings` is small they lose to the writers of rows, even one at a time. So their class's concurrency limit falls to 1, and it locks
its trees (`ByLosses` and `TreeEscalation` in crates/sequencer). Their line then takes 5 s.

In the control all go by rows.
"""
import os, sqlite3, subprocess, sys, time
from rig.processes import children
from rig.programs import serve_at as serve
from rig.script import BIN, in_thread, need, verdict
from rig.stores import connect
import json, random

THREADS, SECONDS = 10, 20

if len(sys.argv) > 2:
    name, counts = sys.argv[2], []

    def write():
        db, saved, busy = connect(name, timeout=5), 0, 0
        while time.time() < float(sys.argv[3]):
            try:
                db.execute('BEGIN IMMEDIATE')
                db.execute('UPDATE slots SET used = used + 1 WHERE id = ?', [random.randrange(100000)])
                db.execute('INSERT INTO bookings VALUES (?, randomblob(100))', [random.getrandbits(62)])
                time.sleep(0.05)
                db.execute('COMMIT')
                saved += 1
            except sqlite3.OperationalError:
                busy += 1
                db.rollback()
        counts.append((saved, busy))

    [thread.join() for thread in [in_thread(write) for _ in range(THREADS)]]
    print(json.dumps(counts))
    sys.exit()


def run(name, internals):
    """The commits of the first half of the writers, and the commits and busy errors of the second."""
    connect(name).executescript('''CREATE TABLE slots(id INTEGER PRIMARY KEY, used); CREATE TABLE bookings(id INTEGER PRIMARY KEY, notes);
        WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n LIMIT 100000) INSERT INTO slots SELECT i, 0 FROM n''')
    end = str(time.time() + SECONDS)
    jobs = [subprocess.Popen([sys.executable, '-B', __file__, BIN, name, end], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL,
                             env=dict(os.environ, PAGEFOLD_SQLITE_INTERNALS='on' if i < 10 else internals))
            for i in range(20)]
    children.extend(jobs)
    counts = [count for job in jobs for count in json.loads(job.communicate()[0])]
    first, second = counts[:len(counts) // 2], counts[len(counts) // 2:]
    return sum(saved for saved, _ in first), sum(saved for saved, _ in second), sum(busy for _, busy in second)


serve(7433)
_, saved, busy = run('control', 'on')
need(busy < saved / 20, 'by rows, %d attempts were busy and %d committed' % (busy, saved))
others, saved, busy = run('d', 'off')
verdict(busy >= saved / 20, 'those that go by pages made %d commits and were busy %d times, while the others made %d' % (saved, busy, others))
