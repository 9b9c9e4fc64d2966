#!/usr/bin/python3
"""A function that names a pure functools.cache helper, and writes an audit row on a second connection, is always busy, with no
rival.

The control's helper has no cache. A false error; 5645dc8 saves both.
Cause (97c38c01): any reachable cache has the function run under the lock, for which its second connection waits.
"""

from rig.applications import py, shop
from rig.packages import must
from rig.script import verdict

shop()
out = must(
    py("""
    import functools, sqlite3
    def rate(): return 2
    if not CONTROL: rate = functools.cache(rate)
    db, audit = pagefold.connect('shop'), pagefold.connect('shop', timeout=2)
    def work():
        with audit: audit.execute("INSERT INTO log VALUES ('selling')")
        db.execute('UPDATE stock SET n = n - ?', [rate()])
    try: pagefold.transaction(db, work); print('returned')
    except sqlite3.Error as error: print(error)
""")
)
verdict(out != "returned", out)
