#!/usr/bin/python3
"""A thread with a stack of 32 KB, which is enough for a local file, dies with SIGSEGV as it opens a database under `pagefold run`.

The controls are the same on a local file, and with 64 KB under `run`.
"""
from lib import *

serve()
PROGRAM = '''
    import sqlite3, sys, threading
    threading.stack_size(int(sys.argv[2]) * 1024)
    threading.Thread(target=lambda: sqlite3.connect(sys.argv[1]).executescript('CREATE TABLE IF NOT EXISTS t(x); INSERT INTO t VALUES (1)')).start()
'''
must(call(python(PROGRAM, 'local.db', '32'), cwd=TMP))
must(call(under_run('app.db=shop') + python(PROGRAM, 'app.db', '64'), cwd=TMP))
code = call(under_run('app.db=shop') + python(PROGRAM, 'app.db', '32'), cwd=TMP).returncode
verdict(code < 0, 'the program ended with %d' % code)
