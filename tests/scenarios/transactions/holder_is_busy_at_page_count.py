#!/usr/bin/python3
"""Under `writers=one`, a transaction that already holds the lock is busy at `PRAGMA page_count`.
So is adding a column with a CHECK to a table whose name begins with a digit, for which SQLite checks the whole file.

It takes a plain BEGIN and a read first, in a process that has written before, within 2 s of a server's restart or of other writers.
Cause: its file is padded, and stays so under the lock.
"""
import signal
from rig.c_interface import local
from rig.connections import attempt, connect, failed, overlap
from rig.programs import serve
from rig.script import need, verdict

server = serve()


def fill(c):
    c.executescript('CREATE TABLE migrations(step); CREATE TABLE stock(name); CREATE TABLE "2fa"(name)')
    return c


ALTER = 'ALTER TABLE "2fa" ADD COLUMN n DEFAULT 0 CHECK (n >= 0)'


def migrate(c, sql='PRAGMA page_count'):
    c.execute('BEGIN')
    c.execute('SELECT max(step) FROM migrations').fetchall()
    c.execute('INSERT INTO migrations VALUES (1)')               # from here on it has the lock
    return next(filter(failed, (attempt(c, sql), attempt(c, 'COMMIT'))), None)


need(not migrate(fill(local('plain'))), 'it fails on a local file')
need(not migrate(fill(connect('quiet', '&writers=one'))), 'it fails with no trigger')

c = fill(connect('shared', '&writers=one'))
first, second = connect('shared', '&writers=one'), connect('shared', '&writers=one', timeout=.1)
first.execute('BEGIN IMMEDIATE'), attempt(second, 'BEGIN IMMEDIATE'), first.execute('ROLLBACK')     # one has waited for the other
beside_others = migrate(c)

c = fill(connect('restarted', '&writers=one'))
server.send_signal(signal.SIGTERM), server.wait()
server = serve(port=server.port)
after_restart = migrate(c)

need(not migrate(fill(local('altered')), ALTER), 'ALTER TABLE fails on a local file')
c = fill(connect('altered', '&writers=one'))
overlap(connect('altered'), connect('altered'))
at_alter = migrate(c, ALTER)

found = beside_others, after_restart, at_alter
verdict(any(found), 'the holder of the lock got: beside others %s; alone after a restart %s; at ALTER TABLE %s' % found)
