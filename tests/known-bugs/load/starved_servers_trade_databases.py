#!/usr/bin/python3
"""All three servers are starved, and nothing moves, as documented. Then one database is created, and the others move between them again and again.

Cause: a server reports whenever it gains a database, even while it is starved (`keep_count` in crates/server/src/node/mod.rs). So the others take it
for healthy, and each database that they give it makes it report again.
"""
from lib import *
import random


def starve(server):
    while time.time() < end:
        stop_for(server, random.uniform(0.15, 0.3)), time.sleep(0.02)


servers, names = three_servers(), ['d%d' % i for i in range(45)]
[create(name) for name in names]
end = time.time() + 65
threads = [in_thread(starve, server) for server in servers] + [in_thread(keep_inserting, name, end, 1) for name in names]
time.sleep(35)
before = moves()
create('new')
time.sleep(max(0, end - time.time() - 1))
verdict(moves() > 0, '%d moves before a database was created, and %d after' % (before, moves() - before))
