#!/usr/bin/python3
"""With a trace callback or a hook, or in plain mode, a holder that has lost the lock gets SQLITE_INTERRUPT and no busy error.

transactions.md promises that its next statement is busy. The loop that it gives retries nothing else, so the booking fails. The
transaction is also rolled back unasked, so a program that goes on saves its second half alone.

Cause: `stop` in sqlite/src/database/doomed.rs can't use `set_failure` there. It falls back on `note_start`, which takes the
transaction for one that the application has left open after an error, though no error has been given.

The control has no callback and is in full mode.
"""

import os
import signal

from rig.lone import connect, python
from rig.programs import serve
from rig.script import CONTROL, need, verdict

serve()
other = connect("shop")
other.executescript("CREATE TABLE booking(step); CREATE TABLE visit(n)")
outcomes = {}
for habit in ["none"] if CONTROL else ["trace callback", "progress handler", "plain mode"]:
    os.environ["PAGEFOLD_SQLITE_INTERNALS"] = "off" if habit == "plain mode" else "on"
    holder = python(
        """
        db = connect('shop')
        sys.argv[1] == 'trace callback' and db.set_trace_callback(lambda sql: None)
        sys.argv[1] == 'progress handler' and db.set_progress_handler(lambda: 0, 10000)
        db.execute('SELECT count(*) FROM booking').fetchall()
        db.execute('BEGIN EXCLUSIVE')
        db.execute('INSERT INTO booking VALUES(1)')
        print('locked'); input()
        try:
            db.execute('INSERT INTO booking VALUES(2)')
            db.execute('COMMIT')
            print('saved')
        except sqlite3.Error as error:
            print(error.sqlite_errorname + ('' if db.in_transaction else ', rolled back'))""",
        habit,
    )
    need(holder.stdout.readline() == "locked\n", "the holder did not get the lock")
    holder.send_signal(signal.SIGSTOP)
    other.execute("INSERT INTO visit VALUES(1)")
    holder.send_signal(signal.SIGCONT)
    outcomes[habit] = holder.communicate("\n", timeout=60)[0].strip()
    need(outcomes[habit], "the holder said nothing")
verdict(set(outcomes.values()) != {"SQLITE_BUSY"}, f"after losing the lock: {outcomes}")
