"""After a finished `pagefold move`, a transaction that updates 700 rows is busy at COMMIT though it is alone.

The process has read the rows before, so it has the pages and the new owner has not. `control` leaves the move out."""
from lib import *

group = etcd('etcd')
servers = [server(name, '--etcd', group.url, '--packs', TMP + '/packs') for name in 'ab']
time.sleep(2)
run('shop', 'CREATE TABLE files(id INTEGER PRIMARY KEY, n, body)', 'CREATE TABLE visits(at)',
    'WITH n(i) AS (VALUES (0) UNION ALL SELECT i + 1 FROM n LIMIT 700) INSERT INTO files SELECT i, 2, randomblob(2100) FROM n')
db = connect('shop', timeout=30)
db.execute('SELECT body FROM files').fetchall()
must('gc', 'shop')
if 'control' not in sys.argv:
    info = must('info', 'shop')
    must('move', 'shop', '127.0.0.1:%d' % next(it.port for it in servers if ':%d' % it.port not in info))
other, errors = connect('shop'), []
for attempt in range(10):
    for each in [other, db, other]:
        each.execute('INSERT INTO visits VALUES (1)')
    try:
        db.execute('BEGIN')
        for key in range(700):
            db.execute('UPDATE files SET n = 3 WHERE id = ?', (key,))
        db.execute('COMMIT')
        break
    except sqlite3.OperationalError as error:
        errors.append('%s: %s' % (error, db.execute('PRAGMA pagefold_error').fetchone()[0]))
        db.rollback()
verdict(errors, '%d attempts failed with no other transaction open %s' % (len(errors), errors[:1]))
