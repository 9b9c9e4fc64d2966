"""Against a server of the last release, `locks --end` says that the hold of a frozen process has ended, and that then commits.
Promise: monitoring.md, "Who holds the lock".
"""

import signal

from rig.by_url import connect, say, serve
from rig.connections import one, start_python
from rig.programs import previous, using
from rig.script import give_up, verdict

HOLDER = """
    db = connect(sys.argv[1])
    db.execute('BEGIN EXCLUSIVE'), db.execute('DELETE FROM orders'), print('holding'), input()
    db.commit()
"""
with using(previous()):
    url = serve("server").url
# On a busy machine the lock may lapse before the command comes, which shows nothing.
for name in "abcde":
    db = connect(url, name, timeout=60)
    db.executescript("CREATE TABLE orders(what); INSERT INTO orders VALUES ('a'), ('b')")
    holder = start_python(HOLDER, name, busy_timeout=60)
    holder.stdout.readline()
    holder.send_signal(signal.SIGSTOP)
    done = say(url, "locks", name, "--end")
    holder.send_signal(signal.SIGCONT)
    holder.communicate("\n")
    if "No lock" not in done.stdout:
        left = one(db, "SELECT count(*) FROM orders")
        verdict(done.returncode == 0 and left == 0, f"the status was {done.returncode}, and {left} orders are left")
give_up("the lock always lapsed too soon")
