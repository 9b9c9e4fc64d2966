#!/usr/bin/python3
"""A reader that is paused for 20 s just after its snapshot began loses it, under a short window. Promise 4 gives it 30 s.

Cause: a new snapshot has only the owner's brief pin, of 8 s (server/src/pins.rs, GRACE). Its client asks for a real one after 2 to 4 s (client/src/net/pins.rs).
With a second argument, `control`, the same pause begins 5 s later.
"""
import os, signal, subprocess, sys, time
from rig.processes import children
from rig.programs import pf, serve_at as serve
from rig.script import BIN, need, verdict
from rig.stores import connect

serve(7956)
db = connect('shop')
db.execute('CREATE TABLE t(x)')
db.executemany('INSERT INTO t VALUES (randomblob(3000))', [()] * 300)
need(pf('retention', 'shop', '2s').returncode == 0, 'the window')
READER = '''
import os, signal, sqlite3, sys, time
loader = sqlite3.connect(':memory:'); loader.enable_load_extension(True); loader.load_extension(%r)
db = sqlite3.connect('file:shop?vfs=pagefold', uri=True, isolation_level=None)
db.execute('BEGIN'); db.execute('SELECT length(x) FROM t WHERE rowid = 1').fetchall()
time.sleep(%d); os.kill(os.getpid(), signal.SIGSTOP)
try: print(db.execute('SELECT sum(length(x)) FROM t').fetchone()[0])
except sqlite3.Error as error: print(error.sqlite_errorname, db.execute('PRAGMA pagefold_error').fetchone()[0])
''' % (BIN + '/libpagefold', 5 if sys.argv[2:] == ['control'] else 0)
reader = subprocess.Popen([sys.executable, '-c', READER], stdout=subprocess.PIPE, text=True)
children.append(reader)
os.waitpid(reader.pid, os.WUNTRACED)
end = time.time() + 20
while time.time() < end:
    db.execute('UPDATE t SET x = randomblob(2999)')
    time.sleep(0.5)
reader.send_signal(signal.SIGCONT)
answer = reader.stdout.read().strip()
verdict(answer != '900000', 'after a pause of 20 s the reader gets %s' % answer)
