#!/usr/bin/python3
"""With relays too, a request's second SQLAlchemy session must be handed the first one's lock.

Control: the same program, with no relays.
"""

import threading
import time

from rig.packages import package
from rig.relays import await_relays, start_cluster
from rig.script import CONTROL, give_up, verdict
from rig.stores import connect

package()
RELAYS = 0 if CONTROL else 2
servers = start_cluster(3, "--relays", RELAYS)
db = connect("shop", timeout=30)
db.executescript("CREATE TABLE users(id INTEGER PRIMARY KEY); CREATE TABLE counter(n); INSERT INTO counter VALUES (0)")
await_relays(servers, "shop", RELAYS, lambda: db.execute("SELECT n FROM counter").fetchall())

import pagefold
import pagefold.sqlalchemy
import sqlalchemy
import sqlalchemy.orm
from sqlalchemy import text

sqlalchemy.dialects.registry.register("sqlite.pagefold", "pagefold.sqlalchemy", "Dialect")
pagefold.lock_transactions()
Session = sqlalchemy.orm.sessionmaker(sqlalchemy.create_engine("sqlite+pagefold:///shop", pool_size=20))
done, busy, until = [], [], time.monotonic() + 15


def serve():
    while time.monotonic() < until:
        began = time.monotonic()
        try:
            with Session() as first, Session() as second:
                first.execute(text("SELECT count(*) FROM users")).scalar()
                n = second.execute(text("SELECT n FROM counter")).scalar()
                second.execute(text("UPDATE counter SET n = :n"), {"n": n + 1})
                second.commit()
            done.append(n)
        except sqlalchemy.exc.OperationalError as error:
            busy.append((time.monotonic() - began, str(error.orig)))
        time.sleep(0.005)


threads = [threading.Thread(target=serve) for _ in range(4)]
for it in threads:
    it.start()
for it in threads:
    it.join()
if len(done) < 20 or RELAYS and not sum(it.metrics().get("relayed_commits_total", 0) for it in servers):
    give_up("too little was done, or nothing through relays")
print(
    "the counter is {} after {} requests; errors: {}".format(
        db.execute("SELECT n FROM counter").fetchone()[0], len(done), {error for _, error in busy}
    )
)
verdict(
    len(busy) > len(done) / 100,
    f"with {RELAYS} relays, {len(busy)} of {len(busy) + len(done)} requests were busy, after "
    f"{max([0, *(it for it, _ in busy)]):.2f} s at most",
)
