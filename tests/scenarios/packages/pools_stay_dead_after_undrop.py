#!/usr/bin/python3
"""Once another database had the name, as after `undrop --replace` or `recover`, SQLAlchemy's pool and Django's persistent
connections failed every request until the process was restarted. Only the first request may fail.

Control: the database stays.
"""

from rig.packages import package
from rig.processes import stop
from rig.programs import free_port, pf, serve
from rig.script import CONTROL, TMP, need, succeeded, verdict

port = free_port()
server = serve(port=port)
package()

import django  # noqa: E402
import sqlalchemy.dialects  # noqa: E402
from django.conf import settings  # noqa: E402
from django.db import close_old_connections, connection  # noqa: E402

settings.configure(DATABASES={"default": {"ENGINE": "pagefold.django.sqlite3", "NAME": "shop", "CONN_MAX_AGE": None}})
django.setup()
sqlalchemy.dialects.registry.register("sqlite.pagefold", "pagefold.sqlalchemy", "Dialect")
engine = sqlalchemy.create_engine("sqlite+pagefold:///shop")


def with_sqlalchemy(sql):
    with engine.begin() as db:
        db.exec_driver_sql(sql)


def with_django(sql):
    try:
        connection.cursor().execute(sql).fetchall()
    finally:
        close_old_connections()


def answers(sql):
    for request in with_sqlalchemy, with_django:
        try:
            yield request(sql) or "ok"
        except (sqlalchemy.exc.DBAPIError, django.db.Error) as error:
            yield str(getattr(error, "orig", error))


def run(*commands):
    for words in commands:
        succeeded(pf(*words.split()))


def lose_and_recover():
    run(f"backup --to {TMP}/backup")
    stop(server)
    serve(port=port, data="new")
    run(f"recover --from {TMP}/backup")


READ, WRITE = "SELECT * FROM log", "INSERT INTO log VALUES (1)"
with_django("CREATE TABLE log(line)")
need(list(answers(WRITE)) == ["ok", "ok"], "the application does not work")
told = []
for change, sql in [
    (lambda: run(f"export shop {TMP}/shop.db", "drop shop", f"import {TMP}/shop.db shop"), WRITE),
    (lambda: run("undrop shop --replace"), READ),
    (lose_and_recover, WRITE),
]:
    if not CONTROL:
        change()
    list(answers(sql))
    told += answers(sql)
verdict(set(told) != {"ok"}, f"the second request after each change was told {told}")
