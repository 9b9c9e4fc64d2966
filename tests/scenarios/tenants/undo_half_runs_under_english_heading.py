"""`migrate` runs the undoing half of a file under an English heading such as `-- Rollback plan:`, and records the step as
applied. Promise: tenants.md (nothing is done if there is "SQL after a tool's mark or a heading that begins an undoing
half"). Cause: `is_heading` in undoing.rs takes a heading only if its other words are on a short list. Control: the heading
is `-- Rollback:`.
"""

from rig.by_url import elsewhere, pf, serve, write
from rig.script import CONTROL, TMP, verdict
from rig.tenants import put

HEADINGS = [
    "-- Rollback plan:",
    "-- ROLLBACK INSTRUCTIONS",
    "-- ===== Rollback commands =====",
    "-- Rollback query",
    "-- Migration 002 DOWN",
    "-- Migration: down",
    "-- 2. Rollback",
    "-- Undo migration 002",
    "-- 002_cents.down.sql",
]
url, wrong = serve("server").url, []
for number, heading in enumerate(["-- Rollback:"] if CONTROL else HEADINGS):
    name = f"shop{number}"
    write(url, name, "CREATE TABLE prices(amount)", "INSERT INTO prices VALUES (7)")
    put(
        f"{name}/002_cents.sql",
        f"UPDATE prices SET amount = amount * 100;\n\n{heading}\nUPDATE prices SET amount = amount / 100;\n",
    )
    if pf(url, "migrate", name, f"{TMP}/{name}").returncode == 0 and elsewhere(url, name, "SELECT * FROM prices") != [[700]]:
        wrong.append(heading)
verdict(bool(wrong), f"applied and undone at once under {wrong}")
