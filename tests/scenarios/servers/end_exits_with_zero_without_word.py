"""`locks --end` exits with 0 though it has not had the holder's word. One that was frozen for half a second then commits, and
for one that was frozen for longer the command says "Nothing was ended", and ends it.
Promise: monitoring.md, "Who holds the lock".

Control: the holders are not frozen.
"""

import signal
import threading
import time

from rig.by_url import connect, say, serve
from rig.connections import one, start_python
from rig.script import CONTROL, verdict

HOLDER = """
    db = connect(sys.argv[1])
    db.execute('BEGIN EXCLUSIVE'), db.execute('DELETE FROM orders'), print('holding'), input()
    try:
        db.commit(), print('committed')
    except sqlite3.Error as error:
        print(error.sqlite_errorname)
"""
url, wrong = serve("server").url, []
# On a busy machine the command may come too late for either.
for number, kind in enumerate(["brief", "long"] * 2):
    name = f"shop{number}"
    db = connect(url, name, timeout=60)
    db.executescript("CREATE TABLE orders(what); INSERT INTO orders VALUES ('a'), ('b')")
    holder = start_python(HOLDER, name, busy_timeout=60)
    holder.stdout.readline()
    if not CONTROL:
        holder.send_signal(signal.SIGSTOP), time.sleep(0.05), print(file=holder.stdin, flush=True)
        threading.Timer(0.5, holder.send_signal, [signal.SIGCONT]).start() if kind == "brief" else time.sleep(2.5)
    done = say(url, "locks", name, "--end")
    holder.send_signal(signal.SIGCONT)
    CONTROL and print(file=holder.stdin, flush=True)
    answer, is_saved = holder.stdout.readline().strip(), one(db, "SELECT count(*) FROM orders") == 0
    if done.returncode == 0 and "No lock" not in done.stdout and (is_saved or "has ended" not in done.stdout):
        wrong.append(f"after a {kind} freeze the status was 0, and the holder: {answer}")
verdict(bool(wrong), "; ".join(sorted(set(wrong))) or "each status of 0 was true")
