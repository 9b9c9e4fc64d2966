#!/usr/bin/python3
"""In SQLAlchemy's `transaction(fn)`, `session.merge(older)` silently undoes another process's confirmed update.

The function changes nothing of the object, and only refers to it. `add`, `delete`, `bulk_save_objects` and `merge(load=False)`
of a detached object are refused. But a plain `merge` copies its old values to the row that it has just loaded, which fires none
of the guard's events, and is not in `_Guard.METHODS` (clients/python/pagefold/_sessions.py).
The control refers to the older object without `merge`.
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
    with Session() as session:
        older = session.get(Stock, 1)
    rival('UPDATE stock SET n = n + 50')
    try:
        transaction(Session, lambda it: it.add(Sale(stock=older if CONTROL else it.merge(older))))
        print('returned')
    except Exception as error:
        print(repr(error))
"""
told = must(py(PROGRAM))
[(n,)] = db.execute("SELECT n FROM stock").fetchall()
verdict(n != 150, f"the call {told}; the other process had saved 150, and the stock is {n}")
