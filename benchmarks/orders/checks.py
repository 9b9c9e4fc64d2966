"""Holds the database against every receipt."""

from collections import defaultdict

from work import OPENING_STOCK, Receipt, price_of

#: Each is a complaint, and a query that counts the rows that deserve it.
RULES = {
    "the file is corrupt": "SELECT count(*) FROM pragma_integrity_check WHERE integrity_check != 'ok'",
    "an item has lost its order": "SELECT count(*) FROM pragma_foreign_key_check",
    "a stock count disagrees with the items": f"""SELECT count(*) FROM products
        WHERE {OPENING_STOCK} - stock != (SELECT total(quantity) FROM items WHERE product_id = products.id)""",
    "sqlite_sequence is below an id": """SELECT count(*) FROM sqlite_sequence
        WHERE seq < CASE name WHEN 'orders' THEN (SELECT max(id) FROM orders)
                              WHEN 'items' THEN (SELECT max(id) FROM items) END""",
}
EXACT_RULES = {
    f"ids of {table} were skipped": f"SELECT coalesce(max(id), 0) - count(*) FROM {table}" for table in ("orders", "items")
}


def complaints(db, commits, in_doubt, ids, exact_table):
    db.execute("BEGIN")
    rules = RULES | {complaint: query for complaint, query in EXACT_RULES.items() if ids == "exact" or exact_table in complaint.split()}
    counts = {complaint: db.execute(query).fetchone()[0] for complaint, query in rules.items()}

    saved = [order for order in saved_orders(db) if order.reference not in in_doubt]
    receipts = {commit.receipt.reference: commit.receipt for commit in commits}
    counts["an order is not as its writer saw it"] = sum(receipts.get(it.reference) != it for it in saved)
    counts["an acknowledged order is missing"] = len(receipts.keys() - {it.reference for it in saved})
    counts["an order's total is wrong"] = sum(it.cents != total_of(it) for it in saved)
    if ids != "loose" or exact_table:
        counts["an id was committed before a lower one"] = out_of_order(commits, of_items=ids != "loose")
    return [f"{complaint} ({count})" for complaint, count in counts.items() if count]


def saved_orders(db):
    items = defaultdict(list)
    for order, *item in db.execute("SELECT order_id, id, product_id, quantity FROM items ORDER BY id"):
        items[order].append(tuple(item))
    return [Receipt(*order, items[order[0]]) for order in db.execute("SELECT id, reference, cents FROM orders")]


def total_of(order):
    return sum(price_of(product) * quantity for _, product, quantity in order.items)


def out_of_order(commits, of_items):
    """A commit that was acknowledged before another was asked for came first, and so must have the lower ids."""
    count, last_asked, last_item = 0, 0.0, 0
    for receipt, asked, acknowledged in sorted(commits):
        count += acknowledged < last_asked or of_items and receipt.items[0][0] < last_item
        last_asked, last_item = max(last_asked, asked), receipt.items[-1][0]
    return count
