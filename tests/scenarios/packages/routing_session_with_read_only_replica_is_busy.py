#!/usr/bin/python3
"""With SQLAlchemy's usual routing session and a `mode=ro` replica, every `transaction(fn)` that writes is busy, with no rival.

`transaction` begins on `session.connection()`, which the manual's `get_bind` routes to the replica. That can't take the lock.
`note_begin` (clients/python/pagefold/_binds.py) names the leader `concurrent`, which has no lock to inherit, and `_prepare`
(_dialect.py) refuses its write. In the control the replica is opened for writing.
"""

from rig.applications import py, shop
from rig.packages import must
from rig.script import verdict

shop()
PROGRAM = """
    from sqlalchemy import Delete, Update, create_engine, orm
    from sqlalchemy.dialects import registry
    from pagefold.sqlalchemy import transaction
    registry.register("sqlite.pagefold", "pagefold.sqlalchemy", "Dialect")
    leader = create_engine("sqlite+pagefold:///shop")
    replica = create_engine("sqlite+pagefold:///shop" + ("" if CONTROL else "?mode=ro"))
    class Base(orm.DeclarativeBase): pass
    class Stock(Base):
        __tablename__ = "stock"
        id: orm.Mapped[int] = orm.mapped_column(primary_key=True)
        n: orm.Mapped[int]
    class Routing(orm.Session):
        def get_bind(self, mapper=None, clause=None):
            return leader if self._flushing or isinstance(clause, (Update, Delete)) else replica
    def sell(session): session.get(Stock, 1).n -= 1
    try:
        transaction(orm.sessionmaker(class_=Routing), sell)
        print("ok")
    except Exception as error:
        print(repr(error), getattr(getattr(error, "orig", 0), "__notes__", ""))
"""
told = must(py(PROGRAM))
verdict(told != "ok", told)
