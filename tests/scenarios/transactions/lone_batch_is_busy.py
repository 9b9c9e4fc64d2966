#!/usr/bin/python3
"""A job that walks a query and commits in batches is busy halfway, though nobody else has committed.

It takes a server that has restarted (or a move, or a failover), or two other writers that overlapped, in the 2 s before the job's BEGIN.
It shows with `writers=one` too, as under `pagefold run`. On a local file the job succeeds.
Cause: the file is padded, and the owner renumbers the batch's new pages, so SQLite's cache is of no version.
"""
import signal, sqlite3
from rig.c_interface import local
from rig.connections import connect, overlap
from rig.programs import serve
from rig.script import need, verdict

server = serve()


def job(c):
    """Returns the row at which it fails, and why."""
    c.execute('BEGIN')
    rows = c.execute('SELECT id FROM source')
    try:
        for id, in rows:
            c.in_transaction or c.execute('BEGIN')
            c.execute('INSERT INTO target VALUES (?, zeroblob(3000))', (id,))
            id % 10 or c.execute('COMMIT')
        c.commit()
    except sqlite3.Error as error:
        return id, error.sqlite_errorname


def fill(c):
    c.executescript("""CREATE TABLE source(id INTEGER PRIMARY KEY); CREATE TABLE target(id INTEGER PRIMARY KEY, body);
                       WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 50) INSERT INTO source SELECT i FROM n""")
    return c


need(job(fill(local('plain'))) is None, 'the job fails on a local file')
need(job(fill(connect('quiet', '&writers=one'))) is None, 'the job fails with no trigger')

c = fill(connect('overlapped', '&writers=one'))
overlap(connect('overlapped'), connect('overlapped'))        # they commit nothing
after_overlap = job(c)

c = fill(connect('restarted', '&writers=one'))
server.send_signal(signal.SIGTERM), server.wait()
server = serve(port=server.port)
after_restart = job(c)

verdict(after_restart or after_overlap, 'the only writer fails after a restart: %s; after others overlapped: %s' % (after_restart, after_overlap))
