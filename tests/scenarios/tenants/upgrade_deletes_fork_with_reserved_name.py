#!/usr/bin/python3
"""A database that release 0.2.0 let a user name `X.pagefold-rehearsal` is kept and backed up after the upgrade.

A purge of X fails and names it, since it may as well be what a rehearsal of that release has left.

Control: the names are ordinary.
"""

from rig.by_url import elsewhere, must, names, pf, serve, write
from rig.processes import stop
from rig.programs import previous, using
from rig.regions import BACKUP, restored
from rig.script import CONTROL, succeeded, verdict, wait_for

fork, plain = (it + (".mine" if CONTROL else ".pagefold-rehearsal") for it in ("shop", "plain"))
with using(previous()):
    server = serve("server")
    write(server.url, "shop", "CREATE TABLE t(x)")
    must(server.url, "fork", "shop", fork)
    write(server.url, fork, "INSERT INTO t VALUES (1)")
    write(server.url, plain, "CREATE TABLE t(x)")
stop(server)
url = serve("server").url
must(url, "backup", "--to", BACKUP)
recovery, fresh = restored()
succeeded(recovery)
elsewhere(url, fork, "SELECT * FROM t")
purge = pf(url, "gc", "shop", "--purge")
if not CONTROL and (purge.returncode == 0 or fork not in purge.stderr):
    verdict(True, f"the purge does not fail for {fork}: {purge}")
is_gone = wait_for(lambda: fork not in names(url), 30, 2)
verdict(is_gone or plain not in names(fresh.url), f"the cluster has {names(url)}, and its backup {names(fresh.url)}")
