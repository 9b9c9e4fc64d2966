#!/usr/bin/python3
"""Damage to a page's header in the store of ONE etcd member, while that runs, stops the group if another is then filled from it.

Three etcd machines and a server, packs in a folder. One is cut off for 11,000 writes. A page of the leader's store gets a wrong number, and keeps its records.
The third comes back and is sent that file, whose records compare equal. When the page is next changed or used again both crash, and the group waits for an operator.
Nothing is lost. Breaks promise 7 ("A damaged disk counts as an old or empty one").

Cause: a store's pages are checked only before a start (cluster/src/etcd/structure.rs), and etcd sends the file as it is.
"""
import os, time
from rig.processes import sh
from rig.script import verdict
from rig.site import Site, VOTER, app, need, pf, sql, within
import struct

PAGE, LEAF = 4096, 2
FILLER = "db = connect('filler'); db.execute('CREATE TABLE IF NOT EXISTS t(x)')\nfor n in range(%d): db.execute('REPLACE INTO t(rowid, x) VALUES (1, ?)', [n])"
store = lambda n: site.path(n, 'm%d-etcd0' % n, 'member/snap/db')


def renumber(path, text):
    """Gives each of bbolt's leaves that has this text the number 1 in its header."""
    with open(path, 'r+b') as file:
        pages = list(iter(lambda: file.read(PAGE), b''))
        found = [n for n, page in enumerate(pages) if text in page and struct.unpack_from('<QH', page) == (n, LEAF)]
        for n in found:
            os.pwrite(file.fileno(), struct.pack('<Q', 1), n * PAGE)
    if not found:
        raise Exception('the record is not in the store')


site = Site([dict(VOTER, rack='r%d' % n) for n in range(3)] + [dict(rack='r0', server=True)], packs=True)
site.power_on()
site.until_well()
damaged = 0 if site.leads(0) else 1 if site.leads(1) else 2
sound, absent = (damaged + 1) % 3, (damaged + 2) % 3
sh('ip link set m%d nomaster' % absent)
need(90, lambda: app("for n in range(100): connect('d%d' % n).execute('CREATE TABLE IF NOT EXISTS t(x)')", 60).returncode == 0, 'the databases')
# So that nothing changes the page before it is copied.
site.stop(3)
site.power_on(3)
need(400, lambda: app(FILLER % 11000, 360).returncode == 0, 'the filler')
time.sleep(12)
if not site.leads(damaged):
    damaged, sound = sound, damaged
renumber(store(damaged), b'name/d50')
own = os.stat(store(absent)).st_ino
sh('ip link set m%d master site' % absent)
need(90, lambda: os.stat(store(absent)).st_ino != own, 'the third to be sent a store')
# They may have crashed already.
within(30, lambda: not site.troubles(sound))
for n in range(45, 56):
    pf('drop', 'd%d' % n, '--forever', '--yes', limit=10)
# etcd changes the page when it compacts.
time.sleep(20)
works = within(60, lambda: sql('filler', 'INSERT INTO t VALUES (0)', limit=5))
verdict(not works, 'the group takes commits' if works else 'the group is down: %s' % site.troubles(sound))
