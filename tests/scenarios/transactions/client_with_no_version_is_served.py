#!/usr/bin/python3
"""An extension of protocol version 2 names no version, and must be told to upgrade. This sends what it would, to open a database.

The control names version 3.
"""

import socket
import struct

from rig.programs import serve
from rig.script import CONTROL, verdict

HELLO = b"\x0a\0\0\0\0\0\0\0\x01\0\0\0hello\x03"
OPEN = b"\x03\x00\x04shop\x01\x00"
with socket.create_connection(("127.0.0.1", serve().port), timeout=60) as link, link.makefile("rb") as stream:
    link.sendall(b"pagefold\x02" + HELLO * CONTROL + struct.pack("<II", len(OPEN), 1) + OPEN)
    stream.read(9)
    request = 0
    while request != 1:
        length, request = struct.unpack("<II", stream.read(8))
        answer = stream.read(length)
verdict(b"upgrade" not in answer, f"the answer was {answer!r}")
