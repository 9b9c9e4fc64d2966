#!/usr/bin/python3
"""Just after a change of the schema among other writers, a function that reads on a second connection loses its lock, and fails.

Cause: that connection's transaction may yet write, so it waits with the writers, and takes up the function's offer.
The control changes no schema.
"""

from rig.applications import py, shop
from rig.packages import must
from rig.script import verdict

shop()
outcome = must(
    py("""
    own, second = (pagefold.connect('shop', isolation_level=None) for _ in range(2))
    for db in own, second:
        db.execute('BEGIN IMMEDIATE TRANSACTION concurrent')
    for db in own, second:
        db.execute('ROLLBACK')
    CONTROL or own.execute('CREATE TABLE added(x)')
    second.execute('SELECT * FROM log').fetchall()
    def sell():
        second.execute('BEGIN')
        [(n,)] = second.execute('SELECT n FROM stock WHERE id = 1').fetchall()
        second.execute('COMMIT')
        own.execute('UPDATE stock SET n = ? WHERE id = 1', [n - 1])
    try: pagefold.transaction(own, sell); print('saved')
    except Exception as error: print(error)
""")
)
verdict(outcome != "saved", f"the function ended with: {outcome}")
