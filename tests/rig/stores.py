"""For scripts about one server and its stores, all on ports that the script names."""

import os
import sqlite3
import subprocess
import sys

from . import connections
from .processes import spawn
from .script import give_up_if_a_thread_fails

give_up_if_a_thread_fails()
connections.load_extension()


def connect(name, extra="", **options):
    return connections.connect(name, extra, check_same_thread=False, **options)


def why(db):
    """As `connections.why`, for a connection that may have no error to tell."""
    try:
        return connections.why(db)
    except (sqlite3.Error, TypeError):
        return "?"


def small_s3(port):
    """Starts a pack store in a process of its own, and returns that and its URL."""
    program = os.path.join(os.path.dirname(__file__), "small_s3.py")
    process = spawn([sys.executable, "-I", program, port], stderr=subprocess.DEVNULL)
    return process, f"s3://bucket?endpoint=http://127.0.0.1:{port}&access_key_id=a&secret_access_key=b&region=c"
