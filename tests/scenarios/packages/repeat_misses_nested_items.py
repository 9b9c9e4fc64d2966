#!/usr/bin/python3
"""A function that takes an item from a nested dictionary is repeated without it, and succeeds. The control has no conflict.

Cause: `_note_lengths` sees only the function's own variables, since a dictionary further away is most often a shared cache.
"""

from rig.applications import py, shop
from rig.packages import must
from rig.script import verdict

PROGRAM = """
    db, calls, request = pagefold.connect('shop'), [], {'order': {'guest': 'ann'}}
    def book():
        db.execute('INSERT INTO log VALUES (?)', [request['order'].pop('guest', '')])
        [(n,)] = db.execute('SELECT n FROM stock'); db.execute('UPDATE stock SET n = ?', [n - 1])
        try: calls or CONTROL or rival('UPDATE stock SET n = 50')
        except subprocess.CalledProcessError: pass  # The function has the lock.
        calls.append(1)
    try: pagefold.transaction(db, book)
    except Exception as error: assert pagefold.is_busy(error), error
"""

db = shop()
must(py(PROGRAM))
rows = db.execute("SELECT * FROM log").fetchall()
verdict(rows != [("ann",)], f"saved: {rows}")
