#!/usr/bin/python3
"""A thread with a stack of 32 KB, which is enough for a local file, dies with SIGSEGV as it opens a database over TLS.

The controls are the same on a local file, and with 256 KB under `run`.
"""
from lib import *

REQUEST = 'openssl req -x509 -newkey rsa:2048 -nodes '
must(call((REQUEST + '-keyout ca.key -out ca.pem -subj /CN=ca').split(), cwd=TMP))
must(call((REQUEST + '-keyout key.pem -out cert.pem -subj /CN=server -CA ca.pem -CAkey ca.key '
           '-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE').split(), cwd=TMP))
serve(None, '--tls-cert', TMP + '/cert.pem', '--tls-key', TMP + '/key.pem')
os.environ['PAGEFOLD_CA'] = TMP + '/ca.pem'
PROGRAM = '''
    import sqlite3, sys, threading
    threading.stack_size(int(sys.argv[2]) * 1024)
    threading.Thread(target=lambda: sqlite3.connect(sys.argv[1]).executescript('CREATE TABLE IF NOT EXISTS t(x); INSERT INTO t VALUES (1)')).start()
'''
must(call(python(PROGRAM, 'local.db', '32'), cwd=TMP))
must(call(under_run('app.db=shop') + python(PROGRAM, 'app.db', '256'), cwd=TMP))
code = call(under_run('app.db=shop') + python(PROGRAM, 'app.db', '32'), cwd=TMP).returncode
verdict(code < 0, 'the program ended with %d' % code)
