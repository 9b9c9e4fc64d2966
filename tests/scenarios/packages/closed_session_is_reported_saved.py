#!/usr/bin/python3
"""SQLAlchemy's `transaction(fn)` returns a new row's id with nothing saved, if a helper has closed the function's session.

With a `scoped_session`, a helper's `with Session() as session:` gets that very session, and closes it, which rolls back. `_call`
(clients/python/pagefold/sqlalchemy.py) takes a missing transaction for a commit or a rollback that the function has asked for.
Django's `transaction` raises an error after a close. The control's helper leaves the session open.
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
    Session = scoped_session(Session)
    def left():
        if CONTROL:
            return Session().get(Stock, 1).n
        with Session() as session:
            return session.get(Stock, 1).n
    def sell(session):
        session.add(sale := Sale(stock_id=1))
        session.flush()
        return sale.id, left()
    try:
        print('returned', transaction(Session, sell))
    except Exception as error:
        print(repr(error))
"""
told = must(py(PROGRAM))
sales = db.execute("SELECT id FROM sales").fetchall()
verdict(told.startswith("returned") and not sales, f"the call {told}; saved sales: {sales}")
