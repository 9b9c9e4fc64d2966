"""Under PAGEFOLD_LOCAL, `pagefold.transaction` says truly what is saved, after an unfinished `RETURNING` and the function's own
commits and rollbacks. `control` uses a server.
"""

import os

from rig.packages import must, with_python_package
from rig.programs import serve
from rig.script import CONTROL, TMP, verdict

PROGRAM = """
    import sqlite3
    from contextlib import suppress
    import pagefold

    def unfinished(db):
        return db.execute("INSERT INTO t VALUES (1), (2), (3) RETURNING a")

    def goes_on(db):
        db.execute("INSERT INTO t VALUES (1)")
        with suppress(sqlite3.IntegrityError):
            db.execute("INSERT OR ROLLBACK INTO t VALUES (0)")
        with db:
            db.execute("INSERT INTO t VALUES (2)")

    def loses_second(db):
        with db:
            db.execute("INSERT INTO t VALUES (1)")
        with suppress(sqlite3.IntegrityError), db:
            db.execute("INSERT INTO t VALUES (2)")
            db.execute("INSERT INTO t VALUES (0)")

    for work in unfinished, goes_on, loses_second:
        db = pagefold.connect(work.__name__)
        db.executescript("CREATE TABLE t(a UNIQUE); INSERT INTO t VALUES (0)")
        try:
            pagefold.transaction(db, lambda: work(db))
            said = "returned"
        except Exception as error:
            said = repr(error)
        rows = pagefold.connect(work.__name__).execute("SELECT a FROM t WHERE a").fetchall()
        if "AlreadySaved" in said and not rows or "nothing is saved" in said and rows or said == "returned":
            print(work.__name__, said, rows)
"""

if CONTROL:
    serve()
else:
    os.environ.pop("PAGEFOLD_URL", None)
    os.environ["PAGEFOLD_LOCAL"] = TMP
wrong = must(with_python_package(PROGRAM))
verdict(wrong, wrong or "each was told the truth")
