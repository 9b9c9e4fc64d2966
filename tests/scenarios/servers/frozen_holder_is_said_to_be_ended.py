"""`locks --end` says that the hold of a frozen process has ended, and that process then commits.
Promise: monitoring.md, "Who holds the lock".
"""

import signal
from concurrent.futures import ThreadPoolExecutor

from rig.by_url import connect, say, serve
from rig.connections import one, start_python
from rig.script import give_up, verdict

HOLDER = """
    db = connect(sys.argv[1])
    db.execute('BEGIN EXCLUSIVE'), db.execute('DELETE FROM orders'), print('holding'), input()
    try:
        db.execute(sys.argv[2]), db.commit(), print('committed')
    except sqlite3.Error as error:
        print(error.sqlite_errorname)
"""
url = serve("server").url


def goes_wrong(first):
    """On a busy machine the lock may lapse before the command comes, which shows nothing."""
    for number in range(5):
        name = f"{first[:6].lower()}{number}"
        db = connect(url, name, timeout=60)
        db.executescript("CREATE TABLE orders(what); INSERT INTO orders VALUES ('a'), ('b')")
        holder = start_python(HOLDER, name, first, busy_timeout=60)
        holder.stdout.readline()
        holder.send_signal(signal.SIGSTOP)
        done = say(url, "locks", name, "--end")
        # It finds its next statement waiting, and has that under way before its heartbeat.
        print(file=holder.stdin, flush=True)
        holder.send_signal(signal.SIGCONT)
        answer = holder.stdout.readline().strip()
        if done.returncode or "has ended" in done.stdout:
            print(first, answer)
            return answer != "SQLITE_INTERRUPT" or one(db, "SELECT count(*) FROM orders") != 2
    return give_up("the lock always lapsed too soon")


with ThreadPoolExecutor() as pool:
    wrong = list(pool.map(goes_wrong, ["COMMIT", "INSERT INTO orders VALUES ('late')"]))
verdict(any(wrong), "a frozen holder that was ended went on")
