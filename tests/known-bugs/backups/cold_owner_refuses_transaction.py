"""After a finished `pagefold move`, a transaction that deletes a row of 3 MB is busy at COMMIT though it is alone.

The process has read the row before, so it has the pages and the new owner has not. `control` leaves the move out."""
from lib import *

group = etcd('etcd')
servers = [server(name, '--etcd', group.url, '--packs', TMP + '/packs') for name in 'ab']
time.sleep(2)
run('shop', 'CREATE TABLE files(id INTEGER PRIMARY KEY, body)', 'CREATE TABLE visits(at)',
    'INSERT INTO files VALUES (1, randomblob(3000000)), (2, 2)')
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
        db.execute('DELETE FROM files WHERE id = 1')
        db.execute('COMMIT')
        break
    except sqlite3.OperationalError as error:
        errors.append('%s: %s' % (error, db.execute('PRAGMA pagefold_error').fetchone()[0]))
        db.rollback()
verdict(errors, '%d attempts failed with no other transaction open %s' % (len(errors), errors[:1]))
