#!/usr/bin/python3
"""A repeatable function that reads through a second, scoped session is confirmed, and saves over another's commit.

`note_use` (clients/python/pagefold/_attempt.py) has it begin again under the lock. But the first call's query has begun the
second session's transaction, which stays open, so the second call reads that old snapshot, and nothing validates it. The
function caches nothing, and the session had no transaction before. In the control the function ends that session after each
read. A clear refusal that has saved nothing is right, if the function works once that session is ended.
"""

from rig.applications import py, shop
from rig.packages import must
from rig.script import verdict

db = shop()
PROGRAM = """
    from sqlalchemy import create_engine, exc, orm, text
    from sqlalchemy.dialects import registry
    from pagefold.sqlalchemy import transaction
    registry.register("sqlite.pagefold", "pagefold.sqlalchemy", "Dialect")
    engine, calls = create_engine("sqlite+pagefold:///shop"), []
    Replica = orm.scoped_session(orm.sessionmaker(create_engine("sqlite+pagefold:///shop")))
    def sell(connection):
        n = Replica.execute(text("SELECT n FROM stock")).scalar()
        if CONTROL: Replica.remove()
        if not calls: rival("UPDATE stock SET n = n + 50")
        calls.append(n)
        connection.execute(text("UPDATE stock SET n = :n"), {"n": n - 1})
    try: transaction(engine, sell, repeatable=True)
    except exc.ProgrammingError as error:
        assert "older snapshot" in str(error) and not CONTROL, error
        Replica.remove()
        transaction(engine, sell, repeatable=True)
    print(calls)
"""
calls = must(py(PROGRAM))
[(n,)] = db.execute("SELECT n FROM stock")
verdict(n != 149, f"100 + 50 - 1, both confirmed, gave {n}; the calls read {calls}")
