#!/usr/bin/python3
"""One tenant with a token for each user can take all 512 places for tokens, and every other tenant then gets TOO_MANY.

256 of its users have left a stream open, and 256 more are in the middle of a slow upload.

Cause: the limit on tokens has no share for a tenant, and no idle stream makes way for it (gateway/src/callers.rs).

Control: the same users share one token.
"""

import socket
import time

from rig.callers import Caller, allow_many_sockets, outcome
from rig.gateway import gateway, make_keys, token
from rig.programs import serve
from rig.script import CONTROL, verdict

allow_many_sockets()
keys = make_keys()
serve(*keys)
ours = gateway(*keys)
users = [token("acme/*")] * 512 if CONTROL else [token("acme/*", "write", "--subject", f"user{number}") for number in range(512)]
other = Caller(ours, "bravo/shop", token("bravo/*"))
Caller(ours, "acme/shop", users[0]).script("CREATE TABLE t(x)")
other.script("CREATE TABLE t(x)")
for user in users[:256]:
    Caller(ours, "acme/shop", user).run("SELECT * FROM t")
uploads = [socket.create_connection(("127.0.0.1", ours.port)) for _ in range(256)]
for upload, user in zip(uploads, users[256:], strict=False):
    upload.sendall(b"POST /db/acme/shop/v2/pipeline HTTP/1.1\r\nHost: 127.0.0.1\r\n")
    upload.sendall(b"Authorization: Bearer %s\r\nContent-Length: 100\r\n\r\n{" % user.encode())
time.sleep(1)
errors = [it for _ in range(10) if isinstance(it := time.sleep(0.5) or outcome(other.once, "SELECT * FROM t"), Exception)]
verdict(errors, f"{len(errors)} of the other tenant's 10 queries failed: {errors[:1]}")
