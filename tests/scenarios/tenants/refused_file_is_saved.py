"""`sql --no-transaction` refuses a file for its foreign keys before the file's own COMMIT. `control` leaves that option out."""

from pathlib import Path

from rig.connections import connect
from rig.programs import pf, serve
from rig.script import CONTROL, TMP, verdict

serve()
db = connect("shop")
db.executescript("""CREATE TABLE hosts(id INTEGER PRIMARY KEY); CREATE TABLE rooms(host REFERENCES hosts);
    INSERT INTO hosts VALUES (1), (2); INSERT INTO rooms VALUES (1), (2);""")
Path(TMP, "step.sql").write_text("""BEGIN; CREATE TABLE new(id INTEGER PRIMARY KEY);
    INSERT INTO new SELECT id FROM hosts WHERE id = 1;
    DROP TABLE hosts; ALTER TABLE new RENAME TO hosts; COMMIT;""")
done = pf("sql", "shop", TMP + "/step.sql", *([] if CONTROL else ["--no-transaction"]))
hosts = db.execute("SELECT * FROM hosts").fetchall()
verdict(done.returncode and len(hosts) != 2, f"exit {done.returncode}, the hosts are {hosts}: {done.stdout[:200]}")
