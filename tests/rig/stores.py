"""For scripts about one server and its stores, all on ports that the script names."""

import os
import sqlite3
import subprocess
import sys

from . import connections
from .processes import sh, spawn
from .script import cleanups, give_up_if_a_thread_fails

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


def disk_at(folder, size):
    """Mounts a file system of its own, which `fsfreeze` can hang."""
    os.mkdir(folder)
    sh(f"truncate -s {size} {folder}.image; mkfs.ext4 -q {folder}.image; mount -o loop {folder}.image {folder}")
    cleanups.append(lambda: subprocess.run(["umount", "-l", folder]))
    return folder


def small_s3(port, seconds_for_a_read=0):
    """Starts a pack store in a process of its own, and returns that and its URL."""
    program = os.path.join(os.path.dirname(__file__), "small_s3.py")
    process = spawn([sys.executable, "-I", program, port, seconds_for_a_read], stderr=subprocess.DEVNULL)
    return process, f"s3://bucket?endpoint=http://127.0.0.1:{port}&access_key_id=a&secret_access_key=b&region=c"
