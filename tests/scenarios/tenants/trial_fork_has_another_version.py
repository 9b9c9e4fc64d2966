"""A fork for a trial, with `--same-tenant`, begins with a version that nobody committed, and so has not its source's digest.
Promise: history.md (a fork equals its version). Cause: `fork` cleared deleted rows though no tenant could gain by that.
Control: nothing was deleted.
"""

from rig.by_url import elsewhere, must, serve, write
from rig.script import CONTROL, verdict

url, insert = serve("server").url, f"INSERT INTO t VALUES ('{'text ' * 20}'), ('kept')"
write(url, "shop", "PRAGMA secure_delete = OFF", "CREATE TABLE t(v)", insert, f"DELETE FROM t WHERE rowid = {int(not CONTROL)}")
must(url, "fork", "shop", "trial", "--same-tenant")
ours, theirs = (elsewhere(url, name, "SELECT * FROM t", "PRAGMA pagefold_version") for name in ("shop", "trial"))
verdict(ours != theirs, f"the source is at {ours}, and its fork at {theirs}")
