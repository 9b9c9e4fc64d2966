#!/usr/bin/python3
"""etcd is swapped for a copy that is seconds old, behind a proxy that keeps the servers' connections open, and whose address the
member advertises as its own. A server then creates a name again that the copy lacks, and its application finds no rows.

Cause: at a member's own address, a connection that still answered counted as proof (store/src/etcd/vigil.rs).
Control: etcd restarts on its own disk. It needs Node.
"""

import os
import shutil
import signal
import subprocess

from rig.by_url import elsewhere, must, serve
from rig.processes import children, kill_tree, stop
from rig.programs import free_address
from rig.regions import make
from rig.script import CONTROL, TMP, verdict

PROXY = """
const http2 = require('http2'), [near, far] = process.argv.slice(1), ignore = () => {};
let member;
http2.createServer().on('stream', (client, headers) => {
  if (!member || member.closed || member.destroyed) member = http2.connect(far).on('error', ignore);
  const call = member.request(headers).on('error', ignore);
  let trailers;
  client.on('error', ignore).on('wantTrailers', () => client.sendTrailers(trailers ?? {})).pipe(call);
  call.on('trailers', (it) => (trailers = it)).on('close', () => trailers || client.destroy());
  call.on('response', (head) => client.destroyed || (client.respond(head, { waitForTrailers: true }), call.pipe(client)));
}).listen(new URL(near).port, '127.0.0.1');
"""
proxy, member, peers = ("http://" + free_address() for _ in range(3))


def run(*words):
    children.append(subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    return children[-1]


def etcd(folder):
    clients = "--listen-client-urls", member, "--advertise-client-urls", proxy
    group = "--listen-peer-urls", peers, "--initial-advertise-peer-urls", peers, "--initial-cluster", "default=" + peers
    return run("etcd", "--data-dir", f"{TMP}/{folder}", *clients, *group)


run("node", "-e", PROXY, proxy, member)
store = etcd("etcd")
os.mkdir(TMP + "/packs")
second = serve("second", free_address(), "--etcd", proxy, "--packs", TMP + "/packs")
make(second, "earlier")
second.send_signal(signal.SIGSTOP)
store.send_signal(signal.SIGSTOP)
shutil.copytree(TMP + "/etcd", TMP + "/copy")
store.send_signal(signal.SIGCONT)
first = serve("first", free_address(), "--etcd", proxy, "--packs", TMP + "/packs")
make(first, "shop")
must(first.url, "gc", "shop")
stop(first) if CONTROL else kill_tree(first)
kill_tree(store)
etcd("etcd" if CONTROL else "copy")
second.send_signal(signal.SIGCONT)
found = elsewhere(second.url, "shop", "CREATE TABLE IF NOT EXISTS t(a)", "SELECT count(*) FROM t")
verdict(found == [[0]], f"of one row, the database has {found}")
