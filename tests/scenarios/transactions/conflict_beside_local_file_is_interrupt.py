#!/usr/bin/python3
"""With a local main file, a large transaction's first COMMIT gives SQLITE_INTERRUPT for a conflict, after a new trace callback.

The control sets none.
"""

import signal

from rig.lone import connect, python
from rig.programs import serve
from rig.script import CONTROL, TMP, verdict

serve()
other = connect("db")
other.executescript("CREATE TABLE c AS SELECT 1 AS n; CREATE TABLE t(p)")
holder = python(
    """
    import signal
    db = sqlite3.connect(sys.argv[1], isolation_level=None, uri=True)
    for sql in ("CREATE TABLE l(a)", "ATTACH 'file:db?vfs=pagefold' AS o", "BEGIN", "INSERT INTO l VALUES (1)",
            "UPDATE c SET n = n * 2", "INSERT INTO t VALUES (zeroblob(3000000))"):
        db.execute(sql)
    sys.argv[2] == 'True' or db.set_trace_callback(len)
    print('ready'), os.kill(os.getpid(), signal.SIGSTOP)
    try: db.execute('COMMIT'); print('saved')
    except sqlite3.Error as error: print(error.sqlite_errorname)""",
    TMP + "/local",
    CONTROL,
)
holder.stdout.readline()
other.execute("UPDATE c SET n = 77")
holder.send_signal(signal.SIGCONT)
told = holder.communicate()[0].strip()
verdict("BUSY" not in told, f"COMMIT gave {told}")
