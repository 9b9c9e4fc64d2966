#!/usr/bin/python3
"""Packs are lost if one OSD comes back with an old disk while the only current one is merely full or read-only. Needs Ceph; about 2 minutes.

Three machines. X is off while A and B store packs, and then the power fails. B comes back with an old disk, X with its own, and A can't write at first.
Once it can, it has lost the packs too. Breaks promise 7 ("an old one is held back until its group is healthy without it, or until all members are present").

Cause: so that one full disk does not keep a cell down, the guard counts an unwritable OSD as the one bad disk, and lets the other two go on
(cluster/src/ceph/guard.rs, `lacks_only_a_bad_disk`). `is_known_to_be_old` misses a copy that was made after the last change of peers.
"""
from lib import *

A, B, X = 0, 1, 2
NAMES = ['db%d' % n for n in range(10)]
site = Site([dict(VOTER, rack='r%d' % n, osds=1, server=n == 0) for n in range(3)])


def write_and_fold(row):
    code = '''
for name in %r:
    db = connect(name)
    db.execute('CREATE TABLE IF NOT EXISTS t(id INTEGER PRIMARY KEY, filler)')
    db.execute('REPLACE INTO t VALUES (%d, randomblob(20000))')''' % (NAMES, row)
    need(60, lambda: app(code).returncode == 0, 'commits')
    for name in NAMES:
        need(40, lambda: pf('gc', name).returncode == 0, 'a fold')


osds = lambda: site.ceph('osd', 'dump')['osds']
site.power_on()
site.until_well()
write_and_fold(1)
site.power_off(X)
need(60, lambda: sum(it['up'] for it in osds()) == 2 and site.only_troubled([X]), 'Ceph to go on without X')
time.sleep(3)
disk = site.path(B, 'm%d-osd0' % B)
site.signal(B, 'osd', signal.SIGSTOP)
sh('cp -a --sparse=always %s %s/old' % (disk, TMP))
site.signal(B, 'osd', signal.SIGCONT)
write_and_fold(2)
site.power_off()

sh('rm -r %s; mv %s/old %s' % (disk, TMP, disk))
# Not even root can make a file where a folder is.
obstacle = site.path(A, 'm%d-osd0' % A, 'writable.new')
os.mkdir(obstacle)
site.power_on()
need(60, lambda: 'cannot write' in site.troubles().get('m%d-osd0' % A, ''), 'A to find that it cannot write')
say('without A, the others are', 'well' if within(45, lambda: site.only_troubled([A]), 2) else 'waiting')
os.rmdir(obstacle)
say('with A the cluster is', 'well' if within(60, lambda: not site.troubles(), 2) else 'not well: %s' % site.troubles())

# A server's folder is a cache, which "may be deleted at any time".
server = site.node(0, 'server')['pid']
os.kill(server, signal.SIGSTOP)
shutil.rmtree(site.path(0, 'm0-server', 'cache'), ignore_errors=True)
os.kill(server, signal.SIGKILL)
need(60, lambda: site.node(0, 'server')['pid'] != server and site.node(0, 'server')['ready'], 'the server')
lost, unsure = [], []
for name in NAMES:
    done = pf('verify', name, limit=15)
    if done.returncode or sql(name, 'SELECT count(*) FROM t WHERE length(filler) = 20000', limit=15) != 2:
        why = (done.stderr + done.stdout).strip()
        (lost if 'not exist' in why or 'missing' in why or 'damaged' in why or not done.returncode else unsure).append(name)
        say(name, why[:160], '| SELECT:', sql(name, 'SELECT count(*) FROM t WHERE length(filler) = 20000', limit=15), sql.error)
        if len(unsure) > 2:
            break
if unsure and not lost:
    raise Exception('%s could not be checked' % unsure)
verdict(lost, '%d of %d databases have lost acknowledged commits' % (len(lost), len(NAMES)))
