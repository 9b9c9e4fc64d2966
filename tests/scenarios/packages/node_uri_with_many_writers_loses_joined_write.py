#!/usr/bin/python3
"""In Node, a write that joins another request's transaction is not lost once it is confirmed, though the URI has `writers=many`.

Control: the URI has no `writers`.
"""

import os
import sys

from rig.connections import connect, prelude
from rig.packages import must, node
from rig.processes import call
from rig.programs import serve
from rig.script import CONTROL, TMP, verdict

PROGRAM = """
    const { once } = require("node:events");
    const { setTimeout: sleep } = require("node:timers/promises");
    require("pagefold").load({ files: "shop.db=shop" });
    const db = new (require("node:sqlite").DatabaseSync)(process.argv[2]);
    const tell = (name, sql) => { try { db.exec(sql); console.log(name, "confirmed"); } catch { console.log(name, "refused"); } };
    (async () => {
      db.exec("BEGIN");
      db.prepare("SELECT n FROM stock").all();
      await sleep(100);
      tell("visit", "INSERT INTO visits VALUES (1)");
      const rival = once(require("node:child_process").spawn(process.argv[3], ["-c", process.env.RIVAL]), "exit");
      await Promise.race([rival, sleep(15000, 0, { ref: false })]);
      tell("update", "UPDATE stock SET n = n + 1");
      tell("commit", "COMMIT");
      await rival;
    })();
"""

serve()
db = connect("shop")
db.executescript("CREATE TABLE visits(a); CREATE TABLE stock(n); INSERT INTO stock VALUES (0)")
words = node(PROGRAM, "file:shop?vfs=pagefold" + ("" if CONTROL else "&writers=many"), sys.executable)
words[0] = os.environ["NEWEST_CLIENTS"] + "/runtime/bin/node"
rival = prelude(30) + "connect('shop').execute('UPDATE stock SET n = n + 1')"
said = must(call(words, cwd=TMP, RIVAL=rival, NODE_PATH="")).split("\n")
saved = db.execute("SELECT * FROM visits").fetchall()
verdict("visit confirmed" in said and not saved, f"{said}; the visits are {saved}")
