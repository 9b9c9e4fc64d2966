#!/usr/bin/python3
"""In a folder that all may write, `run` makes a listed file's folder as its own, so a program that goes on as another user can't write there.

Without the early note the program would have made that folder itself. This looks at the modes, since only root can become another user.
"""
from lib import *

serve()
connect('shop').execute('CREATE TABLE t(a)')
os.umask(0o022)
os.mkdir(site := TMP + '/site')
os.chmod(site, 0o777)
must(call(under_run(site + '/data/app.db=shop') + ['true'], cwd=site))
is_closed = os.path.isdir(site + '/data') and not os.stat(site + '/data').st_mode & 0o002
verdict(is_closed, 'data/ is closed to other users: %s' % is_closed)
