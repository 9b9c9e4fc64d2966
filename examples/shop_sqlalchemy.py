# pip install ./clients/python sqlalchemy && python examples/shop_sqlalchemy.py
from sqlalchemy import Column, MetaData, Table, Text, create_engine

from pagefold.sqlalchemy import transaction

engine = create_engine("sqlite+pagefold:///shop")
visits = Table("visits", MetaData(), Column("client", Text))


def visit(db):
    visits.create(db, checkfirst=True)
    db.execute(visits.insert().values(client="sqlalchemy"))


# It is called once, under the lock, and can't lose a conflict.
transaction(engine, visit)
