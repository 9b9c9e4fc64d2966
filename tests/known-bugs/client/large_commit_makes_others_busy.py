#!/usr/bin/python3
"""A commit of over 896 KB makes every open write transaction on its database busy, whatever table that has used.

Cause: a commit that is sent in batches includes page 1, which SQLite always writes, so it is taken for a change of the schema.
"""
from lib import *

serve()
small, large = connect('shop', timeout=30), connect('shop', timeout=30)
small.executescript('CREATE TABLE a(id INTEGER PRIMARY KEY, x); CREATE TABLE b(x); INSERT INTO a VALUES (1, 0)')


def commit_beside(size):
    """Returns the error, if any."""
    overlap(small, large)
    small.execute('BEGIN')
    small.execute('UPDATE a SET x = x + 1 WHERE id = 1')
    large.execute('INSERT INTO b VALUES (randomblob(?))', (size,))
    return attempt(small, 'COMMIT')


need(not commit_beside(800_000), 'it is busy beside a smaller commit too')
error = commit_beside(1_000_000)
verdict(error, 'the COMMIT of a transaction on another table gives %s' % (error or 'no error'))
