#!/usr/bin/python3
"""A server on a copy of etcd, which knows that the pack store is another's, deletes live packs there by `retire-cell --cancel`.

Promise: docs/recovery.md, such a server "changes nothing in the pack store". Its own `status` says "another server is using
it". All the same a rehearsal of `retire-cell` there closes the original's cell. And once the original has retired that cell,
the copy's `--cancel` deletes what the original uses in the successor. The original's `status` stays well. The old bucket
still has those objects, until it is deleted as docs/deploy.md says.

Cause: `take_step` (server/src/admin/retirement.rs) changes the cells directly, and its `check_mark` goes by `mark_to_read`, which
does not ask whether this is a copy.

Control: the rehearsal is not cancelled.
"""

import shutil
import signal

from rig.by_url import elsewhere, must, say, serve, write
from rig.etcd import etcd
from rig.processes import stop
from rig.script import CONTROL, TMP, give_up, verdict, wait_for


def make_in_group(url, group):
    for number in range(99):
        write(url, f"shop{number}", "CREATE TABLE t(v)")
        if must(url, "list").split()[-1] == str(group):
            return f"shop{number}"
        must(url, "drop", f"shop{number}", "--forever", "--yes")
    return give_up("no name leads to that group")


def stores(groups, *cells):
    return *(word for it in groups for word in ("--etcd", it.url)), "--packs", "\n".join(f"{TMP}/cell{it}" for it in cells)


groups = [etcd("etcd0"), etcd("etcd1")]
server = serve("server", "127.0.0.1:0", *stores(groups, 0, 1))
url = server.url
name = make_in_group(url, 1)
write(url, name, "INSERT INTO t VALUES ('ann')")
must(url, "gc", name)
must(url, "drop", name)
for number, group in enumerate(groups):
    group.send_signal(signal.SIGSTOP)
    shutil.copytree(f"{TMP}/etcd{number}", f"{TMP}/copy{number}")
    group.send_signal(signal.SIGCONT)
copy = serve("copy", "127.0.0.1:0", *stores([etcd("copy0"), etcd("copy1")], 0, 1))
if not wait_for(lambda: "another server is using it" in say(copy.url, "status").stdout):
    give_up("the copy does not know that it is one")
say(copy.url, "cluster", "retire-cell", 1, "--into", 0)

must(url, "cluster", "retire-cell", 1, "--into", 0)
stop(server)
serve("server", server.address, *stores(groups, 0, 0))
if not CONTROL:
    say(copy.url, "cluster", "retire-cell", 1, "--cancel")
say(url, "undrop", name)
found = elsewhere(url, name, "SELECT v FROM t")
verdict(found != [["ann"]], f"the original reads {found}")
