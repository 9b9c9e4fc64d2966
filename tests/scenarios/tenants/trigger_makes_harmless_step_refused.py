"""`sql` applies steps whose triggers leave the same rows with foreign keys on and off. `control` leaves out the triggers."""

from pathlib import Path

from rig.connections import connect
from rig.programs import pf, serve
from rig.script import CONTROL, TMP, verdict

START = """CREATE TABLE posts(id INTEGER PRIMARY KEY, up REFERENCES posts ON DELETE CASCADE, body, changed); CREATE TABLE log(id);
    CREATE TABLE hosts(id INTEGER PRIMARY KEY); CREATE TABLE rooms(host REFERENCES hosts ON DELETE CASCADE);
    INSERT INTO posts VALUES (1, NULL, 'a', 0); INSERT INTO hosts VALUES (1);"""
TRIGGERS = """CREATE TRIGGER a AFTER UPDATE OF body ON posts BEGIN UPDATE posts SET changed = 1 WHERE id = new.id; END;
    CREATE TRIGGER b AFTER DELETE ON hosts BEGIN INSERT INTO log VALUES (old.id); END;"""

serve()
connect("shop").executescript(START + ("" if CONTROL else TRIGGERS))
wrong = []
for step in ["UPDATE posts SET body = upper(body);", "DELETE FROM hosts;"]:
    Path(TMP, "step.sql").write_text(step)
    if (done := pf("sql", "shop", TMP + "/step.sql")).returncode:
        wrong.append(f"{step} {done.stdout[:120]}")
verdict(wrong, "\n".join(wrong) or "both were applied")
