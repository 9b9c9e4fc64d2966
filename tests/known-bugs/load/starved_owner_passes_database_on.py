#!/usr/bin/python3
"""Three servers each have a twentieth of a core, as a container's quota gives. A busy database goes from one to the next for as long as it is busy.

Cause: an owner that its own work makes late counts as starved if it uses under a quarter of a core, and the idle servers do not
(`Strain::measure` in crates/server/src/ownership/balance.rs).
"""
from lib import *

CORES = 0.05


def limit(server):
    used = lambda: time.clock_gettime(~server.pid << 3 | 2)     # The process's own clock of processor time.
    credit, last = 0, (time.time(), used())
    while time.time() < end:
        time.sleep(0.01)
        before, last = last, (time.time(), used())
        credit = min(credit + (last[0] - before[0]) * CORES - (last[1] - before[1]), CORES / 10)
        credit < 0 and stop_for(server, min(0.5, -credit / CORES))


servers = three_servers()
create('d')
end = time.time() + 80
threads = [in_thread(limit, server) for server in servers] + [in_thread(keep_inserting, 'd', end, 0) for _ in range(50)]
[thread.join() for thread in threads]
verdict(moves() > 1, 'the database moved %d times in 80 s' % moves())
