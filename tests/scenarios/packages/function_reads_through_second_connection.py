#!/usr/bin/python3
"""A repeatable function loses another's update if it has read the row on a second connection to its own database.

Django does that with a router that sends reads to another alias. Only what the function's own connection has read is validated,
and its write sets the column blindly. The control reads on the function's connection.
"""

from rig.applications import js, py, shop
from rig.packages import must
from rig.script import need, verdict

db = shop()
PYTHON = """
    import django, sqlalchemy, pagefold.sqlalchemy
    sqlalchemy.dialects.registry.register('sqlite.pagefold', 'pagefold.sqlalchemy', 'Dialect')
    from django.conf import settings
    settings.configure(DATABASES={it: {'ENGINE': 'pagefold.django', 'NAME': 'shop'} for it in ('default', 'replica')})
    django.setup()
    from django.db import connections
    from pagefold.django import transaction
    def sell(own, second):
        [(n,)] = (own if CONTROL else second)('SELECT n FROM stock WHERE id = 1').fetchall()
        if not calls:
            try: rival('UPDATE stock SET n = n + 50 WHERE id = 1'); print('restocked')
            except subprocess.CalledProcessError: pass
        calls.append(1)
        own(f'UPDATE stock SET n = {n - 1} WHERE id = 1')
    calls = []
    if sys.argv[2] == 'Django':
        transaction(lambda: sell(*(connections[it].cursor().execute for it in connections)), repeatable=True)
    elif sys.argv[2] == 'SQLAlchemy':
        engine = sqlalchemy.create_engine('sqlite+pagefold:///shop')
        def work(own):
            with engine.connect() as second:
                sell(own.exec_driver_sql, second.exec_driver_sql)
        pagefold.sqlalchemy.transaction(engine, work, repeatable=True)
    else:
        own, second = pagefold.connect('shop'), pagefold.connect('shop')
        pagefold.transaction(own, lambda: sell(own.execute, second.execute), repeatable=True)
"""
NODE = """
    const [own, second] = [new Database("shop.db"), new Database("shop.db")];
    let calls = 0;
    pagefold.transaction(own, () => {
      const n = (CONTROL ? own : second).prepare("SELECT n FROM stock WHERE id = 1").pluck().get();
      if (!calls++) rival("UPDATE stock SET n = n + 50 WHERE id = 1"), console.log("restocked");
      own.prepare("UPDATE stock SET n = ? WHERE id = 1").run(n - 1);
    }, { repeatable: true });
"""
wrong = []
# The first has the database count as one with several writers.
for name in "sqlite3", "Django", "SQLAlchemy", "sqlite3", "Node":
    db.execute("UPDATE stock SET n = 100")
    told = must(js(NODE) if name == "Node" else py(PYTHON, name))
    need(told in ("", "restocked"), told)
    [(n,)] = db.execute("SELECT n FROM stock")
    if n != (149 if told else 99):
        wrong.append(f"{name}: {n}")
verdict(wrong, f"of 100, with 50 added and one sold, there are left: {wrong or 'as many as should be'}")
