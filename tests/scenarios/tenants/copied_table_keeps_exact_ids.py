#!/usr/bin/python3
"""A listed table keeps exact ids when one commit copies it under another name, and gives its name to a third table.

Random migrations, each one commit, move the rows of `orders` about. Whichever table has them must be listed, or all ids be exact.
A table that is only made anew beside an empty new one must cost no other table its loose ids.
"""

import json
import os
import random

from rig.by_url import connect, pf, serve
from rig.script import verdict

SEED = int(os.environ.get("SEED", 1))
chance, url = random.Random(SEED), serve("server").url


def make(name, mark, count):
    rows = [f"INSERT INTO {name}(mark) VALUES ('{mark}')"] * count
    return [f"CREATE TABLE {name}(id INTEGER PRIMARY KEY, mark, {mark}_{chance.randrange(3)})", *rows]


def move(old, new):
    return [*make(new, "copy", 0), f"INSERT INTO {new}(id, mark) SELECT id, mark FROM {old}", f"DROP TABLE {old}"]


def exact_tables(name):
    done = pf(url, "info", name, "--json")
    return None if "every table has exact ids" in done.stderr else json.loads(done.stdout)["exact_ids_in"].split(",")


def begin(name):
    db = connect(url, name)
    tables = [make("orders", "order", 3), make("items", "item", chance.choice([3, 5]))]
    tables += [make("archive", "old", chance.choice([0, 3]))]
    db.executescript(";".join(["BEGIN", *sum(chance.sample(tables, 3), []), "COMMIT"]))
    pf(url, "set", name, "ids", "loose", "--exact", "orders").check_returncode()
    return db


for number in range(60):
    db, new = begin(name := f"shop{number}"), chance.choice(["sales", "archive"])
    steps = ["DROP TABLE archive"] * (new == "archive") + move("orders", new)
    steps += chance.choice(
        [make("orders", "third", chance.choice([0, 3, 7])), ["ALTER TABLE items RENAME TO orders"], move("items", "orders")]
    )
    steps += chance.choice([[], [f"INSERT INTO {new}(mark) VALUES ('order')"]])
    db.executescript(";".join(["BEGIN", *steps, "COMMIT"]))
    if (exact := exact_tables(name)) and new not in exact:
        verdict(True, f"with seed {SEED} the orders are in {new}, and only {exact} have exact ids after {steps}")

db = begin("remade")
remake = [*move("orders", "new_orders"), "ALTER TABLE new_orders RENAME TO orders", *make("coupons", "coupon", 0)]
db.executescript(";".join(["BEGIN", *remake, "COMMIT"]))
exact = exact_tables("remade")
verdict(exact != ["orders"], f"after a remake beside a new table, these have exact ids: {exact}")
