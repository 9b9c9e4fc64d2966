"""The shop in Django's ORM, with its default settings: `atomic()` sends a plain BEGIN."""

import django
from django.conf import settings
from django.db import connection, models, transaction
from django.utils import timezone

import pagefold.django
from pagefold.django.middleware import RetryMiddleware
from work import Declined, Receipt, expect

settings.configure(DATABASES={"default": {}}, DEFAULT_AUTO_FIELD="django.db.models.BigAutoField")
django.setup()


class Product(models.Model):
    cents = models.IntegerField()
    stock = models.IntegerField()

    class Meta:
        app_label, db_table = "shop", "products"


class Order(models.Model):
    reference = models.CharField(max_length=24)
    customer = models.IntegerField(db_index=True)
    cents = models.IntegerField(default=0)
    created = models.DateTimeField(default=timezone.now)

    class Meta:
        app_label, db_table = "shop", "orders"


class Item(models.Model):
    order = models.ForeignKey(Order, models.CASCADE, related_name="items")
    product = models.ForeignKey(Product, models.PROTECT)
    quantity = models.IntegerField()

    class Meta:
        app_label, db_table = "shop", "items"


class Shop:
    def __init__(self, name, is_file):
        on_file = {"ENGINE": "django.db.backends.sqlite3", "OPTIONS": {"init_command": "PRAGMA synchronous = FULL"}}
        django.db.connections.settings["default"].update(on_file if is_file else {"ENGINE": "pagefold.django"}, NAME=name)

    def create_tables(self):
        with connection.schema_editor() as editor:
            for model in Product, Order, Item:
                editor.create_model(model)
        connection.close()

    def use_middleware(self):
        RetryMiddleware(None)

    def place(self, request, before_commit):
        with transaction.atomic():
            return self.order(request, before_commit)

    def place_through_function(self, request, before_commit, repeatable):
        return pagefold.django.transaction(lambda: self.order(request, before_commit), repeatable=repeatable)

    def order(self, request, before_commit):
        order = Order.objects.create(reference=request.reference, customer=request.customer)
        kept = []
        for line in request.lines:
            product = Product.objects.get(pk=line.product)
            try:
                with transaction.atomic():
                    item = Item.objects.create(order=order, product=product, quantity=line.quantity)
                    Product.objects.filter(pk=product.pk).update(stock=models.F("stock") - line.quantity)
                    if line.is_declined:
                        raise Declined
            except Declined:
                continue
            kept.append((item.pk, product.pk, line.quantity))
            order.cents += product.cents * line.quantity
        found = order.items.order_by("pk").values_list("pk", "product", "quantity")
        expect(list(found) == kept, "a transaction did not find its own items")
        order.save(update_fields=["cents"])
        order.refresh_from_db()
        before_commit()
        return Receipt(order.pk, order.reference, order.cents, kept)
