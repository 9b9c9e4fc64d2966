#!/usr/bin/python3
"""A process that has neither the extension nor `pagefold run` creates a listed file locally, and exits 0.

Here it is started beside a program under `run`, as cron would. A pattern with `*` matches the file, and it has never been opened on
this machine, so no note is in its place. Any listed file is as open to that where `run` has never been. The control names the file.
Cause: nothing of ours runs in such a process, and `run` can't put a note at every name that a pattern matches.
"""
from lib import *

serve()
WRITE = "import sqlite3; sqlite3.connect('app.db').execute('CREATE TABLE booking(guest)')"


def is_missed(folder, files):
    os.mkdir(folder)
    must(call(under_run(files) + ['true'], cwd=folder))
    done = call(python(WRITE), cwd=folder)
    return done.returncode == 0 and not connect('app').execute('SELECT 1 FROM sqlite_schema').fetchall()


need(not is_missed(TMP + '/control', 'app.db=app'), 'the control failed')
verdict(is_missed(TMP + '/pattern', '*.db=*'), 'the process exited 0, and its table is not in the database')
