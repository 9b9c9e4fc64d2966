#!/usr/bin/python3
"""Under our SQLAlchemy dialect, a migration that fills in NULLs and then changes the table is always busy while a site writes.

That is Alembic's usual step before a column is made NOT NULL. This sends the same statements without Alembic.

Cause: the dialect begins a plain transaction, which learns only at the change of the schema that it is a migration. That first
lets the open writers commit, which makes its scan stale. Each attempt is a new process, which has learnt nothing.

Control: SQLAlchemy's own dialect on a local file, under the same load.
"""

import sqlite3
import subprocess

from rig.connections import connect
from rig.packages import must
from rig.processes import call, spawn
from rig.programs import pf, serve
from rig.projects import program, python_with_package, said
from rig.script import CONTROL, TMP, need, verdict

serve()
python = python_with_package()
db = sqlite3.connect(TMP + "/shop.db", isolation_level=None) if CONTROL else connect("shop")
db.executescript("""CREATE TABLE alembic_version(version_num); INSERT INTO alembic_version VALUES ('1');
    CREATE TABLE bookings(id INTEGER PRIMARY KEY, price);
    WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 3000)
    INSERT INTO bookings(price) SELECT nullif(i % 100, 0) FROM n""")
CONTROL or must(pf("set", "shop", "ids", "loose"))
START = """
    import os, time, contextlib, sqlalchemy, sqlalchemy.dialects
    sqlalchemy.dialects.registry.register('sqlite.pagefold', 'pagefold._dialect', 'Dialect')
    engine = sqlalchemy.create_engine(%r)
""" % ("sqlite:///shop.db" if CONTROL else "sqlite+pagefold:///shop")
workers = [
    spawn(
        [
            python,
            program(
                "worker.py",
                START
                + """
    for n in range(5000):
        with contextlib.suppress(sqlalchemy.exc.OperationalError), engine.begin() as db:
            db.exec_driver_sql('INSERT INTO bookings(price) VALUES (1)')
        with open('written', 'a') as written:
            written.write('.')
        if n == 10:
            print('up', flush=True)
        time.sleep(.015)
""",
            ),
        ],
        stdout=subprocess.PIPE,
    )
    for _ in range(2)
]
need(all(it.stdout.readline() for it in workers), "the site did not start")
upgrade = program(
    "upgrade.py",
    START
    + """
    with engine.connect() as db, db.begin():
        db.exec_driver_sql('SELECT version_num FROM alembic_version').all()
        db.exec_driver_sql('UPDATE bookings SET price = 0 WHERE price IS NULL')
        # Alembic reflects the table, which is time for one of the site's writes unless that has to wait.
        written, end = os.path.getsize('written'), time.time() + 2
        while os.path.getsize('written') < written + 3 and time.time() < end:
            time.sleep(.01)
        db.exec_driver_sql('CREATE TABLE _alembic_tmp_bookings(id INTEGER PRIMARY KEY, price NOT NULL)')
        db.exec_driver_sql('INSERT INTO _alembic_tmp_bookings SELECT id, price FROM bookings')
        db.exec_driver_sql('DROP TABLE bookings')
        db.exec_driver_sql('ALTER TABLE _alembic_tmp_bookings RENAME TO bookings')
        db.exec_driver_sql("UPDATE alembic_version SET version_num = '2'")
""",
)
busy = 0
while busy < 8 and (done := call([python, upgrade])).returncode:
    need("database is locked" in said(done), said(done)[-500:])
    busy += 1
need(all(it.poll() is None for it in workers), "the site has stopped")
verdict(
    busy >= 3,
    "the migration was busy at {} attempts in a row, and was {}".format(busy, "never applied" if busy == 8 else "then applied"),
)
