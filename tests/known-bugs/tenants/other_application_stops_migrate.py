"""`migrate` refuses a database for another application's step, if both folders begin with the same file. Each later step of the
other that sorts before our last can do so too. Cause: `read` (crates/cli/src/commands/migrate/relatives.rs) takes one shared
step for kinship, though the two records then part. Control: the first files differ.
"""

from rig.by_url import must, say, serve
from rig.script import CONTROL, TMP, verdict
from rig.tenants import put

url = serve("server").url
for name, tables in {"blog": ["posts"], "shop": ["orders", "carts"]}.items():
    put(f"{name}/1_auth.sql", f"CREATE TABLE users({name if CONTROL else 'name'});")
    for number, table in enumerate(tables, 2):
        put(f"{name}/{number}_{table}.sql", f"CREATE TABLE {table}(id);")
    must(url, "create", name)
must(url, "migrate", "blog", TMP + "/blog")
code = say(url, "migrate", "shop", TMP + "/shop").returncode
verdict(code != 0, f"`migrate` exits with {code}")
