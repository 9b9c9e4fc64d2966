#!/usr/bin/python3
"""A file that was imported without --retire is replaced, and a program on another machine goes on with the imported data.

`run` only warns. Another folder stands for that machine here. In the control it is another user of the same one, and the open fails.
Cause: such a file has no note and no sign, and the records of it are on the machine that imported it.
The same goes for one machine, if the folder in which the program starts is made anew. That can't be told from a deployment.
"""
from lib import *

serve()
PROGRAM = "import sqlite3; print(sqlite3.connect('app.db').execute('SELECT guest FROM booking').fetchall())"


def is_stale(name, user, is_elsewhere=False, is_made_anew=False):
    folder = TMP + '/' + name
    for file, guest in ('app.db', 'old'), ('new.db', 'new'):
        local(folder + '/' + file, "CREATE TABLE booking AS SELECT '%s' AS guest" % guest).close()
    must(pf('import', 'app.db', name, cwd=folder, XDG_STATE_HOME=TMP + '/operator'))
    os.replace(folder + '/new.db', folder + '/app.db')
    if is_elsewhere:
        folder = shutil.copytree(folder, folder + '-elsewhere')
    if is_made_anew:
        time.sleep(0.1), shutil.rmtree(folder), os.mkdir(folder)
    return 'old' in call(under_run('app.db=' + name) + python(PROGRAM), cwd=folder, XDG_STATE_HOME=TMP + '/' + user).stdout


need(not is_stale('control', 'program'), 'the control failed')
verdict(is_stale('shop', 'program', is_elsewhere=True) or is_stale('anew', 'operator', is_made_anew=True), 'the program read the old rows, with no error')
