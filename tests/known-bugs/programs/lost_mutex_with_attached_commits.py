#!/usr/bin/python3
"""With an attached database, a holder of BEGIN EXCLUSIVE that has lost the lock and changed nothing is not told by its COMMIT.

It is frozen, another takes the lock and commits, and its own COMMIT then succeeds. So two were inside a mutex at once, and only its next use fails.
It takes a trace callback of its own that ours is not in front of: one that is set just before, or any with PAGEFOLD_SQLITE_INTERNALS=off.
The control has nothing attached, and is busy.
Cause: SQLite tells an unchanged file of the commit only once the others are saved, and with two files it ignores the answer.
"""
from lib import *

serve()


def is_told(name, *attach):
    holder, other = (Shell(name + '.db', '*.db=*', timeout=20) for _ in range(2))
    holder.must('CREATE TABLE job(turn)', 'INSERT INTO job VALUES (0)', *attach, 'BEGIN EXCLUSIVE', 'SELECT * FROM job')
    holder.do('db.set_trace_callback(lambda sql: None)')
    holder.process.send_signal(signal.SIGSTOP)
    other.must('BEGIN EXCLUSIVE', 'UPDATE job SET turn = turn + 1', 'COMMIT')
    holder.process.send_signal(signal.SIGCONT)
    return failed(holder.sql('COMMIT'))


need(is_told('control'), 'the control failed')
verdict(not is_told('shop', "ATTACH 'second.db' AS second"), 'another held the lock and committed meanwhile, and COMMIT succeeded')
