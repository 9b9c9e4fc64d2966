#!/usr/bin/python3
"""A standby must notice that etcd was put back from a copy, though the funnels outlast the members and the term is the same.

The copy is made, the group has one election, and the standby is paused. Meanwhile a commit is confirmed and folded,
the owner hangs, the pack store stalls, and the copy is put back. Its start is one election too, so it has the same term.
The standby must not take the database over, nor serve it without that commit.

Control: seven servers, which use no funnel.
"""

import json
import os
import re
import shutil
import subprocess
import time
import urllib.request
from signal import SIGCONT, SIGKILL, SIGSTOP

from rig import processes, programs
from rig.by_url import connect, elsewhere, must, pf, write
from rig.connections import start_python
from rig.script import CONTROL, TMP, need, verdict, wait_for
from rig.stores import small_s3

DATA = TMP + "/data"
packs, bucket = small_s3(programs.free_port())
time.sleep(1)
words = ["cluster", "up", "--servers", 7 if CONTROL else 8, "--data", DATA, "--packs", bucket, "--port", 7700]
cluster = programs.start(*words, env=dict(os.environ, PAGEFOLD_METRICS="+2000", TOKIO_WORKER_THREADS="2"))
url = cluster.url
need(wait_for(lambda: pf(url, "create", "shop").returncode == 0, 60), "nothing can be created")
members, servers = ([it for it in json.load(open(DATA + "/nodes.json")) if it["role"] == role] for role in ("etcd", "server"))


def tell(nodes, number):
    for node in nodes:
        processes.send(node["pid"], number)
        if number == SIGSTOP:
            processes.await_stop(node["pid"])


def fields(message):
    rest, found = iter(message), {}

    def number():
        value = shift = 0
        for byte in rest:
            value, shift = value | (byte & 127) << shift, shift + 7
            if byte < 128:
                break
        return value

    while tag := number():
        value = number()
        found[tag >> 3] = bytes(next(rest) for _ in range(value)) if tag & 7 == 2 else value
    return found


def call(member, method, body=b""):
    words = ["curl", "-sm2", "--http2-prior-knowledge", "-H", "content-type: application/grpc", "--data-binary", "@-"]
    words.append(f"http://{member['address']}/etcdserverpb.{method}")
    return fields(subprocess.run(words, input=len(body).to_bytes(5, "big") + body, capture_output=True).stdout[5:])


def status(member=members[0]):
    answer = call(member, "Maintenance/Status")
    head = fields(answer.get(1, b""))
    return dict(id=head.get(2), revision=head.get(3), leader=answer.get(4), index=answer.get(5), term=answer.get(6))


def stands_by(server):
    page = urllib.request.urlopen(f"http://127.0.0.1:{programs.port_of(server['address']) + 2000}/metrics").read().decode()
    return float(re.search(r"^\w*standbys (\S+)", page, re.M)[1])


def keep_busy(seconds, sql="SELECT count(*) FROM t"):
    end = time.time() + seconds
    while time.time() < end:
        db.execute(sql).fetchall()
        time.sleep(0.05)


db = connect(url, "shop")
db.execute("CREATE TABLE t(x)")
keep_busy(8, "INSERT INTO t VALUES (0)")
standby = next(filter(stands_by, servers), None)
need(standby, "there is no standby")
# So that its lease is in use, and it gets a new one as soon as it wakes.
write(url, "other", "CREATE TABLE t(x)")
must(url, "move", "other", standby["address"])
reader = """
db = connect("other")
while True:
    time.sleep(0.02)
    try: db.execute("SELECT * FROM t").fetchall()
    except sqlite3.Error: pass
"""
start_python(reader, env=dict(os.environ, PAGEFOLD_URL=url))
keep_busy(2)
tell(members, SIGSTOP)
processes.sh(f"mkdir {TMP}/copy; cp -a {DATA}/etcd? {TMP}/copy")
tell(members, SIGCONT)
leader = [it for it in members if (now := status(it))["leader"] == now["id"]]
tell(leader, SIGSTOP)
time.sleep(1.2)
tell(leader, SIGCONT)
keep_busy(3)
info = json.loads(must(url, "info", "shop", "--json"))
owner = [it for it in servers if it["address"] == info["owner"]]
tell([it for it in servers if it not in owner], SIGSTOP)
db.execute("INSERT INTO t VALUES (7)")
must("pagefold://" + info["owner"], "gc", "shop")
db.close()
last = status()
for process in packs, cluster:
    process.send_signal(SIGSTOP)
tell(owner, SIGSTOP)
tell(members, SIGKILL)
time.sleep(0.3)
for member in members:
    shutil.rmtree(member["data"])
    os.rename(f"{TMP}/copy/{member['name']}", member["data"])
cluster.send_signal(SIGCONT)
need(wait_for(lambda: all(status(it)["leader"] for it in members), 40), "etcd does not start")
# This stands for the writes of servers that have started since.
while (now := status())["index"] < last["index"] + 5 or now["revision"] < last["revision"] + 5:
    for _ in range(10):
        call(members[0], "KV/Put", b"\n\1z")
need(now["term"] == last["term"], "there was another election")
tell([standby], SIGCONT)
time.sleep(1)
found = elsewhere("pagefold://" + standby["address"], "shop", "SELECT max(x) FROM t")
taken = re.search(r"took over database=shop epoch=\d+ head=\d+", open(f"{DATA}/logs/{standby['name']}.log").read())
said = taken[0] if taken else "nothing"
verdict(found == [[0]] or taken, f"7 came after version {info['version']}; the standby logs {said}; a read gives {found}")
