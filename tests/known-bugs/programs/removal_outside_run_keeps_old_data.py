#!/usr/bin/python3
"""A file that one user has imported without --retire is replaced, and another user's program goes on with the imported data.

`run` only warns. In the control both are the same user, and the open fails.
Cause: such a file has no note and no sign, and the record of it is among the state of the user who imported it.
The same goes for one user, if the folder in which the program starts is made anew. That can't be told from a deployment.
"""
from lib import *

serve()
PROGRAM = "import sqlite3; print(sqlite3.connect('app.db').execute('SELECT guest FROM booking').fetchall())"


def is_stale(name, user, is_made_anew=False):
    folder = TMP + '/' + name
    for file, guest in ('app.db', 'old'), ('new.db', 'new'):
        local(folder + '/' + file, "CREATE TABLE booking AS SELECT '%s' AS guest" % guest).close()
    must(pf('import', 'app.db', name, cwd=folder, XDG_STATE_HOME=TMP + '/operator'))
    os.replace(folder + '/new.db', folder + '/app.db')
    if is_made_anew:
        time.sleep(0.1), shutil.rmtree(folder), os.mkdir(folder)
    return 'old' in call(under_run('app.db=' + name) + python(PROGRAM), cwd=folder, XDG_STATE_HOME=TMP + '/' + user).stdout


need(not is_stale('control', 'operator'), 'the control failed')
verdict(is_stale('shop', 'program') or is_stale('anew', 'operator', True), 'the program read the old rows, with no error')
