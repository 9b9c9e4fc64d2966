"""A function that is run again on an ORM's objects saves each of them once, and over nobody else's row."""

import contextlib
import contextvars
import functools
import sqlite3
import unittest

import django
import sqlalchemy
from django import forms
from django.conf import settings
from django.db import connection, connections, models, transaction
from django.utils.functional import SimpleLazyObject
from sqlalchemy.orm import DeclarativeBase, Session, mapped_column, relationship

import pagefold

settings.configure(
    DATABASES={
        "default": {"ENGINE": "pagefold.django", "NAME": "counter"},
        "local": {"ENGINE": "django.db.backends.sqlite3", "NAME": ":memory:"},
    }
)
django.setup()
db = pagefold.connect("counter", isolation_level=None, timeout=60)
db.execute("CREATE TABLE counter AS SELECT 0 AS n")


class Sale(models.Model):
    who = models.TextField()

    class Meta:
        app_label = "shop"


class Gift(Sale):
    class Meta:
        app_label = "shop"


class Item(models.Model):
    sale = models.ForeignKey(Sale, models.CASCADE)

    class Meta:
        app_label = "shop"


class Receipt(models.Model):
    sale = models.OneToOneField(Sale, models.DO_NOTHING, db_constraint=False)

    class Meta:
        app_label = "shop"


class Base(DeclarativeBase):
    pass


class MappedSale(Base):
    __tablename__ = "shop_sale"
    id, who = mapped_column(sqlalchemy.Integer, primary_key=True), mapped_column(sqlalchemy.Text)
    items = relationship("MappedItem", back_populates="sale")


class MappedItem(Base):
    __tablename__ = "shop_item"
    id, sale_id = mapped_column(sqlalchemy.Integer, primary_key=True), mapped_column(sqlalchemy.ForeignKey("shop_sale.id"))
    sale = relationship(MappedSale, back_populates="items")


class BigSale(Base):
    __table__ = MappedSale.__table__
    items = relationship("BigItem", back_populates="sale", lazy="dynamic")


class BigItem(Base):
    __table__ = MappedItem.__table__
    sale = relationship(BigSale, back_populates="items")


class ObjectsFromOutside(unittest.TestCase):
    """A lost attempt's ids go to the winner, so an object that outlives the attempt must not keep them."""

    @classmethod
    def setUpClass(cls):
        for alias in connections:
            with connections[alias].schema_editor() as editor:
                for model in Sale, Gift, Item, Receipt:
                    editor.create_model(model)
        cls.engine = sqlalchemy.create_engine("sqlite+pagefold:///counter")

    def setUp(self):
        db.executescript("DELETE FROM shop_item; DELETE FROM shop_gift; DELETE FROM shop_sale")
        self.attempts = self.rivals = 0

    def overtake(self, timeout=60):
        """Another program adds a sale, and changes what the first attempt has read, unless that has the lock."""

        def sell():
            with contextlib.closing(pagefold.connect("counter", timeout=timeout)) as rival, contextlib.suppress(sqlite3.OperationalError):
                work = lambda: rival.execute("INSERT INTO shop_sale(who) VALUES ('rival')").execute("UPDATE counter SET n = n + 1")
                pagefold.transaction(rival, work, timeout=timeout)
                self.rivals += 1

        self.attempts += 1
        if self.attempts == 1:
            contextvars.Context().run(sell)

    def lose_once(self, work):
        @pagefold.retry
        @transaction.atomic
        def attempt():
            connection.cursor().execute("SELECT n FROM counter").fetchall()
            work()
            self.overtake()

        attempt()
        self.assertEqual((self.attempts, self.rivals), (2, 1))

    def assert_sold(self, *mine):
        self.assertCountEqual([who for who, in db.execute("SELECT who FROM shop_sale")], [*mine, *["rival"] * self.rivals])

    def test_django_saves_a_new_object_beside_the_winners_and_not_over_it(self):
        for model, save in (Sale, Sale.save), (Gift, Gift.save), (Sale, lambda it: Sale.objects.bulk_create([it])):
            self.setUp()
            sale = model(who="me")
            self.lose_once(lambda: save(sale))
            self.assert_sold("me")
            self.assertEqual(model.objects.get(pk=sale.pk).who, "me")

    def test_and_gives_the_winner_none_of_its_children(self):
        for save in Item.save, lambda it: Item.objects.bulk_create([it]):
            self.setUp()
            item = Item(sale=(sale := Sale(who="me")))
            self.lose_once(lambda: (sale.save(), save(item)))
            self.assert_sold("me")
            self.assertEqual(Item.objects.get().sale.who, "me")

    def test_nor_one_that_it_has_refreshed(self):
        for options in {}, {"fields": ["sale"]}, {"fields": ("sale_id",)}:
            self.setUp()
            item = Item(sale=(sale := Sale(who="me")))
            self.lose_once(lambda: (sale.save(), item.save(), item.refresh_from_db(**options)))
            self.assertEqual(Item.objects.get().sale.who, "me")

    def test_a_refresh_does_not_turn_an_expression_into_the_lost_attempts_value(self):
        sale, seen = Sale.objects.create(who="me"), []
        sale.who = expression = models.F("who")
        self.lose_once(lambda: (seen.append(sale.who), sale.save(), sale.refresh_from_db()))
        self.assertEqual(seen, [expression] * 2)

    def test_a_change_that_a_refresh_has_thrown_away_stays_so(self):
        def change_and_discard():
            sale.save()
            sale.who += "!"
            sale.refresh_from_db()

        sale = Sale.objects.create(who="me")
        self.lose_once(change_and_discard)
        self.assert_sold("me")

    def test_nor_does_it_bring_back_one_that_the_lost_attempt_has_assigned(self):
        def rename():
            seen.append(sale.who)
            sale.save()
            sale.who = make()
            sale.save()
            sale.refresh_from_db()

        exclaimed = lambda: models.functions.Concat("who", models.Value("!"), output_field=models.TextField())
        for make, who in (exclaimed, "me!"), (lambda: models.F("who"), "me"):
            self.setUp()
            sale, seen = Sale.objects.create(who="me"), []
            self.lose_once(rename)
            self.assertEqual(seen, ["me"] * 2)
            self.assert_sold(who)

    def test_a_repeat_does_not_take_a_stale_value_for_an_edit(self):
        def save_if_changed():
            if sale.who != saved[-1]:
                sale.save()
            sale.refresh_from_db()
            saved.append(sale.who)
            connection.cursor().execute("UPDATE counter SET n = n + 1")

        sale, saved = Sale.objects.create(who="stale"), ["stale"]
        Sale.objects.update(who="me")
        self.lose_once(save_if_changed)
        self.assert_sold("me")

    def test_nor_save_one_if_only_the_lost_attempt_has_refreshed(self):
        for is_relative in False, True:
            self.setUp()
            item = Item.objects.create(sale=(sale := Sale.objects.create(who="stale")))
            Sale.objects.update(who="me")
            refresh_once = functools.cache((item if is_relative else sale).refresh_from_db)
            self.lose_once(lambda: (refresh_once(), (item.sale if is_relative else sale).save()))
            self.assert_sold("me")

    def test_an_expression_that_is_set_aside_and_assigned_again_is_saved(self):
        def save():
            kept, sale.who = sale.who, "nobody"
            sale.who = kept
            sale.save()
            sale.refresh_from_db()

        sale = Sale.objects.create(who="me")
        sale.who = models.functions.Concat("who", models.Value("!"), output_field=models.TextField())
        self.lose_once(save)
        self.assert_sold("me!")

    def test_a_repeat_sees_what_has_been_refreshed_after_the_rollback(self):
        @pagefold.retry
        def rename():
            seen.append(sale.who)
            try:
                with transaction.atomic():
                    sale.refresh_from_db()
                    connection.cursor().execute("SELECT n FROM counter").fetchall()
                    connection.cursor().execute("UPDATE counter SET n = 0")
                    self.overtake()
            except Exception:
                sale.refresh_from_db()
                raise

        sale, seen = Sale.objects.create(who="me"), []
        Sale.objects.update(who="you")
        rename()
        self.assertEqual(seen, ["me", "you"])

    def test_and_what_a_form_has_filled_in_once(self):
        sale = Sale.objects.create(who="nobody")
        form = forms.modelform_factory(Sale, fields=["who"])({"who": "me"}, instance=sale)
        self.lose_once(lambda: (form.save(), sale.refresh_from_db()))
        self.assert_sold("me")

    def test_the_new_parent_of_an_inheriting_model_is_saved_once(self):
        gift = Gift(sale_ptr=(sale := Sale(who="me")), who="me")
        self.lose_once(lambda: (sale.save(), gift.save()))
        self.assert_sold("me")
        self.assertEqual(Gift.objects.get().pk, sale.pk)

    def test_but_not_one_that_only_the_lost_attempt_has_given(self):
        def save():
            if is_first.pop():
                gift.sale_ptr = Sale(who="me")
                gift.sale_ptr.save()
            else:
                gift.id = Sale.objects.create(who="me").id
            gift.save()

        gift, is_first = Gift(who="me"), [False, True]
        self.lose_once(save)
        self.assert_sold("me")
        self.assertEqual(Gift.objects.get().pk, gift.pk)

    def test_a_lazy_object_loses_its_id_and_so_do_its_children(self):
        real = Sale(who="me")
        sale = SimpleLazyObject(lambda: real)
        item, receipt = Item(sale=sale), Receipt()
        self.lose_once(lambda: (setattr(receipt, "sale", sale), sale.save(), receipt.save(), item.save()))
        self.assert_sold("me")
        self.assertEqual([Item.objects.get().sale.who, Receipt.objects.get().sale.who], ["me"] * 2)

    def test_django_deletes_an_object_again(self):
        sale = Sale.objects.create(who="me")
        self.lose_once(lambda: sale.delete())
        self.assert_sold()

    def test_an_object_that_django_has_saved_elsewhere_keeps_its_id(self):
        sale = Sale(who="me")
        self.lose_once(lambda: (sale.save(using="local"), Sale.objects.create(who="me")))
        self.assertEqual(Sale.objects.using("local").count(), 1)

    def test_django_does_not_find_what_the_lost_attempt_has_made(self):
        sale = Sale.objects.create(who="me")
        self.lose_once(lambda: hasattr(sale, "gift") or Gift(sale_ptr=sale).save_base(raw=True))
        self.assertEqual(Gift.objects.count(), 1)

    def test_and_reads_again_what_that_has_loaded_into_an_older_object(self):
        def prefetched(item):
            models.prefetch_related_objects([item], "sale")
            return item.sale

        def rename(sale):
            sale.who += "e"
            sale.save()

        for make, find in [
            (Item.objects.get, lambda item: item.sale),
            (Item.objects.get, prefetched),
            (Sale.objects.only("id").get, lambda sale: sale),
            (lambda: Sale.objects.order_by("id")[:1], lambda sales: list(sales)[0]),
        ]:
            self.setUp()
            Item.objects.create(sale=Sale.objects.create(who="m"))
            it = make()
            self.lose_once(lambda: rename(find(it)))
            self.assert_sold("me")

    def in_each_kind_of_session(self, make, save=Session.add, is_repeated=True, items=0):
        def block(work):
            with Session(self.engine) as session, session.begin():
                work(session)

        def closed(work):
            with Session(self.engine) as session:
                work(session)
                session.commit()

        def shared(work):
            try:
                work(outer)
                outer.commit()
            except Exception:
                outer.rollback()
                raise

        def work(session):
            session.execute(sqlalchemy.text("SELECT n FROM counter")).all()
            save(session, it)
            session.flush()
            self.overtake(60 if is_repeated else 0.1)

        for run in block, closed, shared:
            with self.subTest(run.__name__), Session(self.engine) as outer:
                self.setUp()
                it = make()
                pagefold.retry(run)(work)
                self.assert_sold("me")
                owners = db.execute("SELECT who FROM shop_item LEFT JOIN shop_sale ON sale_id = shop_sale.id").fetchall()
                self.assertEqual((owners, self.attempts), ([("me",)] * items, 1 + is_repeated))

    def detached(self, who="nobody", **more):
        with Session(self.engine, expire_on_commit=False) as session, session.begin():
            session.add(sale := MappedSale(who=who, **more))
        return sale

    def test_sqlalchemy_saves_a_new_object(self):
        self.in_each_kind_of_session(lambda: MappedSale(who="me"))

    def test_and_a_new_child(self):
        def save(session, item):
            item.sale = session.scalar(sqlalchemy.select(MappedSale).filter_by(who="me"))
            session.add(item)

        self.in_each_kind_of_session(lambda: (self.detached("me"), MappedItem())[1], save, items=1)

    def test_and_a_child_that_each_attempt_makes_for_a_detached_parent(self):
        for more in {}, {"items": []}:
            save = lambda session, sale: session.add(MappedItem(sale=sale))
            self.in_each_kind_of_session(lambda: self.detached("me", **more), save, items=1)

    def test_even_if_the_parent_keeps_no_collection(self):
        def make():
            with Session(self.engine) as session:
                return session.get(BigSale, self.detached("me").id)

        self.in_each_kind_of_session(make, lambda session, sale: session.add(BigItem(sale=sale)), items=1)

    def test_a_detached_object_can_be_read_again_before_it_is_added(self):
        save = lambda session, sale: session.add(MappedItem(sale_id=sale.id, sale=sale))
        self.in_each_kind_of_session(lambda: self.detached("me"), save, items=1)

    def test_and_deleted_again(self):
        self.in_each_kind_of_session(lambda: (self.detached("me"), self.detached())[1], Session.delete)

    def test_an_object_that_is_saved_in_bulk_gives_its_id_back_too(self):
        save = lambda session, sale: session.bulk_save_objects([sale], return_defaults=True)
        self.in_each_kind_of_session(lambda: MappedSale(who="me"), save)

    def test_and_a_change_that_each_attempt_makes(self):
        self.in_each_kind_of_session(self.detached, lambda session, sale: (session.add(sale), setattr(sale, "who", "me")))

    def test_even_before_it_adds_the_object(self):
        save = lambda session, sale: (setattr(sale, "who", sale.who + "e"), session.add(sale))
        self.in_each_kind_of_session(lambda: self.detached("m"), save)

    def test_a_child_that_the_lost_attempt_had_yet_to_add_is_not_saved(self):
        @pagefold.retry
        def place(sale, model):
            with Session(self.engine) as session, session.begin():
                item = model(sale=sale)
                session.execute(sqlalchemy.text("UPDATE counter SET n = n + 1"))
                self.overtake()
                pagefold.note_effects()
                session.add(item)

        def big():
            with Session(self.engine) as session:
                return session.get(BigSale, self.detached().id)

        for make, model in (self.detached, MappedItem), (lambda: self.detached(items=[]), MappedItem), (big, BigItem):
            self.setUp()
            place(make(), model)
            self.assertEqual((Item.objects.count(), self.attempts), (1, 2))

    def test_however_often_it_loses(self):
        @pagefold.retry
        def place(sale):
            item = MappedItem(sale=sale)
            with Session(self.engine) as session, session.begin():
                if self.rivals < 2:
                    session.execute(sqlalchemy.text("SELECT n FROM counter")).all()
                    session.execute(sqlalchemy.text("UPDATE counter SET n = 0"))
                    self.attempts = 0
                    self.overtake()
                else:
                    session.add(item)

        place(self.detached(items=[]))
        self.assertEqual((Item.objects.count(), self.rivals), (1, 2))

    def test_what_could_not_be_put_back_is_saved_under_the_lock(self):
        self.in_each_kind_of_session(lambda: (sale := self.detached(), setattr(sale, "who", "me"))[0], is_repeated=False)

    def test_and_its_relatives_once_wherever_they_were_made(self):
        self.in_each_kind_of_session(lambda: MappedSale(who="me", items=[MappedItem()]), items=1)
        adopt = lambda session, item: (session.add(item), setattr(item, "sale", item.sale or MappedSale(who="me")))
        replace = lambda session, item: (session.add(item), setattr(item, "sale", MappedSale(who="me")))
        for save in adopt, replace:
            self.in_each_kind_of_session(MappedItem, save, items=1)
        early = lambda session, sale: (sale.items.append(MappedItem()), session.add(sale))
        late = lambda session, sale: (session.add(sale), session.flush(), sale.items.append(MappedItem()))
        for save in early, late:
            self.in_each_kind_of_session(lambda: MappedSale(who="me"), save, items=1)

    def test_an_object_that_the_attempt_has_made_or_merged_takes_no_lock(self):
        make = lambda: MappedSale(who="me", items=[MappedItem()])
        for save in lambda session, _: session.add(make()), Session.merge:
            self.in_each_kind_of_session(make, save, items=1)


unittest.main()
