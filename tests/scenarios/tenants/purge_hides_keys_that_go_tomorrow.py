"""A purge succeeded, and printed a time after a deletion, though its oldest version had integer keys of those rows. Cause: it
passed over the keys that the next day's purge would erase. Only `--daily` may, and it must name them.
"""

import time

from rig.by_url import must, pf, serve, write
from rig.script import verdict

url = serve("server").url


def purge(*options):
    return pf(url, "gc", "shop", "--purge", *options)


SERIES = "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 3000)"
write(url, "shop", "CREATE TABLE cards(number INTEGER PRIMARY KEY, rest)")
write(url, "shop", SERIES + " INSERT INTO cards SELECT 4000000000000000 + 1009 * i, zeroblob(200) FROM s")
write(url, "shop", "DELETE FROM cards WHERE number % 7 < 2")
must(url, "retention", "shop", "1s")
time.sleep(2)
must(url, "gc", "shop", "--purge")
must(url, "set", "shop", "secure_delete", "on")
must(url, "retention", "shop", "30d")
too_early = purge("--daily")
# The version of two seconds ago, which lacks the keys, will be the oldest in 25 hours.
must(url, "retention", "shop", f"{25 * 3600 + 2}s")
time.sleep(4)
plain, daily = purge(), purge("--daily")
is_right = all(it.returncode and "integer keys" in it.stderr for it in (too_early, plain))
is_right = is_right and daily.returncode == 0 and "integer keys" in daily.stdout
verdict(not is_right, f"the purges said {[it.stderr or it.stdout for it in (too_early, plain, daily)]}")
