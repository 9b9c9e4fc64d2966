"""A function under `pagefold.transaction` that writes nothing may roll back and return. `control` leaves out the rollback."""

from rig.packages import must, with_python_package
from rig.programs import serve
from rig.script import CONTROL, verdict

PROGRAM = """
    import sqlite3, sys
    import pagefold

    db = pagefold.connect("shop")
    db.executescript("CREATE TABLE stock(n); INSERT INTO stock VALUES (0)")

    def buy():
        if not db.execute("UPDATE stock SET n = n - 1 WHERE n > 0").rowcount:
            if sys.argv[1] == "False":
                db.rollback()
            return "sold out"

    try:
        print(pagefold.transaction(db, buy))
    except sqlite3.Error as error:
        print(error)
"""

serve()
said = must(with_python_package(PROGRAM, CONTROL))
verdict(said != "sold out", said)
