"""`2_2fa.sql` beside `2_3ds.sql` is not refused, though both have the number 2. They run in the order of the digits in their
words. Promise: tenants.md (nothing is done for "two steps with one number"). Cause: `may_tie_with` in naming.rs sees no
doubt if the earlier name goes on with a digit, even one that begins a word too. Control: the first is called `2_login.sql`.
"""

from rig.by_url import must, say, serve
from rig.script import CONTROL, TMP, verdict
from rig.tenants import put

url = serve("server").url
must(url, "create", "shop")
for name in "1_start", "2_login" if CONTROL else "2_2fa", "2_3ds":
    put(f"steps/{name}.sql", f'CREATE TABLE "{name}"(a);')
done = say(url, "migrate", "shop", TMP + "/steps")
verdict(done.returncode == 0, f"migrate exits with {done.returncode}")
