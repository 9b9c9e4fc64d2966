#!/usr/bin/python3
"""A commit with an unknown outcome is still saved after its own process has looked for its rows, if the look has another token
or URL.

A COMMIT waits behind another's lock, is cut off, and gives SQLITE_IOERR_FSYNC. The program closes that connection, as pools do
after an I/O error. It looks for the row on one with its token for reading, finds none, and books again. The first commit is
then saved too. 5645dc8 has it too: 5fe4889f is incomplete. LOOK=url does the same with another spelling of the URL, and
LOOK=timeout with a longer PAGEFOLD_TIMEOUT. Promises: D2, D3, B8, and the journal's "asks again before its next snapshot of
that database, on any connection".

Cause: `Unsettled` is in `Process` (client/src/client.rs), of which there is one for each `Settings`, and not one for each
process. PAGEFOLD_TIMEOUT is 1 s here. From 10 s on it would take a forwarder, since the server drops a silent link after 30 s.

Control: the look is on a new connection with the same settings.
"""

import os
import threading
import time

from rig.connections import attempt
from rig.lone import connect, elsewhere, python
from rig.network import drop_packets as drop
from rig.network import own_network
from rig.packages import must
from rig.processes import call
from rig.programs import pf, serve
from rig.script import CONTROL, TMP, need, verdict

own_network()
open(TMP + "/keys", "w").write(must(pf("token", "keygen", TMP + "/key")) + "\n")


def token(access):
    return must(pf("token", "--key", TMP + "/key", "--database", "*", "--access", access, "--expires", "1d", "--subject", "app"))


must(
    call(
        (
            "openssl req -x509 -newkey rsa:2048 -nodes -keyout tls.key -out tls.pem -subj /CN=db -addext "
            "subjectAltName=IP:127.0.0.1,DNS:localhost"
        ).split(),
        cwd=TMP,
    )
)
os.environ.update(
    PAGEFOLD_TOKEN_KEYS=TMP + "/keys",
    PAGEFOLD_TLS_CERT=TMP + "/tls.pem",
    PAGEFOLD_TLS_KEY=TMP + "/tls.key",
    PAGEFOLD_CA=TMP + "/tls.pem",
)
port = serve().port
os.environ.update(PAGEFOLD_TOKEN=token("admin"))
holder = python("""
    db = connect('shop')
    for line in sys.stdin: db.execute(line), print('done')""")


def other(sql):
    return (print(sql, file=holder.stdin, flush=True), need(holder.stdout.readline(), "the other process failed"))


other("CREATE TABLE bookings(ref)"), other("CREATE TABLE report(a)")
its = "{{{}}}".format(
    ",".join(
        line.split()[2].split(":")[1]
        for line in must(call((f"ss -Htn state established dport = :{port:.0f}").split())).splitlines()
    )
)
os.environ.update(PAGEFOLD_TIMEOUT="1s")
db = connect("shop", timeout=30)
db.execute("BEGIN IMMEDIATE"), db.execute("INSERT INTO bookings VALUES (1)")
other("BEGIN EXCLUSIVE"), other("INSERT INTO report VALUES (1)")
threading.Timer(0.3, drop, [(f"tcp dport {port:.0f} tcp sport != {its}"), (f"tcp sport {port:.0f} tcp dport != {its}")]).start()
outcome = attempt(db, "COMMIT")
need("IOERR_FSYNC" in outcome, outcome)
db.close(), drop(), time.sleep(1)
way = "same" if CONTROL else os.environ.get("LOOK", "token")
extra = {
    "token": "&token=" + token("read"),
    "url": ("&url=pagefolds://localhost:{:.0f}&token={}").format(port, os.environ["PAGEFOLD_TOKEN"]),
}.get(way, "")
if way == "timeout":
    os.environ.update(PAGEFOLD_TIMEOUT="20s")
((seen,),) = connect("shop", extra).execute("SELECT count(*) FROM bookings")
other("COMMIT"), time.sleep(0.5)
seen or connect("shop").execute("INSERT INTO bookings VALUES (1)")
((count,),) = elsewhere("shop", "SELECT count(*) FROM bookings")
verdict(count != 1, (f"the process found {seen:.0f} rows of its commit, and in the end the booking is there {count:.0f} times"))
