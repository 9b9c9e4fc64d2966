#!/usr/bin/python3
"""With `writers=one`, as under `pagefold run`, a transaction that only reads waits for the lock, for up to its busy timeout.

That happens once to each first statement with which all of the process's earlier transactions have gone on to write.
On a local file in WAL mode (the control) it does not wait.
Cause: such a transaction waits its turn before it reads, so that its write can't be overtaken. Nothing says beforehand that it won't write.
"""
import os, time
from rig.applications import Shell, failed, serve
from rig.script import TMP, need, verdict

serve()
WRITE = 'UPDATE counter SET n = n + 1'


def trial(folder, files):
    os.mkdir(folder)
    reader, writer = Shell('app.db', files, 3, folder), Shell('app.db', files, 3, folder)
    writer.must('PRAGMA journal_mode = WAL', 'CREATE TABLE counter AS SELECT 0 AS n')
    reader.must('BEGIN', 'SELECT n FROM counter'), writer.must(WRITE)
    need(failed(reader.sql(WRITE)), 'it was not overtaken')
    reader.must('ROLLBACK'), writer.must('BEGIN IMMEDIATE')
    began = time.monotonic()
    reader.must('BEGIN', 'SELECT n FROM counter', 'COMMIT')
    return time.monotonic() - began


need(trial(TMP + '/control', None) < 2, 'the control failed')
waited = trial(TMP + '/moved', 'app.db=shop')
verdict(waited > 2, 'beside a writer, a reader with a busy timeout of 3 s took %.1f s' % waited)
