#!/usr/bin/python3
"""Two functions that each write one database and only read the other's stop each other for the busy timeout, and one fails.

`note_begin` (clients/python/pagefold/_binds.py) takes the lock of each bind as the function comes to it, even for a read, so
they take two locks in opposite orders. Such a function is not called again. In the control they run one after the other.
"""

from rig.applications import py, shop
from rig.connections import connect
from rig.packages import must
from rig.script import verdict

shop()
connect("other").executescript("CREATE TABLE stock(id INTEGER PRIMARY KEY, n); CREATE TABLE log(line)")
PROGRAM = """
    import threading
    from concurrent.futures import ThreadPoolExecutor
    from sqlalchemy import Column, MetaData, Table, create_engine, orm, select, text
    from sqlalchemy.dialects import registry
    from pagefold.sqlalchemy import transaction
    registry.register("sqlite.pagefold", "pagefold.sqlalchemy", "Dialect")
    stock = Table("stock", MetaData(), Column("n"))
    has_written = {name: threading.Event() for name in ("shop", "other")}
    def work(session):
        session.execute(text("INSERT INTO log VALUES (1)")), has_written[session.bind.url.database].set()
        CONTROL or [it.wait(30) for it in has_written.values()]
        session.execute(select(stock)).all()
    def serve(names):
        own, other = (create_engine("sqlite+pagefold:///" + it) for it in names)
        try: return transaction(orm.sessionmaker(own, binds={stock: other}), work) or "ok"
        except Exception as error: return repr(error)
    print(*ThreadPoolExecutor(1 if CONTROL else 2).map(serve, [("shop", "other"), ("other", "shop")]))
"""
told = must(py(PROGRAM))
verdict(told != "ok ok", told)
