"""A tenant has had 6_3d_models.sql and then 6_add.sql, as 5645dc8 ran them. A new tenant gets them in the other order, without a
word. Promise: tenants.md ("The others get such files in that database's order", and two steps with one number are refused).
Cause: `Rank::of` in naming.rs reads 6_3d as 6.3 with the letter d, and sees no doubt, so `follow` in precedent.rs does not look
at the records' order. Control: the name is 6_2fa.
"""

from rig.by_url import elsewhere, must, say, serve, write
from rig.script import CONTROL, TMP, verdict
from rig.tenants import put

url, steps = serve("server").url, ["6_2fa" if CONTROL else "6_3d_models", "6_add"]
for name in "tenants/old", "tenants/new", "scratch":
    write(url, name, "CREATE TABLE ran(step)")
# The record is put together as the earlier release left it.
for step, name in zip(steps, ["tenants/old", "scratch"], strict=True):
    for folder in step, "steps":
        put(f"{folder}/{step}.sql", f"INSERT INTO ran VALUES ('{step}');")
    must(url, "migrate", name, f"{TMP}/{step}")
[entry] = elsewhere(url, "scratch", "SELECT * FROM pagefold_migrations")
write(url, "tenants/old", f"INSERT INTO pagefold_migrations VALUES {tuple(entry)}")
done = say(url, "migrate", "tenants/*", TMP + "/steps")
got = [step for [step] in elsewhere(url, "tenants/new", "SELECT * FROM ran")]
verdict(done.returncode == 0 and got != steps, f"the old tenant has had {steps}, and the new one {got}")
