#!/usr/bin/python3
"""A Flask view checks request.json, and its function pops a key from it. The repeat saves NULL, with success.

The control does not look first. Needs Flask in CLIENT_PACKAGES.
Breaks frameworks.md: a request with its body and session is put back as it was. 5645dc8 has it too.
Cause: _keep_wsgi does not keep the contents of _cached_json.
"""

from rig.applications import py, shop
from rig.packages import must
from rig.script import verdict

db = shop()
out = must(
    py("""
    from flask import Flask, request, session
    app = Flask('shop'); app.testing, app.secret_key = True, 'x'
    db, calls = pagefold.connect('shop', writers='many'), []
    def work():
        item = request.json.pop('item', None)
        [(n,)] = db.execute('SELECT n FROM stock')
        db.execute('UPDATE stock SET n = ?', [n - 1]); db.execute('INSERT INTO log VALUES (?)', [item])
        if not calls:
            try: rival('UPDATE stock SET n = n + 50')
            except subprocess.CalledProcessError: pass  # The function has the lock.
        calls.append(1)
    @app.get('/')
    def choose():
        session['item'] = 'hat'; return ''
    @app.post('/')
    def buy():
        assert CONTROL or 'item' in request.json
        try: pagefold.transaction(db, work); return 'returned'
        except db.OperationalError as error: return str(error)
    client = app.test_client(); client.get('/')
    print(client.post('/', json={'item': 'hat'}).text, len(calls))
""")
)
rows = db.execute("SELECT * FROM log").fetchall()
verdict(rows == [(None,)], f"{out} calls; saved: {rows!r}")
