"""What follows a conflict or a refusal, where SQLite or a driver would go on as if there had been none.

usage: refusals.py EXTENSION PROXY_PORT SERVER_PORT CASE
"""

import ctypes
import itertools
import os
import resource
import signal
import sqlite3
import subprocess
import sys
import tempfile
import threading
from contextlib import closing, contextmanager, suppress
from sqlite3 import SQLITE_BUSY, SQLITE_ERROR, SQLITE_INTERRUPT, SQLITE_IOERR, SQLITE_READONLY

import cases
import scenarios
from cases import NOTHING, clients, every_k, failure_of, new_database
from proxy import Fault, Proxy
from scenarios import FIRST_HALF, HALVES, SECOND_HALF, Kind
from trial import authorize, connect, load

LOG = scenarios.in_memory("CREATE TABLE log(id INTEGER PRIMARY KEY, n); INSERT INTO log(n) VALUES (0), (0), (0)")
ADD, OPEN_QUERY = "INSERT INTO log(n) VALUES (1)", "SELECT * FROM log"
LONG_SCHEMA = "".join(f"CREATE TABLE t{n}(v /* {'x' * 200} */); INSERT INTO t{n} VALUES (1), (2), (3);" for n in range(6))
#: A connection that has another writable file takes the lock. These lose it, as a pause of some seconds would.
LOSE_LOCK, LOSE_SHOPS_LOCK = "PRAGMA pagefold_release_lock", "PRAGMA shop.pagefold_release_lock"
FORGET_SCHEMA = "PRAGMA writable_schema = RESET", "PRAGMA shrink_memory"


SQLITE = ctypes.CDLL("libsqlite3.so.0")


class Raw:
    """A connection through SQLite's own interface, which resets no statement unasked."""

    def __init__(self, name, kind=Kind.PLAIN, vfs="pagefold"):
        self.db = ctypes.c_void_p()
        read_write_uri = 0x42
        SQLITE.sqlite3_open_v2(f"file:{name}?vfs={vfs}&token=other".encode(), ctypes.byref(self.db), read_write_uri, None)
        SQLITE.sqlite3_busy_timeout(self.db, 5000)
        self.kind = kind

    def take_trace_callback(self):
        if self.kind is Kind.TRACED:
            SQLITE.sqlite3_trace_v2(self.db, 0, None, None)

    def step(self, sql):
        """The code of a statement's first step, and a way to end it."""
        self.last = statement = ctypes.c_void_p()
        code = SQLITE.sqlite3_prepare_v2(self.db, sql.encode(), -1, ctypes.byref(statement), None)
        self.take_trace_callback()
        return code or SQLITE.sqlite3_step(statement), lambda: SQLITE.sqlite3_finalize(statement)

    def run(self, *statements):
        self.take_trace_callback()
        return SQLITE.sqlite3_exec(self.db, ";".join(statements).encode(), None, None, None)


def added(db):
    return db.execute("SELECT sum(n) FROM log").fetchall()[0][0]


def lose_a_commit(db, other, meanwhile=()):
    assert failure_of(db, "BEGIN", FIRST_HALF, ADD) == 0
    assert failure_of(other, FIRST_HALF, *meanwhile) == 0
    return failure_of(db, "COMMIT")


def overlap(db, other):
    """The owner then takes the database for one with several writers."""
    for sql, it in itertools.product(["BEGIN IMMEDIATE", "ROLLBACK"] * 2, (db, other)):
        it.execute(sql)


def without_private_memory(program, **options):
    environment = dict(os.environ, PYTHONPATH=os.path.dirname(__file__), PAGEFOLD_SQLITE_INTERNALS="off")
    return subprocess.Popen([sys.executable, "-Bc", program], env=environment, **options)


def uri(name):
    return f"file:{name}?vfs=pagefold&token=other"


def local(name, mode="delete"):
    db = sqlite3.connect(f"file:{name}.db", uri=True, isolation_level=None)
    db.executescript(f"PRAGMA journal_mode = {mode}; CREATE TABLE IF NOT EXISTS outbox(n)")
    return db


def a_statement_that_is_refused_after_it_has_written_fails_its_transaction():
    """SQLite checks the table as the last step of ALTER TABLE, and undoes only the pages if that is busy."""
    for is_attached in (False, True):
        name = new_database(LOG)
        with closing(local(name) if is_attached else connect(name, "other")) as db, closing(connect(name, "other")) as other:
            db.execute("ATTACH ? AS shop", [uri(name)]) if is_attached else db.execute("CREATE TABLE outbox(n)")
            # Beside a local file, only a transaction that begins as a reader is shown padding.
            begin, third = ["BEGIN", HALVES] if is_attached else ["BEGIN IMMEDIATE"], connect(name, "other")
            overlap(third, other)
            assert failure_of(db, *begin, ADD, "PRAGMA quick_check") == SQLITE_BUSY
            assert failure_of(db, "COMMIT") == 0, "a statement that had not written has failed its transaction"
            # That has asked for one transaction with an exact view.
            db.executescript("BEGIN IMMEDIATE; ROLLBACK")
            overlap(third, other)
            alter = [*begin, ADD, "ALTER TABLE outbox ADD COLUMN age CHECK(age > 0)"]
            assert failure_of(db, *alter) & 0xFF == SQLITE_BUSY
            assert failure_of(db, "COMMIT") == SQLITE_BUSY
            db.rollback()
            assert added(other) == 1
            assert failure_of(db, *alter, "COMMIT") == 0


def a_query_in_a_trace_callback_does_not_keep_a_change_of_schema_busy():
    name, inside = new_database(LOG), []
    with closing(connect(name, "other")) as db, closing(connect(name, "other")) as other:

        def log(sql):
            if sql == "BEGIN IMMEDIATE":
                inside.append(failure_of(db, OPEN_QUERY))

        overlap(db, other)
        db.set_trace_callback(log)
        alter = ["BEGIN IMMEDIATE", ADD, "ALTER TABLE log ADD COLUMN age CHECK(age > 0)"]
        assert failure_of(db, *alter) & 0xFF == SQLITE_BUSY
        assert failure_of(db, "ROLLBACK", *alter, "COMMIT") == 0 and inside == [0, 0], inside


def a_query_in_a_trace_callback_is_at_worst_busy_after_the_snapshot_has_moved():
    name, inside = new_database(LOG), []
    change = "UPDATE log SET n = 2 * n + 1 WHERE id = {}".format
    with closing(connect(name, "other")) as db, closing(connect(name, "other")) as other:
        db.set_trace_callback(lambda sql: sql == change(3) and inside.append(failure_of(db, OPEN_QUERY)))
        overlap(db, other)
        for _ in range(10):
            assert failure_of(db, "BEGIN IMMEDIATE", change(1)) == failure_of(other, change(2)) == 0
            code = failure_of(db, change(2), change(3), "COMMIT")
            assert {it & 0xFF for it in [code, *inside]} <= {0, SQLITE_BUSY}, (code, inside)
            db.rollback()


def a_refused_blob_does_not_keep_a_change_of_schema_failing():
    name = new_database(LOG)
    with closing(connect(name, "other")) as db, closing(connect(name, "other")) as other:

        def read_blob():
            with suppress(sqlite3.OperationalError):
                db.blobopen("files", "body", 1, readonly=True).close()

        def attempt(sql):
            db.execute("BEGIN"), read_blob()
            code = failure_of(db, sql, "COMMIT")
            if code:
                read_blob(), db.rollback()
            return code

        db.executescript("CREATE TABLE files(body); INSERT INTO files VALUES (x'00')")
        overlap(db, other)
        assert not any(attempt(ADD) for _ in range(20))
        assert any(attempt("ALTER TABLE log ADD COLUMN age CHECK(age > 0)") == 0 for _ in range(3))


def no_local_write_commits_alone_after_a_change_of_schema_has_failed_its_transaction():
    """Our rollback has SQLite prepare the next statement again, and forget that it was interrupted."""
    send = "INSERT INTO outbox VALUES (1)"
    for following, end in itertools.product(([send], ["SELECT * FROM outbox", send]), ("COMMIT", "ROLLBACK")):
        name = new_database(LOG)
        with closing(local(name)) as outside, closing(connect(name, "other")) as db, closing(connect(name, "other")) as other:
            overlap(db, other)
            alter = ["BEGIN IMMEDIATE", ADD, "ALTER TABLE log ADD COLUMN age CHECK(age > 0)"]
            assert failure_of(db, *alter[:2], f"ATTACH './{name}.db' AS aux", alter[2]) & 0xFF == SQLITE_BUSY
            assert failure_of(db, *following), following
            failure_of(db, end)
            db.rollback()
            assert outside.execute("SELECT * FROM outbox").fetchall() == [] and added(other) == 0, (following, end)
            assert failure_of(db, *alter, send, "COMMIT") == 0


def a_commit_of_two_files_outlasts_the_working_directory_of_their_opening():
    name, home = new_database(LOG), os.getcwd()
    with tempfile.TemporaryDirectory() as folder:
        os.makedirs(f"{folder}/releases/1")
        os.chdir(f"{folder}/releases/1")
        with closing(connect(name, "other")) as db, closing(connect(name, "other")) as other:
            os.chdir(home)
            os.rmdir(f"{folder}/releases/1")
            os.rmdir(f"{folder}/releases")
            with closing(local(name)) as outside:
                assert failure_of(db, f"ATTACH './{name}.db' AS aux", "BEGIN", ADD, "INSERT INTO outbox VALUES (1)", "COMMIT") == 0
                assert outside.execute("SELECT * FROM outbox").fetchall() == [(1,)] and added(other) == 1


def query_only_is_read_as_sqlite_reads_it():
    for value in ("-1", "256", "0x100", "4294967297", "'+1'", "1.5", "0x1", "2", "TRUE"):
        with clients(LOG) as (db, other), closing(sqlite3.connect(":memory:")) as plain:
            pragma = f"PRAGMA query_only = {value}"
            assert lose_a_commit(db, other) == SQLITE_BUSY
            if failure_of(db, pragma) == 0:
                plain.execute(pragma)
            assert failure_of(db, "ROLLBACK", ADD) == failure_of(plain, "CREATE TABLE t(n)"), value


def no_write_succeeds_after_a_lost_commit_whatever_comes_between():
    betweens = (["SAVEPOINT s", "RELEASE s"], ["PRAGMA query_only = 0"], ["PRAGMA query_only = off"])
    for kind, between in itertools.product((Kind.PLAIN, Kind.TRACED), betweens):
        with clients(LOG, kind) as (db, other), closing(db.execute(OPEN_QUERY)):
            assert lose_a_commit(db, other) == SQLITE_BUSY
            failure_of(db, *between)
            assert failure_of(db, ADD), (kind, between)


def no_write_is_lost_after_a_lost_commit_if_an_authorizer_refuses_pragmas():
    for kind, query, verdict in itertools.product(
        (Kind.PLAIN, Kind.TRACED), (NOTHING, OPEN_QUERY), (sqlite3.SQLITE_DENY, sqlite3.SQLITE_IGNORE)
    ):
        with clients(LOG, kind) as (db, other):
            db.set_authorizer(lambda *action: authorize(*action) and verdict)
            with closing(db.execute(query)):
                assert lose_a_commit(db, other) in (SQLITE_BUSY, SQLITE_INTERRUPT)
                saved = [failure_of(db, ADD) for _ in range(3)].count(0)
            assert added(other) == saved, (kind, query, verdict)


def query_only_is_left_as_the_application_has_set_it():
    with clients(LOG) as (db, other):
        assert lose_a_commit(db, other) == SQLITE_BUSY
        assert failure_of(db, "PRAGMA query_only = on", "ROLLBACK", ADD) == SQLITE_READONLY
        db.execute("PRAGMA query_only = off")
        assert lose_a_commit(db, other) == SQLITE_BUSY
        db.set_authorizer(authorize)
        db.rollback()
        db.set_authorizer(None)
        assert failure_of(db, ADD) == 0


def a_rollback_succeeds_though_a_failure_has_ended_its_transaction():
    with clients(LOG) as (db, other):
        assert lose_a_commit(db, other) == SQLITE_BUSY
        assert failure_of(db, HALVES) == SQLITE_INTERRUPT and not db.in_transaction
        assert failure_of(db, HALVES, "ROLLBACK", ADD) == 0 and added(other) == 1
        assert failure_of(db, "BEGIN", "COMMIT", "ROLLBACK") == SQLITE_ERROR
    for k in every_k():
        with clients(LOG) as (db, _):
            db.execute("BEGIN")
            cases.proxy.arm(Fault.OUTAGE, k)
            has_failed = failure_of(db, FIRST_HALF, ADD, "COMMIT")
            cases.proxy.disarm()
            assert not has_failed or failure_of(db, "ROLLBACK") == 0 and not db.in_transaction


def a_late_rollback_fails_once_a_write_has_been_saved():
    with clients(LOG) as (db, other):
        assert lose_a_commit(db, other) == SQLITE_BUSY and failure_of(db, HALVES) == SQLITE_INTERRUPT
        assert failure_of(db, ADD) == 0 and failure_of(db, "ROLLBACK") == SQLITE_ERROR and added(other) == 1


def foreign_keys_cannot_be_set_after_a_lost_commit():
    with clients(LOG) as (db, other):
        assert lose_a_commit(db, other) == failure_of(db, "PRAGMA foreign_keys = ON") == SQLITE_BUSY
        assert failure_of(db, "ROLLBACK", "PRAGMA foreign_keys = ON") == 0
        assert db.execute("PRAGMA foreign_keys").fetchall() == [(1,)]


def a_rollback_to_a_savepoint_succeeds_then_too_and_nothing_commits_after_it():
    spellings = ("ROLLBACK TO s", "rollback transaction to savepoint [a b]; -- done", "ROLLBACK TO SAVEPOINT 's'")
    for rollback, following in zip(spellings, (["ROLLBACK"], ["COMMIT"], [ADD, "COMMIT"])):
        with clients(LOG) as (db, other):
            assert failure_of(db, "BEGIN", FIRST_HALF, "SAVEPOINT s", "SAVEPOINT [a b]") == 0
            assert failure_of(other, FIRST_HALF) == 0 and failure_of(db, "COMMIT") == SQLITE_BUSY
            assert failure_of(db, HALVES) == SQLITE_INTERRUPT
            assert failure_of(db, rollback) == 0
            assert bool(failure_of(db, *following)) == (following != ["ROLLBACK"])
            assert failure_of(db, "ROLLBACK", ADD) == 0 and added(other) == 1


def an_unchanged_commit_whose_lock_cannot_be_confirmed_fails_and_frees_it():
    for answer in (cases.DENIED, cases.UNAVAILABLE):
        with clients(LOG) as (db, other):
            assert failure_of(db, "BEGIN EXCLUSIVE", HALVES) == 0
            cases.proxy.answer_to_reclaims = answer
            code = failure_of(db, "COMMIT")
            cases.proxy.disarm()
            assert code and (code & 0xFF != SQLITE_BUSY or db.in_transaction), (answer, code)
            db.rollback()
            assert cases.succeeds_soon(other, ADD) and cases.succeeds_soon(db, ADD) and added(other) == 2


def a_commit_that_is_repeated_leaves_no_super_journal():
    name = new_database(LOG)
    with closing(local(name)), closing(connect(name, "other")) as db, closing(connect(name, "other")) as other:
        db.execute("ATTACH ? AS aux", [os.path.abspath(f"{name}.db")])
        assert failure_of(db, "BEGIN", FIRST_HALF, "INSERT INTO outbox VALUES (1)", LOSE_LOCK) == failure_of(other, FIRST_HALF) == 0
        assert all(failure_of(db, "COMMIT") for _ in range(3)) and failure_of(db, "ROLLBACK") == 0
        assert [it for it in os.listdir() if "-mj" in it] == []


def a_serialized_image_never_lacks_a_page():
    name = new_database(scenarios.in_memory(scenarios.ORDERS))
    for opening in ([HALVES], ["BEGIN", HALVES]):
        for k in every_k():
            with closing(cases.victim(name)) as db, closing(sqlite3.connect(":memory:")) as copy:
                assert failure_of(db, *opening) == 0
                cases.proxy.arm(cases.DENIED, k)
                try:
                    copy.deserialize(db.serialize())
                except sqlite3.OperationalError:
                    continue
                assert copy.execute("PRAGMA integrity_check").fetchall() == [("ok",)], (opening, k)


def a_serialized_image_lacks_no_page_beside_a_cursor_or_a_trace_callback():
    name = new_database(scenarios.in_memory(scenarios.ORDERS))
    for kind, query in ((Kind.PLAIN, "VALUES (1), (2), (3)"), (Kind.LOGGED, NOTHING)):
        for k in every_k():
            with closing(cases.victim(name, kind)) as db, closing(sqlite3.connect(":memory:")) as copy:
                assert failure_of(db, "BEGIN", HALVES) == 0
                with closing(db.execute(query)) as cursor:
                    cases.proxy.arm(cases.DENIED, k)
                    with suppress(sqlite3.OperationalError):
                        copy.deserialize(db.serialize())
                    assert copy.execute("PRAGMA integrity_check").fetchall() == [("ok",)], (kind, k)
                    assert failure_of(db, "ROLLBACK") == 0 and len(cursor.fetchall()) in (0, 3), "the interruption has lasted"


def a_serialized_image_lacks_no_page_beside_a_cursor_without_sqlites_private_memory():
    program = f"""if True:
        import cases, sqlite3, trial
        trial.load({sys.argv[1]!r})
        db = trial.connect({new_database(scenarios.in_memory(scenarios.ORDERS))!r}, cases.VICTIM, cache="0B")
        db.executescript("BEGIN; {HALVES}")
        cursor = db.execute("VALUES (1), (2), (3)")
        input("ready\\n")
        try:
            db.serialize()
        except sqlite3.OperationalError:
            cursor.close(), db.rollback(), print("refused")"""
    with without_private_memory(program, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as child:
        assert child.stdout.readline() == "ready\n"
        cases.proxy.arm(lambda: cases.DENIED, 0)
        assert child.communicate("\n")[0] == "refused\n" and cases.proxy.has_struck


def a_transaction_whose_rollback_we_have_interrupted_is_never_saved():
    """A driver that could not roll back leaves the transaction to the next `COMMIT` on its connection."""
    for action, table in itertools.product(["serialize", "load_schema"], ["t1", "outbox"]):
        name = new_database(scenarios.in_memory(LONG_SCHEMA))
        program = f"import refusals; refusals.load({sys.argv[1]!r}); refusals.fail_beside_a_cursor({name!r}, {action!r}, {table!r})"
        with without_private_memory(program, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as child:
            assert child.stdout.readline() == "ready\n"
            cases.proxy.arm(lambda: cases.DENIED, 0)
            print(file=child.stdin, flush=True)
            assert child.stdout.readline() == "failed\n"
            cases.proxy.disarm()
            assert child.communicate("\n")[0] == "0\n", (action, table)


def fail_beside_a_cursor(name, action, table):
    """The other process of that case. It ends by printing how many rows it has added."""
    os.environ["PAGEFOLD_CACHE"] = "0B"
    db = local(name)
    db.execute("ATTACH ? AS shop", [f"file:{name}?vfs=pagefold&token={cases.VICTIM}"])
    actions = {
        "serialize": lambda: db.serialize(name="shop"),
        "load_schema": lambda: failure_of(db, *FORGET_SCHEMA, "SELECT * FROM t5"),
    }
    assert failure_of(db, "BEGIN", f"INSERT INTO {table}(rowid) VALUES (7)") == 0
    with closing(db.execute("SELECT * FROM t0")):
        input("ready\n")
        with suppress(sqlite3.OperationalError):
            actions[action]()
        failure_of(db, "ROLLBACK")
    input("failed\n")
    failure_of(db, "COMMIT"), failure_of(db, "ROLLBACK")
    print(len(db.execute(f"SELECT * FROM {table} WHERE rowid = 7").fetchall()))


def an_applications_trace_callback_is_told_just_what_it_would_be_on_a_local_file():
    Legacy = ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.c_char_p)
    Callback = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_uint, ctypes.c_void_p, ctypes.c_void_p, ctypes.c_void_p)
    SQLITE.sqlite3_sql.restype, SQLITE.sqlite3_trace.restype = ctypes.c_char_p, ctypes.c_void_p
    close, log = 8, []

    def note(event, context, statement, _):
        log.append((event, context, event != close and SQLITE.sqlite3_sql(ctypes.c_void_p(statement))))
        return 0

    legacy, callback = Legacy(lambda *call: log.append(call)), Callback(note)

    def heard(vfs, events):
        name = new_database(LOG)
        local(name).close()
        db = Raw(name if vfs == "pagefold" else f"{name}.db", vfs=vfs)
        SQLITE.sqlite3_trace_v2(db.db, events, callback, 7) if events else SQLITE.sqlite3_trace(db.db, legacy, 7)
        assert db.run(
            "CREATE TABLE t(n); CREATE TRIGGER added AFTER INSERT ON t BEGIN SELECT 1; END; BEGIN; INSERT INTO t VALUES (?)",
            "INSERT INTO t VALUES (2) RETURNING n; COMMIT; PRAGMA page_count; VACUUM; SELECT * FROM t",
        ) == 0
        assert events or SQLITE.sqlite3_trace(db.db, None, None) == 7
        assert db.run("SELECT * FROM t") == 0 and SQLITE.sqlite3_close(db.db) == 0
        # How often the schema is loaded may differ.
        told = [call for call in log if call[-1] is not None and b"sqlite_master" not in (call[-1] or b"")]
        log.clear()
        return told

    for events in (0, 1, 2, 4, close, 15):
        ours, plain = heard("pagefold", events), heard("unix", events)
        assert ours == plain != [], (events, ours, plain)


def a_trace_callback_that_is_set_just_before_a_table_is_made_is_told_of_what_follows():
    """SQLite checks such a table with all events off. With `mmap_size`, the first call to the file comes from there."""
    with clients(LOG) as (db, _):
        log, statements = [], ["CREATE TABLE twice(n, m AS (2 * n))", ADD, "COMMIT"]
        assert failure_of(db, "PRAGMA mmap_size = 1000000", "BEGIN", "CREATE TABLE first(n)") == 0
        db.set_trace_callback(log.append)
        assert failure_of(db, *statements) == 0 and log == statements, log


def a_profile_callback_that_a_trace_callback_has_cancelled_is_never_called():
    db, calls = Raw(new_database(LOG)), []
    profile = ctypes.CFUNCTYPE(None)(lambda: calls.append("a call"))
    SQLITE.sqlite3_profile.restype = ctypes.c_void_p
    SQLITE.sqlite3_profile(db.db, profile, 7)
    SQLITE.sqlite3_trace_v2(db.db, 0, None, None)
    assert db.run(ADD, OPEN_QUERY) == 0 and not calls, calls
    assert SQLITE.sqlite3_profile(db.db, None, None) == 7
    # One that is set afterwards stays.
    SQLITE.sqlite3_trace_v2(db.db, 0, None, None)
    SQLITE.sqlite3_profile(db.db, profile, 7)
    assert db.run(ADD, OPEN_QUERY) == 0 and len(calls) >= 2, calls
    SQLITE.sqlite3_close(db.db)


def a_profile_callback_may_query_a_database_that_is_attached_to_memory():
    name, db, depth, codes = new_database(LOG), Raw(":memory:", vfs="unix"), [], []

    @ctypes.CFUNCTYPE(None)
    def query():
        if not depth:
            depth.append(1), codes.append(db.run(OPEN_QUERY)), depth.pop()

    assert db.run(f"ATTACH '{uri(name)}' AS shop") == 0
    SQLITE.sqlite3_profile(db.db, query, None)
    assert db.run("BEGIN", ADD, "COMMIT") == 0 and set(codes) == {0}, codes
    SQLITE.sqlite3_close(db.db)


def call_back_once(db, is_profile, action):
    """Has the next statement's end, or else its trigger, run `action` in a trace callback that turns tracing off meanwhile."""
    start, end, pending = 1, 2, []

    @ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_uint, ctypes.c_void_p, ctypes.c_void_p, ctypes.c_void_p)
    def callback(event, _context, _statement, text):
        if pending and (event == end if is_profile else event == start and ctypes.string_at(text).startswith(b"-- TRIGGER")):
            SQLITE.sqlite3_trace_v2(db.db, 0, None, None)
            pending.pop()()
            SQLITE.sqlite3_trace_v2(db.db, start | end, db.callback, None)
        return 0

    db.callback = callback
    SQLITE.sqlite3_trace_v2(db.db, start | end, callback, None)
    assert db.run(*["UPDATE log SET n = n + 1 WHERE id = 3"] * 3) == 0
    return lambda: pending.append(action)


def what_a_trace_callback_finds_on_its_own_connection_is_validated():
    for is_blob in (False, True):
        name, found = new_database(LOG), []
        with closing(connect(name, "other")) as other, closing(connect(name, "other")) as third:
            db, blob = Raw(name), ctypes.c_void_p()

            def look_for_row():
                if is_blob:
                    found.append(not SQLITE.sqlite3_blob_open(db.db, b"main", b"log", b"n", ctypes.c_int64(9), 1, ctypes.byref(blob)))
                    db.run("")
                else:
                    found.append(db.run("UPDATE log SET n = 1 WHERE id = 9") or SQLITE.sqlite3_changes(db.db))

            overlap(other, third)
            arm = call_back_once(db, True, look_for_row)
            assert db.run("BEGIN") == 0
            arm()
            assert db.run("UPDATE log SET n = 7 WHERE id = 1") == 0 and found == [0], found
            other.execute("INSERT INTO log SELECT 9, n FROM log WHERE id = 1")
            assert db.run("COMMIT") == SQLITE_BUSY, is_blob
            SQLITE.sqlite3_close(db.db)


def what_a_trace_callback_has_written_is_not_lost_in_a_second_run():
    name, codes, change = new_database(LOG), [], "UPDATE log SET n = 2 * n + 1 WHERE id = 1"
    with closing(connect(name, "other")) as other, closing(connect(name, "other")) as third:
        other.execute("CREATE TRIGGER first AFTER UPDATE ON log WHEN new.id = 1 BEGIN SELECT 1; END")
        db = Raw(name)
        overlap(other, third)
        call_back_once(db, False, lambda: codes.extend([db.run("UPDATE log SET n = 7 WHERE id = 2"), failure_of(other, change)]))()
        assert db.run(change) == SQLITE_BUSY and codes == [0, 0], codes
        SQLITE.sqlite3_close(db.db)


def a_query_in_a_profile_callback_never_ends_a_failed_transaction_unseen():
    for is_legacy in (False, True):
        name = new_database(LOG)
        with closing(connect(name, "other")) as other, closing(connect(name, "other")) as third:
            db, depth, profile_event = Raw(name), [], 2

            def explain():
                if not depth:
                    depth.append(1), db.run("SELECT 1", "SELECT 2"), depth.pop()
                return 0

            callback = ctypes.CFUNCTYPE(ctypes.c_int)(explain)
            if is_legacy:
                SQLITE.sqlite3_profile(db.db, callback, None)
            else:
                SQLITE.sqlite3_trace_v2(db.db, profile_event, callback, None)
            overlap(other, third)
            assert db.run(OPEN_QUERY, "BEGIN IMMEDIATE", ADD) == 0
            # The file is padded beside other writers, so this is busy halfway.
            assert db.run("INSERT INTO log(n) SELECT 1 FROM pragma_quick_check") == SQLITE_BUSY, is_legacy
            assert db.run(ADD) != 0 and added(other) == 0, is_legacy
            SQLITE.sqlite3_close(db.db)


def a_failed_write_leaves_no_snapshot_if_the_application_logs_its_statements():
    for table in ("zones", "own"):

        def fail(db, _):
            db.executescript("CREATE VIRTUAL TABLE temp.own USING rtree(id, low, high); INSERT INTO own VALUES (1, 1, 2)")
            # The write has started by the time that this is found out.
            db.set_trace_callback(len)
            cases.break_zone(db, table=table)

        cases.check_nothing_is_left(fail)


def a_flush_that_fails_at_a_reset_fails_the_commit_if_the_application_logs_its_statements():
    def fault(db):
        return lambda: db.interrupt() or cases.UNAVAILABLE

    def check(db, _):
        with suppress(sqlite3.Error):
            db.commit()
            raise AssertionError("commit() has succeeded")

    cases.reset_with_fault(Kind.LOGGED, fault, check)


def a_conflict_is_only_busy_if_the_application_logs_its_statements():
    with clients(LOG, Kind.LOGGED) as (db, other):
        assert failure_of(db, "PRAGMA journal_mode = OFF", "BEGIN", HALVES) == failure_of(other, FIRST_HALF) == 0
        assert failure_of(db, "UPDATE halves SET first = 0", "COMMIT") & 0xFF == SQLITE_BUSY and db.in_transaction


def a_conflict_with_no_journal_and_nothing_to_save_is_only_busy_on_an_unheard_connection():
    for begin, commit in ("BEGIN", "COMMIT"), ("SAVEPOINT s", "RELEASE s"):
        with clients(LOG, Kind.TRACED) as (db, other):
            assert failure_of(db, "PRAGMA journal_mode = OFF", begin, HALVES) == failure_of(other, FIRST_HALF) == 0
            assert failure_of(db, "UPDATE halves SET first = 0", commit) == SQLITE_BUSY and db.in_transaction
            assert failure_of(db, "ROLLBACK", begin, ADD, commit) == 0 and added(other) == 1


def a_release_that_loses_costs_no_later_error_if_the_application_logs_and_refuses_pragmas():
    with clients(LOG, Kind.LOGGED) as (db, other):
        db.set_authorizer(authorize)
        assert failure_of(db, "SAVEPOINT s", FIRST_HALF) == failure_of(other, FIRST_HALF) == 0
        assert failure_of(db, "RELEASE s")
        assert failure_of(db, "ROLLBACK", HALVES) == 0


def a_full_text_index_that_checks_itself_beside_a_cursor_meets_no_conflict():
    """SQLite 3.44 runs this statement inside the check, and gives its error as a finding. Here a constraint runs it."""
    check_index = """INSERT INTO "main"."search"("search") VALUES('integrity-check');"""
    with clients(LOG) as (db, other):
        codes = []
        db.create_function("is_sound", 0, lambda: codes.append(failure_of(db, check_index)) or 1)
        db.executescript("CREATE VIRTUAL TABLE search USING fts5(body); CREATE TABLE t(n CHECK (is_sound()))")
        db.executescript("PRAGMA ignore_check_constraints = on; INSERT INTO t VALUES (1); PRAGMA ignore_check_constraints = off")
        with closing(db.execute(OPEN_QUERY)):
            other.execute("INSERT INTO search VALUES ('new')")
            assert db.execute("PRAGMA integrity_check(t)").fetchall() == [("ok",)] and codes == [0], codes


@contextmanager
def one_writer_with_index():
    """A connection with `writers=one`, another, and a check by the first in which the index must not fail."""
    name, codes = new_database(LOG), []
    check_index = """INSERT INTO "main"."search"("search") VALUES('integrity-check');"""
    db = sqlite3.connect(uri(name) + "&writers=one", uri=True, isolation_level=None)
    with closing(db), closing(connect(name, "other")) as other:
        db.create_function("is_sound", 0, lambda: codes.append(failure_of(db, check_index)) or 1)
        db.executescript("CREATE VIRTUAL TABLE search USING fts5(body); CREATE TABLE t(n CHECK (is_sound()))")
        db.executescript("PRAGMA ignore_check_constraints = on; INSERT INTO t VALUES (1); PRAGMA ignore_check_constraints = off")

        def check():
            codes.clear()
            assert db.execute("PRAGMA integrity_check(t)").fetchall() == [("ok",)] and codes == [0], codes

        yield db, other, check


def a_full_text_index_that_checks_itself_does_not_wait_for_the_one_writer():
    with one_writer_with_index() as (_, other, check):
        other.execute("BEGIN EXCLUSIVE")
        check()


def a_full_text_index_that_checks_itself_leaves_its_transaction_a_reader_until_it_writes():
    with one_writer_with_index() as (db, other, check):
        other.execute("PRAGMA busy_timeout = 50")
        for is_overtaken, writes in itertools.product([True, False], repeat=2):
            # While that stays prepared, no transaction is shown padding.
            db.execute("PRAGMA freelist_count").fetchall()
            # A query that has been overtaken once would keep the other out.
            assert failure_of(db, "BEGIN", f"{OPEN_QUERY} AS case_{is_overtaken}_{writes}") == 0
            if is_overtaken:
                assert failure_of(other, ADD, "INSERT INTO search VALUES ('new')") == 0
            check()
            assert db.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
            if writes and is_overtaken:
                assert failure_of(db, ADD) & 0xFF == SQLITE_BUSY and failure_of(db, "ROLLBACK") == 0
                continue
            if writes:
                assert failure_of(db, ADD) == 0 and failure_of(other, ADD) == SQLITE_BUSY
            assert failure_of(db, "COMMIT") == 0
        assert failure_of(db, "BEGIN") == 0
        with closing(db.execute(OPEN_QUERY)):
            assert failure_of(other, ADD) == 0
            check()
            assert failure_of(db, ADD), "the cursor has its page, and yet it must not run without the lock"
        assert failure_of(db, "ROLLBACK", ADD) == 0
        assert len(other.execute(OPEN_QUERY).fetchall()) == 8


def a_schema_is_never_called_corrupt_after_a_refusal_or_a_lost_commit_beside_a_cursor():
    query = "SELECT * FROM t5"
    for k in every_k():
        with clients(scenarios.in_memory(LONG_SCHEMA)) as (db, _):
            with closing(db.execute("SELECT * FROM t0")):
                assert failure_of(db, *FORGET_SCHEMA) == 0
                cases.proxy.arm(cases.DENIED, k)
                assert sqlite3.SQLITE_CORRUPT not in [failure_of(db, query) for _ in range(2)], k
            cases.proxy.disarm()
            assert cases.succeeds_soon(db, query), k
    with clients(scenarios.in_memory(LONG_SCHEMA)) as (db, other), closing(db.execute("SELECT * FROM t0")):
        assert failure_of(db, "BEGIN", "UPDATE t1 SET v = 4") == failure_of(other, "UPDATE t1 SET v = 5") == 0
        assert failure_of(db, "COMMIT") == SQLITE_BUSY and failure_of(db, *FORGET_SCHEMA) == 0
        assert [failure_of(db, query) & 0xFF for _ in range(2)] == [SQLITE_BUSY] * 2
        assert failure_of(db, "ROLLBACK") == 0


def a_schema_is_never_called_corrupt_after_an_outage_beside_a_cursor():
    for k in every_k():
        with clients(scenarios.in_memory(LONG_SCHEMA)) as (db, _), closing(db.execute("SELECT * FROM t0")):
            assert failure_of(db, "BEGIN", "CREATE TABLE late(a)", "ROLLBACK", "PRAGMA shrink_memory") == 0
            cases.proxy.arm(Fault.OUTAGE, k)
            codes = {failure_of(db, "SELECT * FROM t5") & 0xFF for _ in range(2)}
            assert codes <= {0, SQLITE_BUSY}, (k, codes)


def what_a_pre_update_hook_is_shown_is_validated_though_it_was_set_inside_the_statement():
    if not hasattr(SQLITE, "sqlite3_preupdate_hook"):
        return
    name = new_database(scenarios.in_memory("CREATE TABLE t(id INTEGER PRIMARY KEY, a, b); INSERT INTO t VALUES (1, 0, 0), (2, 0, 0)"))
    with closing(connect(name, "other")) as other, closing(connect(name, "other")) as third:
        db, shown = Raw(name), []
        watch = ctypes.CFUNCTYPE(None)(lambda: shown.append("a row"))
        start_watching = ctypes.CFUNCTYPE(None)(lambda: SQLITE.sqlite3_preupdate_hook(db.db, watch, None))
        overlap(other, third)
        assert db.run("SELECT * FROM t; BEGIN IMMEDIATE; ROLLBACK") == 0
        db.run("PRAGMA pagefold_trust_hooks")
        SQLITE.sqlite3_update_hook(db.db, start_watching, None)
        assert db.run("BEGIN IMMEDIATE; UPDATE t SET a = 1 WHERE id IN (1, 2)") == 0 and shown
        has_other_committed = failure_of(other, "UPDATE t SET b = 1 WHERE id = 2") == 0
        assert not has_other_committed or db.run("COMMIT") == SQLITE_BUSY
        SQLITE.sqlite3_close(db.db)


def a_commit_of_two_files_that_fails_does_not_abort_a_sqlite_with_assertions():
    """The rival commits first, or else each request fails in turn."""
    for k in itertools.chain([None], every_k()):
        name = new_database(LOG)
        with closing(local(name)) as outside, closing(cases.victim(name)) as db, closing(connect(name, "other")) as other:
            assert failure_of(db, f"ATTACH './{name}.db' AS aux", "BEGIN", ADD, "INSERT INTO outbox VALUES (1)") == 0
            if k is None:
                db.execute(LOSE_LOCK), other.execute("INSERT INTO log(n) VALUES (0)")
            else:
                cases.proxy.arm(Fault.REFUSAL, k)
            code = failure_of(db, "COMMIT")
            cases.proxy.disarm()
            assert (code == SQLITE_BUSY) == db.in_transaction and (k is not None or code == SQLITE_BUSY), (k, code)
            db.rollback()
            assert added(other) == len(outside.execute("SELECT * FROM outbox").fetchall()) == (code == 0), (k, code)


def a_commit_of_two_files_is_busy_though_pages_were_written_before_the_second_joined():
    for size in (0, 5_000_000):
        name = new_database(LOG)
        with closing(local(name)), closing(connect(name, "other")) as db, closing(connect(name, "other")) as other:
            overlap(db, other)
            change = "UPDATE log SET n = 2 * n + 1 WHERE id = 1"
            assert failure_of(db, f"ATTACH './{name}.db' AS aux", change, "BEGIN", change, LOSE_LOCK) == failure_of(other, change) == 0
            rest = [f"INSERT INTO log(n) VALUES (zeroblob({size}))", "INSERT INTO outbox VALUES (1)", "COMMIT"]
            assert failure_of(db, *rest) & 0xFF == SQLITE_BUSY and db.in_transaction, size


def a_lost_commit_behind_a_database_in_memory_can_be_repeated():
    name = new_database(LOG)
    with closing(connect(name, "other", kind=Kind.ATTACHED)) as db, closing(connect(name, "other")) as other:
        change = "UPDATE log SET n = 2 * n + 1 WHERE id = 1"
        assert failure_of(db, "CREATE TABLE memo(n)", "BEGIN", "INSERT INTO memo VALUES (1)", "SELECT * FROM log") == 0
        assert failure_of(other, change) == failure_of(db, change) == 0
        assert failure_of(db, "COMMIT") & 0xFF == SQLITE_BUSY and db.in_transaction
        assert failure_of(db, "COMMIT")
        db.rollback()
        assert not db.execute("SELECT * FROM memo").fetchall()


def no_row_is_handed_out_by_a_statement_whose_pages_cannot_be_kept():
    with clients(LOG) as (db, other):
        os.environ["TMPDIR"] = "/nonexistent"
        try:
            db.execute("INSERT INTO log(n) VALUES (zeroblob(30000000)), (1) RETURNING id").close()
        except sqlite3.OperationalError:
            return
        assert other.execute("SELECT count(*) FROM log").fetchall() == [(5,)]


def a_row_that_is_handed_out_beside_a_write_that_another_file_has_made_busy_is_saved():
    name = new_database(LOG)
    with closing(local(name)) as outside, closing(connect(name, "other")) as other:
        db = Raw(name, Kind.TRACED)
        assert db.run(f"ATTACH './{name}.db' AS aux", "SELECT * FROM outbox", "PRAGMA busy_timeout = 20") == 0
        outside.execute("BEGIN EXCLUSIVE")
        assert db.step("INSERT INTO log(n) SELECT n FROM outbox")[0] == SQLITE_BUSY
        first = db.last
        outside.rollback()
        code, end = db.step(f"{ADD} RETURNING id")
        assert code == sqlite3.SQLITE_ROW
        failure_of(other, "PRAGMA busy_timeout = 20", "INSERT INTO log(n) VALUES (0)")
        end()
        SQLITE.sqlite3_step(first)
        assert added(other) == 1


def a_schema_is_never_called_corrupt_beside_a_cursor_that_has_outlived_its_transaction():
    tables = "".join(f"CREATE TABLE t{n}(id INTEGER PRIMARY KEY, v); INSERT INTO t{n} VALUES (1, 0), (2, 0), (3, 0);" for n in range(20))
    with clients(scenarios.in_memory(tables)) as (db, other):
        overlap(db, other)
        assert failure_of(db, "BEGIN IMMEDIATE", "UPDATE t0 SET v = 1 WHERE id = 1") == 0
        # The snapshot moves.
        for it in (other, db):
            assert failure_of(it, "UPDATE t1 SET v = v + 1 WHERE id = 1 RETURNING v" if it is db else "UPDATE t1 SET v = 1 WHERE id = 1") == 0
        with closing(db.execute("SELECT * FROM t0")):
            failure_of(db, "CREATE TABLE late(a)")
            failure_of(other, "UPDATE t1 SET v = 7")
            assert failure_of(db, "COMMIT") and failure_of(db, "ROLLBACK") == 0
            codes = {failure_of(db, "SELECT v FROM t1") & 0xFF for _ in range(3)}
            assert sqlite3.SQLITE_CORRUPT not in codes


def a_table_that_a_winner_has_made_is_found_after_the_lost_commit():
    with clients(LOG) as (db, other):
        assert lose_a_commit(db, other, ["CREATE TABLE late(n)"]) == SQLITE_BUSY
        assert failure_of(db, HALVES) == SQLITE_INTERRUPT
        assert failure_of(db, "SELECT * FROM late") == 0


def the_report_of_a_lost_row_waits_for_a_call_that_passes_it_on():
    for next_use in ("SELECT * FROM missing", "SELECT missing FROM log", "PRAGMA journal_mode = DELETE"):
        with clients(LOG) as (db, other):
            db.execute("PRAGMA journal_mode = TRUNCATE").fetchall()
            cursor = db.execute(f"{ADD}, (1) RETURNING id")
            cases.proxy.arm(cases.DENIED, 0)
            cursor.close()
            cases.proxy.disarm()
            assert added(other) == 0
            assert SQLITE_IOERR in [failure_of(db, sql) & 0xFF for sql in (next_use, HALVES)], next_use
            assert failure_of(db, HALVES) == 0


def a_release_beside_an_attached_file_fails_whole_after_a_failed_read():
    template = scenarios.in_memory(
        "CREATE VIRTUAL TABLE notes USING fts5(a); INSERT INTO notes SELECT printf('%.300c', 'w') FROM numbers"
    )
    for kind in (Kind.PLAIN, Kind.TRACED):
        for k in every_k():
            name = new_database(template)
            with closing(local(name)) as outside, closing(cases.victim(name, kind)) as db:
                db.execute("ATTACH ? AS aux", [os.path.abspath(f"{name}.db")])
                opening = ["DELETE FROM notes WHERE rowid = 0", "SAVEPOINT s", "INSERT INTO outbox VALUES (1)", HALVES]
                assert failure_of(db, *opening) == 0
                cases.proxy.arm(Fault.REFUSAL, k)
                has_failed = failure_of(db, "DELETE FROM notes WHERE rowid = 40")
                cases.proxy.disarm()
                assert not has_failed or failure_of(db, "ROLLBACK TO s", "RELEASE s")
                db.rollback()
                assert outside.execute("SELECT * FROM outbox").fetchall() == []


def a_busy_commit_saves_nothing_in_a_local_file_in_wal_mode():
    spill = ["PRAGMA shop.cache_size = 1", "INSERT INTO log(n) VALUES (zeroblob(100000))"]
    for mode, before in itertools.product(("wal", "off"), ([], spill)):
        name = new_database(LOG)
        with closing(local(name, mode)) as db, closing(connect(name, "other")) as other:
            db.execute("ATTACH ? AS shop", [uri(name)])
            # Waiting would not help, so it must not be asked for.
            db.execute("PRAGMA busy_timeout = 3600000")
            work = [FIRST_HALF, *before, "INSERT INTO outbox VALUES (1)", "COMMIT"]
            assert failure_of(db, "BEGIN", HALVES) == failure_of(other, FIRST_HALF) == 0
            assert failure_of(db, *work) & 0xFF == SQLITE_BUSY and db.in_transaction
            assert failure_of(db, "ROLLBACK", "BEGIN", *work) == 0
            assert db.execute("SELECT * FROM outbox").fetchall() == [(1,)]
            assert other.execute(HALVES).fetchall() == [(2, 0)]


def a_commit_behind_a_local_file_meets_no_conflict():
    for begin, rival in itertools.product(("BEGIN", "BEGIN IMMEDIATE"), ("UPDATE log SET n = n + 10 WHERE id = 1", ADD)):
        name = new_database(LOG)
        with closing(local(name, "wal")) as db, closing(connect(name, "other")) as other:
            db.execute("ATTACH ? AS shop", [uri(name)])
            grow = "INSERT INTO log(n) VALUES (zeroblob(5000))"
            assert failure_of(db, begin, ADD, grow, "INSERT INTO outbox VALUES (1)") == 0
            assert failure_of(other, "PRAGMA busy_timeout = 20", rival) == SQLITE_BUSY
            assert failure_of(db, "COMMIT") == 0 and added(other) == 1
            assert db.execute("SELECT * FROM outbox").fetchall() == [(1,)]
            assert other.execute("PRAGMA integrity_check").fetchall() == [("ok",)]


def a_new_table_beside_other_writers_and_an_attached_database_leaves_no_free_pages():
    creations = "CREATE TABLE {}.a(n)", "CREATE TABLE IF NOT EXISTS {}.b(n)", "CREATE INDEX {}.c ON log(n)"
    # The first round of each kind teaches the process that these statements write.
    for schema in ["main"] * 2 + ["shop"] * 2:
        name, second = new_database(LOG), new_database(LOG)
        main, attached = (name, second) if schema == "main" else (second, name)
        with closing(connect(main, "other")) as db, closing(connect(name, "other")) as one, closing(connect(name, "other")) as two:
            db.execute("ATTACH ? AS shop", [uri(attached)])
            for sql in creations:
                overlap(one, two)
                db.execute(sql.format(schema))
            assert one.execute("PRAGMA freelist_count").fetchall() == [(0,)], schema


@contextmanager
def behind_a_local_file():
    """A raw connection whose main database is local and in WAL mode, and another client."""
    name = new_database(LOG)
    with closing(local(name, "wal")), closing(connect(name, "other")) as other:
        db = Raw(f"{name}.db", vfs="unix")
        assert db.run(f"ATTACH '{uri(name)}' AS shop", "PRAGMA busy_timeout = 200") == 0
        yield db, other


def a_writer_that_has_lost_behind_a_local_file_waits_for_the_lock_and_its_queries_do_not():
    with behind_a_local_file() as (db, other):
        assert db.run("BEGIN", "CREATE TABLE undone(n)", FIRST_HALF, LOSE_SHOPS_LOCK) == failure_of(other, FIRST_HALF) == 0
        assert db.run("COMMIT") == SQLITE_BUSY
        assert db.run("ROLLBACK") == failure_of(other, "BEGIN EXCLUSIVE", FIRST_HALF) == db.run(HALVES) == 0
        # It waits for the other to commit.
        handler = ctypes.CFUNCTYPE(ctypes.c_int)(lambda: [other.commit(), 1][1])
        SQLITE.sqlite3_busy_handler(db.db, handler, None)
        assert db.run("BEGIN IMMEDIATE", "INSERT INTO outbox VALUES (1)", FIRST_HALF, "COMMIT") == 0


def a_conflict_at_a_spill_behind_a_local_file_is_no_io_error():
    with behind_a_local_file() as (db, other):
        assert db.step("BEGIN IMMEDIATE")[0] == sqlite3.SQLITE_DONE
        assert db.run(HALVES, "PRAGMA shop.cache_size = 1", LOSE_SHOPS_LOCK) == failure_of(other, FIRST_HALF) == 0
        codes = [db.run(sql) for sql in ("INSERT INTO log(n) VALUES (zeroblob(100000))", "COMMIT", "ROLLBACK", HALVES)]
        assert SQLITE_IOERR not in codes and codes[1] and codes[2:] == [0, 0], codes


def a_write_after_a_busy_begin_that_has_reserved_a_local_file_is_saved():
    with behind_a_local_file() as (db, other):
        assert failure_of(other, "BEGIN EXCLUSIVE") == 0 and db.step("BEGIN IMMEDIATE")[0] == SQLITE_BUSY
        assert failure_of(other, "ROLLBACK") == db.run("PRAGMA busy_timeout = 5000", ADD) == 0
        assert added(other) == 1


def a_lone_write_that_changes_nothing_here_is_checked_before_a_local_file_commits():
    name = new_database(LOG)
    with closing(local(name)), closing(connect(name, "other")) as db, closing(connect(name, "other")) as other:
        db.execute("ATTACH ? AS aux", [os.path.abspath(f"{name}.db")])
        db.execute("CREATE TEMP TRIGGER note AFTER UPDATE ON halves BEGIN INSERT INTO outbox VALUES (1); END")
        with closing(db.execute(f"{OPEN_QUERY}, halves")):
            assert failure_of(other, FIRST_HALF) == 0
            assert failure_of(db, "UPDATE halves SET first = 0") & 0xFF == SQLITE_BUSY


def a_write_that_needs_the_lock_beside_an_attached_file_waits_for_it_once():
    """Were each try to take its snapshot first, the other's commits would overtake them all."""
    name = new_database(LOG)
    with closing(local(name)), closing(connect(name, "other")) as other:
        db, calls = Raw(name, Kind.TRACED), itertools.count()
        assert db.run(f"ATTACH './{name}.db' AS aux", HALVES) == failure_of(other, "PRAGMA busy_timeout = 20") == 0

        def overtake():
            other.commit()
            failure_of(other, "BEGIN EXCLUSIVE", FIRST_HALF)
            return next(calls) < 100

        assert failure_of(other, "BEGIN EXCLUSIVE", FIRST_HALF) == 0
        handler = ctypes.CFUNCTYPE(ctypes.c_int)(overtake)
        SQLITE.sqlite3_busy_handler(db.db, handler, None)
        assert db.run(SECOND_HALF) == 0


def a_commit_with_nothing_to_save_is_never_busy_and_rolled_back():
    for kind, (begin, commit) in itertools.product((Kind.PLAIN, Kind.TRACED), (("BEGIN", "END"), ("SAVEPOINT s", "RELEASE s"))):
        with clients(LOG, kind) as (db, other):
            assert failure_of(db, "PRAGMA journal_mode = OFF", begin, HALVES) == failure_of(other, FIRST_HALF) == 0
            code = failure_of(db, "UPDATE halves SET first = 0", commit)
            assert code and (code & 0xFF != SQLITE_BUSY or db.in_transaction), code
            assert failure_of(db, commit), (kind, commit)
            db.rollback()
            assert cases.succeeds_soon(db, ADD) and added(other) == 1


def a_lost_commit_with_nothing_to_save_is_busy_without_sqlites_private_memory():
    program = f"""if True:
        import refusals, trial
        trial.load({sys.argv[1]!r})
        db, other = (trial.connect({new_database(LOG)!r}, "other") for _ in range(2))
        db.executescript("PRAGMA busy_timeout = 50; BEGIN; {HALVES}")
        other.execute("{FIRST_HALF}")
        assert refusals.failure_of(db, "UPDATE halves SET first = 0", "COMMIT") == {SQLITE_BUSY} and db.in_transaction"""
    assert without_private_memory(program).wait() == 0


def a_commit_with_no_journal_and_nothing_to_save_is_refused_before_a_local_file_commits():
    name = new_database(LOG)
    with closing(local(name, "wal")) as outside, closing(connect(name, "other")) as db, closing(connect(name, "other")) as other:
        db.executescript(f"PRAGMA journal_mode = OFF; ATTACH './{name}.db' AS aux; BEGIN; {HALVES}")
        assert failure_of(other, FIRST_HALF) == 0
        assert failure_of(db, "UPDATE halves SET first = 0", "INSERT INTO outbox VALUES (1)", "COMMIT") == SQLITE_BUSY
        assert outside.execute("SELECT * FROM outbox").fetchall() == []


def a_lost_commit_with_nothing_to_save_stays_open_when_attached_to_memory():
    modes = ("DELETE", "TRUNCATE", "PERSIST", "MEMORY", "WAL", "OFF")
    for mode, has_cursor in itertools.product(modes, (False, True)):
        name = new_database(LOG)
        with closing(connect(name, "other", kind=Kind.ATTACHED)) as db, closing(connect(name, "other")) as other:
            db.executescript(f"PRAGMA attached.journal_mode = {mode}; CREATE TABLE outbox(n)")
            with closing(db.execute(OPEN_QUERY if has_cursor else "")):
                # Beside a cursor, two of the modes keep this commit's journal open.
                assert failure_of(db, SECOND_HALF, "BEGIN", HALVES) == failure_of(other, FIRST_HALF) == 0
                assert failure_of(db, "UPDATE halves SET first = 0", "INSERT INTO outbox VALUES (1)") == 0
                code = failure_of(db, "COMMIT")
                assert code == SQLITE_BUSY and db.in_transaction, (mode, has_cursor, code)
            assert failure_of(db, "COMMIT")
            db.rollback()
            assert db.execute("SELECT * FROM outbox").fetchall() == []
            assert failure_of(db, "BEGIN", "UPDATE halves SET first = 0", "COMMIT") == 0
            assert other.execute("SELECT first FROM halves").fetchall() == [(0,)]


def a_commit_beside_a_second_database_is_busy_only_for_a_conflict_in_any_journal_mode():
    for mode, conflicts in itertools.product(("DELETE", "TRUNCATE", "PERSIST", "OFF"), (False, True)):
        name = new_database(LOG)
        with closing(connect(name, "other")) as db, closing(connect(name, "other")) as other:
            db.executescript(f"ATTACH ':memory:' AS aux; CREATE TABLE aux.outbox(n); PRAGMA main.journal_mode = {mode}")
            # SQLite's first read is of several of these small pages. A write leaves them behind.
            db.execute(SECOND_HALF)
            with closing(db.execute(OPEN_QUERY)):
                # Beside a cursor, two of the modes keep the first commit's journal open.
                assert failure_of(db, ADD, "BEGIN", ADD, "INSERT INTO outbox VALUES (1)") == 0
                assert failure_of(other, "UPDATE log SET n = n + 10 WHERE id = 1" if conflicts else FIRST_HALF) == 0
                code = failure_of(db, "COMMIT")
                assert (code, db.in_transaction) == (SQLITE_BUSY if conflicts else 0, conflicts), (mode, conflicts, code)
            db.rollback()
            assert added(other) == added(db) == (11 if conflicts else 2), (mode, conflicts)
            assert len(db.execute("SELECT * FROM outbox").fetchall()) == (not conflicts), (mode, conflicts)


def a_stray_rollback_after_a_failure_undoes_no_row_that_is_out():
    with clients(LOG) as (db, other):
        assert lose_a_commit(db, other) == SQLITE_BUSY and failure_of(db, "ROLLBACK") == 0
        with closing(db.execute(f"{ADD}, (1) RETURNING id")):
            assert failure_of(db, "ROLLBACK") == SQLITE_ERROR
        assert added(other) == 2


def a_commit_that_is_refused_is_not_saved_by_its_rollback():
    """The local file's rollback deletes the super-journal, so SQLite plays nothing back into ours."""
    idle, name = new_database(LOG), new_database(scenarios.in_memory("CREATE TABLE sent(n)"))
    with closing(local(name)) as db, closing(connect(name, "other")) as other:
        for schema, it in (("idle", idle), ("shop", name)):
            db.execute(f"ATTACH ? AS {schema}", [uri(it)])
            db.execute(f"PRAGMA {schema}.journal_mode = DELETE").fetchall()
        code = failure_of(db, "BEGIN IMMEDIATE", "INSERT INTO outbox VALUES (1)", "INSERT INTO sent VALUES (1)", "COMMIT")
        db.rollback()
        halves = [db.execute("SELECT * FROM outbox").fetchall(), other.execute("SELECT * FROM sent").fetchall()]
        assert halves == [[] if code else [(1,)]] * 2, (code, halves)


def a_commit_with_nothing_to_save_is_refused_before_any_file_commits():
    """Its only write fails beside a cursor, with a busy error."""
    for k in every_k():
        name = new_database(LOG)
        with closing(local(name)) as outside, closing(cases.victim(name)) as db:
            db.execute("ATTACH ? AS aux", [os.path.abspath(f"{name}.db")])
            with closing(db.execute("VALUES (1), (2), (3)")):
                assert failure_of(db, "BEGIN IMMEDIATE", "INSERT INTO outbox VALUES (1)") == 0
                cases.proxy.arm(Fault.REFUSAL, k)
                has_failed = failure_of(db, ADD)
                cases.proxy.disarm()
                if has_failed:
                    assert failure_of(db, "COMMIT") == SQLITE_BUSY and db.in_transaction
                    db.rollback()
                    assert outside.execute("SELECT * FROM outbox").fetchall() == []


def a_query_beside_an_integrity_check_that_is_not_reset_does_not_wait():
    name = new_database(LOG)
    db, other = Raw(name), Raw(name)
    assert db.step("PRAGMA quick_check(log)")[0] == sqlite3.SQLITE_ROW
    assert other.run(SECOND_HALF) == db.run(ADD) == 0
    watchdog = threading.Timer(60, os._exit, [1])
    watchdog.start()
    code = db.run(HALVES)
    watchdog.cancel()
    assert code == SQLITE_BUSY, code


def a_busy_commit_that_is_not_reset_keeps_no_snapshot_after_the_rollback():
    for kind, (begin, commit) in itertools.product((Kind.PLAIN, Kind.TRACED), (("BEGIN", "END"), ("SAVEPOINT s", "RELEASE s"))):
        name = new_database(LOG)
        db, other = Raw(name, kind), Raw(name)
        assert db.run(begin, FIRST_HALF) == other.run(FIRST_HALF) == 0
        assert db.step(commit)[0] == SQLITE_BUSY
        assert db.run("ROLLBACK") == 0
        code, end = db.step("SELECT 1 FROM halves WHERE first = 1")
        end()
        assert code == sqlite3.SQLITE_ROW, (kind, commit, code)
        assert db.run(begin, FIRST_HALF, commit) == 0


def a_write_beside_a_busy_one_that_is_not_reset_is_saved_or_the_next_use_fails():
    for kind in (Kind.PLAIN, Kind.TRACED):
        name = new_database(LOG)
        with closing(connect(name, "other")) as other:
            db = Raw(name, kind)
            assert db.run(HALVES, "PRAGMA busy_timeout = 20") == failure_of(other, "BEGIN EXCLUSIVE") == 0
            code, reset = db.step(FIRST_HALF)
            assert code == SQLITE_BUSY
            other.rollback()
            assert db.run("PRAGMA busy_timeout = 5000", ADD) == 0
            reset()
            is_reported = db.run(HALVES) == SQLITE_IOERR
            assert added(other) == (0 if is_reported else 1) and (kind is Kind.TRACED or not is_reported), kind


def a_statement_that_a_pre_update_hook_has_seen_is_never_run_again():
    if not hasattr(SQLITE, "sqlite3_preupdate_hook"):
        return
    name, rivals = new_database(LOG), [FIRST_HALF]
    db, other = Raw(name), Raw(name)
    hook = ctypes.CFUNCTYPE(None)(lambda: [rivals and other.run(rivals.pop()), None][1])
    SQLITE.sqlite3_preupdate_hook(db.db, hook, None)
    assert db.run(FIRST_HALF) == SQLITE_BUSY


def a_database_under_a_shim_is_refused():
    with tempfile.TemporaryDirectory() as folder:
        source, library = os.path.join(os.path.dirname(__file__), "shim.c"), f"{folder}/shim.so"
        subprocess.run(["cc", "-shared", "-fPIC", source, "-o", library, "-l:libsqlite3.so.0"], check=True)
        assert ctypes.CDLL(library).register_shim() == 0
    assert Raw(new_database(LOG), vfs="shim").run(HALVES) == sqlite3.SQLITE_CANTOPEN


def a_local_file_recovers_from_a_crash_in_its_commit_wherever_it_is_opened_next():
    name, path = new_database(LOG), os.path.abspath(f"crash-{os.getpid()}.db")
    program = f"""if True:
        import resource, signal, sqlite3, trial
        trial.load({sys.argv[1]!r})
        db = trial.connect({name!r}, "other")
        db.executescript("ATTACH '{path}' AS aux; CREATE TABLE aux.outbox(n); BEGIN; {ADD}")
        db.executemany("INSERT INTO outbox VALUES (zeroblob(1000))", [()] * 500)
        signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        resource.setrlimit(resource.RLIMIT_FSIZE, (100000, 100000))
        db.commit()"""
    with tempfile.TemporaryDirectory() as folder:
        environment = dict(os.environ, PYTHONPATH=os.path.dirname(__file__))
        writer = subprocess.run([sys.executable, "-Bc", program], cwd=folder, env=environment)
        assert writer.returncode == -signal.SIGXFSZ
        with closing(sqlite3.connect(path)) as db, closing(connect(name, "other")) as other:
            assert db.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
            assert added(other) == len(db.execute("SELECT * FROM outbox").fetchall()) == 0


def a_local_file_that_cannot_be_written_fails_the_whole_commit():
    name = new_database(LOG)
    with closing(local(name)), closing(connect(name, "other")) as db:
        work = "BEGIN", ADD, "INSERT INTO outbox VALUES (zeroblob(500000))", "COMMIT"
        assert failure_of(db, f"ATTACH './{name}.db' AS aux", *work[:-1]) == 0
        usual = resource.getrlimit(resource.RLIMIT_FSIZE)
        resource.setrlimit(resource.RLIMIT_FSIZE, (100000, usual[1]))
        code = failure_of(db, "COMMIT")
        resource.setrlimit(resource.RLIMIT_FSIZE, usual)
        assert code and saved_in_both(name) == (0, 0)
        assert failure_of(db, *work) == 0 and saved_in_both(name) == (1, 1)


def a_commit_that_fails_after_a_local_file_was_written_saves_neither():
    works = ("BEGIN", "COMMIT"), ("SAVEPOINT s", "RELEASE s")
    for (begin, commit), fault, kind in itertools.product(works, (Fault.REFUSAL, Fault.CONFLICT), (Kind.PLAIN, Kind.TRACED)):
        name = new_database(LOG)
        with closing(local(name)), closing(connect(name, cases.VICTIM, kind=kind)) as db:
            work = begin, ADD, "INSERT INTO outbox VALUES (1)", commit
            assert failure_of(db, f"ATTACH './{name}.db' AS aux", *work, *work[:-1]) == 0
            cases.proxy.arm((lambda: cases.DENIED) if fault is Fault.REFUSAL else fault, 0)
            code = failure_of(db, commit)
            cases.proxy.disarm()
            assert code and (code & 0xFF != SQLITE_BUSY or db.in_transaction), (begin, fault, kind, code)
            assert fault is Fault.REFUSAL or code & 0xFF == SQLITE_BUSY, (begin, kind, code)
            assert failure_of(db, commit) and saved_in_both(name) == (1, 1), (begin, fault, kind)
            db.rollback()
            failure_of(db, HALVES)
            assert failure_of(db, *work) == 0 and saved_in_both(name) == (2, 2)
            assert [it for it in os.listdir() if "-mj" in it] == []


def a_commit_with_no_super_journal_is_not_saved_by_half():
    """The first three would keep SQLite from making one, if Pagefold's file kept them. The last does."""
    settings = "synchronous = OFF", "journal_mode = MEMORY", "journal_mode = OFF"
    settings = [f"main.{it}" for it in settings] + ["aux.synchronous = OFF"]
    works, faults = (("BEGIN", "COMMIT"), ("SAVEPOINT s", "RELEASE s")), (None, lambda: cases.DENIED, Fault.CONFLICT)
    for setting, (begin, commit), fault, query in itertools.product(settings, works, faults, (cases.NOTHING, OPEN_QUERY)):
        name, usual = new_database(LOG), resource.getrlimit(resource.RLIMIT_FSIZE)
        with closing(local(name)), closing(connect(name, cases.VICTIM)) as db, closing(connect(name, "other")) as other:
            work = begin, ADD, "INSERT INTO outbox VALUES (zeroblob(200000))", commit
            assert failure_of(db, f"ATTACH './{name}.db' AS aux", f"PRAGMA {setting}", *work, *work[:-1]) == 0
            with closing(db.execute(query)):
                cases.proxy.arm(fault, 0) if fault else resource.setrlimit(resource.RLIMIT_FSIZE, (300000, usual[1]))
                code = failure_of(db, commit)
                cases.proxy.disarm(), resource.setrlimit(resource.RLIMIT_FSIZE, usual)
                case = setting, begin, fault, query, code
                assert code and (code & 0xFF != SQLITE_BUSY or db.in_transaction), case
                # With two local files too, a second `RELEASE` succeeds after the disk has failed the first.
                assert failure_of(db, commit) or (fault, commit) == (None, "RELEASE s"), case
                db.rollback()
                assert failure_of(db, OPEN_QUERY) or added(db) == 1, case
            assert saved_in_both(name) == (1, 1), case
            # The next version has the change counter that the lost one would have had.
            assert failure_of(other, FIRST_HALF) == 0 and cases.succeeds_soon(db, HALVES), case
            assert (added(db), db.execute(HALVES).fetchall()) == (1, [(1, 0)]), case
            assert failure_of(db, *work) == 0 and saved_in_both(name) == (2, 2), case
            if setting != "main.journal_mode = OFF":
                # One that is only opened for writing is no second database.
                idle = f"ATTACH '{uri(new_database(LOG))}' AS idle", "PRAGMA idle.synchronous = OFF"
                assert failure_of(db, *idle, "BEGIN IMMEDIATE", *work[1:-1], "COMMIT") == 0, case
                assert saved_in_both(name) == (3, 3), case


def a_holder_that_has_lost_its_lock_is_told_by_a_commit_that_goes_unheard_beside_another_file():
    name = new_database(LOG)
    program = f"""if True:
        import refusals
        refusals.load({sys.argv[1]!r})
        db = refusals.connect({name!r}, "other")
        db.executescript("ATTACH '{uri(new_database(LOG))}' AS second; BEGIN EXCLUSIVE; SELECT * FROM log")
        db.set_trace_callback(len)
        input("ready\\n")
        print(refusals.failure_of(db, "COMMIT"), db.in_transaction)"""
    environment = dict(os.environ, PYTHONPATH=os.path.dirname(__file__))
    with subprocess.Popen([sys.executable, "-Bc", program], env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as child:
        assert child.stdout.readline() == "ready\n"
        child.send_signal(signal.SIGSTOP)
        with closing(connect(name, "other")) as other:
            code = failure_of(other, "PRAGMA busy_timeout = 60000", "BEGIN EXCLUSIVE", ADD, "COMMIT")
        child.send_signal(signal.SIGCONT)
        assert (code, child.communicate("\n")[0]) == (0, f"{SQLITE_BUSY} True\n")


def saved_in_both(name):
    with closing(connect(name, "other")) as db, closing(local(name)) as file:
        assert [it.execute("PRAGMA integrity_check").fetchall() for it in (db, file)] == [[("ok",)]] * 2
        return added(db), file.execute("SELECT count(*) FROM outbox").fetchall()[0][0]


def a_lost_commit_is_undone_in_the_attached_files_that_it_has_written():
    endings = ["ROLLBACK"], ["COMMIT", "COMMIT", "ROLLBACK"], ["ROLLBACK TO b", "COMMIT"], ["ROLLBACK TO a", "RELEASE a"], []
    for kind, mode, ending in itertools.product((Kind.PLAIN, Kind.TRACED), (None, "wal", "off", "memory"), endings):
        name, fill = new_database(LOG), "INSERT INTO one.outbox VALUES (zeroblob(50000))"
        local(name).close(), local(name + "2").close()
        db, writes = Raw(name, kind), [FIRST_HALF, ADD, fill, "INSERT INTO own VALUES (1)", "SAVEPOINT b", fill]
        assert db.run(f"ATTACH './{name}.db' AS one", "CREATE TEMP TABLE own(n)") == 0
        if mode:
            assert db.run(f"ATTACH './{name}2.db' AS two", f"PRAGMA two.journal_mode = {mode}") == 0
            writes.append("INSERT INTO two.outbox VALUES (1)")
        with closing(connect(name, "other")) as other:
            assert db.run("SAVEPOINT a", *writes, LOSE_LOCK) == failure_of(other, FIRST_HALF) == 0
        assert db.run("RELEASE a") == SQLITE_BUSY
        for sql in ending:
            code, end = db.step(sql)
            end()
            assert (code == sqlite3.SQLITE_DONE) == sql.startswith("ROLLBACK"), (kind, mode, ending, sql, code)
        SQLITE.sqlite3_close(db.db)
        with closing(sqlite3.connect(f"{name}2.db")) as two:
            assert saved_in_both(name) == (0, 0) and not two.execute("SELECT * FROM outbox").fetchall(), (kind, mode, ending)


def a_failed_write_inside_a_function_leaves_no_snapshot():
    def fail(db, _):
        db.executescript("CREATE VIRTUAL TABLE temp.own USING rtree(id, low, high); INSERT INTO own VALUES (1, 1, 2)")
        db.create_function("fail", 0, lambda: cases.break_zone(db, table="own"))
        db.execute("SELECT fail()").fetchall()

    cases.check_nothing_is_left(fail)


if __name__ == "__main__":
    extension, proxy_port, server_port, case = sys.argv[1:]
    load(extension)
    cases.proxy = Proxy(int(proxy_port), int(server_port))
    globals()[case]()
