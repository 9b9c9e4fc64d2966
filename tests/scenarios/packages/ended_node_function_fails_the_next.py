"""In Node, if the function of `pagefold.transaction` catches the error of its ended hold, its COMMIT rightly fails, and so
does the connection's next transaction.
Promise: monitoring.md, "Who holds the lock".

Control: the function does not catch the error.
"""

import os

from rig.by_url import connect, serve
from rig.packages import must, with_node_package
from rig.script import BIN, CONTROL, need, verdict

PROGRAM = """
    const pagefold = require("pagefold"), Database = require("better-sqlite3"), { execFileSync } = require("child_process");
    pagefold.load({ files: "shop.db=shop", writers: "many" });
    const db = new Database("shop.db"), write = () => db.exec("INSERT INTO t VALUES (1)");
    function ended() {
      write(), execFileSync(process.argv[2] + "/pagefold", ["locks", "shop", "--end"]);
      try { write(); } catch (error) { if (process.argv[3] === "True") throw error; }
    }
    const run = (work) => pagefold.transaction(db, work).then(() => console.log("saved"), (error) => console.log(error.code));
    run(ended).then(() => run(write));
"""
os.environ["PAGEFOLD_URL"] = url = serve("server").url
connect(url, "shop", timeout=30).execute("CREATE TABLE t(a)")
first, second = must(with_node_package(PROGRAM, BIN, CONTROL)).split()
need(first != "saved", "the hold was not ended")
verdict(second != "saved", f"the ended transaction: {first}; the next: {second}")
