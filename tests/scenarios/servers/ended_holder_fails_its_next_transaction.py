"""A holder that is ended while it loops over a query rolls back, and its next transaction fails too. A second statement of
the ended transaction is busy, which invites a retry.
Promise: monitoring.md, "Who holds the lock".

Control: there is no cursor.
"""

from rig.by_url import connect, must, serve
from rig.connections import attempt, failed
from rig.script import CONTROL, need, verdict

url, wrong = serve("server").url, []
for name, goes_on in ("stops", False), ("goes_on", True):
    db = connect(url, name, timeout=30)
    db.executescript("CREATE TABLE jobs(id); INSERT INTO jobs VALUES (1), (2), (3); CREATE TABLE done(id)")
    db.execute("BEGIN EXCLUSIVE"), db.execute("INSERT INTO done VALUES (1)")
    cursor = db.execute("SELECT id FROM jobs")
    CONTROL and cursor.close()
    need("has ended" in must(url, "locks", name, "--end"), "the hold was not ended")
    told = [attempt(db, "INSERT INTO done VALUES (2)") for _ in range(1 + goes_on)]
    db.rollback(), cursor.close()
    later = [attempt(db, sql) for sql in ("BEGIN", "INSERT INTO done VALUES (3)", "COMMIT")]
    if any("INTERRUPT" not in str(it) for it in told) or any(map(failed, later)):
        wrong.append(f"the holder was told {told}, and after its rollback the next transaction {later}")
verdict(bool(wrong), "; ".join(wrong) or "the next transaction was saved")
