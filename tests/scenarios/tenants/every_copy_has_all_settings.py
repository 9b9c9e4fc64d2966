#!/usr/bin/python3
"""Whatever settings a database has, each kind of copy has them too, and so does a copy of a copy.

`create --from` once copied only `validation` and the kind of `ids`. So invoices got gaps, and erased rows stayed.
The first template is on a server of the previous release, if there is one.
"""

import json
import os
import random

from rig.by_url import must, pf, serve, write
from rig.programs import previous, using
from rig.regions import BACKUP, restored, sync
from rig.script import succeeded, verdict

SEED = int(os.environ.get("SEED", 1))
chance = random.Random(SEED)
VALUES = {
    "validation": ["columns", "rows", "pages"],
    "ids": ["exact", "ordered", "declared", "loose", "loose --exact invoices", "loose --exact invoices,orders"],
    "secure_delete": ["on", "off"],
    "idle-lock": ["off", "1s", "45s"],
}
# A new line of `info` fails this script until it is listed here, or each copy has it.
OF_ONE_DATABASE = {"name", "id", "created", "version", "time", "size", "pages", "checksum", "oldest_version", "oldest_bytes"}
OF_ONE_DATABASE |= {"pinned_versions", "stored", "packs_in_cells", "owner", "epoch"}


def settings(url, name):
    return {key: value for key, value in json.loads(must(url, "info", name, "--json")).items() if key not in OF_ONE_DATABASE}


def expect(url, name, wanted, how):
    found = settings(url, name)
    if differing := {key: (value, found[key]) for key, value in wanted.items() if found[key] != value}:
        verdict(True, f"with seed {SEED}, {name} has other settings after {how}: {differing}")


def chain(url, first, values):
    tables = [f"CREATE TABLE {it}(id INTEGER PRIMARY KEY, {it}_text)" for it in ("items", "invoices", "orders")]
    write(url, first, *tables, "INSERT INTO items VALUES (1, 'gone'), (2, 'kept')", "DELETE FROM items WHERE id = 1")
    for name, value in values.items():
        must(url, "set", first, name, *value.split())
    must(url, "retention", first, chance.choice(["30d", "2h"]))
    wanted, last = settings(url, first), first
    copies = ["create {1} --from {0}", "fork {0} {1}", "fork {0} {1} --same-tenant", "create {1} --from {0}"]
    for number, words in enumerate(chance.sample(copies, len(copies))):
        words, last = words.format(last, f"{first}-{number}"), f"{first}-{number}"
        must(url, *words.split())
        expect(url, last, wanted, words)
    return last, wanted


UNUSUAL = {"validation": "rows", "ids": "loose --exact invoices", "secure_delete": "on", "idle-lock": "1s"}
if "PREVIOUS" in os.environ:
    with using(previous()):
        old = serve("old")
    chain(old.url, "old", UNUSUAL)

source, follower = serve("source"), serve("follower")
drawn = [UNUSUAL] + [{name: chance.choice(values) for name, values in VALUES.items()} for _ in range(5)]
ends = dict(chain(source.url, f"shop{number}", values) for number, values in enumerate(drawn))
sync(source, follower)
must(source.url, "backup", "--to", BACKUP)
recovery, fresh = restored()
succeeded(recovery)
for name, wanted in ends.items():
    expect(follower.url, name, wanted, "follow")
    expect(fresh.url, name, wanted, "a backup")

# The owner has had no time to follow this rename.
write(source.url, "shop0", "ALTER TABLE invoices RENAME TO bills")
must(source.url, "create", "renamed", "--from", "shop0")
expect(source.url, "renamed", {"ids": "loose", "exact_ids_in": "bills"}, "a rename")
write(source.url, "shop0", "ALTER TABLE bills RENAME TO receipts")
version = json.loads(must(source.url, "info", "shop0", "--json"))["version"]
pf(source.url, "create", "earlier", "--from", "shop0", "--version", str(version - 1))
earlier = settings(source.url, "earlier")
is_safe = earlier["ids"] == "exact" or earlier["exact_ids_in"] == "bills"
verdict(not is_safe, f"a copy from before a rename has {earlier['ids']} ids, but for {earlier['exact_ids_in']}")
