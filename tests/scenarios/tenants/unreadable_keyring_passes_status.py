"""A keyring with a revocation is copied into place by root, with a mode that the server's user can't read. The token goes on
working, and `status` succeeds. Promise: security.md ("`pagefold status` fails until every server has taken the change up").
Cause: `follow` in cli/src/security.rs marks the keyring as outdated if the file can't be parsed, but not if it can't be read.
Control: the file can be read. It needs root.
"""

import os
import shutil
import subprocess
import time

from rig.by_url import must, pf, say, write
from rig.processes import children
from rig.script import BIN, CONTROL, TMP, verdict
from rig.tenants import become, put

NOBODY = 65534
keys = put("trusted", must("", "token", "keygen", TMP + "/key"))
os.chmod(keys, 0o644)
os.chown(TMP, NOBODY, NOBODY)
program = shutil.copy(BIN + "/pagefold", TMP)
command = [program, "serve", "--data", TMP + "/server", "--listen", "127.0.0.1:0", "--token-keys", keys]
log = open(TMP + "/log", "a")
children.append(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True, user=NOBODY, group=NOBODY, cwd=TMP))
url = children[-1].stdout.readline().strip().split("=", 1)[1]
become("shop", "write")
write(url, "shop", "CREATE TABLE t(a)")
new = shutil.copy(keys, keys + ".new")
must("", "token", "revoke", os.environ["PAGEFOLD_TOKEN"], "--token-keys", new)
os.chmod(new, 0o644 if CONTROL else 0o600)
os.rename(new, keys)
time.sleep(8)
works = pf(url, "info", "shop").returncode == 0
become("*", "admin")
status = say(url, "status").returncode
verdict(works and status == 0, f"the revoked token works: {works}; status exits with {status}")
