#!/usr/bin/python3
"""The server dies with a commit unanswered, and is back well within the timeout. The client still can't learn whether that was saved.

  token      its token has expired meanwhile
  collected  it was stopped meanwhile, and its snapshot has left a short window and been collected
  dropped    it was stopped meanwhile, and its database has been dropped
The control is stopped for as long, and commits.
Cause: the question needs a valid token and a database that can be opened, and is answered from the commits since the transaction's snapshot.
"""
import os, signal, time
from rig.c_interface import elsewhere
from rig.connections import start_python as python
from rig.processes import kill_tree as kill
from rig.programs import pf, serve
from rig.script import TMP, need, verdict
open(TMP + '/trusted', 'w').write(pf('token', 'keygen', TMP + '/key').stdout)
token = lambda *more: pf('token', '--key', TMP + '/key', '--database', '*', '--access', 'admin', *more).stdout.strip()
os.environ['PAGEFOLD_TOKEN'] = token()
server = serve('--token-keys', TMP + '/trusted')
PROGRAM = '''
db = connect(sys.argv[1], sys.argv[2])
db.executescript('CREATE TABLE t(v); BEGIN; INSERT INTO t VALUES (1)')
print(flush=True), input()
try: db.execute('COMMIT'), print('saved')
except sqlite3.Error as error: print(error.sqlite_errorname)
'''
stop = lambda process: (process.send_signal(signal.SIGSTOP), os.waitid(os.P_PID, process.pid, os.WSTOPPED))

apps = {name: python(PROGRAM, name, '') for name in ('control', 'collected', 'dropped')}
apps['token'], expiry = python(PROGRAM, 'token', '&token=' + token('--expires', '6s')), time.time() + 7
need(all(app.stdout.readline() for app in apps.values()), 'a transaction did not begin')
stop(server)
for app in apps.values():
    print(file=app.stdin, flush=True)
time.sleep(0.5)
for app in apps.values():
    stop(app)
kill(server), serve('--token-keys', TMP + '/trusted', port=server.port)

need(pf('drop', 'dropped').returncode == 0, 'nothing was dropped')
elsewhere('collected', 'CREATE TABLE later(v)', 'INSERT INTO later VALUES (1)')
need(pf('retention', 'collected', '1s').returncode == 0, 'the window was not set')
time.sleep(max(2, expiry - time.time()))
need(pf('gc', 'collected').returncode == 0, 'nothing was collected')
for app in apps.values():
    app.send_signal(signal.SIGCONT)
outcomes = {name: app.communicate(timeout=60)[0].strip() for name, app in apps.items()}
need(outcomes.pop('control') == 'saved', 'the control failed')
verdict('SQLITE_IOERR_FSYNC' in outcomes.values(), 'the commits gave %s' % outcomes)
