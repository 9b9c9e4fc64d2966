#!/usr/bin/python3
"""With SQLAlchemy's own SQLite dialects, a conflict at `Connection.commit()` fails the next request with "interrupted".

SQLAlchemy pools the connection with no rollback, so the lost transaction is still open when the next request gets it. Importing
`pagefold.sqlalchemy` has every pool roll back (clients/python/pagefold/_dialect.py), but this program does not import it.
The control has no other writer.
"""

from rig.applications import py, shop
from rig.packages import must
from rig.script import verdict

db = shop()
PROGRAM = """
    from sqlalchemy import create_engine, text
    engine = create_engine('sqlite:///file:shop?vfs=pagefold&uri=true')
    for number in range(2):
        try:
            with engine.connect() as connection:
                connection.execute(text('INSERT INTO log SELECT n FROM stock'))
                if number == 0 and not CONTROL:
                    rival('UPDATE stock SET n = n + 50')
                connection.commit()
            print('saved')
        except Exception as error:
            print(error.orig)
"""
told = must(py(PROGRAM))
verdict(not told.endswith("saved"), f"the two requests got {told.splitlines()}")
