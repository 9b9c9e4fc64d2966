#!/usr/bin/python3
"""An old extension builds an online index, while another moves rows into or out of its table. The index must have the right rows.

SQLite can give a leaf to the other table with the same bytes. The extension takes an unchanged page to be in the same tree.
"""

from lib import CONTROL, SERIES, connect, elsewhere, give_up, serve, stats, verdict

url, checks = serve("data").url, []
for source, target in ("inbox", "t"), ("t", "inbox"):
    for count in 18, 27, 45:
        name = f"{target}{count}"
        db = connect(url, name, timeout=20)
        fill = SERIES % count + "INSERT INTO {} SELECT 90000 + i, zeroblob(430), i FROM q"
        db.executescript("CREATE TABLE t(id INTEGER PRIMARY KEY, pad, n); CREATE TABLE inbox(id INTEGER PRIMARY KEY, pad, n)")
        db.execute(SERIES % 3000 + "INSERT INTO t SELECT i, zeroblob(3900), i FROM q"), db.execute(fill.format(source))
        db.execute("BEGIN IMMEDIATE"), db.execute("PRAGMA pagefold_online_indexes"), db.execute("CREATE INDEX by_n ON t(n)")
        move = "BEGIN EXCLUSIVE", f"DELETE FROM {source} WHERE id > 90000", fill.format(target), "COMMIT"
        if not CONTROL and elsewhere(url, name, *move) != []:
            give_up("the other writer failed")
        db.execute("COMMIT")
        stats(db)["online_indexes"] or give_up("the index was not built online")
        checks += elsewhere(url, name, "PRAGMA integrity_check(1)")
verdict(any(check != ["ok"] for check in checks), f"integrity_check gave {checks}")
