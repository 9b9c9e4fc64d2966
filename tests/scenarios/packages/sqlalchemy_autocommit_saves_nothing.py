"""With Python 3.12's `connect_args={"autocommit": True}`, our SQLAlchemy dialect confirms every commit and saves nothing.

The driver's `commit()` does nothing in that mode. On an older Python a class stands in that behaves as Python's manual says.
tests/tests/clients/python/autocommit.py tries the real one. The control leaves the option out.
"""

from rig.applications import py, shop
from rig.packages import must
from rig.script import verdict

db = shop("CREATE TABLE orders(guest)")
PROGRAM = """
    from sqlalchemy import create_engine, text
    from sqlalchemy.dialects import registry
    from pagefold import _dialect
    from pagefold.sqlalchemy import transaction

    class StandIn(_dialect._Connection):
        autocommit = True
        isolation_level = property(lambda self: "", lambda self, value: None)
        commit = rollback = lambda self: None

    registry.register("sqlite.pagefold", "pagefold.sqlalchemy", "Dialect")
    options = {"autocommit": True} if sys.version_info >= (3, 12) else {"factory": StandIn, "isolation_level": None}
    print("started")
    engine = create_engine("sqlite+pagefold:///shop", connect_args={} if CONTROL else options)
    for guest in "ann", "bob", "cy":
        with engine.begin() as connection:
            connection.execute(text("INSERT INTO orders VALUES (:guest)"), {"guest": guest})
        print("confirmed")
"""
confirmed, [(saved,)] = must(py(PROGRAM)).count("confirmed"), db.execute("SELECT count(*) FROM orders")
verdict(saved != confirmed, f"{confirmed} commits were confirmed, and {saved} rows are saved")
