#!/usr/bin/python3
"""A server owns a database of another group than its home, as after a move or rebalancing. It crashes and is restarted at once, and nobody asks for
that database. Its last commits then never reach a pack. When the commit store is lost 100 s later, `recover` loses them.

The restarted server does not scan that group. That group's servers see that its address reports, and leave its old lease alone.
With CONTROL=1 both servers have the same home. It needs etcd."""
from lib import *

stores = '--etcd', etcd('etcd0').url, '--etcd', etcd('etcd1').url, '--packs', TMP + '/packs', '--cache', '32MiB'
away = *stores, '--home', 0 if os.environ.get('CONTROL') else 1
first, second = server('s0', *stores), server('s1', *away)
use(first)
for name in ('shop%d' % n for n in range(100)):
    add_rows(name, 1)
    if json.loads(must('info', name, '--json'))['group'] == 0:
        break
must('gc', name)
must('move', name, '127.0.0.1:%d' % second.port)
subprocess.run([sys.executable, '-c', '''import sqlite3
db = sqlite3.connect(':memory:'); db.enable_load_extension(True); db.load_extension(%r)
db = sqlite3.connect('file:%s?vfs=pagefold', uri=True, isolation_level=None)
for _ in range(9): db.execute('INSERT INTO t DEFAULT VALUES')''' % (BIN + '/libpagefold', name)], check=True)
stop(second)
server('s1', *away, port=second.port)
time.sleep(100)

for p in children:
    stop(p)
after = server('after', '--packs', TMP + '/packs')
print(must('recover', '--yes', '--only', name))
rows = ask(name, extra='&url=' + after.url)
verdict(rows != 10, '%s of 10 rows came back, and all were committed 100 s before the loss' % rows)
