#!/usr/bin/python3
"""In SQLAlchemy's `transaction(fn)`, a leading `PRAGMA foreign_keys = ON` does nothing, so a delete skips its cascade.

The manual says that it works until the first write, as on a file, and so it does in `with Session.begin()`, which is the
control. But `_begin` (clients/python/pagefold/sqlalchemy.py) sends a `BEGIN` of its own, which clears `is_early`
(`_prepare` in _dialect.py), and SQLite ignores the pragma inside a transaction. It should work, or be an error.
"""

from rig.applications import py, shop
from rig.packages import must
from rig.script import verdict

db = shop("CREATE TABLE sales(id INTEGER PRIMARY KEY, stock_id REFERENCES stock ON DELETE CASCADE);")
PROGRAM = """
    from sqlalchemy import ForeignKey, Integer, create_engine, text
    from sqlalchemy.dialects import registry
    from sqlalchemy.orm import DeclarativeBase, mapped_column, relationship, scoped_session, sessionmaker
    from pagefold.sqlalchemy import transaction
    registry.register('sqlite.pagefold', 'pagefold.sqlalchemy', 'Dialect')
    class Base(DeclarativeBase): pass
    class Stock(Base):
        __tablename__ = 'stock'
        id, n = mapped_column(Integer, primary_key=True), mapped_column(Integer)
    class Sale(Base):
        __tablename__ = 'sales'
        id, stock_id = mapped_column(Integer, primary_key=True), mapped_column(ForeignKey('stock.id'))
        stock = relationship(Stock)
    Session = sessionmaker(create_engine('sqlite+pagefold:///shop'))
    rival('INSERT INTO sales VALUES (1, 1)')
    def work(session):
        session.execute(text('PRAGMA foreign_keys = ON'))
        session.execute(text('DELETE FROM stock'))
    try:
        if CONTROL:
            with Session.begin() as session:
                work(session)
        else:
            transaction(Session, work)
        print('returned')
    except Exception as error:
        print(repr(error))
"""
told = must(py(PROGRAM))
orphans = db.execute("PRAGMA foreign_key_check").fetchall()
verdict(bool(orphans), f"the call {told}; orphans: {orphans}")
