"""`migrate` refuses a whole folder for a step whose first line is its own file's name, such as `-- 002_add_thumbs_down.sql`, or
says which change it reverts. No SQL stands before the comment, so there is no half to undo. Promise: tenants.md (only "a
heading that begins an undoing half" is refused). Cause: `is_file_name` and `adds_nothing` in `is_heading`, undoing.rs.
Control: no comment.
"""

from rig.by_url import must, say, serve
from rig.script import CONTROL, TMP, verdict
from rig.tenants import put

url, refused = serve("server").url, []
STEPS = {
    "002_add_thumbs_down.sql": "002_add_thumbs_down.sql",
    "002_add_ldap_dn.sql": "migrations/002_add_ldap_dn.sql",
    "002_mend.sql": "Revert #1234",
}
for number, (name, heading) in enumerate(STEPS.items()):
    put(f"{number}/001_start.sql", f"CREATE TABLE posts(a{number});")
    put(f"{number}/{name}", ("" if CONTROL else f"-- {heading}\n") + "ALTER TABLE posts ADD b;\n")
    must(url, "create", f"shop{number}")
    refused += [heading] * (say(url, "migrate", f"shop{number}", f"{TMP}/{number}").returncode != 0)
verdict(bool(refused), f"refused for their first lines: {refused}")
