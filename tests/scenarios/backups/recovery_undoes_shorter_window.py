"""A window is shortened (say from the default of 30 days to 7, to meet a duty to erase), and a backup follows. `recover --from`
says nothing, and gives the database its *former* window, for good: long after the old window has run out, and for commits made
since.

Promises: D47 (backups and recoveries keep a setting), D42; recovery.md lets the old window hold only "for as long as it is".
Cause: history/src/checkpoint/backup.rs `for_backup` overwrites `manifest.retention` with the longest former window, and keeps
the true one and the ends in `Protection`, which `adopt` throws away. Control: the window is shortened before the first backup.
"""

import json
import time

from rig.by_url import must, say, serve, write
from rig.script import CONTROL, TMP, verdict

url = serve("source").url
write(url, "shop", "CREATE TABLE t(x)")
for window in "2s" if CONTROL else "15s", "2s":
    must(url, "retention", "shop", window), must(url, "backup", "--to", TMP + "/backup")
url = serve("new").url
say(url, "recover", "--from", TMP + "/backup")
time.sleep(35), must(url, "gc", "shop")
window = json.loads(must(url, "info", "shop", "--json"))["retention"]
verdict(window != "2s", f"the window was set to 2s, and 35 s after the recovery it is {window}")
