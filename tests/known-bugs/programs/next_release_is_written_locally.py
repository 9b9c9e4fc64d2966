#!/usr/bin/python3
"""A program is started in the link `live` with no $PWD, the link moves on to a release that has brought an `app.db`, and that is written locally.

The control has $PWD, as under a shell.
Cause: the kernel does not say by which link a folder was entered, and a file of the same name in another folder is to stay local.
"""
from lib import *

serve()
PROGRAM = '''
    import os, sqlite3, sys
    sqlite3.connect('app.db').execute('CREATE TABLE booking(guest)')
    os.remove(sys.argv[1]), os.symlink('2', sys.argv[1]), os.chdir(sys.argv[1])
    sqlite3.connect('app.db').executescript("INSERT INTO booking VALUES ('ann')")
'''


def is_missed(name, has_pwd):
    link = TMP + '/' + name + '/live'
    local(TMP + '/' + name + '/2/app.db', 'CREATE TABLE booking(guest)').close()
    os.mkdir(TMP + '/' + name + '/1'), os.symlink('1', link)
    done = call(under_run('app.db=' + name) + python(PROGRAM, link), cwd=link, PWD=link if has_pwd else '')
    return done.returncode == 0 and not connect(name).execute('SELECT * FROM booking').fetchall()


need(not is_missed('control', True), 'the control failed')
verdict(is_missed('shop', False), 'the program exited 0, and its row is not in the database')
