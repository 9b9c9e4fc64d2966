#!/usr/bin/python3
"""A function that reads through a second, scoped session is confirmed, and saves over a confirmed commit.

That session's transaction is left open on an older snapshot, by:
- twice: the last `transaction` call, which needs no rival and no `repeatable`;
- objects: a lost call, whose objects a relationship's cycle keeps too;
- listener: one on an engine with the `BEGIN` listener of SQLAlchemy's manual;
- savepoint: one that has read in `begin_nested()`.
A clear refusal that has saved nothing is right. In the control the function ends that session after each read.
"""

import json

from rig.applications import py, shop
from rig.packages import must
from rig.script import verdict

shop("CREATE TABLE tag(id INTEGER PRIMARY KEY, stock_id); INSERT INTO tag VALUES (1, 1);")
PROGRAM = """
    import contextlib, json
    from sqlalchemy import ForeignKey, create_engine, event, exc, orm, select, text
    from sqlalchemy.dialects import registry
    from pagefold.sqlalchemy import transaction
    registry.register("sqlite.pagefold", "pagefold.sqlalchemy", "Dialect")
    class Base(orm.DeclarativeBase): pass
    class Stock(Base):
        __tablename__ = "stock"
        id: orm.Mapped[int] = orm.mapped_column(primary_key=True)
        n: orm.Mapped[int]
        tags = orm.relationship("Tag", back_populates="stock")
    class Tag(Base):
        __tablename__ = "tag"
        id: orm.Mapped[int] = orm.mapped_column(primary_key=True)
        stock_id = orm.mapped_column(ForeignKey("stock.id"))
        stock = orm.relationship(Stock, back_populates="tags")
    engine, wrong = create_engine("sqlite+pagefold:///shop"), {}
    for way in "twice", "objects", "listener", "savepoint":
        rival("UPDATE stock SET n = 100")
        second, calls = create_engine("sqlite+pagefold:///shop"), []
        if way == "listener":
            event.listen(second, "connect", lambda db, _: setattr(db, "isolation_level", None))
            event.listen(second, "begin", lambda connection: connection.exec_driver_sql("BEGIN"))
        Replica = orm.scoped_session(orm.sessionmaker(second))
        def sell(connection):
            with Replica.begin_nested() if way == "savepoint" else contextlib.nullcontext():
                stock = Replica.scalars(select(Stock)).one()
                n = stock.n
                if way == "objects": [tag.stock for tag in stock.tags]
            if CONTROL: Replica.remove()
            if way != "twice" and not calls: rival("UPDATE stock SET n = n + 50")
            calls.append(n)
            connection.execute(text("UPDATE stock SET n = :n"), {"n": n - 1})
        right = 100 if way == "twice" else 150
        for _ in range(2 if way == "twice" else 1):
            try: transaction(engine, sell, repeatable=way != "twice")
            except exc.ProgrammingError as error: assert "older snapshot" in str(error) and not CONTROL, error
            else: right -= 1
        Replica.remove()
        with engine.connect() as connection: n = connection.scalar(text("SELECT n FROM stock"))
        if n != right: wrong[way] = f"{n}, not {right}"
    print(json.dumps(wrong))
"""
wrong = json.loads(must(py(PROGRAM)))
verdict(wrong, f"these differ from what was confirmed: {wrong}")
