"""What this folder's scripts take from tests/rig."""

# ruff: noqa: F401, I001
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2]))
from rig.by_url import connect, elsewhere, follow, must, names, pf, rows, say, serve, spawn, write
from rig.clocks import now
from rig.etcd import etcd
from rig.network import cut_off, heal
from rig.processes import children, kill_tree, stop
from rig.programs import free_address, port_of, previous, server_log, start, using
from rig.regions import BACKUP, caught_up, lose, make, regions, restored, state, sync
from rig.script import BIN, CONTROL, TMP, clean, give_up, verdict, wait_for
from rig.stored import FOR_EVER, stored
