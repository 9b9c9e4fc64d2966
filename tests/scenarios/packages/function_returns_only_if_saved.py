"""Functions of `pagefold.transaction` take random steps: they change rows, the schema or a pragma, catch an error that rolls them
back, and commit by themselves. One that returns has saved all of its changes, and one that has saved all of them and met no
error returns. That holds on a server, and on the files of PAGEFOLD_LOCAL.

One that commits before any change may be refused with nothing saved, since what follows could rest on what it had read.
"""

import os

from rig.packages import must, with_python_package
from rig.programs import serve
from rig.script import TMP, verdict

PROGRAM = """
    import contextlib, random, sqlite3, pagefold
    dice = random.Random(1)
    db = pagefold.connect("shop")
    db.executescript("CREATE TABLE t(x UNIQUE ON CONFLICT ROLLBACK); INSERT INTO t VALUES ('old')")
    CHANGES = {
        "row": ("INSERT INTO t VALUES ({n})", "SELECT count(*) FROM t WHERE x = {n}"),
        "table": ("CREATE TABLE t{n}(x)", "SELECT count(*) FROM sqlite_schema WHERE name = 't{n}'"),
        "pragma": ("PRAGMA user_version = {n}", "SELECT user_version = {n} FROM pragma_user_version"),
    }
    def function():
        for step in steps:
            if step in CHANGES:
                db.execute(CHANGES[step][0].format(n=n))
            elif step == "commit":
                db.commit()
            else:
                with contextlib.suppress(sqlite3.IntegrityError):
                    db.execute("INSERT INTO t VALUES ('old')")
    for n in range(1, 151):
        steps = dice.sample([*CHANGES, "commit", "catch"], dice.randint(1, 5))
        try:
            pagefold.transaction(db, function)
            has_returned = True
        except sqlite3.Error:
            has_returned = False
        saved = [db.execute(CHANGES[it][1].format(n=n)).fetchone()[0] for it in steps if it in CHANGES]
        may_raise = "catch" in steps or steps[:2] == ["commit", "row"] and not any(saved)
        if has_returned and not all(saved) or not has_returned and not may_raise:
            print(steps, "returned" if has_returned else "raised")
"""

os.environ.pop("PAGEFOLD_URL", None)
on_files = must(with_python_package(PROGRAM, PAGEFOLD_LOCAL=TMP))
serve()
on_server = must(with_python_package(PROGRAM))
verdict(on_files or on_server, f"wrong on files: {on_files or 'none'}\nwrong on a server: {on_server or 'none'}")
