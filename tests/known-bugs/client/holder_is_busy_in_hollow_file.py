#!/usr/bin/python3
"""With writers=one, in a file that is mostly free pages, a migration that has the lock is busy at COMMIT, though nobody else has committed.

It begins with a plain BEGIN and a read beside other writers, and makes a table, after over 1 GiB has been deleted. The controls run before that, or begin with BEGIN IMMEDIATE.
Cause: it has begun in a padded file, and Plan::check_roots refuses a new root behind the padding of such a file, for the lock's holder too.
"""
from lib import *

serve()
app = connect('shop', '&writers=one')
app.executescript('PRAGMA page_size=65536; CREATE TABLE migrations(name); CREATE TABLE old(x)')


def migrate(begin, table):
    overlap(connect('shop'), connect('shop'))
    app.execute(begin), app.execute('SELECT * FROM migrations').fetchall()
    app.execute('INSERT INTO migrations VALUES (?)', [table]), app.execute('CREATE TABLE %s(x)' % table)
    outcome = attempt(app, 'COMMIT')
    app.in_transaction and app.execute('ROLLBACK')
    return outcome


for _ in range(11):
    app.execute('INSERT INTO old VALUES (zeroblob(100 << 20))')
need(not failed(migrate('BEGIN', 'a')), 'the control in a full file failed')
app.execute('DROP TABLE old')
need(not failed(migrate('BEGIN IMMEDIATE', 'b')), 'the control with BEGIN IMMEDIATE failed')
outcome = migrate('BEGIN', 'c')
verdict(failed(outcome), "the holder's COMMIT gave %s: %s" % (outcome, app.execute('PRAGMA pagefold_error').fetchall()))
