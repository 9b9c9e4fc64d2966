"""In Node, a repeatable function that has read on a second connection, and whose hold is then ended, must not be called again.
Promise: monitoring.md, "Who holds the lock".
"""

import os

from rig.by_url import connect, serve
from rig.connections import one
from rig.packages import must, with_node_package
from rig.script import BIN, verdict

PROGRAM = """
    const pagefold = require("pagefold"), Database = require("better-sqlite3"), { execFileSync } = require("child_process");
    pagefold.load({ files: "shop.db=shop", writers: "many" });
    const db = new Database("shop.db"), beside = new Database("shop.db"), write = () => db.exec("INSERT INTO t VALUES (1)");
    let calls = 0;
    function work() {
      // So its second call is under the lock.
      beside.prepare("SELECT count(*) FROM t").get(), write();
      if (++calls !== 2) return;
      execFileSync(process.argv[2] + "/pagefold", ["locks", "shop", "--end"]);
      for (let caught = 0; caught < Number(process.argv[3]); caught++) try { write(); } catch {}
    }
    pagefold.transaction(db, work, { repeatable: true })
      .then(() => "saved", (error) => error.code).then((it) => console.log(it, calls));
"""
os.environ["PAGEFOLD_URL"] = url = serve("server").url
db = connect(url, "shop", timeout=30)
db.execute("CREATE TABLE t(a)")
told = [must(with_node_package(PROGRAM, BIN, caught)) for caught in range(4)]
verdict(told != ["SQLITE_INTERRUPT 2"] * 4 or one(db, "SELECT count(*) FROM t") != 0, f"outcomes and calls: {told}")
