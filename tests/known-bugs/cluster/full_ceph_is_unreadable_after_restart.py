#!/usr/bin/python3
"""While Ceph is full, a gateway that is restarted does not come up. After a restart of the cell no database can even be read. It needs Ceph.

Ceph is made full by lowering its ratio. With a second argument, `control`, it is not.
"""
import sys
from rig.script import verdict
from rig.site import Site, VOTER, must, need, sql, within

site = Site([dict(VOTER, server=True, osds=1)] * 3)
site.power_on()
site.until_well(240)
need(60, lambda: sql('shop', 'CREATE TABLE IF NOT EXISTS t AS SELECT 7'), 'a commit')
must('gc', 'shop')
if sys.argv[2:] != ['control']:
    for ratio in ['nearfull', 'backfillfull', 'full']:
        site.ceph('osd', 'set-%s-ratio' % ratio, '0.000001')
    need(60, lambda: 'OSD_FULL' in site.ceph('health')['checks'], 'Ceph to be full')
    need(30, lambda: sql('shop', 'SELECT * FROM t') == 7, 'a read while it is full')
site.stop(0, 1, 2)
site.power_on()
is_read = within(100, lambda: sql('shop', 'SELECT * FROM t') == 7)
verdict(not is_read, 'the read gives %s, and status %s' % (sql.error or 7, site.troubles()))
