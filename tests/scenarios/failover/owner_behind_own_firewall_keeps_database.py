#!/usr/bin/python3
"""As `mute_owner_keeps_database`, but it is the owner's own firewall that drops its answers as they leave.

Cause: the kernel does not count such a packet as sent, so no answer was ever found unacknowledged.
"""

import runpy
from pathlib import Path

from rig import network

network.drop_packets = network.drop_leaving_packets
runpy.run_path(str(Path(__file__).with_name("mute_owner_keeps_database.py")))
