"""The previous release's command forks a database for another tenant, who must not read rows that the parent had deleted.
Promise: security.md ("A fork gives away nothing that was deleted before it"). Control: the command is of this release.
"""

import pathlib

from rig.by_url import must, write
from rig.programs import previous, using
from rig.script import BIN, CONTROL, TMP, verdict
from rig.tenants import become, guarded

SECRET = "a deleted secret;"
url, insert = guarded().url, f"INSERT INTO t VALUES ('{SECRET * 20}'), ('kept')"
write(url, "acme/shop", "PRAGMA secure_delete = OFF", "CREATE TABLE t(v)", insert, "DELETE FROM t WHERE rowid = 1")
with using(BIN if CONTROL else previous()):
    must(url, "fork", "acme/shop", "bravo/shop")
become("bravo/*", "read")
must(url, "export", "bravo/shop", TMP + "/copy.db")
left = pathlib.Path(TMP, "copy.db").read_bytes().count(SECRET.encode())
verdict(left > 0, f"the other tenant's export has the deleted text {left} times")
