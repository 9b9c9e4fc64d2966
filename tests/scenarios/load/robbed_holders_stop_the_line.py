#!/usr/bin/python3
"""While time is stolen from some applications and relays, a busy database with exact ids still serves its writes.

This is the busiest database of journal/the-large-run.md on one machine: its owner, six relays, etcd, and 60 processes that also
write a small database. Every link has a round trip of 2.3 ms, and a write of the log takes about 14. All applications stop for
2 s, and then a fifth of the time is stolen for 22 s. It wants a release build with pagefold-bench, and six idle cores.

Control: the same stop of 2 s, and no theft.
"""

import heapq
import json
import math
import os
import random
import signal
import subprocess
import time
from pathlib import Path

from rig.by_url import serve
from rig.etcd import etcd_at
from rig.network import own_network
from rig.processes import kids, sh, spawn
from rig.programs import pf, server_log
from rig.script import BIN, CONTROL, TMP, cleanups, give_up_if_terminated, need, succeeded, verdict

own_network()
give_up_if_terminated()

RATE, PROCESSES, RELAYS, OWNER = 940, 60, 6, 7433
WARMUP, CALM, ROBBED, AFTER = 6, 2, 22, 12
# The share that is stolen from one application in four and two relays, and from the others.
HEAVY, LIGHT = 0.6, 0.07
# Bursts are log-normal, and of 2 s at most.
MEDIAN_BURST, SIGMA = 0.03, 1.3
# The busiest database's share of the requests under this skew, and the share of those that find something to write.
SKEW, SHARE, FINDS = 3.5, (0.5**-2.5 - 1.5**-2.5) / (0.5**-2.5 - 2.5**-2.5), 0.935


def start_wires():
    sh(f"cc -O2 -o {TMP}/wire {Path(__file__).resolve().parents[2]}/rig/wire.c -lpthread")
    for port, microseconds, threads in (901, 1150, 2), (902, 6000, 1):
        need(spawn([TMP + "/wire", port, microseconds, threads], stdout=subprocess.PIPE).stdout.readline(), "no wire")
    rules = "meta mark 0 tcp dport 2379 redirect to :902; meta mark 0 tcp dport 7433-7499 redirect to :901"
    sh(f"nft 'table ip far {{ chain outgoing {{ type nat hook output priority -100; {rules}; }}; }}'")


def start_servers():
    # The log's time is the wire's to decide, and not that of a shared disk.
    os.mkdir(memory := TMP + "/etcd2379")
    sh(f"mount -t tmpfs -o mode=700 tmpfs {memory}")
    cleanups.append(lambda: subprocess.run(["umount", "-l", memory]))
    stores = "--etcd", etcd_at(2379, "--quota-backend-bytes=8589934592", "--max-wals=2")[1], "--packs", TMP + "/packs"
    servers = [serve(f"s{n}", f"127.0.0.1:{OWNER + n}", *stores, "--relays", 0 if n else RELAYS) for n in range(RELAYS + 1)]
    os.environ["PAGEFOLD_URL"] = "pagefold://" + ",".join(it.address for it in servers)
    return servers


def answer(*words):
    return json.loads(pf(*words, "--json").stdout)


def idle_seconds():
    cores = [line.split() for line in open("/proc/stat") if line.startswith("cpu") and line[3].isdigit()]
    return sum(int(it[4]) + int(it[5]) for it in cores if int(it[0][3:]) in os.sched_getaffinity(0)) / os.sysconf("SC_CLK_TCK")


def steal(victims, until):
    """Stops each process again and again, for its share of the time."""
    draw, mean = random.Random(1), MEDIAN_BURST * math.exp(SIGMA**2 / 2)

    def next_stop(process, share):
        return time.time() + draw.expovariate(share / (1 - share) / mean), signal.SIGSTOP, process, share

    events = sorted(next_stop(os.pidfd_open(pid), share) for pid, share in victims)
    while events:
        at, what, process, share = heapq.heappop(events)
        if what == signal.SIGSTOP and at >= until:
            continue
        time.sleep(max(0, at - time.time()))
        signal.pidfd_send_signal(process, what)
        if what == signal.SIGSTOP:
            length = min(MEDIAN_BURST * draw.lognormvariate(0, SIGMA), max(0, until - at), 2)
            heapq.heappush(events, (time.time() + length, signal.SIGCONT, process, share))
        else:
            heapq.heappush(events, next_stop(process, share))


def until_second(second):
    time.sleep(max(0, begins + WARMUP + second - time.time()))


def usual_p99(seconds):
    return sorted(it["write_p99_ms"] for it in seconds)[len(seconds) // 2] / 1000


start_wires()
servers = start_servers()
job = [
    "hot",
    "--on",
    os.environ["PAGEFOLD_URL"],
    f"--skew={SKEW}",
    *"--databases=2 --mb=20 --keys=autoincrement --ids=exact".split(),
]
succeeded(pf("bench", *job, "--steps=load", timeout=300))
small, busiest = sorted((it["name"] for it in answer("list")), key=lambda name: name.endswith("-0"))
succeeded(pf("move", busiest, servers[0].address))
succeeded(pf("move", small, servers[-1].address))

begins = int(time.time()) + 4
job += [f"--rate={int(RATE / SHARE)}", f"--processes={PROCESSES}", "--threads=8", "--app-ms=0", "--apart=1", f"--warmup={WARMUP}"]
job += [f"--seconds={CALM + ROBBED + AFTER}", "--start-at", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(begins))]
job += ["--steps=load,run,check", f"--save={TMP}/run.json"]
bench = spawn([BIN + "/pagefold-bench", *job], stdout=subprocess.DEVNULL, stderr=open(TMP + "/log", "a"))
until_second(-1)
relays = [it for it in (answer("info", busiest).get("relays") or "").split(", ") if it[-4:].isdigit()]
# A third of them may be resting.
need(bench.poll() is None and len(relays) >= RELAYS * 2 // 3, "the load or the relays did not start: " + server_log()[-500:])
applications = kids(bench.pid)
victims = [(pid, LIGHT if place % 4 else HEAVY) for place, pid in enumerate(applications)]
# The two owners are never robbed.
victims += [(it.pid, HEAVY if place < 2 else LIGHT) for place, it in enumerate(servers[1:-1])]

until_second(CALM)
idle = idle_seconds()
for what, pause in (signal.SIGSTOP, 2), (signal.SIGCONT, 0):
    for pid in applications:
        os.kill(pid, what)
    time.sleep(pause)
steal([] if CONTROL else victims, begins + WARMUP + CALM + ROBBED)
until_second(CALM + ROBBED)
idle_cores = (idle_seconds() - idle) / ROBBED
need(bench.wait(120 + AFTER) == 0, "the benchmark failed: " + server_log()[-500:])
need(answer("info", busiest)["owner"] == servers[0].address, "the database has moved, perhaps because this machine is too busy")

report = answer("bench", "merge", TMP + "/run.json")
need(usual_p99(report["by_second"][:CALM]) <= 0.5 and idle_cores >= 0.5, "this machine is too busy to tell")
robbed, others = (report[it][CALM : CALM + ROBBED] for it in ("by_second", "apart_by_second"))
served, last = sum(it["ended"] for it in robbed) / len(robbed) / RATE / FINDS, usual_p99(robbed[-3:])
verdict(
    last > 4,
    f"{served:.0%} of the writes were served, and after {ROBBED} s they took {last:.1f} s, "
    f"and those of another database {usual_p99(others[-3:]):.1f} s",
)
