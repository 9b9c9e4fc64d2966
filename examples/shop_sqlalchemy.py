# pip install ./clients/python sqlalchemy && python examples/shop_sqlalchemy.py
from sqlalchemy import Column, MetaData, Table, Text, create_engine

import pagefold

engine = create_engine("sqlite+pagefold:///shop")
visits = Table("visits", MetaData(), Column("client", Text))


@pagefold.retry
def visit():
    with engine.begin() as db:
        visits.create(db, checkfirst=True)
        db.execute(visits.insert().values(client="sqlalchemy"))


visit()
