#!/usr/bin/python3
"""After a power loss of a whole cell, one OSD whose disk is full or read-only keeps the pack store down until it can write. Needs Ceph; about 2 minutes.

Nothing is lost. Breaks "one bad disk heals with no operator".

Cause: any of the disks may have come back old, so the guard waits until all three copies have been compared (cluster/src/ceph/guard.rs), and an OSD
that can't write can't start. Going on with the other two was tried, and lost packs when one of them was old.
"""
from lib import *

site = Site([dict(VOTER, rack='r%d' % n, osds=1, server=n == 0) for n in range(3)])


def commit():
    need(60, lambda: app("connect('db').executescript('CREATE TABLE IF NOT EXISTS t(v); INSERT INTO t VALUES (1)')").returncode == 0, 'a commit')


site.power_on()
site.until_well()
commit()
need(40, lambda: pf('gc', 'db').returncode == 0, 'a fold')
site.power_off()
# Not even root can make a file where a folder is.
os.mkdir(site.path(0, 'm0-osd0', 'writable.new'))
site.power_on()
need(60, lambda: 'cannot write' in site.troubles().get('m0-osd0', ''), 'the OSD to find that it cannot write')
is_well = within(60, lambda: site.only_troubled([0]), 2)
verdict(not is_well, 'a minute after the restart, the two sound OSDs %s' % ('answer' if is_well else 'still wait for the third'))
