#!/usr/bin/python3
"""Under a web server, with `writers=many`, PDO's transactions run side by side. A conflict fails one request, which saves
nothing, though it never rolls back and its connection is persistent."""

import os
import socket
import time
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

from rig.applications import serve, under_run
from rig.connections import connect
from rig.processes import spawn
from rig.script import TMP, verdict

PAGE = """<?php
    $db = new PDO("sqlite:shop.db", options: [PDO::ATTR_PERSISTENT => true]);
    $rival = new PDO("sqlite:shop.db", options: [PDO::ATTR_TIMEOUT => 1]);
    try {
        $db->beginTransaction();
        $left = $db->query("SELECT n FROM stock WHERE id = 1")->fetchColumn() - 1;
        $db->exec("UPDATE stock SET n = $left WHERE id = 1");
        $db->exec("INSERT INTO orders VALUES ('$_GET[guest]')");
        $rival->exec("UPDATE stock SET n = n + 10 WHERE id = $_GET[rivals]");
        $db->commit();
        echo "saved";
    } catch (PDOException) {
        echo "failed";
    }
"""
serve(None, "--turn-lease", "0", "--force-rows")
db = connect("shop")
db.executescript("""CREATE TABLE stock(id INTEGER PRIMARY KEY, n); INSERT INTO stock VALUES (1, 100), (2, 0);
    CREATE TABLE orders(guest)""")
Path(TMP, "index.php").write_text(PAGE)
spawn([*under_run("shop.db=shop"), "php", "-q", "-S", "127.0.0.1:8000"], cwd=TMP, env=os.environ | {"PAGEFOLD_WRITERS": "many"})
while socket.socket().connect_ex(("127.0.0.1", 8000)):
    time.sleep(0.05)
visit = build_opener(ProxyHandler({})).open
orders = [("ann", 2), ("bob", 1), ("cy", 2)]
told = [visit(f"http://127.0.0.1:8000/?guest={guest}&rivals={row}").read().decode() for guest, row in orders]
saved = [guest for (guest,) in db.execute("SELECT guest FROM orders")]
verdict(told != ["saved", "failed", "saved"] or saved != ["ann", "cy"], f"the requests were told {told}; saved: {saved}")
