#!/usr/bin/python3
"""`transaction(fn)` on a SQLAlchemy session with two binds says that all is saved, or nothing, when one of its commits has lost.

Only the default bind took the lock, and its commit passed for the function's. The session commits its binds in any order.
The control has no other writer.
"""

from rig.applications import py, shop
from rig.connections import connect
from rig.packages import must
from rig.script import verdict

db, ledger = shop(), connect("ledger")
ledger.executescript("CREATE TABLE account(id INTEGER PRIMARY KEY, n); INSERT INTO account VALUES (1, 0)")
PROGRAM = """
    import sqlalchemy, pagefold.sqlalchemy
    sqlalchemy.dialects.registry.register('sqlite.pagefold', 'pagefold.sqlalchemy', 'Dialect')
    from sqlalchemy import create_engine, orm, text
    class Base(orm.DeclarativeBase): pass
    class Account(Base):
        __tablename__ = 'account'
        id: orm.Mapped[int] = orm.mapped_column(primary_key=True)
        n: orm.Mapped[int]
    shop, ledger = (create_engine('sqlite+pagefold:///' + it) for it in ('shop', 'ledger'))
    def sell(session):
        session.execute(text('UPDATE stock SET n = n - 1'))
        account = session.get(Account, 1)
        account.n += 1
        if not CONTROL:
            try: rival('UPDATE account SET n = n + 1000', 'ledger')
            except subprocess.CalledProcessError: pass
    try:
        pagefold.sqlalchemy.transaction(orm.sessionmaker(shop, binds={Account: ledger}), sell)
        print('saved')
    except Exception as error:
        print('saved' if isinstance(error, pagefold.AlreadySavedError) else 'busy' if pagefold.is_busy(error) else error)
"""
for _ in range(4):
    db.execute("UPDATE stock SET n = 100"), ledger.execute("UPDATE account SET n = 0")
    told = must(py(PROGRAM))
    [(sold,)], [(paid,)] = db.execute("SELECT 100 - n FROM stock"), ledger.execute("SELECT n % 1000 FROM account")
    if (told, sold, paid) not in (("saved", 1, 1), ("busy", 0, 0)):
        verdict(True, f"the caller was told '{told}', with {sold} sold and {paid} paid for")
verdict(False, "each call saved both parts or neither")
