"""Two staging databases have had a step that was then given up. Production never had it, and has gone past it. From then on
`migrate prod` fails, though it names no other database. Putting the file back, as it advises, fails too. Promise: tenants.md
(migrate applies each file once to the databases of the pattern). Cause: `deleted_of_all` in readiness.rs asks whether any of
`kin` has gone past the step, but not whether those in the pattern have. Control: one staging database.
"""

import os

from rig.by_url import must, say, serve
from rig.script import CONTROL, TMP, verdict
from rig.tenants import put

url = serve("server").url
for folder in "main", "branch":
    put(folder + "/1_start.sql", "CREATE TABLE users(name);")
    put(folder + "/3_orders.sql", "CREATE TABLE orders(item);")
trial = put("branch/2_trial.sql", "CREATE TABLE trial(a);")
must(url, "create", "prod")
must(url, "migrate", "prod", TMP + "/main")
for name in "a" if CONTROL else "ab":
    must(url, "create", "staging/" + name)
must(url, "migrate", "staging/*", TMP + "/branch")
put("main/4_bills.sql", "CREATE TABLE bills(amount);")
first = say(url, "migrate", "prod", TMP + "/main").returncode
if first:
    os.rename(trial, TMP + "/main/2_trial.sql")
second = say(url, "migrate", "prod", TMP + "/main").returncode
verdict(first != 0, f"migrate exits with {first}, and after its advice with {second}")
