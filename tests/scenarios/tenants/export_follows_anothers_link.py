"""`export --force`, run by root into an application's folder, replaces whatever file the application's link there leads to.
`import` refuses such a link. Promise: source.rs ("An application ... must not borrow the operator's rights with a link").
Cause: export.rs uses `canonicalize`, and not `source::resolve`. It needs root. Control: the application has left a plain
file.
"""

import os

from rig.by_url import say, serve, write
from rig.script import CONTROL, TMP, give_up, verdict
from rig.tenants import put

APPLICATION = 54321
if os.geteuid() != 0:
    give_up("it takes root to give a link to another user")
url = serve("server").url
write(url, "shop", "CREATE TABLE t(a)")
private, target = put("private/settings", "the operator's own"), put("application/shop.db", "yesterday's")
os.chmod(TMP + "/private", 0o700)
if not CONTROL:
    os.remove(target)
    os.symlink(private, target)
for path in target, TMP + "/application":
    os.lchown(path, APPLICATION, APPLICATION)
say(url, "export", "shop", target, "--force")
now = open(private, "rb").read()[:18]
verdict(now != b"the operator's own", f"the operator's file has {now}")
