#!/usr/bin/python3
"""better-sqlite3's `db.backup()` never ends while that same connection goes on writing, 20 times a second. On a local file it
ends at once.

SQLite carries a connection's own commits over into its backup, which does not start again for them. So a server of one process,
which is how better-sqlite3's manual says to use `backup()`, never gets a backup under Pagefold, and reads its database again
and again. compatibility.md says that a backup starts over when someone commits "as on a local file", which is untrue of one's
own commits. Promises: D57, B10.

Cause: `Idle::keeps_cache` (transaction/src/transaction.rs) shows another change counter to each transaction that writes and to
the next one. SQLite then empties its cache, and `pager_reset` starts all backups again.

The control uses a local file. It needs $PAGEFOLD_CLIENTS and $CLIENT_PACKAGES.
"""

from rig.packages import must, node
from rig.processes import call
from rig.programs import serve
from rig.script import CONTROL, TMP, verdict

serve()
words = node(
    """
    if (process.argv[2] === "False") require("pagefold").load({ files: "app.db=shop,!*.bak" });
    const db = new (require("better-sqlite3"))("app.db");
    db.exec("CREATE TABLE visits(at); CREATE TABLE files(body)");
    for (let i = 0; i < 100; i++) db.exec("INSERT INTO files VALUES (zeroblob(1000000))");
    let writes = 0, restarts = 0, left = Infinity;
    setInterval(() => (db.exec("INSERT INTO visits VALUES (1)"), writes++), 50);
    const end = (how) => (console.log(`${how} after ${writes} writes and ${restarts} new starts`), process.exit());
    setTimeout(end, 20000, "not done in 20 s");
    function progress({ remainingPages }) { restarts += remainingPages > left + 10; left = remainingPages; }
    db.backup("copy.bak", { progress }).then(() => end("done"));
""",
    CONTROL,
)
said = must(call(words, cwd=TMP))
verdict(said.startswith("not"), "the backup of 100 MB was " + said)
