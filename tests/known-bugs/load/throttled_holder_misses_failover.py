#!/usr/bin/python3
"""A live holder loses its lock, or the row that RETURNING has given, in a failover while 800 writers of its own scope have the servers hold that scope back.

Cause: each step of the holder's claim waits behind its tenant's long requests, at the server that it asks for the way and at the new owner, which waits only 3 s for it.

It depends on a race, and shows for a few in a hundred of those who are holders as a server is killed.
"""
from lib import *
import random

SECONDS, PORTS = 35, [7500, 7501, 7502]


def rewrite(db):
    db.execute('UPDATE w SET n = n + 1')


def hold(db):
    if random.random() < 0.5:
        db.execute('BEGIN EXCLUSIVE')
        db.execute('INSERT INTO t DEFAULT VALUES')
        finish = db.commit
    else:
        finish = db.execute('INSERT INTO t DEFAULT VALUES RETURNING id').fetchall
    time.sleep(random.random() * 3)
    try:
        finish()
    except sqlite3.Error:
        print(why(db), flush=True)
        raise


def keep_doing(work, name):
    db = None
    while True:
        try:
            db = db or connect(name, timeout=8)
            work(db)
        except sqlite3.Error:
            db and db.close()
            db = None


if sys.argv[2:]:
    work, threads, names = {'rewrite': (rewrite, 16, range(100, 300)), 'hold': (hold, 20, range(100))}[sys.argv[2]]
    for _ in range(threads):
        in_thread(keep_doing, work, 'shop/%d' % random.choice(names))
    time.sleep(SECONDS)
    clean()
    os._exit(0)


def start(port):
    return serve(port, '--etcd', store, '--packs', TMP + '/packs', '--token-keys', TMP + '/trusted', *TLS, data='%s/%d' % (TMP, port))


def token(scope):
    return pf('token', '--key', TMP + '/key', '--database', scope, '--access', 'write').stdout.strip()


open(TMP + '/trusted', 'w').write(pf('token', 'keygen', TMP + '/key').stdout)
subprocess.run('openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem -out cert.pem -subj /CN=db -addext subjectAltName=IP:127.0.0.1'
               ' -addext basicConstraints=critical,CA:FALSE', shell=True, cwd=TMP, check=True, capture_output=True)
TLS, os.environ['PAGEFOLD_CA'] = ['--tls-cert', TMP + '/cert.pem', '--tls-key', TMP + '/key.pem'], TMP + '/cert.pem'
store = etcd(2379)[1]
servers = [start(port) for port in PORTS]
os.environ.update(PAGEFOLD_URL='pagefolds://' + ','.join('127.0.0.1:%d' % port for port in PORTS), PAGEFOLD_TOKEN=token('*'))
for number in range(300):
    connect('shop/%d' % number).executescript('CREATE TABLE t(id INTEGER PRIMARY KEY)' if number < 100 else '''CREATE TABLE w(n, v);
        INSERT INTO w WITH s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 1800) SELECT 1000, zeroblob(3000) FROM s''')
os.environ['PAGEFOLD_TOKEN'] = token('shop/*')
jobs = [subprocess.Popen([sys.executable, __file__, BIN, kind], stdout=subprocess.PIPE, text=True) for kind in ['rewrite'] * 50 + ['hold'] * 12]
children.extend(jobs)
for place, port in enumerate(PORTS):
    time.sleep(6)
    servers[place].kill()
    servers[place].wait()
    time.sleep(1)
    start(port)
losses = [line for job in jobs for line in job.stdout]
verdict(bool(losses), '%d holders lost their commits %s' % (len(losses), set(losses)))
