#!/usr/bin/python3
"""A worker that has outlived its release opens the listed file by that release's own path, and writes it locally with no error.

Cause: the pattern's link has left that release. It does not lie beside the others and the worker works elsewhere, so it looks like a backup.
"""
from lib import *

serve()
connect('shop').execute('CREATE TABLE t(n)')
for release in 'blue/app', 'green/app':
    local(f'{TMP}/{release}/shop.db', 'CREATE TABLE t(n)').close()
    open(f'{TMP}/{release}/main.py', 'w').close()
os.remove(TMP + '/blue/app/shop.db')
os.symlink('blue/app', TMP + '/live')
insert = 'sqlite3 green/app/shop.db "INSERT INTO t VALUES (1)"'
script = f'ln -sfn green/app live; {insert}; ln -sfn blue/app live; {insert}'
call(under_run(TMP + '/live/shop.db=shop') + ['sh', '-ec', script], cwd=TMP)
need(connect('shop').execute('SELECT n FROM t').fetchall(), 'the first write did not reach the database')
verdict(local(TMP + '/green/app/shop.db').execute('SELECT n FROM t').fetchall(), 'the second write went to a local file')
