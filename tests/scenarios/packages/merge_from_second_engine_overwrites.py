#!/usr/bin/python3
"""In a transaction's function, `merge` still writes an older object over another's commit, if a second engine has loaded it.

`_refuse_if_stored` (clients/python/pagefold/_sessions.py) compares whole URLs, so another `timeout` seems to be another database.
The control's engines have the same URL.
"""

from rig.applications import py, shop
from rig.packages import must
from rig.script import verdict

db = shop("ALTER TABLE stock ADD name")
PROGRAM = """
    from sqlalchemy import Integer, Text, create_engine, exc
    from sqlalchemy.dialects import registry
    from sqlalchemy.orm import DeclarativeBase, Session, mapped_column, sessionmaker
    from pagefold.sqlalchemy import transaction
    registry.register('sqlite.pagefold', 'pagefold.sqlalchemy', 'Dialect')
    class Base(DeclarativeBase): pass
    class Stock(Base):
        __tablename__ = 'stock'
        id, n, name = mapped_column(Integer, primary_key=True), mapped_column(Integer), mapped_column(Text)
    URL = 'sqlite+pagefold:///shop'
    reader = Session(create_engine(URL if CONTROL else URL + '?timeout=9'))
    item = reader.get(Stock, 1)
    rival('UPDATE stock SET n = n + 50')
    def rename(session):
        session.merge(item).name = 'tea'
    try:
        transaction(sessionmaker(create_engine(URL)), rename)
    except exc.InvalidRequestError:
        pass
"""
must(py(PROGRAM))
[(n,)] = db.execute("SELECT n FROM stock")
verdict(n != 150, f"the stock was 150, and is {n} after a rename")
