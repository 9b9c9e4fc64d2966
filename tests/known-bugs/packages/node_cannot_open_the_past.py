#!/usr/bin/python3
"""With the Node package and better-sqlite3, the manual's `ATTACH` of a past version gives SQLITE_CANTOPEN.

Cause: better-sqlite3 takes no URIs unless SQLITE_USE_URI=1 is in the environment as it loads, and `load`
(clients/node/extension.js) does not set that.

Control: SQLITE_USE_URI=1.
"""

from rig.connections import connect
from rig.packages import with_node_package
from rig.programs import serve
from rig.projects import said
from rig.script import CONTROL, TMP, need, verdict

serve()
connect("shop").executescript("CREATE TABLE bookings(guest); INSERT INTO bookings VALUES ('Ann'); DELETE FROM bookings")
done = with_node_package(
    """
    const pagefold = require("pagefold");
    pagefold.load({ files: "shop.db=shop", writers: "many" });
    const db = new (require("better-sqlite3"))("shop.db");
    console.log("now", db.prepare("SELECT count(*) FROM bookings").pluck().get());
    try {
      db.exec("ATTACH 'file:shop?vfs=pagefold&version=2' AS before");
      console.log("before", db.prepare("SELECT count(*) FROM before.bookings").pluck().get());
    } catch (error) {
      console.log(error.code, error.message);
    }
""",
    **({"SQLITE_USE_URI": "1"} if CONTROL else {}),
)
need("now 0" in done.stdout, said(done))
verdict("before 1" not in done.stdout, "the ATTACH of history.md gave: " + said(done).replace(TMP, "."))
