#!/usr/bin/python3
"""A record that vanishes from ONE etcd member is lost if the other two are cut off in turn, go on running, and are each filled from it.

Three etcd machines and a server, packs in a folder. The third is cut off for 6,000 writes. The server loses power. The first restarts, and the last record of a log
has vanished whole from its store. The second is cut off, and only then does the third come back and get that store. After 12,000 more writes the second comes back and gets it too.
An acknowledged commit is then gone, and its database fails as damaged. Breaks promise 7 ("A damaged disk counts as an old or empty one").

Cause: etcd fills a running member that is far behind as soon as it can reach it. The supervisor has a say only before a start (cluster/src/etcd/refill.rs).
"""
from lib import *
import struct

PAGE, LEAF = 4096, 2
FILLER = "db = connect('filler'); db.execute('CREATE TABLE IF NOT EXISTS t(x)')\nfor n in range(%d): db.execute('REPLACE INTO t(rowid, x) VALUES (1, ?)', [n])"


def remove_record(path, key):
    """Takes it out of the list of each of bbolt's leaves that has it, and returns how many did."""
    store, found = bytearray(open(path, 'rb').read()), 0
    for start in range(0, len(store), PAGE):
        number, flags, count = struct.unpack_from('<QHH', store, start)
        if (number, flags) != (start // PAGE, LEAF):
            continue
        entries = [(kind, at + offset, *sizes) for at in range(start + 16, start + 16 + 16 * count, 16) for kind, offset, *sizes in [struct.unpack_from('<4I', store, at)]]
        kept = [it for it in entries if not store.startswith(b'\n' + bytes([len(key)]) + key, it[1] + it[2])]
        for n, (kind, place, *sizes) in enumerate(kept, 1):
            struct.pack_into('<4I', store, start + 16 * n, kind, place - start - 16 * n, *sizes)
        struct.pack_into('<H', store, start + 10, len(kept))
        found += count - len(kept)
    open(path, 'r+b').write(store)
    return found


site = Site([dict(VOTER, rack='r%d' % n) for n in range(3)] + [dict(rack='r0', server=True)], packs=True)
site.power_on()
site.until_well()
sh('ip link set m2 nomaster')
need(120, lambda: app(FILLER % 6000, 100).returncode == 0, 'the filler')
need(30, lambda: sql('shop', 'CREATE TABLE IF NOT EXISTS t(x)', "INSERT INTO t VALUES ('first')", "INSERT INTO t VALUES ('second')"), 'the commits')
info = json.loads(pf('info', 'shop', '--json').stdout)
site.power_off(3)
site.stop(0)
if not remove_record(site.path(0, 'm0-etcd0', 'member/snap/db'), ('db/%s/log/%016x' % (info['id'], info['version'])).encode()):
    raise Exception('the record is not in the store')
site.power_on(0)
need(60, lambda: site.only_troubled([2, 3]), 'the first two')

store = site.path(2, 'm2-etcd0', 'member/snap/db')
own = os.stat(store).st_ino
sh('ip link set m1 nomaster; ip link set m2 master site')
need(60, lambda: os.stat(store).st_ino != own, 'the third to be sent a store')
site.power_on(3)
# A leader that has just sent its store keeps its entries for 30 s.
time.sleep(31)
need(240, lambda: app(FILLER % 12000, 200).returncode == 0, 'the filler')
sh('ip link set m1 master site')
site.until_well()
rows = within(60, lambda: sql('shop', 'SELECT group_concat(x) FROM t', limit=5))
verdict(rows != 'first,second', 'the acknowledged rows first,second read as %s. %s' % (rows or sql.error, pf('verify', 'shop').stderr.strip()))
