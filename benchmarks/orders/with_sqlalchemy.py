"""The shop in SQLAlchemy's ORM, with `sqlite_autoincrement` and foreign keys enforced."""

from datetime import datetime

from sqlalchemy import ForeignKey, create_engine, event, select
from sqlalchemy.dialects import registry
from sqlalchemy.orm import DeclarativeBase, Mapped, mapped_column, sessionmaker

import pagefold.sqlalchemy
from work import Declined, Receipt, expect

# Installing the package would do this.
registry.register("sqlite.pagefold", "pagefold.sqlalchemy", "Dialect")


class Model(DeclarativeBase):
    __table_args__ = {"sqlite_autoincrement": True}
    id: Mapped[int] = mapped_column(primary_key=True, sort_order=-1)


class Product(Model):
    __tablename__ = "products"
    cents: Mapped[int]
    stock: Mapped[int]


class Order(Model):
    __tablename__ = "orders"
    reference: Mapped[str]
    customer: Mapped[int] = mapped_column(index=True)
    cents: Mapped[int] = mapped_column(default=0)
    created: Mapped[datetime] = mapped_column(default=datetime.now)


class Item(Model):
    __tablename__ = "items"
    order_id: Mapped[int] = mapped_column(ForeignKey(Order.id), index=True)
    product_id: Mapped[int] = mapped_column(ForeignKey(Product.id), index=True)
    quantity: Mapped[int]


class Shop:
    def __init__(self, name, is_file):
        self.engine = create_engine(f"sqlite:///{name}" if is_file else f"sqlite+pagefold:///{name}")
        pragmas = "PRAGMA foreign_keys = ON; PRAGMA synchronous = FULL"
        event.listen(self.engine, "connect", lambda db, _: db.executescript(pragmas))
        self.sessions = sessionmaker(self.engine)

    def create_tables(self):
        Model.metadata.create_all(self.engine)
        self.engine.dispose()

    def use_middleware(self):
        pagefold.sqlalchemy.RetryMiddleware(None)

    def place(self, request, before_commit):
        with self.sessions.begin() as session:
            return self.order(session, request, before_commit)

    def place_through_function(self, request, before_commit, **options):
        return pagefold.sqlalchemy.transaction(self.sessions, lambda it: self.order(it, request, before_commit), **options)

    def order(self, session, request, before_commit):
        order = Order(reference=request.reference, customer=request.customer)
        session.add(order)
        session.flush()
        kept, cents = [], 0
        for line in request.lines:
            product = session.get(Product, line.product)
            try:
                with session.begin_nested():
                    item = Item(order_id=order.id, product_id=product.id, quantity=line.quantity)
                    session.add(item)
                    product.stock -= line.quantity
                    session.flush()
                    if line.is_declined:
                        raise Declined
            except Declined:
                continue
            kept.append((item.id, product.id, line.quantity))
            cents += product.cents * line.quantity
        query = select(Item.id, Item.product_id, Item.quantity).where(Item.order_id == order.id).order_by(Item.id)
        expect(session.execute(query).all() == kept, "a transaction did not find its own items")
        order.cents = cents
        session.flush()
        session.refresh(order)
        receipt = Receipt(order.id, order.reference, order.cents, kept)
        before_commit()
        return receipt
