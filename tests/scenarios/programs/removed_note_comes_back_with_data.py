#!/usr/bin/python3
"""Under `pagefold run --never-asks`, a program removes a listed file as Go does, and its next open finds all the old rows.

Cause: the removal goes unseen, and the open took the missing note for a new machine's.
"""

import os
import subprocess

from rig.applications import python, serve, spawn
from rig.programs import command
from rig.script import TMP, need, verdict

PROGRAM = """
    import sqlite3
    for owner in 'ann', 'bob':
        try:
            db = sqlite3.connect('acme.db')
            db.executescript(f"CREATE TABLE IF NOT EXISTS users(name); INSERT INTO users VALUES ('{owner}')")
            print(*db.execute('SELECT group_concat(name) FROM users').fetchone())
            db.close()
        except sqlite3.Error:
            print('refused')
        input()
"""
serve()
words = [*command("run", "--never-asks", "--files", "acme.db=acme", "--"), *python(PROGRAM)]
site = spawn(words, cwd=TMP, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
need(site.stdout.readline() == "ann\n", "the first tenant was not set up")
os.remove(TMP + "/acme.db")
users = site.communicate("\n\n", timeout=100)[0].strip()
verdict(users != "refused", f"the next tenant of that name has the users {users}")
