"""A transaction that also writes local files is saved by half, if its outcome is unknown or the main database is a local one.

A forwarder swallows the commit or its answer. The process is then killed, or is told that the outcome is unknown. Its local file
is looked at while the cluster is away, and again afterwards.
In the last case a file that is attached after Pagefold's can't grow.
Cause: SQLite undid the local files whatever the cluster had done, and the extension did not hear its own VFS commit them.
See journal/bugs/crash-in-commit-saves-one-file.md.
"""

import contextlib
import itertools
import os
import socket
import threading
import time

from rig.connections import failed
from rig.lone import elsewhere, python
from rig.programs import serve
from rig.script import TMP, need, verdict

ROW = "an order in two files"
PROGRAM = f"""
    import resource, signal
    name, main, limit = sys.argv[1:]
    os.environ['PAGEFOLD_TIMEOUT'] = '2'
    paths = dict(shared='file:%s?vfs=pagefold' % name, first='./%s-first.db' % name, second='./%s-second.db' % name)
    db = sqlite3.connect(paths.pop(main), uri=True, isolation_level=None)
    db.execute('CREATE TABLE %s(n)' % main)
    for schema, path in paths.items():
        db.executescript("ATTACH '%s' AS %s; CREATE TABLE %s.%s(n)" % (path, schema, schema, schema))
    db.executescript("BEGIN; INSERT INTO shared VALUES ('{ROW}'); INSERT INTO first VALUES (1)")
    db.execute('INSERT INTO second VALUES (zeroblob(500000))')
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN), resource.setrlimit(resource.RLIMIT_FSIZE, (int(limit), -1))
    try: db.execute('COMMIT'), print('saved')
    except sqlite3.Error as error: print(error.sqlite_errorname)
    input(), db.rollback()
    print(*(db.execute('SELECT count(*) FROM ' + table).fetchone()[0] for table in ('shared', 'first', 'second')))
"""
listener, is_cut, is_answered = socket.create_server(("127.0.0.1", 0)), threading.Event(), threading.Event()
with socket.create_server(("127.0.0.1", 0)) as probe:
    port = probe.getsockname()[1]


def carry(source, sink, is_request):
    with contextlib.suppress(OSError):
        while (data := source.recv(1 << 16)) and not is_cut.is_set():
            if swallowed and is_request and ROW.encode() in data:
                is_cut.set()
                if swallowed == "answer":
                    sink.sendall(data)
                    time.sleep(1)
                is_answered.set()
                break
            sink.sendall(data)
    for end in source, sink:
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def accept():
    while True:
        ends = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        for pair in ends, ends[::-1]:
            threading.Thread(target=carry, args=(*pair, pair is ends), daemon=True).start()


def count_locally(name, table):
    program = """
        try: print(*sqlite3.connect('%s-%s.db' % tuple(sys.argv[1:])).execute('SELECT count(*) FROM ' + sys.argv[2]).fetchone())
        except sqlite3.OperationalError: print('refused')
    """
    answer = python(program, name, table).communicate(timeout=60)[0].strip()
    return answer if answer == "refused" else int(answer)


def check(name, *seen_before):
    counts = [elsewhere(name, "SELECT count(*) FROM shared")[0][0], count_locally(name, "first"), count_locally(name, "second")]
    if len({*counts, *seen_before}) > 1:
        verdict(True, f"in the case {name} the three files have {counts} rows, and earlier looks found {seen_before}")
    return counts[0]


os.chdir(TMP)
forwarder, saved = f"127.0.0.1:{listener.getsockname()[1]}", set()
serve("--advertise", forwarder, port=port)
threading.Thread(target=accept, daemon=True).start()
os.environ["PAGEFOLD_URL"] = "pagefold://" + forwarder
cases = itertools.product(("answer", "commit"), ("killed", "told"))
for (swallowed, end), main in zip(cases, ("first", "shared", "shared", "first"), strict=True):
    name = f"{swallowed}-{end}"
    app = python(PROGRAM, name, main, -1)
    need(is_answered.wait(30), "no commit was sent")
    if end == "told":
        need(app.stdout.readline() == "SQLITE_IOERR_FSYNC\n", "the outcome was known")
    else:
        app.kill(), app.wait()
    os.environ["PAGEFOLD_TIMEOUT"] = "1"
    seen = [it for it in [count_locally(name, "first")] if not failed(it)]
    del os.environ["PAGEFOLD_TIMEOUT"]
    is_cut.clear(), is_answered.clear()
    if end == "told":
        seen += map(int, app.communicate("\n", timeout=60)[0].split())
        need(app.returncode == 0, "the connection did not work again")
    saved.add(check(name, *seen))
need(saved == {0, 1}, "the commits did not end both ways")

swallowed = None
told, *seen = python(PROGRAM, "full", "first", 200000).communicate("\n", timeout=60)[0].split()
need(told != "saved", "the last file had room")
check("full", *map(int, seen))
verdict(False, "all files agree in each case")
