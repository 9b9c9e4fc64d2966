#!/usr/bin/python3
"""With autocommit off, a Django connection is of no use for good once a block is begun in a transaction that an outage has ended.

`Atomic.__enter__` sets `in_atomic_block` there before it sends SAVEPOINT, and does not take that back if the statement fails,
as `check_not_ended` (clients/python/pagefold/django/base.py) makes it. So `rollback` and `set_autocommit` are forbidden, and
`close_old_connections` does not help. The control begins no block after the error.
"""

import os

from rig.applications import py, serve
from rig.connections import connect
from rig.packages import must
from rig.script import verdict

os.environ["PAGEFOLD_TIMEOUT"] = "1"
server, db = serve(), connect("shop")
db.executescript(
    "CREATE TABLE log(line); CREATE TABLE cold(v);"
    "WITH c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c WHERE x < 3000) INSERT INTO cold SELECT randomblob(900) FROM c"
)
PROGRAM = """
    import os, signal
    from contextlib import suppress
    from django.conf import settings
    from django.db import Error, close_old_connections, connection, transaction
    settings.configure(DATABASES={'default': {'ENGINE': 'pagefold.django', 'NAME': 'shop'}})
    run = lambda sql: connection.cursor().execute(sql)
    transaction.set_autocommit(False)
    run('INSERT INTO log VALUES (1)')
    os.kill(int(sys.argv[2]), signal.SIGSTOP)
    with suppress(Error), transaction.atomic():
        run('SELECT sum(length(v)) FROM cold')
    os.kill(int(sys.argv[2]), signal.SIGCONT)
    if not CONTROL:
        with suppress(Error), transaction.atomic():
            run('INSERT INTO log VALUES (2)')
    with suppress(Error):
        transaction.rollback()
        transaction.set_autocommit(True)
    try:
        close_old_connections()
        run('INSERT INTO log VALUES (3)')
    except Error as error:
        print(error)
"""
error = must(py(PROGRAM, server.pid))
verdict(error, f"the next request: {error or 'served'}")
