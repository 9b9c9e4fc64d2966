"""Sends one command, as JSON, to Ceph's monitors or its manager, and prints the answer."""

import os
import sys

import rados

daemon, command = sys.argv[1:]
cluster = rados.Rados(conffile=os.environ["CEPH_CONF"])
cluster.connect()
status, answer, reason = (cluster.mgr_command if daemon == "mgr" else cluster.mon_command)(command, b"")
if status:
    print(reason or os.strerror(-status), file=sys.stderr, flush=True)
else:
    sys.stdout.buffer.write(answer)
    sys.stdout.flush()
# The library's threads can crash a process that ends in the usual way.
os._exit(1 if status else 0)
