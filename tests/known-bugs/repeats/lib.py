"""What this folder's scripts take from tests/rig."""

# ruff: noqa: F401, I001
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2]))
from rig.applications import DJANGO, MODE, NODE, RIVAL, Shell, dj, failed, js, local, py, python, serve, shop, spawn, under_run
from rig.connections import connect
from rig.packages import CLIENTS, PACKAGES, must, with_node_package, with_python_package
from rig.processes import call, children
from rig.programs import free_port, pf
from rig.script import BIN, CONTROL, TMP, clean, give_up, give_up as cannot, need, verdict
