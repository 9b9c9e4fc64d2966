"""`export --force` over a private file that an ACL opens to one user opens it to its whole group, and shuts that user out.
Promise: journal/bugs/export-opens-private-file.md. Cause: with an ACL, a mode's middle digit is the ACL's mask. export.rs
copies the mode and not the ACL, so the mask becomes the group's rights. Control: the file has no ACL.
"""

import os
import struct

from rig.by_url import must, serve, write
from rig.script import CONTROL, verdict
from rig.tenants import put

ACL, NOBODY = "system.posix_acl_access", 0xFFFFFFFF
url = serve("server").url
write(url, "shop", "CREATE TABLE t(a)")
target = put("shop.db", "yesterday's")
os.chmod(target, 0o600)
if not CONTROL:
    # As `setfacl -m u:54321:rw` does: the owner, that user, the group, the mask and the others.
    entries = [(1, 6, NOBODY), (2, 6, 54321), (4, 0, NOBODY), (16, 6, NOBODY), (32, 0, NOBODY)]
    os.setxattr(target, ACL, struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries))
must(url, "export", "shop", target, "--force")
mode, has_acl = os.stat(target).st_mode & 0o777, ACL in os.listxattr(target)
verdict(bool(mode & 0o077) and not has_acl, f"the group had no rights; now the mode is {mode:o}, with an ACL: {has_acl}")
